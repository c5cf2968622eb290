// What decides the next step of a group's steering root on a level, besides its pose and its
// driver's move. It is constant while the body moves on the ground within its speed limit.
//
//   bits 0-1 mode, 2-15 vertical_speed in 1/128 m/s (zigzag), 16-27 height_margin,
//        28-37 spent_allowance in 1/1023, 38-39 violation_delay_s
#pragma once

#include <cstdint>

namespace nimbara::game {

enum class PackedBody : std::uint64_t {};

enum class BodyMode : std::uint8_t {
  simulated,  // The server moves the body.
  reported,   // Pose reports move it.
  overdue,    // A second has begun since the latest report. The next one makes it simulated.
};

struct BodyState {
  BodyMode mode = BodyMode::simulated;
  // Upward, in quanta per second. Unless the body is simulated, it is that of its height limit.
  std::int32_t vertical_speed = 0;
  std::uint32_t height_margin = 0;  // From the body to its height limit, in 1/64 m.
  double spent_allowance = 0;       // A fraction of ReportLimits::get_max_allowance.
  // The seconds that must begin before a refused report counts as a violation.
  std::uint32_t violation_delay_s = 0;

  // `z` is that of the body. A limit that does not change is rounded only once.
  [[nodiscard]] std::int32_t get_max_height(std::int32_t z) const;
  void set_max_height(std::int32_t z, std::int32_t max_height);
  // Makes the body simulated, without the rest of its jump.
  void end_climb();
  // For a body that its group has moved. Unlike after a teleport, it gets no time in the air.
  void continue_fall();
};

[[nodiscard]] BodyState decode_body(PackedBody body);
[[nodiscard]] PackedBody encode_body(const BodyState& state);

}  // namespace nimbara::game
