#include "tools/checker/replay/action_checker.h"

#include <algorithm>

#include "tools/checker/replay/world_field_checker.h"

namespace nimbara::bench {
namespace {

// Between a node's world clock and the slots of its batches.
constexpr std::int64_t world_clock_tolerance_us = 250'000;
constexpr std::size_t max_unconfirmed_step_count = 8;

const proto::ActionResult* find_recorded_result(const proto::Transaction& transaction) {
  for (const proto::Operation& operation : transaction.operations()) {
    if (operation.has_record_result() &&
        operation.record_result().character() == transaction.actor() &&
        operation.record_result().result().sequence() == transaction.action_sequence()) {
      return &operation.record_result().result();
    }
  }
  return nullptr;
}

}  // namespace

using enum Promise;

// Scripts, and the messages of staff and of combat, have rules that the checker doesn't state.
// Their operations must still conserve every amount and item. The example city's scripts are the
// exception: for bots, they only trade and create phone lines.
bool ActionChecker::is_modelled(const proto::Transaction& transaction) const {
  if (state_.timeline.scripted_trades) return true;
  return state_.shard->content.scripts().empty() &&
         std::ranges::none_of(transaction.operations(), [&](const proto::Operation& operation) {
           if (!operation.has_consume_message()) return false;
           const auto message = state_.shard->messages.find(operation.consume_message().id());
           return message != state_.shard->messages.end() && !message->second.payload().empty();
         });
}

// A new leader may resume the clock at the last record, which is before the unconfirmed steps.
std::int64_t ActionChecker::get_min_node_time_us() const {
  std::int64_t time_us = state_.get_slot_time_us(std::min(state_.slot, state_.previous_slot));
  const SavedBatch& confirmed = state_.timeline.batches[obstacles_.find_confirmed_step(
      state_.timeline.batches.back().partition, max_unconfirmed_step_count + 1)];
  for (const auto& [term, end] : state_.shard->term_ends) {
    if (end.next_index > confirmed.index && end.next_index <= state_.index)
      time_us = std::min(time_us, end.world_time_us);
  }
  return time_us;
}

// A door or a prop has no movement rows.
bool ActionChecker::has_outdated_position(ObjectId id) const {
  const ObjectNumber number = state_.timeline.find_object(id);
  if (number == no_object) return false;
  const ReplayedObject& object = state_.objects[number];
  return object.details->has_pose && !state_.is_audited(object.shard) &&
         !object.details->has_kind(proto::KIND_DOOR) && !object.details->has_kind(proto::KIND_PROP);
}

// An outdated position is replaced with the one that excuses least. A success needs its target in
// the shard anyway, and check_refusal finds the cause of a refusal in the joined timeline.
Ruling ActionChecker::make_ruling(ObjectId actor, const proto::Action& action,
                                  bool has_succeeded) const {
  const bool has_scripts = !state_.shard->content.scripts().empty();
  const bool runs_script = action.has_script() ? has_scripts : state_.shard->has_action_hooks;
  if (is_privileged(action) || (runs_script && !state_.timeline.scripted_trades)) {
    return {.permits_any_refusal = true, .effect_scope = EffectScope::nothing};
  }
  // The action ran after its partition's previous batch, and before the leader got this one.
  const std::int64_t min_time_us = get_min_node_time_us();
  const std::int64_t max_time_us =
      std::max(state_.get_slot_time_us(state_.slot), state_.world_time_us);
  const SnapshotLookup find_replayed = state_.make_snapshot_lookup();
  const auto find_snapshot = [&](ObjectId id) {
    ObjectSnapshot snapshot = find_replayed(id);
    if (has_outdated_position(id)) {
      snapshot.position = find_replayed(actor).position;
      if (has_succeeded) snapshot.position.z += to_quanta(10'000);
    }
    return snapshot;
  };
  const auto find_obstruction = [&](ObjectId source, ObjectId target, bool pulls_body) {
    return has_outdated_position(target) ? Obstruction::none
                                         : obstacles_.find_obstruction(source, target, pulls_body);
  };
  Ruling ruling = verify_action(
      actor, action,
      {state_.shard->definition, state_.shard->content, state_.timeline.scripted_trades,
       find_snapshot, std::max<std::int64_t>(min_time_us - world_clock_tolerance_us, 0),
       max_time_us + world_clock_tolerance_us, &offer_states_, find_obstruction,
       std::bind_front(&ObstacleChecker::may_obstruct_body, &obstacles_),
       std::bind_front(is_deleted_instance, std::cref(*state_.shard))});
  // A node that can't load the scripts refuses every action.
  if (has_scripts && !state_.timeline.scripted_trades)
    ruling.refusal_codes.insert(proto::RESULT_SCRIPT_ERROR);
  return ruling;
}

void ActionChecker::check_action(const proto::Transaction& transaction, const Effects& effects) {
  const ObjectId actor{transaction.actor()};
  const proto::ActionResult* result = find_recorded_result(transaction);
  if (result == nullptr) {
    return state_.report({no_duplicate},
                         "action {} of character {} runs without recording its result",
                         transaction.action_sequence(), actor);
  }
  proto::Action action;
  if (!action.ParseFromString(transaction.arguments())) action.Clear();
  // A staff command that names an account is saved without its arguments.
  if (transaction.action() == "staff" && transaction.arguments().empty()) action.mutable_staff();
  const bool has_succeeded = result->code() == proto::RESULT_OK;
  const Ruling ruling = make_ruling(actor, action, has_succeeded);
  if (has_succeeded && !ruling.unmet_precondition.empty()) {
    state_.report({exact_replay}, "action {} ({}) of character {} succeeded, but {}",
                  result->sequence(), transaction.action(), actor, ruling.unmet_precondition);
  } else if (has_succeeded && !ruling.permits_effects(effects)) {
    state_.report({item_conservation},
                  "action {} ({}) of character {} saved other effects than its own",
                  result->sequence(), transaction.action(), actor);
  } else if (!has_succeeded && effects != Effects{}) {
    state_.report({exact_replay}, "rejected action {} ({}) of character {} has effects",
                  result->sequence(), transaction.action(), actor);
  }
  SavedAction& saved = state_.timeline.actions[actor].emplace_back(
      SavedAction{result->sequence(), state_.batch_number, ++action_count_, transaction.arguments(),
                  result->code(), ObjectId{result->object()},
                  state_.is_audited() && ruling.permits_refusal(result->code())});
  for (const auto& [item, destination] : effects.stacks.item_destinations) {
    saved.moved_items.push_back(item);
  }
  if (!has_succeeded) return;
  if (action.has_offer_trade()) {
    offer_states_[{actor, result->sequence()}] = describe_trade_state(
        state_.make_snapshot_lookup(), action.offer_trade(), actor, ObjectId{action.target()});
  }
  if (state_.timeline.scripted_trades &&
      !state_.timeline.scripted_trades->record_success(actor, result->sequence(), action)) {
    state_.report({no_duplicate},
                  "action {} of character {} accepts a scripted offer a second time",
                  result->sequence(), actor);
  }
  state_.may_teleport |= is_privileged(action) || action.has_enter() || action.has_respawn();
  state_.action = std::move(action);
}

}  // namespace nimbara::bench
