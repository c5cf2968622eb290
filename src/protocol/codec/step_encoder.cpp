#include "protocol/codec/step_encoder.h"

#include <utility>

#include "core/check.h"
#include "core/prefetch.h"
#include "protocol/codec/step_history.h"

namespace nimbara {

void StepEncoder::start_step(proto::BatchType type, std::uint64_t sequence) {
  Stream& stream = streams_.at(type);
  type_ = static_cast<std::uint8_t>(type);
  step_number_ = ++stream.step_number;
  moves_.clear();
  if (sequence - std::exchange(stream.sequence, sequence) <= max_step_age / 2) return;
  for (const ListNumber number : std::exchange(stream.list_numbers, {})) erase_list(number);
}

void StepEncoder::set_changes(std::uint32_t index, const MovementRow& row) {
  const bool has_move = row.move_sequence_increase != 0 || row.posture;
  if (!has_move && !row.heading && row.velocity_change == Vector3{}) return;
  set_steering(index, row.velocity_change, row.heading);
  if (!has_move) return;
  changes_[index].move_index = static_cast<std::uint32_t>(moves_.size());
  moves_.push_back({row.move_sequence_increase, row.posture});
}

void StepEncoder::enter_row(std::uint32_t index, RowKey key, Cell cell) {
  Stream& stream = streams_[type_];
  ListNumber& number = stream.list_numbers_by_cell[cell];
  if (number == no_list) {
    if (unused_list_numbers_.empty()) {
      unused_list_numbers_.push_back(static_cast<ListNumber>(lists_.size()));
      lists_.emplace_back();
      members_.emplace_back();
    }
    number = unused_list_numbers_.back();
    unused_list_numbers_.pop_back();
    lists_[number] = {.cell = cell, .type = type_};
    stream.list_numbers.push_back(number);
  }
  if (index >= rows_.size()) rows_.resize(index + 1);
  rows_[index] = {key, number, {.step_number = step_number_, .is_entering = true}};
  members_[number].entering_indexes.push_back(index);
}

std::string StepEncoder::finish_step() {
  std::vector<ListNumber>& numbers = streams_[type_].list_numbers;
  std::string movement;
  std::size_t base_distance = 0;
  std::size_t slice_count = 0;
  for (std::size_t position = 0; position < numbers.size(); ++position) {
    const auto get_later_number = [&](std::size_t distance) {
      return numbers[std::min(position + distance, numbers.size() - 1)];
    };
    const ListNumber upcoming = get_later_number(4);
    if (lists_[upcoming].has_changes || !members_[upcoming].entering_indexes.empty())
      prefetch_range(members_[upcoming].indexes);
    const ListNumber number = numbers[position];
    KeyList& list = lists_[number];
    const Members& members = members_[number];
    const std::size_t base_row_count = members.indexes.size();
    ++base_distance;
    if (list.kept_count == 0 && members.entering_indexes.empty()) {
      erase_list(number);
      continue;
    }
    body_.clear();
    const bool has_edits = list.kept_count != base_row_count || !members.entering_indexes.empty();
    if (has_edits) {
      edit_members(number);
      edits_.write_edits(base_row_count, body_);
    }
    if (std::exchange(list.has_changes, false))
      write_columns(members, members_[get_later_number(1)]);
    append_packed_slice(base_row_count == 0 ? 0 : base_distance, list.cell, {body_, has_edits},
                        movement);
    base_distance = 0;
    list.kept_count = 0;
    numbers[slice_count++] = number;
  }
  numbers.resize(slice_count);
  return movement;
}

void StepEncoder::edit_members(ListNumber number) {
  auto& [indexes, entering_indexes] = members_[number];
  const auto get_id = [&](std::uint32_t index) { return rows_[index].key.id; };
  std::ranges::sort(entering_indexes, {}, get_id);
  edits_.clear_edits();
  merged_indexes_.clear();
  auto entering = entering_indexes.begin();
  const auto enter_next_row = [&] {
    edits_.entering_rows.push_back(static_cast<std::uint32_t>(merged_indexes_.size()));
    edits_.entering_keys.push_back(rows_[*entering].key);
    merged_indexes_.push_back(*entering++);
  };
  for (std::uint32_t base_row = 0; base_row < indexes.size(); ++base_row) {
    Row& row = rows_[indexes[base_row]];
    if (row.list_number == number && row.state.step_number != step_number_)
      row.list_number = no_list;
    if (row.list_number != number || row.state.is_entering) {
      edits_.leaving_rows.push_back(base_row);
      continue;
    }
    while (entering != entering_indexes.end() && get_id(*entering) < row.key.id) enter_next_row();
    merged_indexes_.push_back(indexes[base_row]);
  }
  while (entering != entering_indexes.end()) enter_next_row();
  NIMBARA_CHECK(merged_indexes_.size() == lists_[number].kept_count + entering_indexes.size(),
                "two rows of a step have the same index in cell ({}, {})", lists_[number].cell.x,
                lists_[number].cell.y);
  indexes = merged_indexes_;
  entering_indexes.clear();
}

void StepEncoder::write_columns(const Members& members, const Members& next_members) {
  changes_.resize(rows_.size());
  for (std::uint32_t row = 0; row < members.indexes.size(); ++row) {
    if (row < next_members.indexes.size()) __builtin_prefetch(&changes_[next_members.indexes[row]]);
    const Change change = std::exchange(changes_[members.indexes[row]], {});
    columns_.add_steering(row, change.velocity_change, change.heading);
    if (change.move_index == no_move) continue;
    const Move& move = moves_[change.move_index];
    columns_.add_move(row, move.move_sequence_increase, move.posture);
  }
  columns_.write_columns(members.indexes.size(), body_);
}

void StepEncoder::erase_list(ListNumber number) {
  for (const std::uint32_t index : members_[number].indexes) {
    if (rows_[index].list_number == number) rows_[index].list_number = no_list;
  }
  streams_[type_].list_numbers_by_cell.erase(lists_[number].cell);
  lists_[number] = {};
  members_[number] = {};
  unused_list_numbers_.push_back(number);
}

}  // namespace nimbara
