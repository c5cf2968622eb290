#include "protocol/codec/motion_state.h"

namespace nimbara {
namespace {

constexpr int value_count_per_row = 4;

}  // namespace

MotionStateColumn encode_motion_states(const std::vector<MotionStateRow>& rows) {
  MotionStateColumn column;
  ObjectId previous_id{};
  for (const MotionStateRow& row : rows) {
    column.Add(to_number(row.id) - to_number(previous_id));
    column.Add(to_number(row.epoch));
    column.Add(row.state.counters);
    column.Add(row.state.offset);
    previous_id = row.id;
  }
  return column;
}

std::optional<std::vector<MotionStateRow>> decode_motion_states(const MotionStateColumn& column) {
  if (column.size() % value_count_per_row != 0) return std::nullopt;
  std::vector<MotionStateRow> rows;
  rows.reserve(column.size() / value_count_per_row);
  std::uint64_t id = 0;
  for (int index = 0; index < column.size(); index += value_count_per_row) {
    id += column[index];
    rows.push_back(
        {ObjectId{id}, Epoch{column[index + 1]}, {column[index + 2], column[index + 3]}});
  }
  return rows;
}

}  // namespace nimbara
