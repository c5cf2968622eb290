// Loans, and the invariant that they serve: a visible root stays near the district of its shard.
#include <algorithm>
#include <ranges>

#include "tools/checker/replay/replay.h"

namespace nimbara::bench {
namespace {

constexpr std::int32_t max_district_distance = 256 * quanta_per_meter;

const proto::Object* find_copy(const google::protobuf::RepeatedPtrField<proto::Object>& copies,
                               std::uint64_t id) {
  const auto copy = std::ranges::find(copies, id, &proto::Object::id);
  return copy == copies.end() ? nullptr : &*copy;
}

bool is_same_location(const proto::Pose& first, const proto::Pose& second) {
  return first.instance() == second.instance() &&
         read_vector(first.position()) == read_vector(second.position());
}

}  // namespace

using enum Promise;

void Replay::lend_group(const Operation::Lend& lend) {
  edit_object(lend.root());
  claim_id(lend.id());
  proto::Message& message = shard_->messages[lend.id()];
  message.set_id(lend.id());
  message.set_sender(lend.root());
  message.set_target(lend.borrower());
  timeline_.message_transits[lend.id()] = {ObjectId{lend.root()},
                                           ObjectId{lend.borrower()},
                                           {time_, Instant::max()},
                                           {{shard_->id, {time_, Instant::max()}}},
                                           /*is_loan=*/true};
  proto::Loan& loan = *message.mutable_loan();
  loan.set_lender_shard(to_number(shard_->id));
  loan.set_next_shard(lend.borrower_shard());
  std::vector<ObjectNumber> members = collect_group(find_present_object(lend.root()));
  std::ranges::sort(members, {}, [&](ObjectNumber member) { return get_id(member); });
  for (const ObjectNumber member : members) {
    SavedDetails& details = edit_object(to_number(get_id(member)));
    details.lent_ids = details.held_ids;
    pack_lent_root(member, message);
    details.data.set_borrower(lend.borrower());
  }
  for (proto::Object& item : *message.mutable_items()) {
    item.set_tick(to_number(timeline_.batches.back().tick));
  }
  *loan.mutable_lent_roots() = loan.roots();
}

void Replay::pack_lent_root(ObjectNumber number, proto::Message& message) {
  proto::Object& copy = *message.mutable_loan()->add_roots() = describe_object(number);
  copy.clear_session();
  copy.clear_partition();
  copy.clear_epoch();
  copy.clear_grant_index();
  copy.clear_tick();
  copy.mutable_data()->clear_input();
  const int first_index = message.items_size();
  for (const ObjectId held : std::exchange(copy_details(number).held_ids, {})) {
    pack_object(to_number(held), message);
  }
  for (int index = first_index; index < message.items_size(); ++index) {
    proto::Object& item = *message.mutable_items(index);
    item.set_tick(to_number(objects_[timeline_.find_object(ObjectId{item.id()})].tick));
  }
}

void Replay::unpack_lent_items(const proto::Message& message) {
  for (const proto::Object& item : message.items()) {
    const ObjectNumber number = load_object(item);
    objects_[number].tick = Tick{item.tick()};
    check_tick(number);
    attach_item(item.id(), item.holder());
  }
}

// The copies count as touched already, so they get no version.
void Replay::open_loans(const proto::Transaction& transaction) {
  for (const std::uint64_t id : transaction.loans()) {
    const auto entry = shard_->messages.find(id);
    if (entry == shard_->messages.end() || !entry->second.has_loan() ||
        entry->second.is_returned() || find_present_object(entry->second.target()) == no_object) {
      report({no_duplicate}, "a transaction uses message {}, which is not a pending loan", id);
      continue;
    }
    touch_object(entry->second.target());
    open_loans_.push_back(std::move(shard_->messages.extract(entry).mapped()));
  }
  const SavedBatch& batch = timeline_.batches.back();
  for (const proto::Message& message : open_loans_) {
    for (const proto::Object& copy : message.loan().roots()) {
      const ObjectNumber number = declare_object(ObjectId{copy.id()});
      BorrowedRoot& root = borrowed_roots_[number];
      root.was_fenced = !fenced_objects_.insert(number).second;
      root.lent_object = std::exchange(objects_[number], {.session = batch.session,
                                                          .partition = batch.partition,
                                                          .touch_batch = get_batch_number(),
                                                          .details = &root.details});
      load_object(copy);
    }
    unpack_lent_items(message);
  }
}

void Replay::close_loans() {
  for (proto::Message& message : std::exchange(open_loans_, {})) {
    proto::Loan& loan = *message.mutable_loan();
    message.clear_items();
    for (const proto::Object& copy : std::exchange(*loan.mutable_roots(), {})) {
      const ObjectNumber number = find_present_object(copy.id());
      if (number != no_object) pack_lent_root(number, message);
    }
    for (const proto::Object& copy : loan.roots()) {
      for (const std::uint64_t link : copy.data().links()) {
        if (find_copy(loan.roots(), link) != nullptr) continue;
        report({group_ownership}, "borrowed object {} is coupled to object {} outside its loan",
               copy.id(), link);
      }
    }
    const std::uint64_t id = message.id();
    shard_->messages[id] = std::move(message);
  }
  for (const auto& [number, root] : borrowed_roots_) {
    objects_[number] = root.lent_object;
    teleported_objects_.erase(number);
    if (!root.was_fenced) fenced_objects_.erase(number);
  }
  borrowed_roots_.clear();
}

void Replay::consume_loan(proto::Message& pending, bool is_refused) {
  touch_object(pending.target());
  if (is_refused == pending.is_returned()) {
    throw InvalidOperation{item_conservation,
                           "a loan is kept by its borrower, or refused by its lender"};
  }
  if (is_refused) return return_message(pending);
  may_teleport_ = false;  // A restore runs no script, and repeats only restored_poses_.
  const proto::Message message = std::move(shard_->messages.extract(pending.id()).mapped());
  timeline_.message_transits[message.id()].period.end = time_;
  for (const proto::Object& lent_copy : message.loan().lent_roots()) {
    SavedDetails& details = touch_object(lent_copy.id());
    details.lent_ids.clear();
    const proto::Object* copy = find_copy(message.loan().roots(), lent_copy.id());
    if (copy == nullptr) {
      details.data.clear_borrower();
      details.data.clear_links();
      delete_object(lent_copy.id(), /*is_claiming_key=*/false);
      continue;
    }
    proto::ObjectData data = copy->data();
    if (details.data.has_input()) *data.mutable_input() = details.data.input();
    details.data = std::move(data);
    decode_state_sections(details);
    if (!is_same_location(copy->pose(), lent_copy.pose())) {
      restored_poses_[find_present_object(copy->id())] = copy->pose();
    }
  }
  unpack_lent_items(message);
}

bool Replay::is_deleted_in_loan(ObjectId root) const {
  const auto has_deletion = [&](const proto::Message& message) {
    return find_copy(message.loan().lent_roots(), to_number(root)) != nullptr &&
           find_copy(message.loan().roots(), to_number(root)) == nullptr;
  };
  return std::ranges::any_of(shards_, [&](const ReplayedShard& shard) {
    return std::ranges::any_of(shard.messages | std::views::values, has_deletion) ||
           std::ranges::any_of(shard.forwarded_messages | std::views::values, has_deletion,
                               &proto::ForwardedMessage::message);
  });
}

bool Replay::is_restored_pose(ObjectNumber number, const proto::Pose& pose) const {
  const auto entry = restored_poses_.find(number);
  return entry != restored_poses_.end() && is_same_location(entry->second, pose);
}

void Replay::check_restored_poses() {
  for (const auto& [number, pose] : restored_poses_) {
    if (!is_restored_pose(number, describe_object(number).pose())) {
      report({exact_replay}, "object {} is not where its borrower has put it", get_id(number));
    }
  }
  restored_poses_.clear();
}

// A pending link counts as made by the transaction that defers it, not by the one that completes
// it.
void Replay::attribute_pending_links(const proto::Transaction& transaction,
                                     Effects& effects) const {
  // update_pose and check_restored_poses judge the poses of a restore.
  if (!transaction.operations().empty()) {
    const auto message = shard_->messages.find(transaction.operations(0).consume_message().id());
    if (message != shard_->messages.end() && message->second.has_loan())
      effects.actor_destination.reset();
  }
  if (!transaction.loans().empty()) {
    for (const auto& link : effects.added_links) effects.removed_links.erase(link);
  }
  const auto is_pending = [&](ObjectId id, ObjectId other) {
    const proto::ServerState state = make_snapshot_lookup()(id).details->parse_server_state();
    return std::ranges::count(state.pending_links(), to_number(other)) > 0;
  };
  std::erase_if(effects.added_links, [&](const auto& link) {
    return is_pending(link.first, link.second) && is_pending(link.second, link.first);
  });
}

void Replay::check_margin(ObjectNumber number, const ReplayedShard& shard) {
  const ReplayedObject& object = objects_[number];
  if (object.details->is_visible() &&
      !shard.area.contains(object.position, max_district_distance)) {
    report({seamless_city}, "object {} is over 256 m from the district of its shard {}",
           get_id(number), shard.id);
  }
}

void Replay::check_margins() {
  for (const ObjectNumber number : outside_objects_) {
    if (objects_[number].shard == shard_->id) check_margin(number, *shard_);
  }
  outside_objects_.clear();
}

}  // namespace nimbara::bench
