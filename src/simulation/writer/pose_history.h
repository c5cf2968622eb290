// Where the characters and NPCs of one partition have recently been, for rewound attacks. It
// records no NPC, and saves no path, while neither the world's files nor the partition have had a
// weapon.
#pragma once

#include <boost/container/small_vector.hpp>
#include <deque>

#include "simulation/writer/session_context.h"

namespace nimbara::simulation {

// Every position is that of an earlier step of the session, so the log saves it before the damage
// that depends on it.
class PoseHistory {
 public:
  PoseHistory(const SessionContext& context, const ObjectStore& store)
      : context_(context), store_(store) {}

  // Call it for each object that enters the store. An import or an action can make any item a
  // weapon.
  void detect_weapon(const Object& object);
  // Call it when an attack arrives, whose weapon may be in another partition.
  void start_recording();
  // Call it before the partition's step of `slot`. A dilated partition skips the slots in between.
  void record_step(Slot slot);

  // Continues ServerState.recent_path. It does nothing for a root that has a history.
  void adopt_root(const Object& root);
  // Call it after a teleport.
  void restart_root(const Object& root);
  // Call it after a mount or a grapple has moved the root. That counts as a part of the latest
  // step.
  void record_pull(const Object& root, Vector3 former_position);
  void release_root(ObjectId id) { tracks_.erase(id); }
  // Call it before the step of `slot` changes the root's velocity.
  void record_turn(const Object& root, Slot slot);
  // The same, without reading the data of `npc` in a world without weapons.
  void record_npc_turn(const Object& npc, Slot slot) {
    if (is_recording()) [[unlikely]]
      record_turn(npc, slot);
  }

  // Returns the root's position after each step of the world's max_rewind_ms, newest first.
  [[nodiscard]] std::vector<Vector3> get_path(const Object& root) const;
  // Returns what a handoff must save for adopt_root, if anything.
  [[nodiscard]] std::optional<proto::RecentPath> export_path(const Object& root) const;

 private:
  // A root moves uniformly from one keyframe to the next, and from the last to its position.
  struct Keyframe {
    std::int64_t step_index = 0;
    Vector3 position;
  };
  struct Step {
    std::int64_t slot = 0;
    std::int64_t index = 0;
  };
  using Track = boost::container::small_vector<Keyframe, 2>;  // Oldest first; never empty.

  [[nodiscard]] bool is_recording() const { return has_weapon_ || context_.content.has_weapons(); }
  [[nodiscard]] bool is_recorded(const Object& root) const;
  void add_keyframe(const Object& root, std::int64_t step_index, Vector3 position);
  // Returns the index of the partition's latest step up to `slot`.
  [[nodiscard]] std::int64_t get_step_index(std::int64_t slot) const;
  [[nodiscard]] std::int64_t get_current_slot() const;
  [[nodiscard]] std::int64_t get_rewind_slot_count() const;

  const SessionContext& context_;
  const ObjectStore& store_;
  bool has_weapon_ = false;
  std::deque<Step> steps_{{get_current_slot(), 0}};  // The recent ones, oldest first; never empty.
  HashMap<ObjectId, Track> tracks_;
};

}  // namespace nimbara::simulation
