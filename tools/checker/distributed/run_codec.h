// Encodes an object's runs, without their details, as differences from the previous run.
#pragma once

#include "tools/checker/evidence/timeline.h"
#include "tools/history/field_codec.h"

namespace nimbara::bench {

void write_runs(const Timeline& timeline, std::span<const VersionRun> runs, FieldWriter& writer);

// `timeline` must have the writer's batches, and stores the velocities. Throws
// std::invalid_argument for malformed input.
[[nodiscard]] std::vector<VersionRun> read_runs(Timeline& timeline, FieldReader& reader);

}  // namespace nimbara::bench
