// Finds the objects of a feed's movement rows.
#pragma once

#include "objects/object_store.h"

namespace nimbara {

// A lookup by id misses the cache, and most slices have the ids of an earlier one. So it keeps the
// indexes of recent slices, by a hash of their ids.
class RowLocator {
 public:
  // `rows` are those of `slices`. Returns one index per row, valid until the next call. It is
  // absent_object_index only for an absent object; any other is a guess, which the caller verifies
  // by the id of that element.
  [[nodiscard]] std::span<const ObjectIndex> guess_indexes(
      const ObjectStore& store, const google::protobuf::RepeatedPtrField<std::string>& slices,
      std::span<const MovementRow> rows);

 private:
  struct Range {
    std::size_t offset = 0;  // In known_indexes_.
    std::size_t row_count = 0;
  };

  // Appends to indexes_.
  void locate_slice(const ObjectStore& store, std::span<const MovementRow> rows);

  HashMap<std::uint64_t, Range> ranges_;
  std::vector<ObjectIndex> known_indexes_;
  std::vector<ObjectIndex> indexes_;
  std::vector<ObjectIndex> slice_indexes_;
};

}  // namespace nimbara
