// Where the characters and NPCs of one partition have recently been, for rewound attacks. It
// records nothing in a world without a weapon type.
#pragma once

#include <boost/container/small_vector.hpp>

#include "simulation/writer/session_context.h"

namespace nimbara::simulation {

// Every position is that of an earlier step of the session, so the log saves it before the damage
// that depends on it.
class PoseHistory {
 public:
  explicit PoseHistory(const SessionContext& context) : context_(context) {}

  // Continues ServerState.recent_path. It does nothing for a root that has a history.
  void adopt_root(const Object& root);
  // Call it after a teleport.
  void restart_root(const Object& root);
  void release_root(ObjectId id) { tracks_.erase(id); }
  // Call it before the step of `slot` changes the root's velocity.
  void record_turn(const Object& root, Slot slot) {
    if (context_.content.has_weapons()) [[unlikely]]
      add_keyframe(root, static_cast<std::int64_t>(to_number(slot)) - 1, root.pose.position);
  }

  // Returns the root's position in each slot of the world's max_rewind_ms, newest first.
  [[nodiscard]] std::vector<Vector3> get_path(const Object& root) const;
  // Returns what a handoff must save for adopt_root, if anything.
  [[nodiscard]] std::optional<proto::RecentPath> export_path(const Object& root) const;

 private:
  // A root moves uniformly from one keyframe to the next, and from the last to its position.
  struct Keyframe {
    std::int64_t slot = 0;
    Vector3 position;
  };
  using Track = boost::container::small_vector<Keyframe, 2>;  // Oldest first; never empty.

  void add_keyframe(const Object& root, std::int64_t slot, Vector3 position);
  [[nodiscard]] std::int64_t get_current_slot() const;
  [[nodiscard]] std::int64_t get_rewind_slot_count() const;

  const SessionContext& context_;
  HashMap<ObjectId, Track> tracks_;
};

}  // namespace nimbara::simulation
