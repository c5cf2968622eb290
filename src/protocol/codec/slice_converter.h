// Converts Batch.slices, which records up to rules version 4 and checkpoints have, to
// Batch.movement.
#pragma once

#include "protocol/codec/slice_list.h"

namespace nimbara {

// A slice with only `changes` continues the slice of its cell in `previous`, which is found if the
// cells of both batches ascend. Returns nothing if a slice is malformed or lacks that base.
[[nodiscard]] std::optional<std::string> convert_slices(const proto::Batch& batch,
                                                        std::span<const SliceList::Slice> previous);

}  // namespace nimbara
