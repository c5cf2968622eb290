#include "log_client/uniform_rows.h"

#include <algorithm>

#include "core/check.h"
#include "protocol/codec/change_columns.h"

namespace nimbara {
namespace {

template <typename Visit>
struct ChangedRowVisitor {
  void add_velocity(std::uint32_t row, Vector3 /*change*/) const { visit(row); }
  void set_heading(std::uint32_t row, std::uint16_t /*heading*/) const { visit(row); }
  void add_move_sequence(std::uint32_t row, std::uint64_t /*increase*/) const { visit(row); }
  void set_posture(std::uint32_t row, const Posture& /*posture*/) const { visit(row); }

  const Visit& visit;
};

// A change takes about four bytes. If many rows change in each step, their membership would cost
// more than it saves.
bool has_many_changes(const FeedSlice& slice) {
  constexpr std::size_t single_change_byte_count = 12;
  return slice.columns.size() > slice.rows.size() + single_change_byte_count;
}

}  // namespace

UniformRows::ClockIndex UniformRows::advance_slice(ShardId source, const FeedSlice& slice,
                                                   Tick tick, std::vector<ObjectIndex>& indexes) {
  const ClockIndex index = open_clock(source, slice.list_index);
  Block& block = blocks_[index];
  SliceClock& clock = clocks_[index];
  const SliceClock next_clock{tick, clock.step_count + 1, policy_.get_step_stamp()};
  // A subscriber may keep only the low half of a member's tick in its clock.
  const bool is_new_tick_range = to_number(tick) >> 32U != to_number(clock.tick) >> 32U;
  if (block.member_count > 0) {
    if (block.revision != slice.revision) replace_rows(index, slice);
    release_changed_rows(index, slice.columns);
  }
  if (block.safe_step_count > 0 && !is_new_tick_range) {
    --block.safe_step_count;
    clock = next_clock;
    return no_clock;
  }
  const std::size_t offset = indexes.size();
  indexes.resize(offset + slice.rows.size());
  std::ranges::transform(slice.rows, indexes.data() + offset, &FeedSlice::Row::index_hint);
  for (std::size_t row = 0; block.member_count > 0 && row < block.rows.size(); ++row) {
    if (block.rows[row].last_step_count == clock.step_count || is_new_tick_range)
      release_row(index, block.rows[row]);
    if (block.rows[row].member == absent_object_index) continue;
    slice.rows[row].index_hint = block.rows[row].member;
    indexes[offset + row] = absent_object_index;
  }
  clock = next_clock;
  return index;
}

void UniformRows::admit_rows(ClockIndex clock, const FeedSlice& slice,
                             std::span<const ObjectIndex> indexes) {
  if (has_many_changes(slice)) return;
  Block& block = blocks_[clock];
  if (block.revision != slice.revision) replace_rows(clock, slice);
  memberships_.resize(store_.get_element_count());
  is_member_.resize(store_.get_element_count());
  const std::uint32_t step_count = clocks_[clock].step_count;
  std::uint32_t safe_step_count = indexes.empty() ? 0 : UINT32_MAX;
  for (std::size_t position = 0; position < indexes.size(); ++position) {
    Row& row = block.rows[position];
    const ObjectIndex index = indexes[position];
    // A malformed slice may repeat an id.
    if (index != absent_object_index && get_membership(index).clock == no_clock) {
      if (const std::uint32_t count = policy_.count_uniform_steps(index); count > 0) {
        row = {row.id, index, step_count + count};
        is_member_[index] = true;
        memberships_[index] = {clock, step_count};
        ++block.member_count;
      }
    }
    safe_step_count = std::min(
        safe_step_count, row.member == absent_object_index ? 0 : row.last_step_count - step_count);
  }
  block.safe_step_count = safe_step_count;
}

void UniformRows::release_source(ShardId source) {
  if (to_number(source) >= clock_indexes_.size()) return;
  for (const ClockIndex clock : clock_indexes_[to_number(source)]) {
    for (Row& row : blocks_[clock].rows) release_row(clock, row);
    blocks_[clock] = {};
  }
}

UniformRows::ClockIndex UniformRows::open_clock(ShardId source, std::uint32_t list_index) {
  if (to_number(source) >= clock_indexes_.size()) clock_indexes_.resize(to_number(source) + 1);
  std::vector<ClockIndex>& indexes = clock_indexes_[to_number(source)];
  while (list_index >= indexes.size()) {
    indexes.push_back(clocks_.size());
    clocks_.emplace_back();
    blocks_.emplace_back();
  }
  return indexes[list_index];
}

// The ids of both lists ascend. Otherwise this only releases more members.
void UniformRows::replace_rows(ClockIndex clock, const FeedSlice& slice) {
  Block& block = blocks_[clock];
  new_rows_.clear();
  auto old_row = block.rows.begin();
  for (const FeedSlice::Row& row : slice.rows) {
    for (; old_row != block.rows.end() && old_row->id < row.id; ++old_row)
      release_row(clock, *old_row);
    const bool is_kept = old_row != block.rows.end() && old_row->id == row.id;
    new_rows_.push_back(is_kept ? *old_row++ : Row{row.id});
  }
  for (; old_row != block.rows.end(); ++old_row) release_row(clock, *old_row);
  block.rows = new_rows_;
  block.revision = slice.revision;
  block.safe_step_count = 0;
}

void UniformRows::release_changed_rows(ClockIndex clock, std::string_view columns) {
  if (columns.empty()) return;
  std::vector<Row>& rows = blocks_[clock].rows;
  const auto release = [&](std::uint32_t row) { release_row(clock, rows[row]); };
  visit_columns(columns, rows.size(), ChangedRowVisitor<decltype(release)>{release});
}

void UniformRows::release_indexed_member(ObjectIndex index) {
  const ClockIndex clock = memberships_[index].clock;
  const auto row = std::ranges::find(blocks_[clock].rows, index, &Row::member);
  NIMBARA_CHECK(row != blocks_[clock].rows.end(), "clock {} lacks its member {}", clock, index);
  release_row(clock, *row);
}

void UniformRows::release_row(ClockIndex clock, Row& row) {
  const ObjectIndex index = std::exchange(row.member, absent_object_index);
  if (index == absent_object_index) return;
  --blocks_[clock].member_count;
  blocks_[clock].safe_step_count = 0;
  is_member_[index] = false;
  const auto step_count =
      static_cast<std::int32_t>(clocks_[clock].step_count - memberships_[index].step_count);
  Object& object = store_.get_elements()[index];
  const auto [x, y, z] = object.pose.velocity;
  object.pose.position =
      object.pose.position + Vector3{x * step_count, y * step_count, z * step_count};
  object.tick = clocks_[clock].tick;
  policy_.handle_release(index);
}

}  // namespace nimbara
