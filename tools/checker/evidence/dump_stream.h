// Sources of one replica's dump.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <vector>

#include "protocol/record.pb.h"

namespace nimbara::bench {

// Returns the next entry, or nothing at the end. Throws std::runtime_error on malformed input.
using DumpStream = std::function<std::optional<proto::DumpEntry>()>;

// Reads the output of `nimbara dump --format binary` from a file or a named pipe, once.
[[nodiscard]] DumpStream open_dump_file(const std::filesystem::path& path);
[[nodiscard]] DumpStream make_dump_stream(std::vector<proto::DumpEntry> entries);

// Joins the dumps of one replica's successive disks. `earlier` supplies only the entries before the
// start of `later`, which is a checkpoint if the replica was rebuilt from a snapshot.
[[nodiscard]] DumpStream concatenate_dumps(DumpStream earlier, DumpStream later);

}  // namespace nimbara::bench
