#include "tools/checker/evidence/decoded_record.h"

#include <algorithm>

namespace nimbara::bench {

void decode_record(const proto::Record& record, std::span<const InitialObject> initial_objects,
                   DecodedRecord& decoded) {
  const auto& slices = record.session_record().batch().slices();
  std::size_t row_count = 0;
  for (const proto::MovementSlice& slice : slices) row_count += count_slice_rows(slice.rows());
  decoded.rows.reserve(row_count);
  for (const proto::MovementSlice& slice : slices) {
    const bool is_malformed = !append_slice_rows(slice.rows(), decoded.rows);
    decoded.slices.push_back({{InstanceId{slice.instance()}, slice.cell_x(), slice.cell_y()},
                              decoded.rows.size(),
                              is_malformed});
  }
  decoded.initial_objects.resize(decoded.rows.size());
  std::ranges::transform(decoded.rows, decoded.initial_objects.begin(), [&](const DecodedRow& row) {
    return find_initial_object(initial_objects, row.id);
  });
}

}  // namespace nimbara::bench
