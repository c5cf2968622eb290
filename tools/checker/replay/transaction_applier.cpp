#include "tools/checker/replay/transaction_applier.h"

#include <algorithm>

#include "tools/checker/replay/attack_checker.h"
#include "tools/checker/replay/slot_checker.h"

namespace nimbara::bench {

using enum Promise;

void TransactionApplier::apply_transaction(const proto::Transaction& transaction) {
  loans_.open_loans(transaction);
  state_.action.Clear();
  former_members_.clear();
  state_.may_teleport = !actions_.is_modelled(transaction);
  Effects effects = summarize_effects(transaction, state_.make_snapshot_lookup());
  loans_.attribute_pending_links(transaction, effects);
  state_.findings.add_coverage(Coverage::item_transfer, !effects.stacks.item_destinations.empty());
  state_.findings.add_coverage(Coverage::deletion, !effects.stacks.deleted_ids.empty());
  if (transaction.action_sequence() != 0) {
    actions_.check_action(transaction, effects);
  } else if (actions_.is_modelled(transaction)) {
    effects.removed_links.clear();  // A logout uncouples the character.
    if (state_.timeline.scripted_trades) {
      effects.stacks.created_count = 0;
      effects.has_created_root = false;
    }
    if (effects != Effects{}) {
      state_.report({exact_replay, item_conservation},
                    "transaction '{}' of object {} changes cash, items or links without an action",
                    transaction.action(), transaction.actor());
    }
  }
  check_attack(state_, transaction, effects);
  for (const proto::Operation& operation : transaction.operations()) {
    try {
      apply_operation(operation);
    } catch (const InvalidOperation& error) {
      state_.report({error.promise}, "transaction '{}' of object {}: {}", transaction.action(),
                    transaction.actor(), error.reason);
    }
  }
  loans_.check_restored_poses();
  loans_.close_loans();
}

void TransactionApplier::apply_operation(const proto::Operation& operation) {
  switch (operation.type_case()) {
    case proto::Operation::kCreate:
      return editor_.create_object(operation.create().object());
    case proto::Operation::kDeleteObject:
      keys_.cancel_key_claims(operation.delete_object().object());
      return editor_.delete_object(operation.delete_object().object(),
                                   operation.delete_object().is_claiming_key());
    case proto::Operation::kUpdate:
      return update_object(operation.update());
    case proto::Operation::kTransfer: {
      const proto::Operation::Transfer& transfer = operation.transfer();
      if (transfer.balance() < 0 || transfer.quantity() < 0) {
        throw InvalidOperation{item_conservation, "a transfer has a negative amount"};
      }
      editor_.add_amounts(transfer.source(), -transfer.balance(), -transfer.quantity());
      return editor_.add_amounts(transfer.destination(), transfer.balance(), transfer.quantity());
    }
    case proto::Operation::kMint:
      return editor_.add_amounts(operation.mint().object(), operation.mint().balance(),
                                 operation.mint().quantity());
    case proto::Operation::kMoveItem:
      // The order in which a batch first touches objects is that of its deletion notices.
      if (state_.find_present_object(operation.move_item().item()) != no_object)
        editor_.edit_object(operation.move_item().item());
      editor_.edit_object(operation.move_item().destination());
      editor_.detach_item(operation.move_item().item(), operation.move_item().source());
      return editor_.attach_item(operation.move_item().item(), operation.move_item().destination());
    case proto::Operation::kLink:
      return set_link(operation.link(), true);
    case proto::Operation::kUnlink:
      return set_link(operation.unlink(), false);
    case proto::Operation::kSendMessage:
      return messages_.send_message(operation.send_message());
    case proto::Operation::kLend:
      return loans_.lend_group(operation.lend());
    case proto::Operation::kConsumeMessage:
      return messages_.consume_message(operation.consume_message());
    case proto::Operation::kChangeLogin: {
      // A lent character can log in, but not out.
      const std::uint64_t id = operation.change_login().character();
      SavedDetails& character = operation.change_login().nonce() != 0 ? editor_.touch_object(id)
                                                                      : editor_.edit_object(id);
      auto& input = *character.data.mutable_input();
      use_ticket(operation.change_login(), input, state_);
      if (operation.change_login().is_replacement())
        input.set_replaced_login_epoch(input.login_epoch());
      input.set_login_epoch(input.login_epoch() + 1);
      return input.set_login_nonce(operation.change_login().nonce());
    }
    case proto::Operation::kBeginKeyClaim:
      return keys_.begin_key_claim(operation.begin_key_claim());
    case proto::Operation::kFinishKeyClaim:
      return keys_.finish_key_claim(operation.finish_key_claim());
    case proto::Operation::kReleaseKey:
      return keys_.release_key(operation.release_key().object());
    case proto::Operation::kRecordResult:
      return record_result(operation.record_result());
    default:
      throw InvalidOperation{complete_log, "an operation has no type"};
  }
}

void TransactionApplier::update_object(const proto::Operation::Update& update) {
  const bool is_server_only = !update.has_pose() && !update.has_layers() &&
                              !update.has_state_version() && !update.has_public_state() &&
                              !update.has_controller_state();
  SavedDetails& details =
      is_server_only ? editor_.touch_object(update.object()) : editor_.edit_object(update.object());
  if (update.has_pose()) update_pose(state_.find_present_object(update.object()), update.pose());
  if (update.has_pose() && update.has_motion_state()) {
    state_.objects[state_.find_present_object(update.object())].motion_state =
        from_proto(update.motion_state());
  }
  if (update.has_layers()) details.layers = update.layers();
  if (update.has_state_version()) details.data.set_state_version(update.state_version());
  if (update.has_public_state()) details.data.set_public_state(update.public_state());
  if (update.has_controller_state()) details.data.set_controller_state(update.controller_state());
  if (update.has_server_state()) details.data.set_server_state(update.server_state());
  decode_state_sections(details);
}

// On a level, a member that leaves its group behind a wall moves to the member that has steered.
bool TransactionApplier::is_gathered(ObjectNumber number, Vector3 position) const {
  const ReplayedObject& object = state_.objects[number];
  if (position == object.position || !state_.movement_limits.has_level(object.details->instance))
    return false;
  const auto is_at_destination = [&](const auto& member) {
    return state_.objects[member.first].position == position;
  };
  // The detached member takes its own group along.
  const auto is_cut_off = [&](ObjectNumber member) {
    return former_members_.contains(member) &&
           obstacles_.may_obstruct_body(object.details->instance, position,
                                        former_members_.at(member));
  };
  // Only an action waits for the doors. A logout assumes a closed one if its node has not loaded
  // them.
  const bool may_lack_doors = state_.action.type_case() == proto::Action::TYPE_NOT_SET;
  return std::ranges::any_of(former_members_, is_at_destination) &&
         (std::ranges::any_of(state_.collect_group(number), is_cut_off) ||
          (may_lack_doors && former_members_.contains(number)));
}

void TransactionApplier::update_pose(ObjectNumber number, const proto::Pose& pose) {
  ReplayedObject& object = state_.objects[number];
  const Vector3 position = read_vector(pose.position());
  const double distance_m = to_meters(get_distance(object.position, position));
  const bool is_carried =
      state_.action.has_mount() ||
      (state_.action.has_grapple() && state_.movement_limits.has_level(object.details->instance));
  const double max_distance_m =
      is_carried ? state_.shard->definition.interaction_radius_m() + 1 : 0;
  if (state_.may_teleport || is_gathered(number, position) ||
      loans_.is_restored_pose(number, pose)) {
    state_.teleported_objects.insert(number);
  } else if (distance_m > max_distance_m ||
             InstanceId{pose.instance()} != object.details->instance) {
    state_.report({exact_replay}, "object {} jumps {:.2f} m without a teleport",
                  state_.get_id(number), distance_m);
  }
  object.position = position;
  object.excess_distance = 0;
  if (object.details->has_kind(proto::KIND_DOOR))
    state_.doors.add_door(state_.get_id(number), position);
  object.velocity = read_vector(pose.velocity());
  object.heading = object.details->placed_heading = pose.heading();
  object.details->has_pose = true;
  object.details->instance = InstanceId{pose.instance()};
}

void TransactionApplier::set_link(const proto::Operation::Link& link, bool is_linked) {
  if (const ObjectNumber member = state_.find_present_object(link.first());
      !is_linked && member != no_object &&
      state_.movement_limits.has_level(state_.objects[member].instance)) {
    for (const ObjectNumber number : state_.collect_group(member))
      former_members_.try_emplace(number, state_.objects[number].position);
  }
  for (const auto& [id, other_id] :
       {std::pair{link.first(), link.second()}, std::pair{link.second(), link.first()}}) {
    auto& links = *editor_.edit_object(id).data.mutable_links();
    const ReplayedObject& object = state_.objects[state_.find_present_object(id)];
    const SavedBatch& batch = state_.timeline.batches.back();
    if (object.session != batch.session || object.partition != batch.partition) {
      state_.report({group_ownership}, "object {} is coupled before it is co-located", id);
    }
    const auto position = std::ranges::find(links, other_id);
    if ((position != links.end()) == is_linked) {
      throw InvalidOperation{exact_replay,
                             fmt::format("the link of {} and {} does not change", id, other_id)};
    }
    if (is_linked) {
      links.Add(other_id);
      std::sort(links.begin(), links.end());
    } else {
      links.erase(position);
    }
  }
}

void TransactionApplier::record_result(const proto::Operation::RecordResult& record) {
  SavedDetails& character = record.result().code() == proto::RESULT_UNAVAILABLE
                                ? editor_.touch_object(record.character())
                                : editor_.edit_object(record.character());
  proto::InputState& input = *character.data.mutable_input();
  const std::uint64_t sequence = record.result().sequence();
  if (sequence != input.last_action_sequence() + 1) {
    state_.report({sequence <= input.last_action_sequence() ? no_duplicate : exact_replay},
                  "action {} of character {} is applied after action {}", sequence,
                  record.character(), input.last_action_sequence());
  }
  auto& results = *input.mutable_results();
  results.erase(results.begin(), std::ranges::find_if(results, [&](const auto& result) {
                  return result.sequence() > record.acknowledged_sequence();
                }));
  *results.Add() = record.result();
  input.set_last_action_sequence(sequence);
}

}  // namespace nimbara::bench
