// The work on a record that needs no replayed state, so that other threads can do it in advance.
#pragma once

#include "bench/checker/movement_decoder.h"
#include "bench/checker/timeline.h"

namespace nimbara::bench {

struct DecodedSlice {
  Cell cell;
  std::size_t end_row_index = 0;
  bool is_malformed = false;  // It then has no rows.
};

struct DecodedRecord {
  std::size_t byte_count = 0;
  std::vector<DecodedSlice> slices;
  std::vector<DecodedRow> rows;
  std::vector<ObjectNumber> initial_objects;  // By row; no_object for any other object.
};

[[nodiscard]] DecodedRecord decode_record(const proto::Record& record,
                                          std::span<const InitialObject> initial_objects);

}  // namespace nimbara::bench
