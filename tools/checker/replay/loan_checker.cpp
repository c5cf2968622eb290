#include "tools/checker/replay/loan_checker.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace nimbara::bench {
namespace {

const proto::Object* find_copy(const google::protobuf::RepeatedPtrField<proto::Object>& copies,
                               std::uint64_t id) {
  const auto copy = std::ranges::find(copies, id, &proto::Object::id);
  return copy == copies.end() ? nullptr : &*copy;
}

bool is_same_location(const proto::Pose& first, const proto::Pose& second) {
  return first.instance() == second.instance() &&
         read_vector(first.position()) == read_vector(second.position());
}

// The pose can't show a teleport to the lent location, so the borrower counts those.
bool is_teleported_in_loan(const proto::Object& lent_copy, const proto::Object& copy) {
  const auto read_teleport_count = [](const proto::Object& object) {
    proto::ServerState state;
    return state.ParseFromString(object.data().server_state()) ? state.loan_teleport_count() : 0;
  };
  return !is_same_location(copy.pose(), lent_copy.pose()) ||
         read_teleport_count(copy) != read_teleport_count(lent_copy);
}

}  // namespace

using enum Promise;

void LoanChecker::lend_group(const proto::Operation::Lend& lend) {
  editor_.edit_object(lend.root());
  editor_.claim_id(lend.id());
  proto::Message& message = state_.shard->messages[lend.id()];
  message.set_id(lend.id());
  message.set_sender(lend.root());
  message.set_target(lend.borrower());
  if (state_.shard->rules_version >= 6) {
    message.set_sender_epoch(
        to_number(state_.objects[state_.find_present_object(lend.root())].epoch));
  }
  state_.timeline.message_transits[lend.id()] = {
      ObjectId{lend.root()},
      ObjectId{lend.borrower()},
      {state_.time, Instant::max()},
      {{state_.shard->id, {state_.time, Instant::max()}}},
      /*is_loan=*/true};
  proto::Loan& loan = *message.mutable_loan();
  loan.set_lender_shard(to_number(state_.shard->id));
  loan.set_next_shard(lend.borrower_shard());
  std::vector<ObjectNumber> members = state_.collect_group(state_.find_present_object(lend.root()));
  std::ranges::sort(members, {}, [&](ObjectNumber member) { return state_.get_id(member); });
  for (const ObjectNumber member : members) {
    SavedDetails& details = editor_.edit_object(to_number(state_.get_id(member)));
    details.lent_ids = details.held_ids;
    pack_lent_root(member, message);
    details.data.set_borrower(lend.borrower());
  }
  for (proto::Object& item : *message.mutable_items()) {
    item.set_tick(to_number(state_.timeline.batches.back().tick));
  }
  *loan.mutable_lent_roots() = loan.roots();
}

void LoanChecker::pack_lent_root(ObjectNumber number, proto::Message& message) {
  proto::Object& copy = *message.mutable_loan()->add_roots() = state_.describe_object(number);
  copy.clear_session();
  copy.clear_partition();
  copy.clear_epoch();
  copy.clear_grant_index();
  copy.clear_tick();
  copy.mutable_data()->clear_input();
  const int first_index = message.items_size();
  for (const ObjectId held : std::exchange(versions_.copy_details(number).held_ids, {})) {
    editor_.pack_object(to_number(held), message);
  }
  for (int index = first_index; index < message.items_size(); ++index) {
    proto::Object& item = *message.mutable_items(index);
    item.set_tick(to_number(state_.objects[state_.timeline.find_object(ObjectId{item.id()})].tick));
  }
}

void LoanChecker::unpack_lent_items(const proto::Message& message) {
  for (const proto::Object& item : message.items()) {
    const ObjectNumber number = editor_.load_object(item);
    state_.objects[number].tick = Tick{item.tick()};
    fences_.check_tick(number);
    editor_.attach_item(item.id(), item.holder());
  }
}

// The copies count as touched already, so they get no version.
void LoanChecker::open_loans(const proto::Transaction& transaction) {
  for (const std::uint64_t id : transaction.loans()) {
    const auto entry = state_.shard->messages.find(id);
    if (entry == state_.shard->messages.end() || !entry->second.has_loan() ||
        entry->second.is_returned() ||
        state_.find_present_object(entry->second.target()) == no_object) {
      state_.report({no_duplicate}, "a transaction uses message {}, which is not a pending loan",
                    id);
      continue;
    }
    editor_.touch_object(entry->second.target());
    open_loans_.push_back(std::move(state_.shard->messages.extract(entry).mapped()));
  }
  const SavedBatch& batch = state_.timeline.batches.back();
  for (const proto::Message& message : open_loans_) {
    for (const proto::Object& copy : message.loan().roots()) {
      const ObjectNumber number = state_.declare_object(ObjectId{copy.id()});
      BorrowedRoot& root = state_.borrowed_roots[number];
      root.was_fenced = !state_.fenced_objects.insert(number).second;
      root.lent_object = std::exchange(state_.objects[number], {.session = batch.session,
                                                                .partition = batch.partition,
                                                                .touch_batch = state_.batch_number,
                                                                .details = &root.details});
      editor_.load_object(copy);
    }
    unpack_lent_items(message);
  }
}

void LoanChecker::close_loans() {
  for (proto::Message& message : std::exchange(open_loans_, {})) {
    proto::Loan& loan = *message.mutable_loan();
    message.clear_items();
    for (const proto::Object& copy : std::exchange(*loan.mutable_roots(), {})) {
      const ObjectNumber number = state_.find_present_object(copy.id());
      if (number != no_object) pack_lent_root(number, message);
    }
    for (const proto::Object& copy : loan.roots()) {
      for (const std::uint64_t link : copy.data().links()) {
        if (find_copy(loan.roots(), link) != nullptr) continue;
        state_.report({group_ownership},
                      "borrowed object {} is coupled to object {} outside its loan", copy.id(),
                      link);
      }
    }
    const std::uint64_t id = message.id();
    state_.shard->messages[id] = std::move(message);
  }
  for (const auto& [number, root] : state_.borrowed_roots) {
    state_.objects[number] = root.lent_object;
    state_.teleported_objects.erase(number);
    if (!root.was_fenced) state_.fenced_objects.erase(number);
  }
  state_.borrowed_roots.clear();
}

void LoanChecker::consume_loan(proto::Message& pending, bool is_refused) {
  editor_.touch_object(pending.target());
  if (is_refused == pending.is_returned()) {
    throw InvalidOperation{item_conservation,
                           "a loan is kept by its borrower, or refused by its lender"};
  }
  if (is_refused) return return_message(pending);
  state_.may_teleport = false;  // A restore runs no script, and repeats only restored_poses_.
  const proto::Message message = std::move(state_.shard->messages.extract(pending.id()).mapped());
  state_.timeline.message_transits[message.id()].period.end = state_.time;
  for (const proto::Object& lent_copy : message.loan().lent_roots()) {
    SavedDetails& details = editor_.touch_object(lent_copy.id());
    details.lent_ids.clear();
    const proto::Object* copy = find_copy(message.loan().roots(), lent_copy.id());
    if (copy == nullptr) {
      details.data.clear_borrower();
      details.data.clear_links();
      editor_.delete_object(lent_copy.id(), /*is_claiming_key=*/false);
      continue;
    }
    proto::ObjectData data = copy->data();
    if (details.data.has_input()) *data.mutable_input() = details.data.input();
    details.data = std::move(data);
    decode_state_sections(details);
    if (is_teleported_in_loan(lent_copy, *copy)) {
      restored_poses_[state_.find_present_object(copy->id())] = copy->pose();
    }
  }
  unpack_lent_items(message);
}

bool LoanChecker::is_deleted_in_loan(ObjectId root) const {
  const auto has_deletion = [&](const proto::Message& message) {
    return find_copy(message.loan().lent_roots(), to_number(root)) != nullptr &&
           find_copy(message.loan().roots(), to_number(root)) == nullptr;
  };
  return std::ranges::any_of(state_.shards, [&](const ReplayedShard& shard) {
    return std::ranges::any_of(shard.messages | std::views::values, has_deletion) ||
           std::ranges::any_of(shard.forwarded_messages | std::views::values, has_deletion,
                               &proto::ForwardedMessage::message);
  });
}

bool LoanChecker::is_restored_pose(ObjectNumber number, const proto::Pose& pose) const {
  const auto entry = restored_poses_.find(number);
  return entry != restored_poses_.end() && is_same_location(entry->second, pose);
}

void LoanChecker::check_restored_poses() {
  for (const auto& [number, pose] : restored_poses_) {
    if (!is_restored_pose(number, state_.describe_object(number).pose())) {
      state_.report({exact_replay}, "object {} is not where its borrower has put it",
                    state_.get_id(number));
    }
  }
  restored_poses_.clear();
}

// A pending link counts as made by the transaction that defers it, not by the one that completes
// it.
void LoanChecker::attribute_pending_links(const proto::Transaction& transaction,
                                          Effects& effects) const {
  // update_pose and check_restored_poses judge the poses of a restore.
  if (!transaction.operations().empty()) {
    const auto message =
        state_.shard->messages.find(transaction.operations(0).consume_message().id());
    if (message != state_.shard->messages.end() && message->second.has_loan())
      effects.actor_destination.reset();
  }
  if (!transaction.loans().empty()) {
    for (const auto& link : effects.added_links) effects.removed_links.erase(link);
  }
  const auto is_pending = [&](ObjectId id, ObjectId other) {
    const proto::ServerState state =
        state_.make_snapshot_lookup()(id).details->parse_server_state();
    return std::ranges::count(state.pending_links(), to_number(other)) > 0;
  };
  std::erase_if(effects.added_links, [&](const auto& link) {
    return is_pending(link.first, link.second) && is_pending(link.second, link.first);
  });
}

}  // namespace nimbara::bench
