#include "game/actions/doors.h"

#include <algorithm>

#include "game/actions/coupling.h"
#include "game/actions/privileged_actions.h"
#include "game/space/instance_table.h"
#include "game/space/motion.h"
#include "game/transaction/objects.h"
#include "protocol/codec/conversions.h"

namespace nimbara::game {

bool has_key(const ObjectStore& store, ObjectId holder, const std::string& lock_name) {
  return !lock_name.empty() &&
         std::ranges::any_of(store.collect_contents(holder), [&](ObjectId id) {
           return get_public_state(*store.get(id).data).lock_name() == lock_name;
         });
}

void require_unlocked(const Object& object) {
  require(!get_public_state(*object.data).is_locked(), proto::RESULT_LOCKED);
}

void set_locked(Transaction& transaction, ObjectId id, bool is_locked) {
  proto::PublicState state = get_public_state(*transaction.get_object(id).data);
  state.set_is_locked(is_locked);
  if (is_locked) state.set_is_open(false);
  transaction.set_state(id, state);
}

void turn_key(Transaction& transaction, const Object& target, bool is_locked) {
  require(has_key(transaction.get_store(), transaction.get_actor_id(),
                  get_public_state(*target.data).lock_name()),
          proto::RESULT_NO_KEY);
  set_locked(transaction, target.id, is_locked);
}

void toggle_door(Transaction& transaction, const Object& door) {
  proto::PublicState state = get_public_state(*door.data);
  state.set_is_open(!state.is_open());
  transaction.set_state(door.id, state);
}

void enter_portal(Transaction& transaction, const Object& portal) {
  const proto::PublicState state = get_public_state(*portal.data);
  require(state.has_destination(), proto::RESULT_WRONG_KIND);
  // The destination existed when it was set, although this node may not know of it yet.
  require(InstanceTable(transaction).get_state(InstanceId{state.destination().instance()}) !=
              CopyState::deleted,
          proto::RESULT_OUT_OF_RANGE);
  const Object actor = transaction.get_actor();
  require(find_steering(transaction.get_store(), actor).driver == actor.id,
          proto::RESULT_ALREADY_COUPLED);
  const std::vector<ObjectId> member_ids = transaction.get_store().collect_group(actor);
  bool has_displaced_player = false;
  for (const ObjectId id : member_ids) {
    const Object member = transaction.get_object(id);
    require(!get_public_state(*member.data).is_frozen(), proto::RESULT_FROZEN);
    has_displaced_player |= get_kind(member) == proto::KIND_PLAYER_CHARACTER &&
                            member.pose.position != actor.pose.position;
  }
  // An offset could lead through a wall or a door, and the destination's doors are not loaded.
  if (has_displaced_player) {
    for (const ObjectId id : member_ids) reposition_root(transaction, id, actor.pose);
  }
  teleport_above_floor(transaction, actor, from_proto(state.destination()));
}

}  // namespace nimbara::game
