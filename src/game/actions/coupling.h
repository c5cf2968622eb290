// Coupled groups. Every link joins an object to its PublicState.parent, so a group is a tree, or a
// tree around one cycle.
#pragma once

#include "game/transaction/transaction.h"

namespace nimbara::game {

struct Steering {
  ObjectId root{};  // The member whose displacement the group follows.
  // The character whose moves, or the NPC whose route, decide it; 0 if the group stands still.
  ObjectId driver{};
};

[[nodiscard]] Steering find_steering(const ObjectStore& store, const Object& member);

// Returns whether `obstacles` has the doors between `member` and its steering root, if they matter.
// Otherwise the rules assume that a closed one is there.
[[nodiscard]] bool load_group_doors(const proto::WorldDefinition& definition,
                                    const ObstacleMap& obstacles, const ObjectStore& store,
                                    const Object& member);
// Returns whether a change of the position of `root` is that of a mount or a grapple.
[[nodiscard]] bool is_pull(const Transaction& transaction, ObjectId root);

// Returns the velocity of `member` within the speed limit of its group. Its latest step may exceed
// that by a fall, or by the distance of late pose reports.
[[nodiscard]] Vector3 get_limited_velocity(const Transaction& transaction, const Object& member);
// If the actor's group has taken it through a wall, the steering root must also see a target
// outside the group. Returns that root's pose then.
[[nodiscard]] std::optional<Pose> find_second_sight_origin(const Transaction& transaction,
                                                           ObjectId target);
// Like require_in_reach, with the line of sight from that pose too.
void require_group_reach(const Transaction& transaction, const Object& target);
// Call it after the pose of the group of `member` was set, so that no earlier report undoes that.
void invalidate_group_reports(Transaction& transaction, ObjectId member);

// The rules of the actions with the same names. They throw Refusal.
void mount(Transaction& transaction, const Object& vehicle);
void dismount(Transaction& transaction);
void grapple(Transaction& transaction, const Object& target);
void release(Transaction& transaction);
void attach_object(Transaction& transaction, const Object& target, const Object& parent);
void detach_object(Transaction& transaction, const Object& target);

// Makes `child`, which must be free, follow `parent`.
void couple_objects(Transaction& transaction, const Object& child, const Object& parent);
// Detaches the object from its parent, and its children from it. If the children's public sections
// are too large for one transaction, some lose only their link, and keep a stale
// PublicState.parent.
void remove_couplings(Transaction& transaction, ObjectId id);
// Returns whether PublicState.parent has neither a link nor a pending one. The owner of `root` then
// calls clear_parent, in a transaction of its own.
[[nodiscard]] bool has_stale_parent(const Object& root);
void clear_parent(Transaction& transaction);

}  // namespace nimbara::game
