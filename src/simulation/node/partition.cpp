#include "simulation/node/partition.h"

#include <algorithm>

#include "game/actions/coupling.h"
#include "game/transaction/objects.h"
#include "protocol/codec/heartbeat.h"

namespace nimbara::simulation {
namespace {

// Completes game::remove_couplings, also for a former owner that failed in between.
void clear_stale_parent(PartitionWriter& writer, ObjectId id) {
  const Object* root = writer.get_store().find(id);
  if (root != nullptr && game::has_stale_parent(*root) && !writer.is_locked(*root))
    writer.run_transaction(id, "clear_parent", game::clear_parent);
}

bool has_queued_login(const Object& root) {
  const proto::ServerState state = game::get_server_state(*root.data);
  return std::ranges::any_of(state.presence().changes(),
                             [](const auto& change) { return change.zone().empty(); });
}

}  // namespace

Partition::Partition(SessionContext& context, PartitionId id)
    : context_(context),
      id_(id),
      scheduler_(context.step_duration, context.get_current_slot(),
                 context.environment.get_time()) {}

bool Partition::is_obsolete() const {
  return !planner_.is_in_map() && store_.get_object_count() == 0 && !writer_.has_unsent_changes();
}

proto::PartitionLoad Partition::get_load() const {
  proto::PartitionLoad load;
  load.set_partition(to_number(id_));
  load.set_step_cost_us(saturate_microseconds(scheduler_.get_step_cost()));
  load.set_clock_rate_permille(scheduler_.get_clock_rate_permille());
  load.set_is_shedding(scheduler_.is_shedding() || is_shedding_handlers_);
  const auto [costliest_id, group_cost] =
      script_costs_.find_costliest_group(scheduler_.get_step_cost());
  load.set_costliest_object(to_number(costliest_id));
  load.set_costliest_group_cost_us(saturate_microseconds(group_cost));
  return load;
}

bool Partition::has_edit_work() {
  return fields_.has_pending_updates() || writer_.get_creation_gate().has_edit_work() ||
         planner_.has_distant_roots();
}

std::vector<Pose> Partition::collect_player_poses() {
  std::vector<Pose> poses;
  for (const auto& [id, controller] : inputs_.get_controllers()) {
    const Object& character = store_.get(id);
    if (character.layers != 0) poses.push_back(character.pose);
  }
  return poses;
}

void Partition::handle_scripts() {
  scripts_.handle_reload();
  for (const Object& object : store_.get_elements()) {
    if (object.id == ObjectId{} || !object.is_root()) continue;
    refresh_scripts(object, CreationGate::Cause::reload);
    writer_.get_pose_history().adopt_root(object);
  }
}

void Partition::adopt_objects(std::vector<Object> objects, const proto::Grant& grant,
                              MoveTable& moves) {
  const Slot covered_slot{grant.covered_slot()};
  take_overdue_steps(std::min(covered_slot, context_.get_current_slot()));
  if (store_.get_object_count() == 0) {
    scheduler_.prepare_first_step(context_.environment.get_time(), covered_slot);
  }
  // Only a slot that this partition has yet to step makes the roots skip.
  const Slot latest_slot{to_number(context_.get_current_slot()) + max_clock_skew_slot_count};
  const Slot skipped_slot =
      covered_slot > scheduler_.get_covered_slot() ? std::min(covered_slot, latest_slot) : Slot{};
  const Slot advanced_slot =
      std::min(get_successor(scheduler_.can_catch_up(covered_slot) ? covered_slot
                                                                   : scheduler_.get_covered_slot()),
               latest_slot);
  std::vector<ObjectId> root_ids;
  for (Object& object : objects) {
    if (object.is_root()) root_ids.push_back(object.id);
    writer_.adopt_object(std::move(object));
  }
  for (const ObjectId id : root_ids) {
    const Object& root = store_.get(id);
    if (game::get_kind(root) == proto::KIND_PLAYER_CHARACTER) inputs_.adopt_character(root);
    const bool is_advanced = std::ranges::binary_search(grant.advanced_roots(), to_number(id));
    movement_.adopt_root(root, is_advanced ? advanced_slot : skipped_slot, is_advanced);
    planner_.adopt_root(root);
    refresh_scripts(root, CreationGate::Cause::adoption);
    for (const auto& postponement : std::ranges::equal_range(
             grant.unsaved_postponements(), to_number(id), {}, &proto::Grant::Postponement::root)) {
      scripts_.get_timers().recover_postponement(root, 1us * postponement.duration_us());
    }
    scripts_.examine_wake(root);
    scripts_.adopt_root(id);
    script_costs_.update_cost(id);
    if (auto move = moves.extract(id)) inputs_.handle_input(move.mapped());
  }
  catch_up(root_ids, covered_slot);
  for (const ObjectId id : root_ids) clear_stale_parent(writer_, id);
  retry_handlers();
}

bool Partition::handle_input(proto::Input& input) {
  if (input.has_refresh() && inputs_.get_controllers().contains(ObjectId{input.character()}))
    fields_.confirm_update(ObjectId{input.character()});
  const ObjectId login_character{input.has_login() ? input.character() : 0};
  // Gateways repeat a login.
  if (inputs_.is_login_applicable(input) && !scripts_.prepare_login(login_character)) return true;
  if (!inputs_.handle_input(input)) return false;
  if (login_character != ObjectId{}) run_login_handlers(login_character);
  refresh_changed_roots();
  return true;
}

// They precede the login's first action.
void Partition::run_login_handlers(ObjectId character) {
  while (!scripts_.get_jobs().must_yield() && scripts_.run_next_handler(character)) {
  }
}

bool Partition::handle_target_reply(const proto::TargetReply& reply) {
  if (scripts_.get_jobs().handle_target_reply(reply)) {
    retry_handlers();
    return true;
  }
  if (!inputs_.handle_target_reply(reply)) return false;
  refresh_changed_roots();
  return true;
}

void Partition::handle_message(const proto::Message& message) {
  scripts_.get_jobs().end_maintenance(ObjectId{message.target()});
  if (message.has_loan()) {
    loans_.receive_loan(message);
    resume_unlocked_roots();
    return retry_handlers();
  }
  if (scripts_.get_messages().queue_message(message) || loans_.defer_message(message)) return;
  if (attacks_.defer_message(message) || goods_.defer_message(message)) return;
  if (memberships_.defer_message(message)) return;
  writer_.receive_message(message);
  refresh_changed_roots();
}

// poll obeys it, after the inputs and grants that have arrived together with it.
void Partition::handle_order(const proto::HandoffOrder& order) {
  writer_.get_creation_gate().record_order(store_, order);
  order.recalled_root() != 0 ? loans_.handle_recall(order) : planner_.add_order(order);
}

Instant Partition::poll() {
  const Instant now = context_.environment.get_time();
  scripts_.get_jobs().start_poll();
  refresh_changed_roots();
  window_.remove_saved_steps(context_.outbox.get_saved_sequence(), now);
  if (context_.are_gateways_overloaded || inputs_.is_overloaded(now)) window_.throttle_steps();
  context_.log_delay = window_.get_log_delay(now);
  if (now >= inputs_.get_retry_time()) retry_handlers();
  for (const proto::Message& message : attacks_.take_messages()) {
    if (has_object(ObjectId{message.target()})) handle_message(message);
  }
  for (const proto::Message& message : goods_.take_released_messages()) {
    if (!has_object(ObjectId{message.target()}) || loans_.defer_message(message)) continue;
    writer_.receive_message(message);
    refresh_changed_roots();
  }
  apply_membership_commands();
  const Slot current_slot = context_.get_current_slot();
  const Slot previous_slot = scheduler_.get_covered_slot();
  scheduler_.follow_clock(current_slot);
  const auto regressed_slot_count = static_cast<std::int64_t>(
      to_number(previous_slot) - to_number(scheduler_.get_covered_slot()));
  scripts_.get_timers().follow_clock(context_.step_duration * regressed_slot_count);
  for (const auto& [slot, root_ids] : movement_.take_resumed_roots()) catch_up(root_ids, slot);
  poll_step(now, current_slot);
  if (now >= planner_.get_bulk_departure_time()) {
    refresh_changed_roots();
    hand_off(planner_.plan_bulk_departures());
  }
  obey_orders();
  loans_.poll();
  resume_unlocked_roots();
  if (now >= writer_.get_flush_time()) writer_.flush_transactions();
  if (now >= get_early_step_time() && scheduler_.get_covered_slot() == current_slot) step_early();

  if (scheduler_.is_step_running() || (scripts_.has_due_handlers() && can_start_step())) return now;
  const Instant step_time =
      can_start_step() ? context_.get_start_time(get_next_step_slot()) : Instant::max();
  return std::min(
      {std::max(std::min(step_time, get_early_step_time()), scheduler_.get_earliest_step_time()),
       inputs_.get_retry_time(), planner_.get_order_deadline(), loans_.get_poll_time(),
       writer_.get_flush_time(), planner_.get_bulk_departure_time()});
}

bool Partition::has_script_work() const {
  return scheduler_.has_script_work(context_.environment.get_time());
}

void Partition::run_script_slice() {
  context_.environment.consume_cpu(scheduler_.take_script_slice());
}

void Partition::retry_handlers() {
  inputs_.retry_waiting_actions();
  for (proto::Input& login : inputs_.get_logins().poll_waiting_logins()) handle_input(login);
  refresh_changed_roots();
}

// What has waited for a root runs before the root is lent again. Each part may seal or delete it.
void Partition::apply_membership_commands() {
  for (const auto& [message, barrier_indexes] : memberships_.take_released_messages()) {
    if (!has_object(ObjectId{message.target()})) continue;
    writer_.receive_message(message, barrier_indexes);
    refresh_changed_roots();
  }
}

void Partition::resume_unlocked_roots() {
  refresh_changed_roots();
  for (const ObjectId id : loans_.take_unlocked_roots()) {
    if (!has_object(id)) continue;
    writer_.record_arrival(id);
    // A borrower with an earlier definition may have returned values that are hidden by now.
    fields_.update_with_contents(id, /*deadline=*/Instant::min());
    movement_.refresh_root(store_.get(id));
    refresh_scripts(store_.get(id));
    const bool has_new_login = has_queued_login(store_.get(id));
    scripts_.adopt_root(id);
    if (has_new_login) run_login_handlers(id);
    apply_membership_commands();  // Before the next loan.
    for (const proto::Message& message : loans_.take_deferred_messages(id)) {
      if (has_object(id)) handle_message(message);
    }
    std::optional<proto::Input> login = inputs_.resume_character(id);
    if (login) handle_input(*login);
    refresh_changed_roots();
  }
}

void Partition::refresh_changed_roots() {
  for (const ObjectId id : handoffs_.take_sealed_ids()) remove_root(id);
  for (const PartitionWriter::ChangedRoot& changed : writer_.take_changed_roots()) {
    clear_stale_parent(writer_, changed.id);
    const Object* root = store_.find(changed.id);
    if (root == nullptr) {
      release_root(changed.id);
      continue;
    }
    script_costs_.update_cost(changed.id);
    inputs_.refresh_character(*root, changed.is_repositioned);
    if (changed.is_repositioned || changed.is_created) movement_.require_terrain(*root);
    movement_.refresh_root(*root);
    planner_.check_position(*root);
    refresh_scripts(*root);
  }
}

void Partition::refresh_scripts(const Object& root, CreationGate::Cause cause) {
  writer_.get_creation_gate().refresh_root(root, cause);
  scripts_.refresh_root(root);
  dormancy_.refresh_root(root);
}

// Takes the steps that this partition took while the roots were in transit.
void Partition::catch_up(std::vector<ObjectId> root_ids, Slot covered_slot) {
  if (!scheduler_.can_catch_up(covered_slot)) return;
  if (!scheduler_.can_extrapolate_moves(covered_slot, context_.clock.get_round_trip())) {
    std::erase_if(root_ids, [&](ObjectId id) {
      const Object& steering_root = store_.get(game::find_steering(store_, store_.get(id)).root);
      return !game::is_npc(game::get_kind(steering_root));
    });
    if (root_ids.empty()) return;
  }
  std::set<ObjectId> members;
  for (const ObjectId id : root_ids) {
    if (!members.contains(id))
      std::ranges::copy(store_.collect_group(store_.get(id)),
                        std::inserter(members, members.end()));
  }
  const std::vector<ObjectId> member_ids(members.begin(), members.end());
  for (const Slot slot : scheduler_.list_stepped_slots(covered_slot)) {
    // A visible object must stay near its shard's district.
    if (std::ranges::any_of(member_ids,
                            [&](ObjectId id) { return planner_.is_distant(store_.get(id)); })) {
      break;
    }
    scripts_.get_presence().record_zone_changes(member_ids);
    // In a catch-up batch, a transaction would give other objects a second step in one slot.
    writer_.flush_transactions();
    movement_.step_roots(root_ids, slot);
    const proto::Batch& batch = writer_.get_batch();
    if (batch.movement().empty() && batch.motion_states().empty()) continue;
    writer_.send_batch(proto::BATCH_CATCH_UP, slot);
  }
  scripts_.get_presence().record_zone_changes(member_ids);
}

// The members of a group take the steps of its steering root. If roots with different covered
// slots were coupled, the other members would therefore lose or repeat steps.
void Partition::take_overdue_steps(Slot last_slot) {
  while (scheduler_.get_covered_slot() < last_slot && !scheduler_.is_step_running()) {
    const Slot previous_slot = scheduler_.get_covered_slot();
    refresh_changed_roots();
    poll_step(context_.environment.get_time(), context_.get_current_slot());
    if (scheduler_.get_covered_slot() == previous_slot) return;
  }
}

// Starts the next step if it is due, runs one slice of handlers, and finishes the step if possible.
void Partition::poll_step(Instant now, Slot current_slot) {
  if (can_start_step() && get_next_step_slot() <= current_slot &&
      now >= scheduler_.get_earliest_step_time()) {
    scheduler_.start_step(now, script_costs_.get_total_cost());
    scripts_.start_step(get_successor(scheduler_.get_covered_slot()));
  }
  // Like steps, handlers wait for a log that has fallen behind.
  if (scripts_.has_due_handlers() && (scheduler_.is_step_running() || can_start_step())) {
    scripts_.run_slice();
    refresh_changed_roots();
  }
  const bool awaits_handlers = scripts_.has_due_handlers() &&
                               scheduler_.can_await_next_poll(context_.environment.get_time());
  if (scheduler_.is_step_running() && !has_script_work() && !awaits_handlers) finish_step();
}

bool Partition::can_start_step() { return !scheduler_.is_step_running() && !window_.is_full(); }

Slot Partition::get_next_step_slot() const {
  return Slot{to_number(scheduler_.get_covered_slot()) + window_.get_slot_count_per_step()};
}

Instant Partition::get_early_step_time() {
  if (!movement_.can_step_early() || !can_start_step() || window_.get_slot_count_per_step() > 1)
    return Instant::max();
  return context_.get_start_time(get_next_step_slot()) - scheduler_.get_early_step_lead();
}

void Partition::step_early() {
  const Instant start_time = context_.environment.get_time();
  refresh_changed_roots();
  movement_.step_early(get_successor(scheduler_.get_covered_slot()));
  refresh_changed_roots();
  scheduler_.record_early_step_cost(context_.environment.get_time() - start_time);
}

void Partition::finish_step() {
  const Instant start_time = context_.environment.get_time();
  const Slot previous_slot = scheduler_.get_covered_slot();
  const std::uint32_t previous_rate_permille = scheduler_.get_clock_rate_permille();
  is_shedding_handlers_ = scripts_.has_due_handlers();
  scheduler_.finish_step(start_time, context_.get_current_slot(),
                         window_.get_slot_count_per_step() > 1);
  inputs_.discount_stall(context_.get_start_time(scheduler_.get_covered_slot()) -
                             context_.get_start_time(previous_slot),
                         previous_rate_permille);
  std::vector<ObjectId> idle_ids =
      inputs_.expire_characters([&](const Object& root) { return movement_.is_suspended(root); });
  refresh_changed_roots();

  const Slot slot = scheduler_.get_covered_slot();
  const auto skipped_slot_count =
      static_cast<std::int64_t>(to_number(slot) - to_number(previous_slot) - 1);
  const Duration handler_cost = scripts_.finish_step(context_.step_duration * skipped_slot_count);
  scripts_.get_presence().record_zone_changes();
  refresh_changed_roots();
  // A partition that is late keeps the NPCs' own batch. In the other one all their keys would be
  // new.
  if (movement_.can_step_early()) {
    movement_.step_early(slot);
    refresh_changed_roots();
  }
  movement_.step_all(previous_slot, slot);
  writer_.set_clock_rate(scheduler_.get_clock_rate_permille());
  writer_.get_batch().mutable_header()->set_unsaved_postponement_us(
      to_microseconds(scripts_.get_timers().get_unsaved_postponement()));
  window_.record_step(writer_.send_batch(proto::BATCH_STEP, slot), start_time);
  context_.environment.record_stage(
      "node_step", to_number(slot),
      context_.environment.get_time() - context_.get_start_time(slot));
  scripts_.get_presence().record_zone_changes();
  scheduler_.record_step_cost(context_.environment.get_time() - start_time + handler_cost);
  refresh_changed_roots();

  std::erase_if(idle_ids, [&](ObjectId id) { return memberships_.has_message(id); });
  hand_off(dormancy_.plan_handoffs(std::move(idle_ids)));
  hand_off(planner_.plan_first_departures(slot));
}

void Partition::obey_orders() {
  while (const std::optional<PlannedHandoff> handoff = planner_.take_due_order()) {
    handoff->borrower != ObjectId{} ? loans_.lend_group(*handoff) : hand_off({&*handoff, 1});
  }
}

void Partition::hand_off(std::span<const PlannedHandoff> handoffs) {
  handoffs_.send_handoffs(handoffs);
  for (const PlannedHandoff& planned : handoffs) {
    for (const ObjectId id : planned.members) remove_root(id);
  }
}

void Partition::seal_groups(std::span<const ObjectId> root_ids) {
  handoffs_.seal_groups(planner_.plan_seals(root_ids));
}

void Partition::remove_root(ObjectId id) {
  if (writer_.get_creation_gate().is_edit_work(id) || fields_.is_visibly_outdated(store_.get(id)))
    ++context_.outdated_departure_count;
  writer_.record_departure(store_.get(id));
  std::vector<ObjectId> contents = store_.collect_contents(id);
  std::ranges::reverse(contents);
  for (const ObjectId held_id : contents) store_.erase(held_id);
  store_.erase(id);
  inputs_.release_character(id);
  release_root(id);
}

void Partition::release_root(ObjectId id) {
  writer_.get_creation_gate().release_root(id);
  writer_.release_root(id);
  movement_.release_root(id);
  scripts_.release_root(id);
  loans_.release_root(id);
  goods_.release_root(id);
  memberships_.release_root(id);
  dormancy_.release_root(id);
  script_costs_.update_cost(id);
}

}  // namespace nimbara::simulation
