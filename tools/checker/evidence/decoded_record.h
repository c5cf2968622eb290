// The work on a record that needs no replayed state, so that other threads can do it in advance.
#pragma once

#include "tools/checker/evidence/movement_decoder.h"
#include "tools/checker/evidence/timeline.h"

namespace nimbara::bench {

// Fewer rows are not worth waking another thread for.
inline constexpr std::size_t min_lane_row_count = 2'048;

struct DecodedSlice {
  Cell cell;
  std::size_t end_row_index = 0;
  bool is_malformed = false;  // It then has no rows.
};

struct DecodedRecord {
  std::size_t byte_count = 0;           // As saved.
  bool has_wrong_latest_steps = false;  // Applies to a checkpoint.
  std::vector<DecodedSlice> slices;
  std::vector<DecodedRow> rows;
  std::vector<ObjectNumber> initial_objects;  // By row; no_object for any other object.
  // The rows may be applied concurrently in this many ranges of equal size. It is 1 if an object
  // has two rows, which a correct log never has.
  std::size_t lane_count = 1;
};

// Sets the slices, rows, initial_objects and lane_count of `decoded`.
void decode_record(const proto::Record& record, std::span<const InitialObject> initial_objects,
                   DecodedRecord& decoded);

}  // namespace nimbara::bench
