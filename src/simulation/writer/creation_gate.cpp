#include "simulation/writer/creation_gate.h"

#include <algorithm>

#include "game/transaction/objects.h"
#include "script/bindings/saved_state.h"

namespace nimbara::simulation {
namespace {

// Requests are repeated, and each has another random range of a larger set.
constexpr std::size_t max_waiter_count = 256;

// A bijection that shuffles consecutive ids, so a chain of n waits passes on about log n of them.
std::uint64_t get_rank(ObjectId id) { return to_number(id) * 0x9E37'79B9'7F4A'7C15; }

// Returns the roots whose on_create precedes `order`. A loan locks the whole group.
std::vector<ObjectId> collect_required_roots(const ObjectStore& store,
                                             const proto::HandoffOrder& order) {
  const Object* root = store.find(ObjectId{order.object()});
  if (root != nullptr && order.borrower() != 0) return store.collect_group(*root);
  if (order.has_creation_wait()) return {ObjectId{order.creation_wait().target()}};
  return {};
}

}  // namespace

void CreationGate::refresh_root(const Object& root, Cause cause) {
  const bool may_be_edit_work =
      cause == Cause::adoption || cause == Cause::reload || context_.has_partial_edit();
  if (!may_be_edit_work && cause == Cause::change && !has_root(root.id)) return;
  if (awaits_on_create(root)) {
    Entry& entry = entries_[root.id];
    entry.is_edit_work |= may_be_edit_work;
    entry.is_created_locally |= cause == Cause::creation;
  } else {
    entries_.erase(root.id);
  }
}

proto::CreationWait CreationGate::describe_wait(ObjectId requester, ObjectId target) const {
  const Entry& entry = entries_.at(requester);
  proto::CreationWait wait;
  wait.set_target(to_number(target));
  auto& waiters = *wait.mutable_waiters();
  if (entry.has_waiter) waiters.Add(to_number(requester));
  for (const ObjectId id : entry.higher_waiters) waiters.Add(to_number(id));
  if (const std::size_t count = waiters.size(); count > max_waiter_count) {
    const auto offset = static_cast<int>(context_.environment.draw_random_number() % count);
    std::rotate(waiters.begin(), waiters.begin() + offset, waiters.end());
    waiters.Truncate(max_waiter_count);
  }
  return wait;
}

void CreationGate::record_wait(ObjectId id, const proto::CreationWait& wait) {
  const auto entry = entries_.find(id);
  if (entry == entries_.end()) return;
  entry->second.has_waiter = true;
  for (const std::uint64_t waiter : wait.waiters()) {
    if (get_rank(ObjectId{waiter}) > get_rank(id))
      entry->second.higher_waiters.insert(ObjectId{waiter});
  }
}

void CreationGate::record_order(const ObjectStore& store, const proto::HandoffOrder& order) {
  if (!order.has_creation_wait() || order.recalled_root() != 0) return;
  for (const ObjectId id : collect_required_roots(store, order))
    record_wait(id, order.creation_wait());
}

bool CreationGate::is_edit_work(ObjectId id) const {
  const auto entry = entries_.find(id);
  return entry != entries_.end() && entry->second.is_edit_work;
}

bool CreationGate::has_edit_work() const {
  return std::ranges::any_of(entries_, [](const auto& entry) { return entry.second.is_edit_work; });
}

bool CreationGate::is_created_locally(ObjectId id) const {
  const auto entry = entries_.find(id);
  return entry != entries_.end() && entry->second.is_created_locally;
}

bool CreationGate::blocks_access(ObjectId id, ObjectId requester) const {
  if (!has_root(id) && !is_borrowed_before_creation(id)) return false;
  const auto entry = entries_.find(requester);
  return entry == entries_.end() || (id != requester && !entry->second.higher_waiters.contains(id));
}

bool CreationGate::blocks_order(const ObjectStore& store, const proto::HandoffOrder& order) const {
  return std::ranges::any_of(collect_required_roots(store, order), [&](ObjectId id) {
    return has_root(id) && std::ranges::count(order.creation_wait().waiters(), to_number(id)) == 0;
  });
}

// Until a root's scripts have loaded, it is unknown whether they have an on_create for it.
bool CreationGate::awaits_on_create(const Object& root) const {
  const proto::ScriptState state = script::get_script_state(root);
  const script::Runtime* runtime = context_.scripts.get_runtime();
  return (runtime != nullptr && runtime->needs_initialization(root, state)) ||
         (game::get_kind(root) != proto::KIND_PLAYER_CHARACTER && !state.is_initialized() &&
          state.definition_version() > context_.scripts.get_definition_version());
}

bool CreationGate::is_borrowed_before_creation(ObjectId id) const {
  const MessageId loan = loans_.find_loan(id);
  if (loan == MessageId{}) return false;
  for (const proto::Object& lent : loans_.get_entries().at(loan).message->loan().roots()) {
    if (ObjectId{lent.id()} == id) return awaits_on_create(from_proto(lent));
  }
  return false;
}

}  // namespace nimbara::simulation
