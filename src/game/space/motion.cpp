#include "game/space/motion.h"

#include <algorithm>

#include "core/limits.h"
#include "game/space/bit_field.h"
#include "game/space/speed_limit.h"
#include "game/space/terrain.h"
#include "game/transaction/objects.h"

namespace nimbara::game {
namespace {

constexpr BitField age_field{0, 7};
constexpr BitField report_field{7, 1};
constexpr BitField silence_field{8, 6};
constexpr BitField momentum_field{14, 9};
constexpr unsigned body_shift = 23;
constexpr BitField x_field{0, 21};
constexpr BitField y_field{21, 21};
constexpr BitField z_field{42, 21};
static_assert(move_timeout_step_count <= age_field.get_max_value());
static_assert(input_timeout / 1s < silence_field.get_max_value());

// The reports in flight name the former location.
constexpr std::uint32_t reposition_violation_delay_s = 2;

BodyState get_body_state(const Object& root) {
  return decode_body(get_packed_body(root.motion_state));
}

}  // namespace

bool can_steer(const Object& root) {
  const proto::Kind kind = get_kind(root);
  return kind == proto::KIND_PLAYER_CHARACTER || kind == proto::KIND_PLAYER_VEHICLE || is_npc(kind);
}

CharacterMotion decode_motion(const Object& character) {
  const auto [counters, offset] = character.motion_state;
  const bool is_report = report_field.read_value(counters) != 0;
  const Vector3 vector{x_field.read_signed_value(offset), y_field.read_signed_value(offset),
                       z_field.read_signed_value(offset)};
  return {is_report ? vector : vector + character.pose.velocity,
          is_report,
          age_field.read_value(counters),
          momentum_field.read_value(counters),
          silence_field.read_value(counters),
          get_packed_body(character.motion_state)};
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
              momentum_field.pack_value(motion.momentum_step_count) |
              to_number(motion.body) << body_shift,
          x_field.pack_signed_value(vector.x) | y_field.pack_signed_value(vector.y) |
              z_field.pack_signed_value(vector.z)};
}

PackedBody get_packed_body(MotionState state) { return PackedBody{state.counters >> body_shift}; }

MotionState encode_body_motion(PackedBody body) { return {to_number(body) << body_shift}; }

void leave_navmesh_path(Transaction& transaction, ObjectId id) {
  const Object root = transaction.get_object(id);
  if (!is_npc(get_kind(root))) return;
  proto::ServerState state = get_server_state(*root.data);
  if (!state.route().is_navmesh_path()) return;
  state.mutable_route()->clear_is_navmesh_path();
  transaction.set_state(id, state);
}

void reposition_root(Transaction& transaction, ObjectId id, const Pose& pose) {
  reposition_root(transaction, id, pose,
                  encode_body({.violation_delay_s = reposition_violation_delay_s}));
}

void reposition_root(Transaction& transaction, ObjectId id, const Pose& pose, PackedBody body) {
  const Object root = transaction.get_object(id);
  if (find_level_definition(transaction.get_definition(), pose.instance) == nullptr) body = {};
  if (get_kind(root) == proto::KIND_PLAYER_VEHICLE)
    return transaction.set_pose(id, pose, encode_body_motion(body));
  if (get_kind(root) != proto::KIND_PLAYER_CHARACTER) {
    if (pose.instance != root.pose.instance || pose.position != root.pose.position)
      leave_navmesh_path(transaction, id);
    return transaction.set_pose(id, pose, root.motion_state);
  }
  CharacterMotion motion = decode_motion(root);
  if (motion.is_report) motion.vector = {};
  motion.body = body;
  transaction.set_pose(id, pose, encode_motion(motion, pose));
}

void pull_root(Transaction& transaction, ObjectId id, const Pose& pose) {
  BodyState body = get_body_state(transaction.get_object(id));
  body.continue_fall();
  body.violation_delay_s = reposition_violation_delay_s;
  reposition_root(transaction, id, pose, encode_body(body));
}

void inherit_body_state(Transaction& transaction, ObjectId id, const Object& carrier) {
  const Object root = transaction.get_object(id);
  if (get_kind(root) != proto::KIND_PLAYER_CHARACTER &&
      get_kind(root) != proto::KIND_PLAYER_VEHICLE)
    return;
  const BodyState carrier_body = get_body_state(carrier);
  BodyState body = get_body_state(root);
  body.spent_allowance = std::max(body.spent_allowance, carrier_body.spent_allowance);
  if (carrier_body.vertical_speed < 0) {
    body.continue_fall();
    body.vertical_speed = std::min(body.vertical_speed, carrier_body.vertical_speed);
  }
  if (encode_body(body) != get_packed_body(root.motion_state))
    reposition_root(transaction, id, root.pose, encode_body(body));
}

void invalidate_reports(Transaction& transaction, ObjectId character) {
  proto::ControllerState state = get_controller_state(*transaction.get_object(character).data);
  // A count of one byte never outgrows the space that its first value has found. No report is in
  // flight for that many changes.
  constexpr std::uint32_t max_count = 127;
  state.set_reposition_count(state.reposition_count() % max_count + 1);
  // Custom fields may have filled the section, which must not prevent a teleport.
  if (state.ByteSizeLong() > max_state_section_byte_count) return;
  proto::Operation::Update update;
  update.set_controller_state(state.SerializeAsString());
  transaction.rearrange_state(character, std::move(update));
}

void start_momentum(Transaction& transaction, ObjectId character, Vector3 velocity,
                    std::uint32_t speed_mm_per_s) {
  const Object object = transaction.get_object(character);
  proto::ServerState state = get_server_state(*object.data);
  state.set_momentum_mm_per_s(speed_mm_per_s);
  state.clear_momentum_expiry_world_time_us();
  transaction.set_state(character, state);

  const auto step_count =
      static_cast<std::uint32_t>(momentum_duration * transaction.get_definition().tick_hz() / 1s);
  const CharacterMotion motion{
      .vector = velocity,
      .move_age = move_timeout_step_count - std::min(step_count + 1, move_timeout_step_count),
      .momentum_step_count =
          speed_mm_per_s > get_speed_limit(transaction.get_content(), object).max_speed_mm_per_s
              ? step_count
              : 0,
      .silent_second_count = decode_motion(object).silent_second_count,
      .body = get_packed_body(object.motion_state)};
  transaction.set_pose(character, object.pose, encode_motion(motion, object.pose));
}

}  // namespace nimbara::game
