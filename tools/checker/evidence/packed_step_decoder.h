// The checker's own decoder of Batch.movement, written from the format's description.
#pragma once

#include <string>
#include <vector>

#include "core/geometry.h"
#include "protocol/record.pb.h"

namespace nimbara::bench {

struct PackedSliceKeys {
  Cell cell;
  std::vector<std::pair<ObjectId, Epoch>> keys;
  std::string encoded_keys;  // As at the start of MovementSlice.rows.
};

// Replaces batch.movement by slices with `rows` and `postures`. `slices` has the keys of the
// previous step, and gets those of this one. If the movement is malformed, the batch gets one slice
// without `rows`.
void expand_packed_step(std::vector<PackedSliceKeys>& slices, proto::Batch& batch);

}  // namespace nimbara::bench
