#include "tools/checker/evidence/decoded_record.h"

#include <algorithm>

namespace nimbara::bench {
namespace {

bool has_repeated_object(const DecodedRecord& decoded, std::size_t initial_object_count) {
  std::vector<bool> has_row(initial_object_count);
  HashSet<ObjectId> other_ids;
  for (std::size_t index = 0; index < decoded.rows.size(); ++index) {
    const ObjectNumber number = decoded.initial_objects[index];
    if (number == no_object) {
      if (!other_ids.insert(decoded.rows[index].id).second) return true;
    } else {
      if (has_row[number]) return true;
      has_row[number] = true;
    }
  }
  return false;
}

}  // namespace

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
  const std::size_t lane_count =
      std::min(decoded.rows.size() / min_lane_row_count, replay_lane_count);
  if (lane_count > 1 && !has_repeated_object(decoded, initial_objects.size())) {
    decoded.lane_count = lane_count;
  }
}

}  // namespace nimbara::bench
