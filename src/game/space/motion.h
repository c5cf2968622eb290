// What decides a character's next step. Object.motion_state saves it relative to the pose, so it
// does not change while a player sends a move for each step, and that step fulfils the move.
//
//   counters  bits 0-6 move_age, 7 is_report, 8-13 silent_second_count, 14-22 momentum_step_count,
//             23-62 `body`, which a player vehicle has too
//   offset    21 zigzag bits each for x, y and z: `vector`, minus pose.velocity unless is_report;
//             bit 63 as in game/transaction/reachable_position.h, for a root of any kind
#pragma once

#include "game/space/body_state.h"
#include "game/transaction/transaction.h"

namespace nimbara::game {

struct CharacterMotion {
  // The velocity in quanta per step, before the speed limit of the group; with is_report, the
  // offset to the reported position. Its length is at most 128 m.
  Vector3 vector;
  bool is_report = false;
  std::uint32_t move_age = 0;  // Steps since the one that took the latest move.
  // Steps for which ServerState.momentum_mm_per_s is still the speed limit.
  std::uint32_t momentum_step_count = 0;
  // Seconds of the world clock that have begun in the character's steps since its latest input.
  std::uint32_t silent_second_count = 0;
  PackedBody body{};  // 0 in an instance without a level.
  bool operator==(const CharacterMotion&) const = default;
};

// Returns whether moves or a route can displace a group that follows `root`.
[[nodiscard]] bool can_steer(const Object& root);
[[nodiscard]] CharacterMotion decode_motion(const Object& character);
[[nodiscard]] MotionState encode_motion(CharacterMotion motion, const Pose& pose);
[[nodiscard]] PackedBody get_packed_body(MotionState state);
[[nodiscard]] MotionState encode_body_motion(PackedBody body);  // Without a move.

// Makes the navmesh path of root `id`, if it has one, a plain route. No obstacle stops an NPC on
// such a path, so call it when anything but its route moves the NPC.
void leave_navmesh_path(Transaction& transaction, ObjectId id);
// Sets the pose of a root. A character keeps its commanded velocity, and forgets a pose report and
// a fall. An NPC whose position or instance changes leaves its navmesh path.
void reposition_root(Transaction& transaction, ObjectId id, const Pose& pose);
// Likewise, but on a level the root gets the state `body`.
void reposition_root(Transaction& transaction, ObjectId id, const Pose& pose, PackedBody body);
// Like reposition_root, for an action that players can repeat at will. The root keeps its fall, and
// the speed allowance that it has spent.
void pull_root(Transaction& transaction, ObjectId id, const Pose& pose);
// Call it when root `id` starts to steer instead of `carrier`. It gets no more speed allowance and
// no slower fall than that has, so they gain nothing by steering in turn.
void inherit_body_state(Transaction& transaction, ObjectId id, const Object& carrier);
// Makes the owner ignore the pose reports that the character's game has made so far.
void invalidate_reports(Transaction& transaction, ObjectId character);
// The character moves by `velocity` in each step until its next move, and may move at
// `speed_mm_per_s`, both for momentum_duration of game time.
void start_momentum(Transaction& transaction, ObjectId character, Vector3 velocity,
                    std::uint32_t speed_mm_per_s);

}  // namespace nimbara::game
