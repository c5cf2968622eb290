// The visible objects of one layer in one square of the world.
#pragma once

#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>
#include <memory>
#include <optional>
#include <vector>

#include "log_client/uniform_rows.h"
#include "objects/object_store.h"
#include "protocol/codec/view_sections.h"

namespace nimbara::gateway {

inline constexpr int tile_shift = 18;  // 64 m (journal/layered-streams.md).
static_assert(tile_shift <= fine_cell_shift, "the mirror must have all objects of a tile or none");
inline constexpr std::int32_t tile_side = 1 << (tile_shift - view_unit_shift);  // In view units.

// Counts the versions of a mirror from 1.
using RoundNumber = std::uint64_t;

// A period has the changes between two rounds. A near set has those of at most this many.
inline constexpr std::uint32_t max_period_count = 8;

struct TileKey {
  // Returns whether any point of the tile is within `radius`. Both lengths are in view units.
  [[nodiscard]] bool intersects_circle(InstanceId instance, Vector3 center, float radius) const {
    const auto get_gap = [](std::int32_t coordinate, std::int32_t tile) {
      return static_cast<float>(coordinate -
                                std::clamp(coordinate, tile * tile_side, (tile + 1) * tile_side));
    };
    const float x_gap = get_gap(center.x, cell.x);
    const float y_gap = get_gap(center.y, cell.y);
    return x_gap * x_gap + y_gap * y_gap <= radius * radius && instance == cell.instance;
  }
  bool operator==(const TileKey&) const = default;

  Cell cell;
  bool is_coarse = false;  // It has the objects with LAYER_COARSE; a fine tile has the others.
};

[[nodiscard]] constexpr std::size_t hash_value(const TileKey& key) {
  return hash_value(key.cell) * 2 + std::size_t{key.is_coarse};
}

// The fields of an element, with two more values in their padding. All are 0 for an unused one.
struct ElementState : RowFields {
  // It changes with the element's TileMember.
  [[nodiscard]] std::uint32_t get_version() const { return (*this)[version_index]; }
  [[nodiscard]] Vector3 get_position() const {
    return {static_cast<std::int32_t>((*this)[x_field]),
            static_cast<std::int32_t>((*this)[y_field]),
            static_cast<std::int32_t>((*this)[z_field])};
  }
  [[nodiscard]] bool has_links() const { return ((*this)[flags_index] & links_flag) != 0; }
  // Both compare 15 bits, so they are true once in a while for an object at rest.
  // The first returns the periods from the latest change to `period`, at most max_period_count.
  [[nodiscard]] std::uint32_t get_change_age(std::uint32_t period) const {
    const std::uint32_t age = (period - (*this)[flags_index]) & period_mask;
    return get_version() == 0 ? max_period_count : std::min(age, max_period_count);
  }
  [[nodiscard]] bool has_stepped_in(Slot slot) const {
    return ((*this)[flags_index] & step_mask) == encode_step(slot);
  }

  void set_member(std::uint32_t version, bool is_linked) {
    (*this)[version_index] = version;
    set_flags(links_flag, is_linked ? links_flag : 0);
  }
  void record_change(std::uint32_t period) { set_flags(period_mask, period); }
  // `stamp` is from make_step_stamp.
  void record_step(std::uint32_t stamp) { set_flags(step_mask | period_mask, stamp); }
  [[nodiscard]] static std::uint32_t make_step_stamp(Slot slot, std::uint32_t period) {
    return encode_step(slot) | (period & period_mask);
  }

 protected:
  static constexpr std::size_t version_index = row_field_count;
  static constexpr std::size_t flags_index = row_field_count + 1;
  static_assert(flags_index < std::tuple_size_v<RowFields>);
  static constexpr std::uint32_t period_mask = 0x7FFF;
  static constexpr std::uint32_t links_flag = 0x8000;
  static constexpr std::uint32_t step_mask = 0xFFFF'0000;

  [[nodiscard]] static std::uint32_t encode_step(Slot slot) {
    return (2 * to_number(slot) + 1) << 16U;
  }
  void set_flags(std::uint32_t mask, std::uint32_t bits) {
    (*this)[flags_index] = ((*this)[flags_index] & ~mask) | (bits & mask);
  }
};

// An element as the mirror keeps it. A member of UniformRows has its motion instead of its pose, so
// its steps leave the tile unchanged: the tick field is the index of its clock, and the horizontal
// fields are its velocity and its position at step count 0, in quanta and modulo 2^32.
class StoredState : private ElementState {
 public:
  using ElementState::get_version;
  using ElementState::has_links;
  using ElementState::record_change;
  using ElementState::set_member;

  [[nodiscard]] bool is_uniform() const {
    return ((*this)[flags_index] & step_mask) == uniform_step;
  }
  // Requires is_uniform.
  [[nodiscard]] UniformRows::ClockIndex get_clock_index() const { return (*this)[tick_field]; }
  // `clocks` are those of the tile's version.
  [[nodiscard, gnu::always_inline]] ElementState evaluate_state(const SliceClock* clocks) const {
    ElementState state = *this;
    if (!is_uniform()) return state;
    const SliceClock& clock = clocks[get_clock_index()];
    const auto evaluate_axis = [&](RowField position, RowField velocity) {
      state[position] = to_view_units(
          static_cast<std::int32_t>((*this)[position] + (*this)[velocity] * clock.step_count));
      state[velocity] = to_velocity_units(static_cast<std::int32_t>((*this)[velocity]));
    };
    evaluate_axis(x_field, x_velocity_field);
    evaluate_axis(y_field, y_velocity_field);
    state[tick_field] = to_number(clock.tick);
    state.record_step(clock.stamp);
    return state;
  }

  // `membership` is that of `object`. A member has no vertical velocity.
  [[gnu::always_inline]] void set_pose(const Object& object, UniformRows::Membership membership) {
    const auto& [instance, position, velocity, heading] = object.pose;
    RowFields& fields = *this;
    fields[z_field] = to_view_units(position.z);
    fields[z_velocity_field] = to_velocity_units(velocity.z);
    fields[heading_field] = heading >> 8U;
    if (membership.clock != UniformRows::no_clock) {
      fields[tick_field] = membership.clock;
      fields[x_field] = position.x - velocity.x * membership.step_count;
      fields[y_field] = position.y - velocity.y * membership.step_count;
      fields[x_velocity_field] = velocity.x;
      fields[y_velocity_field] = velocity.y;
      return set_flags(step_mask, uniform_step);
    }
    fields[tick_field] = to_number(object.tick);
    fields[x_field] = to_view_units(position.x);
    fields[y_field] = to_view_units(position.y);
    fields[x_velocity_field] = to_velocity_units(velocity.x);
    fields[y_velocity_field] = to_velocity_units(velocity.y);
  }
  void record_step(std::uint32_t stamp) {
    if (!is_uniform()) ElementState::record_step(stamp);
  }
  void set_counter(RowField field, std::uint64_t value) { (*this)[field] = value; }
  // Call it when the object leaves UniformRows.
  void store_pose(const SliceClock* clocks) {
    static_cast<ElementState&>(*this) = evaluate_state(clocks);
  }

 private:
  static constexpr std::uint32_t uniform_step = 2U << 16U;  // No result of encode_step.
};

// What movement does not change. An unused element has id 0.
struct TileMember {
  // Returns whether a row can describe the change from `other`.
  [[nodiscard]] bool continues(const TileMember& other) const {
    return serial_number == other.serial_number && id == other.id;
  }

  ObjectId id{};
  std::uint32_t serial_number = 0;  // The version of its insertion.
  ObjectIndex index = 0;            // Valid while it is in the tile.
  CounterHighBits high_bits{};
  // Read only the kind, the public state and the links. Equal pointers mean equal values.
  std::shared_ptr<const proto::ObjectData> details;
};

// Copied on write, so that the versions and snapshots of a tile share it until a member changes.
struct MemberList : boost::intrusive_ref_counter<MemberList> {
  std::vector<TileMember> members;  // By element.
};

// The index of a tile in the mirror's array. It is reused once the tile has no object.
using TileIndex = std::uint32_t;
inline constexpr TileIndex absent_tile_index = UINT32_MAX;

// Copied on write, so that the versions share it until it changes.
struct TileContent : boost::intrusive_ref_counter<TileContent> {
  TileContent(const TileKey& tile_key, boost::intrusive_ptr<MemberList> empty_list,
              RoundNumber round)
      : key(tile_key), member_list(std::move(empty_list)), removal_round(round) {}

  TileKey key;
  std::vector<StoredState> states;  // The last one is used.
  boost::intrusive_ptr<MemberList> member_list;
  RoundNumber removal_round = 0;  // At least that in which a member last became invisible.
  std::uint32_t object_count = 0;
  std::uint32_t first_unused_element = 0;  // A lower bound.
};

struct TilePlacement {
  TileIndex tile = absent_tile_index;  // Absent if the object is invisible.
  std::uint32_t element = 0;
};

struct NewTile {
  TileKey key;
  std::uint32_t period = 0;  // In which it got its first object.
};

[[nodiscard]] inline bool has_same_details(const proto::ObjectData& left,
                                           const proto::ObjectData& right) {
  return &left == &right ||
         (left.kind() == right.kind() && left.public_state() == right.public_state() &&
          std::ranges::equal(left.links(), right.links()));
}

[[nodiscard]] inline CounterHighBits get_counter_high_bits(const Object& object) {
  return {static_cast<std::uint32_t>(to_number(object.tick) >> 32U),
          static_cast<std::uint32_t>(object.last_move_sequence >> 32U),
          static_cast<std::uint32_t>(object.data->input().last_action_sequence() >> 32U)};
}

}  // namespace nimbara::gateway
