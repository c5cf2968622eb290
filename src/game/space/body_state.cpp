#include "game/space/body_state.h"

#include <cmath>

#include "core/geometry.h"
#include "core/ids.h"
#include "game/space/bit_field.h"

namespace nimbara::game {
namespace {

constexpr BitField mode_field{0, 2};
constexpr BitField speed_field{2, 14};
constexpr BitField margin_field{16, 12};
constexpr BitField allowance_field{28, 10};
constexpr BitField delay_field{38, 2};
constexpr std::int32_t speed_unit = 32;  // In quanta per second.
constexpr int height_unit_shift = 6;

}  // namespace

std::int32_t BodyState::get_max_height(std::int32_t z) const {
  return std::max(z, ((z >> height_unit_shift) + static_cast<std::int32_t>(height_margin))
                         << height_unit_shift);
}

void BodyState::set_max_height(std::int32_t z, std::int32_t max_height) {
  height_margin = (max_height >> height_unit_shift) - (z >> height_unit_shift);
}

void BodyState::end_climb() {
  mode = BodyMode::simulated;
  vertical_speed = std::min(vertical_speed, 0);
  height_margin = 0;
}

void BodyState::continue_fall() {
  // At a speed of 0, the next report would get the delay that follows a teleport.
  constexpr std::int32_t max_vertical_speed = -quanta_per_meter / 10;
  end_climb();
  vertical_speed = std::min(vertical_speed, max_vertical_speed);
}

BodyState decode_body(PackedBody body) {
  const std::uint64_t word = to_number(body);
  return {static_cast<BodyMode>(mode_field.read_value(word)),
          speed_unit * speed_field.read_signed_value(word), margin_field.read_value(word),
          1.0 * allowance_field.read_value(word) / allowance_field.get_max_value(),
          delay_field.read_value(word)};
}

PackedBody encode_body(const BodyState& state) {
  const auto speed =
      static_cast<std::int32_t>(std::lround(1.0 * state.vertical_speed / speed_unit));
  const auto allowance = static_cast<std::uint32_t>(
      std::lround(std::max(state.spent_allowance, 0.0) * allowance_field.get_max_value()));
  return PackedBody{
      mode_field.pack_value(to_number(state.mode)) | speed_field.pack_signed_value(speed) |
      margin_field.pack_value(state.height_margin) | allowance_field.pack_value(allowance) |
      delay_field.pack_value(state.violation_delay_s)};
}

}  // namespace nimbara::game
