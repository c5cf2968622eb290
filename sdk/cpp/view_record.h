// Applies the rows and records of a frame to the states of objects.
#pragma once

#include "client_state.h"
#include "protocol/codec/view_sections.h"

namespace nimbara::sdk {

using DetailsPointer = std::shared_ptr<const ObjectDetails>;

[[nodiscard, gnu::always_inline]] inline ObjectState apply_change(const ObjectState& state,
                                                                  const RowFields& change) {
  // A row changes only the low 32 bits of a counter.
  const auto advance = [&](std::uint64_t counter, RowField field) {
    return (counter & ~std::uint64_t{UINT32_MAX}) |
           static_cast<std::uint32_t>(counter + change[field]);
  };
  const auto add = [&](std::int32_t value, RowField field, int shift) {
    return static_cast<std::int32_t>(value + (change[field] << shift));
  };
  return {state.id,
          Tick{advance(to_number(state.tick), tick_field)},
          {add(state.position.x, x_field, view_unit_shift),
           add(state.position.y, y_field, view_unit_shift),
           add(state.position.z, z_field, view_unit_shift)},
          static_cast<std::uint16_t>(add(state.heading, heading_field, 8)),
          advance(state.last_move_sequence, move_sequence_field),
          advance(state.last_action_sequence, action_sequence_field),
          {add(state.velocity.x, x_velocity_field, velocity_unit_shift),
           add(state.velocity.y, y_velocity_field, velocity_unit_shift),
           add(state.velocity.z, z_velocity_field, velocity_unit_shift)}};
}

// Returns the details that `row` makes of a public state, or null if it is malformed. The clients
// of one thread share equal details. If `likely_details` is equal, the result is that pointer.
[[nodiscard]] DetailsPointer apply_details(std::string_view public_state, const Row& row,
                                           const DetailsPointer& likely_details);

struct ViewRecord : ViewObject {
  bool has_far_tier = false;
};

// The result has no details if the record is malformed.
[[nodiscard]] ViewRecord read_record(VarintReader& reader);

}  // namespace nimbara::sdk
