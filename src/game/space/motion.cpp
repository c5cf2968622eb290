#include "game/space/motion.h"

#include <algorithm>

#include "game/transaction/objects.h"

namespace nimbara::game {
namespace {

struct BitField {
  unsigned shift = 0;
  unsigned width = 0;

  [[nodiscard]] constexpr std::uint32_t get_max_value() const { return (1U << width) - 1; }
  [[nodiscard]] constexpr std::uint32_t read_value(std::uint64_t word) const {
    return static_cast<std::uint32_t>(word >> shift) & get_max_value();
  }
  [[nodiscard]] constexpr std::uint64_t pack_value(std::uint32_t value) const {
    return std::uint64_t{std::min(value, get_max_value())} << shift;
  }
  [[nodiscard]] constexpr std::int32_t read_signed_value(std::uint64_t word) const {
    const std::uint32_t value = read_value(word);
    return static_cast<std::int32_t>(value % 2 == 0 ? value / 2 : ~(value / 2));
  }
  [[nodiscard]] constexpr std::uint64_t pack_signed_value(std::int32_t value) const {
    const std::uint32_t doubled = 2 * static_cast<std::uint32_t>(value);
    return pack_value(value < 0 ? ~doubled : doubled);
  }
};

constexpr BitField age_field{0, 7};
constexpr BitField report_field{7, 1};
constexpr BitField silence_field{8, 6};
constexpr BitField momentum_field{14, 9};
constexpr BitField x_field{0, 21};
constexpr BitField y_field{21, 21};
constexpr BitField z_field{42, 21};
static_assert(move_timeout_step_count <= age_field.get_max_value());
static_assert(input_timeout / 1s < silence_field.get_max_value());

}  // namespace

CharacterMotion decode_motion(const Object& character) {
  const auto [counters, offset] = character.motion_state;
  const bool is_report = report_field.read_value(counters) != 0;
  const Vector3 vector{x_field.read_signed_value(offset), y_field.read_signed_value(offset),
                       z_field.read_signed_value(offset)};
  return {is_report ? vector : vector + character.pose.velocity, is_report,
          age_field.read_value(counters), momentum_field.read_value(counters),
          silence_field.read_value(counters)};
}

MotionState encode_motion(CharacterMotion motion, const Pose& pose) {
  // A stop is saved as a fulfilled report, which does not change with a passenger's velocity.
  if (motion.vector == Vector3{}) {
    motion.is_report = pose.velocity != Vector3{};
    motion.move_age = 0;
  }
  const Vector3 vector = motion.is_report ? motion.vector : motion.vector - pose.velocity;
  return {age_field.pack_value(motion.move_age) |
              report_field.pack_value(motion.is_report ? 1 : 0) |
              silence_field.pack_value(motion.silent_second_count) |
              momentum_field.pack_value(motion.momentum_step_count),
          x_field.pack_signed_value(vector.x) | y_field.pack_signed_value(vector.y) |
              z_field.pack_signed_value(vector.z)};
}

void leave_navmesh_path(Transaction& transaction, ObjectId id) {
  const Object root = transaction.get_object(id);
  if (!is_npc(get_kind(root))) return;
  proto::ServerState state = get_server_state(*root.data);
  if (!state.route().is_navmesh_path()) return;
  state.mutable_route()->clear_is_navmesh_path();
  transaction.set_state(id, state);
}

void reposition_root(Transaction& transaction, ObjectId id, const Pose& pose) {
  const Object root = transaction.get_object(id);
  if (get_kind(root) != proto::KIND_PLAYER_CHARACTER) {
    if (pose.instance != root.pose.instance || pose.position != root.pose.position)
      leave_navmesh_path(transaction, id);
    return transaction.set_pose(id, pose, root.motion_state);
  }
  CharacterMotion motion = decode_motion(root);
  if (motion.is_report) motion.vector = {};
  transaction.set_pose(id, pose, encode_motion(motion, pose));
}

void start_momentum(Transaction& transaction, ObjectId character, std::uint32_t speed_mm_per_s) {
  const Object object = transaction.get_object(character);
  proto::ServerState state = get_server_state(*object.data);
  state.set_momentum_mm_per_s(speed_mm_per_s);
  state.clear_momentum_expiry_world_time_us();
  transaction.set_state(character, state);

  const auto step_count =
      static_cast<std::uint32_t>(momentum_duration * transaction.get_definition().tick_hz() / 1s);
  const CharacterMotion motion{
      .vector = object.pose.velocity,
      .move_age = move_timeout_step_count - std::min(step_count + 1, move_timeout_step_count),
      .momentum_step_count = speed_mm_per_s > max_walking_speed_mm_per_s ? step_count : 0,
      .silent_second_count = decode_motion(object).silent_second_count};
  transaction.set_pose(character, object.pose, encode_motion(motion, object.pose));
}

}  // namespace nimbara::game
