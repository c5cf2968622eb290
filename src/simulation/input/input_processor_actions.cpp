// The action queue of each character, and the requests that bring an action's parties together.
#include <algorithm>
#include <utility>

#include "core/limits.h"
#include "core/planted_bugs.h"
#include "game/actions/coupling.h"
#include "game/transaction/objects.h"
#include "game/transaction/reachable_position.h"
#include "protocol/codec/conversions.h"
#include "simulation/admission/run_timer.h"
#include "simulation/clock/step_scheduler.h"
#include "simulation/feed/ghost_feed.h"
#include "simulation/input/input_processor.h"
#include "simulation/input/input_timing.h"

namespace nimbara::simulation {
namespace {

// The leader adds slack for the age of saved positions; the rule decides on the current ones.
std::uint32_t get_max_request_distance(const proto::WorldDefinition& definition) {
  constexpr double max_distance = std::numeric_limits<std::uint32_t>::max();
  return static_cast<std::uint32_t>(
      std::clamp(definition.interaction_radius_m() * quanta_per_meter, 1.0, max_distance));
}

double measure_distance(const Pose& first, const Pose& second) {
  return first.instance == second.instance ? get_distance(first.position, second.position)
                                           : HUGE_VAL;
}

// A loan may hold the saved deletion of any other root.
bool is_existence_certain(proto::Kind kind, bool is_lent) {
  return !is_lent || kind == proto::KIND_PLAYER_CHARACTER;
}

// Returns the pose that a transaction sees for an owned or borrowed object.
std::optional<Pose> find_party_pose(PartitionWriter& writer, ObjectId id) {
  LoanTable& loans = writer.get_loans();
  if (const MessageId loan = loans.find_loan(id); loan != MessageId{}) {
    for (const proto::Object& root : loans.get_entries().at(loan).message->loan().roots()) {
      if (ObjectId{root.id()} == id) return from_proto(root.pose());
    }
  }
  const Object* object = writer.get_store().find(id);
  return object != nullptr ? std::optional(object->pose) : std::nullopt;
}

// Returns whether `action` is a staff command, or any action of a service character.
bool is_operation(const Object& character, const proto::Input::Action& action) {
  return action.is_privileged() &&
         (character.layers == 0 ||
          game::parse_action(character.id, action.action(), /*is_privileged=*/true)
              .action.has_staff());
}

std::size_t hash_action_type(const proto::Action& action) {
  return action.has_script() ? std::hash<std::string>{}(action.script().name())
                             : static_cast<std::size_t>(action.type_case());
}

// Returns the roots for which the action asks whether their group has taken them through a door.
std::vector<ObjectId> list_tested_members(const ObjectStore& store, ObjectId actor_id,
                                          const game::ParsedAction& parsed) {
  const proto::Action& action = parsed.action;
  const Object& actor = store.get(actor_id);
  const bool ends_links = action.has_release() || action.has_respawn();
  std::vector<ObjectId> ids;
  if (!actor.data->links().empty() && !game::is_position_reachable(actor.motion_state) &&
      (ends_links || action.has_dismount() || action.has_attack() || action.has_detach_object() ||
       parsed.reach == game::Reach::nearby))
    ids.push_back(actor_id);
  for (const std::uint64_t link : actor.data->links()) {
    if (ends_links && !game::is_position_reachable(store.get(ObjectId{link}).motion_state))
      ids.push_back(ObjectId{link});
  }
  if (const ObjectId target{action.target()};
      (action.has_mount() || action.has_grapple()) && store.contains(target))
    ids.push_back(target);
  return ids;
}

// Sets parsed.refusal and returns true if the actor's next action has timed out.
bool refuse_if_overdue(ActionWaitTracker& tracker, ObjectId actor, game::ParsedAction& parsed) {
  if (!tracker.has_timed_out(actor)) return false;
  parsed.refusal = proto::RESULT_UNAVAILABLE;
  parsed.parties.clear();
  return true;
}

}  // namespace

bool InputProcessor::handle_target_reply(const proto::TargetReply& reply) {
  const ObjectId id{reply.actor()};
  if (prefetcher_.handle_target_reply(reply)) {
    run_actions(id, controllers_.at(id), nullptr);
    return true;
  }
  const auto wait = waits_.find(id);
  if (wait == waits_.end() || !wait->second.is_answered_by(reply)) return false;
  // The next loan may follow each restore at once, so no later reply would find it unlocked.
  if (writer_.is_locked(writer_.get_store().get(id))) wait->second.deferred_reply = reply;
  run_actions(id, controllers_.at(id), &reply, /*is_admitted=*/true);
  return true;
}

void InputProcessor::retry_waiting_actions() {
  for (auto wait = waits_.begin(); wait != waits_.end();) {
    const ObjectId id = (wait++)->first;
    run_actions(id, controllers_.at(id), nullptr);
  }
  examine_late_actions();
  for (const ObjectId id : scripts_.get_actions().poll_jobs())
    run_actions(id, controllers_.at(id), nullptr);
  for (const ObjectId id : wait_tracker_.poll())
    run_actions(id, controllers_.at(id), nullptr, /*is_admitted=*/true);
  prefetcher_.poll();
}

bool InputProcessor::run_turn(ObjectId id) {
  const auto entry = controllers_.find(id);
  if (entry == controllers_.end()) return false;
  run_actions(id, entry->second, nullptr, /*is_admitted=*/true);
  return true;
}

// An action may become late while it waits for its turn, a party or an answer.
void InputProcessor::examine_late_actions() {
  const Instant now = context_.environment.get_time();
  if (!context_.overload.may_have_late_actions() || now < examination_time_) return;
  examination_time_ = now + input_timing.late_action_interval;
  for (auto& [id, controller] : controllers_) {
    if (!controller.actions.empty() &&
        decide_shedding(id, controller.actions.begin()->second.action())) {
      run_actions(id, controller, nullptr);
    }
  }
}

Instant InputProcessor::get_retry_time() const {
  Instant time =
      std::min({scripts_.get_actions().get_poll_time(), wait_tracker_.get_poll_time(),
                prefetcher_.get_poll_time(),
                context_.overload.may_have_late_actions() ? examination_time_ : Instant::max()});
  for (const auto& [id, wait] : waits_) time = std::min(time, wait.check_time);
  return time;
}

bool InputProcessor::has_older_request(std::span<const ObjectId> members,
                                       const proto::HandoffOrder& order) const {
  const ObjectId order_requester{order.actor()};
  return std::ranges::any_of(members, [&](ObjectId member) {
    const auto entry = waits_.find(member);
    if (entry == waits_.end() || entry->second.requester == order_requester) return false;
    return std::pair{entry->second.pin.priority, entry->second.requester} <
           std::pair{order.priority(), order_requester};
  });
}

bool InputProcessor::is_pinned(std::span<const ObjectId> members,
                               const proto::HandoffOrder& order) const {
  return std::ranges::any_of(waits_, [&](const auto& entry) {
    return entry.second.requester != ObjectId{order.actor()} &&
           entry.second.pin.is_pinning(writer_, members, &order, context_.environment.get_time());
  });
}

void InputProcessor::append_pins(std::vector<PartyPin*>& pins) {
  for (auto& [id, wait] : waits_) pins.push_back(&wait.pin);
}

std::optional<proto::Input> InputProcessor::resume_character(ObjectId id) {
  const auto entry = controllers_.find(id);
  if (entry == controllers_.end()) return std::nullopt;
  // The character's actions may lend it again, and must not keep a ban or a logout from it.
  if (const auto copy = std::exchange(entry->second.deferred_user_copy, {}))
    change_login(id, entry->second, *copy);
  if (const auto revocation = std::exchange(entry->second.deferred_revocation, {}))
    change_login(id, entry->second, *revocation);
  if (std::exchange(entry->second.is_expiry_deferred, false)) change_login(id, entry->second, {});
  wait_tracker_.erase_later_waits(id);
  std::optional<proto::TargetReply> reply;
  if (const auto wait = waits_.find(id); wait != waits_.end()) {
    reply = std::exchange(wait->second.deferred_reply, {});
    if (reply && !wait->second.is_answered_by(*reply)) reply.reset();
    // A request without a pin can be repeated only between two loans.
    if (wait->second.pin.parties.empty()) wait->second.check_time = {};
  }
  run_actions(id, entry->second, reply ? &*reply : nullptr, /*is_admitted=*/true);
  return std::exchange(entry->second.deferred_login, {});
}

void InputProcessor::accept_action(const Object& character, Controller& controller,
                                   proto::Input& input) {
  const ObjectId id = character.id;
  const std::uint64_t last_sequence = character.data->input().last_action_sequence();
  const proto::Input::Action& action = input.action();
  if (action.sequence() <= last_sequence) {
    if (is_bug_planted("no_input_deduplication") && controller.actions.empty()) {
      execute_action(id, action, game::parse_action(id, action.action(), action.is_privileged()));
    }
    return;
  }
  if (action.sequence() - last_sequence > max_action_window) return;
  const std::uint64_t acknowledged_sequence = action.acknowledged_sequence();
  const std::uint64_t sequence = action.sequence();
  const bool is_returned = input.return_count() > 0;
  if (context_.definition.districts_size() > 1 && !controller.actions.contains(sequence)) {
    auto& numbers = controller.barrier_request_numbers;
    numbers.erase(numbers.begin(), numbers.upper_bound(last_sequence));
    numbers[sequence] = context_.event_barriers.get_next_number();
    if (is_operation(character, action)) wait_tracker_.record_operation(id, sequence);
  }
  if (!controller.actions.contains(sequence)) context_.overload.add_pending_actions(1);
  proto::Input::Action& queued =
      *controller.actions.try_emplace(sequence, std::move(input)).first->second.mutable_action();
  queued.set_acknowledged_sequence(std::max(queued.acknowledged_sequence(), acknowledged_sequence));
  // A gateway resends the actions of a character that has changed its shard, so those are overdue.
  if (queued.due_slot() == 0) {
    const std::uint64_t slot = to_number(context_.get_current_slot()) + (is_returned ? 0 : 1);
    const auto age = static_cast<std::uint64_t>(1ms * queued.age_ms() / context_.step_duration);
    queued.set_due_slot(slot > age ? slot - age : 1);
  }
  // The action for which the character has moved here runs before the character can leave again.
  run_actions(id, controller, nullptr, is_returned && !controller.has_applied_action);
}

// `reply`, if not null, answers the request of the first action. With `is_admitted`, that action
// is not deferred.
void InputProcessor::run_actions(ObjectId id, Controller& controller,
                                 const proto::TargetReply* reply, bool is_admitted) {
  for (; !controller.actions.empty(); reply = nullptr, is_admitted = false) {
    const proto::Input::Action& action = controller.actions.begin()->second.action();
    const Object& character = writer_.get_store().get(id);
    if (action.sequence() != character.data->input().last_action_sequence() + 1) return;
    const bool is_locked = writer_.is_locked(character);
    if (is_locked && !await_unlock(id, controller)) return suspend_wait(id);
    const bool is_shed = decide_shedding(id, action);
    // Each run of a handler needs a turn, because any of them may be the costly one.
    const bool is_blocked = scripts_.get_jobs().is_blocked(JobType::action, id);
    if (!is_admitted && !is_shed && !is_blocked && !waits_.contains(id) &&
        (!context_.fair_queue.is_empty() || context_.fair_queue.is_budget_spent())) {
      return queue_action(id, action);
    }
    game::ParsedAction parsed =
        action.is_rate_limited() || is_shed
            ? game::ParsedAction{.name = "rate_limited", .refusal = proto::RESULT_RATE_LIMITED}
            : game::parse_action(id, action.action(), action.is_privileged());
    const bool is_scripted = scripts_.prepare_action(id, action.is_privileged(), parsed);
    if (is_locked || scripts_.get_actions().has_waiting_action(id))
      refuse_if_overdue(wait_tracker_, id, parsed);
    if (!resolve_parties(id, controller, parsed, reply) || !load_doors(id, parsed)) return;
    if (!is_scripted && !await_reservations(id, parsed)) return;
    // Many actions may have waited for the same party.
    if (!is_admitted && !is_shed && waits_.contains(id) && context_.fair_queue.is_budget_spent()) {
      queue_action(id, action);
      return suspend_wait(id);
    }
    const Pose previous_pose = character.pose;
    const bool is_due = Slot{action.due_slot()} <= context_.get_current_slot();
    // An action that has waited only for its actor's budget stays paced by the steps.
    const bool is_overdue =
        is_due && (waits_.contains(id) || scripts_.get_actions().has_waiting_action(id) ||
                   controller.actions.begin()->second.return_count() > 0);
    const RunTimer timer(context_.environment, !is_shed && !context_.fair_queue.is_empty());
    const bool is_executed = execute_action(id, action, parsed, is_scripted);
    const auto [duration, cost] = timer.measure_run();
    if (is_shed) {
      context_.fair_queue.record_shed_action(id);
      context_.overload.record_shed_action(duration);
    } else if (is_executed || !is_blocked) {
      context_.fair_queue.record_run(id, hash_action_type(parsed.action), duration, cost,
                                     is_executed);
      context_.overload.record_run(duration);
    }
    if (!is_executed) {
      if (!scripts_.get_actions().has_waiting_action(id)) return;
      if (scripts_.get_actions().is_awaiting_party(id)) prefetcher_.start_prefetch(id);
      wait_tracker_.start_wait(id, action.sequence());
      if (wait_tracker_.has_timed_out(id)) continue;  // Under its former owners.
      return;
    }
    if (!is_shed) context_.overload.add_pending_actions(-1);
    if (is_overdue) writer_.mark_overdue();
    if (!is_due) writer_.request_notice();
    // The next action may run before refresh_character.
    if (writer_.get_store().get(id).pose != previous_pose) controller.mark_repositioned();
    scripts_.get_actions().finish_action(id);
    controller.has_applied_action = true;
    wait_tracker_.finish_wait(id, action.sequence());
    controller.actions.erase(controller.actions.begin());
    prefetcher_.finish_action(id);
  }
}

void InputProcessor::queue_action(ObjectId id, const proto::Input::Action& action) {
  if (context_.fair_queue.has_player(id)) return;
  context_.fair_queue.add_player(
      id, hash_action_type(game::parse_action(id, action.action(), action.is_privileged()).action));
}

// The slowest clock frees the steps' time, but doesn't reduce the actions that players send. Only a
// refusal then bounds the waits. An action within its player's fair share never becomes late, and
// operators pace their own.
bool InputProcessor::decide_shedding(ObjectId id, const proto::Input::Action& action) {
  const OverloadDetector& overload = context_.overload;
  if (!overload.may_have_late_actions() || action.is_privileged()) return false;
  const Instant now = context_.environment.get_time();
  const Duration age = now - context_.get_start_time(Slot{action.due_slot()});
  if (age < dilation_queue_delay) return false;
  const Duration cpu_delay = std::min(age, overload.get_cpu_saturation());
  const bool is_clock_at_floor = step_interval_ >= context_.step_duration * max_slot_count_per_step;
  // Its age includes waits for answers. If such actions wait for CPU time, first runs do too.
  if (waits_.contains(id) || scripts_.get_actions().has_waiting_action(id))
    return is_clock_at_floor && cpu_delay >= max_started_action_delay && overload.can_shed();
  if (cpu_delay >= dilation_queue_delay) overload_end_time_ = now + dilation_queue_delay;
  // A slower clock would not answer queries sooner.
  return overload.can_shed() && ((is_clock_at_floor && cpu_delay >= max_queue_delay) ||
                                 std::min(age, overload.get_query_saturation()) >= max_queue_delay);
}

// Every queued action needs the character, so their timeouts run concurrently.
bool InputProcessor::await_unlock(ObjectId id, const Controller& controller) {
  for (const auto& [sequence, input] : controller.actions) wait_tracker_.start_wait(id, sequence);
  return wait_tracker_.has_timed_out(id);
}

ActionWaitTracker::Dependency InputProcessor::get_dependency(ObjectId id) const {
  if (const auto wait = waits_.find(id); wait != waits_.end()) return {wait->second.target};
  const ScriptJob* job = scripts_.get_jobs().find_job(JobType::action, id);
  if (job == nullptr) return {};
  return {job->get_awaited_object(), job->is_waiting_for_query() || job->is_waiting_for_search()};
}

bool InputProcessor::resolve_parties(ObjectId id, const Controller& controller,
                                     game::ParsedAction& parsed, const proto::TargetReply* reply) {
  const auto party = std::ranges::find_if(
      parsed.parties, [&](ObjectId other) { return is_party_missing(id, parsed, other); });
  if (parsed.refusal != proto::RESULT_OK || party == parsed.parties.end()) return true;
  if (parsed.reach == game::Reach::remote &&
      prefetcher_.is_known_character(id, *party, /*must_be_online=*/parsed.action.has_attack())) {
    parsed.remote_kind = proto::KIND_PLAYER_CHARACTER;
    return true;
  }
  TargetWait& wait = update_wait(id, parsed);
  if (reply != nullptr && apply_reply(*reply, wait, parsed)) return true;
  if (refuse_if_overdue(wait_tracker_, id, parsed)) return true;
  // While one party is unreachable, the other is not borrowed again.
  if (wait.target == ObjectId{} || !is_party_missing(id, parsed, wait.target)) {
    wait.target = *party;
    wait.request = std::make_unique<TargetRequester::Request>(context_.targets,
                                                              TargetRequester::Priority::player);
  }
  request_party(id, controller, parsed, wait);
  if (parsed.reach != game::Reach::nearby) prefetcher_.start_prefetch(id);
  return false;
}

bool InputProcessor::load_doors(ObjectId id, game::ParsedAction& parsed) {
  if (parsed.refusal != proto::RESULT_OK) return true;
  const ObjectStore& store = writer_.get_store();
  bool is_ready = true;
  for (const ObjectId member : list_tested_members(store, id, parsed)) {
    is_ready &= game::load_group_doors(context_.definition, writer_.get_obstacles(), store,
                                       store.get(member));
  }
  if (parsed.reach == game::Reach::nearby && !parsed.parties.empty()) {
    const Pose& pose = store.get(id).pose;
    const std::optional<Pose> target = find_party_pose(writer_, parsed.parties.front());
    const double max_distance = get_max_request_distance(context_.definition) + 1.0;  // Rounded up.
    if (target && measure_distance(pose, *target) <= max_distance)
      is_ready &= context_.ghost_feed.load_doors(pose, target->position);
  }
  if (is_ready) return true;
  // The pin is not renewed, since the doors' shard may be down.
  update_wait(id, parsed).check_time =
      context_.environment.get_time() + input_timing.check_interval;
  return refuse_if_overdue(wait_tracker_, id, parsed);
}

bool InputProcessor::await_reservations(ObjectId id, game::ParsedAction& parsed) {
  if (parsed.refusal != proto::RESULT_OK) return true;
  const auto wait = waits_.find(id);
  const std::uint64_t job_count =
      wait == waits_.end() ? context_.job_count : wait->second.job_count;
  JobRunner& jobs = scripts_.get_jobs();
  if (!jobs.is_reserved({&id, 1}, job_count) &&
      (parsed.reach == game::Reach::remote || !jobs.is_reserved(parsed.parties, job_count))) {
    return true;
  }
  update_wait(id, parsed).check_time =
      context_.environment.get_time() + input_timing.check_interval;
  return refuse_if_overdue(wait_tracker_, id, parsed);
}

bool InputProcessor::is_party_missing(ObjectId id, const game::ParsedAction& parsed,
                                      ObjectId party) const {
  const auto wait = waits_.find(id);
  if (wait != waits_.end() && wait->second.pin.is_loan_unusable(writer_.get_loans(), party))
    return true;
  if (parsed.reach != game::Reach::remote)
    return !writer_.is_available(party) || writer_.get_creation_gate().blocks_access(party, id);
  const Object* object = writer_.get_store().find(party);
  return object == nullptr || !is_existence_certain(game::get_kind(*object), object->is_lent());
}

bool InputProcessor::apply_reply(const proto::TargetReply& reply, TargetWait& wait,
                                 game::ParsedAction& parsed) const {
  if (reply.status() == proto::TargetReply::STATUS_FOUND) {
    parsed.remote_kind = game::to_kind(reply.kind());
    parsed.is_remote_hidden = reply.is_hidden();
    return parsed.reach == game::Reach::remote &&
           is_existence_certain(parsed.remote_kind, reply.is_lent());
  }
  // The target had that pose at an unknown time of the wait.
  if (reply.has_target_pose() &&
      measure_distance(wait.actor_pose, from_proto(reply.target_pose())) <=
          get_max_request_distance(context_.definition) + wait.actor_path_length) {
    wait.needs_exact_range = true;
    return false;
  }
  parsed.refusal = reply.status() == proto::TargetReply::STATUS_OUT_OF_RANGE
                       ? proto::RESULT_OUT_OF_RANGE
                       : proto::RESULT_UNKNOWN_TARGET;
  return true;
}

InputProcessor::TargetWait& InputProcessor::update_wait(ObjectId id,
                                                        const game::ParsedAction& parsed) {
  const Pose& pose = writer_.get_store().get(id).pose;
  const auto [entry, is_new] = waits_.try_emplace(id);
  TargetWait& wait = entry->second;
  if (is_new) {
    const Instant now = context_.environment.get_time();
    wait = {.pin = {id, to_microseconds(context_.get_world_time() - get_priority_advance(id)),
                    parsed.parties},
            .check_time = now,
            .actor_pose = pose,
            .job_count = context_.job_count};
    wait.pin.parties.push_back(id);
    if (parsed.reach == game::Reach::remote) wait.pin.parties.clear();
    wait.pin.record_progress(now);
    wait_tracker_.start_wait(id, controllers_.at(id).actions.begin()->first);
  }
  wait.actor_path_length += measure_distance(std::exchange(wait.actor_pose, pose), pose);
  return wait;
}

// A move loses the age of a waiting action, which would then be the youngest after every move. So
// it precedes every action that has not moved, but only one action per move does. The priority
// stays above 0, which is that of a pending link.
Duration InputProcessor::get_priority_advance(ObjectId id) const {
  const Controller& controller = controllers_.at(id);
  if (controller.has_applied_action || controller.actions.begin()->second.return_count() == 0)
    return {};
  return std::min<Duration>(party_timeout, context_.get_world_time() - 1ms);
}

void InputProcessor::suspend_wait(ObjectId id) {
  const auto entry = waits_.find(id);
  if (entry == waits_.end()) return;
  const Instant now = context_.environment.get_time();
  entry->second.check_time = now + input_timing.check_interval;
  entry->second.pin.postpone_expiry(now);
}

void InputProcessor::request_party(ObjectId id, const Controller& controller,
                                   const game::ParsedAction& parsed, TargetWait& wait) {
  const Instant now = context_.environment.get_time();
  if (now < wait.check_time) return;
  wait.check_time = now + input_timing.check_interval;
  wait.requester = choose_requester(id, parsed);
  if (writer_.get_creation_gate().blocks_target_request(wait.target)) return;

  proto::TargetRequest request;
  request.set_actor(to_number(wait.requester));
  request.set_target(to_number(wait.target));
  request.set_borrower(to_number(id));
  request.set_needs_colocation(parsed.reach != game::Reach::remote);
  if (parsed.reach == game::Reach::nearby && controller.reposition_step_count == 0 &&
      !wait.needs_exact_range) {
    request.set_max_distance(get_max_request_distance(context_.definition));
  }
  // Among three parties, only the preferred anchor may stay.
  request.set_keeps_actor(parsed.reach == game::Reach::unlimited && parsed.parties.size() == 1 &&
                          wait.requester == id && controller.actions.size() > 1);
  request.set_needs_stopped_loan(wait.pin.stopped_root_ids.contains(wait.target));
  request.set_priority(wait.pin.priority);
  request.set_is_staff_command(parsed.action.has_staff());
  wait.request->ensure_attempt(request);
}

// With two other parties, the local group with the preferred anchor asks. Every move then leads
// toward the preferred anchor of the three, so the groups can't displace each other forever.
ObjectId InputProcessor::choose_requester(ObjectId id, const game::ParsedAction& parsed) const {
  const ObjectStore& store = writer_.get_store();
  for (const ObjectId party : parsed.parties) {
    const Object* object = store.find(party);
    if (object != nullptr && object->is_root() &&
        is_preferred_anchor(store.get_anchor(*object), store.get_anchor(store.get(id)))) {
      return party;
    }
  }
  return id;
}

// Does nothing if the window of results is full: the client resends after it acknowledges some.
bool InputProcessor::execute_action(ObjectId id, const proto::Input::Action& input,
                                    const game::ParsedAction& parsed, bool is_scripted) {
  const auto record_result = [&](game::Transaction& transaction, proto::ActionResult result) {
    // No erasure could find an account's name in an entry that names no character.
    if (input.action().size() <= game::max_action_byte_count &&
        parsed.action.staff().account().empty()) {
      transaction.get_record().set_arguments(input.action());
    }
    result.set_sequence(input.sequence());
    transaction.record_result(result,
                              std::min(input.acknowledged_sequence(), input.sequence() - 1));
  };
  // The writer adds operations after the rule. If one is refused, the result is undone too.
  const auto record_missing_result = [&] {
    if (writer_.get_store().get(id).data->input().last_action_sequence() >= input.sequence())
      return;
    writer_.run_transaction(id, "", [&](game::Transaction& transaction) {
      transaction.get_record().set_action_sequence(input.sequence());
      const game::ParsedAction refused{.name = parsed.name,
                                       .refusal = proto::RESULT_LIMIT_EXCEEDED};
      record_result(transaction, game::run_action(transaction, refused));
    });
  };
  // One round of barriers serves all the actions that have arrived before it.
  const auto& numbers = controllers_.at(id).barrier_request_numbers;
  const auto number = numbers.find(input.sequence());
  const std::uint64_t barrier_request_number = number == numbers.end() ? 0 : number->second;
  if (is_scripted && parsed.refusal == proto::RESULT_OK) {
    waits_.erase(id);
    if (!scripts_.get_actions().run_action(id, input, parsed, get_priority_advance(id),
                                           barrier_request_number, record_result))
      return false;
    record_missing_result();
    return true;
  }
  std::set<ObjectId> stopped_root_ids;
  bool lacks_barrier = false;
  const auto rule = [&](game::Transaction& transaction) {
    supply_barrier_indexes(context_.event_barriers, barrier_request_number, transaction);
    transaction.get_record().set_action_sequence(input.sequence());
    record_result(transaction, game::run_action(transaction, parsed));
    stopped_root_ids = writer_.collect_roots_to_stop(transaction);
    lacks_barrier = transaction.lacks_barrier_indexes();
    if (!stopped_root_ids.empty() || lacks_barrier) throw game::Refusal{};
  };
  writer_.run_with_loans(parsed.parties, [&] { return writer_.run_transaction(id, "", rule); });
  if (!stopped_root_ids.empty()) {
    update_wait(id, parsed).pin.stopped_root_ids.merge(stopped_root_ids);
    return false;
  }
  if (lacks_barrier) {
    scripts_.get_jobs().await_event_barrier(id);
    return false;
  }
  record_missing_result();
  waits_.erase(id);
  return true;
}

}  // namespace nimbara::simulation
