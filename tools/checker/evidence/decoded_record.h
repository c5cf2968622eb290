// The work on a record that needs no replayed state, so that other threads can do it in advance.
#pragma once

#include "tools/checker/evidence/movement_decoder.h"
#include "tools/checker/evidence/timeline.h"

namespace nimbara::bench {

// Fewer rows are not worth waking other threads for.
inline constexpr std::size_t min_parallel_row_count = 2'048;

struct DecodedSlice {
  Cell cell;
  bool is_malformed = false;  // It then has no rows.
};

struct LocatedRow : DecodedRow {
  ObjectNumber initial_object = no_object;  // no_object for any other object.
  std::uint32_t slice_index = 0;
};

struct DecodedRecord {
  std::size_t byte_count = 0;           // As saved.
  bool has_wrong_latest_steps = false;  // Of a checkpoint.
  std::vector<DecodedSlice> slices;
  // One lane, or from min_parallel_row_count rows on replay_lane_count lanes. The rows of one
  // object are in one lane, in their saved order, so the lanes can be applied concurrently.
  std::vector<std::vector<LocatedRow>> lanes;
};

// Sets the slices and the lanes of `decoded`.
void decode_record(const proto::Record& record, std::span<const InitialObject> initial_objects,
                   DecodedRecord& decoded);

}  // namespace nimbara::bench
