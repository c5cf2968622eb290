// Doors, locks and portals. The functions that take a Transaction& throw Refusal.
#pragma once

#include "game/transaction/transaction.h"

namespace nimbara::game {

// Returns whether `holder` has a key of the lock, at any depth.
[[nodiscard]] bool has_key(const ObjectStore& store, ObjectId holder, const std::string& lock_name);
void require_unlocked(const Object& object);
// Needs no key. Locking closes a door.
void set_locked(Transaction& transaction, ObjectId id, bool is_locked);

// The rules of the actions lock and unlock, toggle_door, and enter. For the last two the caller
// has checked the lock.
void turn_key(Transaction& transaction, const Object& target, bool is_locked);
void toggle_door(Transaction& transaction, const Object& door);
void enter_portal(Transaction& transaction, const Object& portal);

}  // namespace nimbara::game
