#include "simulation/partition.h"

#include <algorithm>

#include "core/planted_bugs.h"
#include "game/objects.h"

namespace nimbara::simulation {
namespace {

// Uncoupled NPCs step this fraction of a slot early. The log and the gateways are then done with
// their rows when the players' arrive (journal/early-steps.md).
constexpr int early_step_lead_percent = 30;

constexpr Duration account_dormancy_delay = 2s;
// Every replica packs the groups of a record at once, so the excess waits for the next step.
constexpr std::size_t max_dormancy_root_count = 512;
constexpr std::size_t max_dormancy_byte_count = std::size_t{2} << 20U;

std::uint32_t saturate_microseconds(Duration duration) {
  return static_cast<std::uint32_t>(
      std::min<std::int64_t>(to_microseconds(duration), std::numeric_limits<std::uint32_t>::max()));
}

void add_group(const ObjectStore& store, const PlannedHandoff& planned, proto::Handoff& handoff) {
  proto::Handoff::Group& group = *handoff.add_groups();
  group.set_destination(to_number(planned.destination));
  if (planned.destination_shard) group.set_destination_shard(to_number(*planned.destination_shard));
  std::span<const ObjectId> members = planned.members;
  if (is_bug_planted("hand_off_half_a_group")) members = members.first((members.size() + 1) / 2);
  for (const ObjectId id : members) {
    proto::Fence& fence = *group.add_members();
    fence.set_object(to_number(id));
    fence.set_epoch(to_number(store.get(id).epoch));
  }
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
  const auto [costliest_id, group_cost] = find_costliest_group();
  load.set_costliest_object(to_number(costliest_id));
  load.set_costliest_group_cost_us(saturate_microseconds(group_cost));
  return load;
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
    if (object.id != ObjectId{} && object.is_root()) refresh_scripts(object);
  }
}

void Partition::adopt_objects(std::vector<Object> objects, Slot covered_slot) {
  // Only a slot that this partition has yet to step makes the roots skip.
  const Slot latest_slot{to_number(context_.get_current_slot()) + max_clock_skew_slot_count};
  const Slot skipped_slot =
      covered_slot > scheduler_.get_covered_slot() ? std::min(covered_slot, latest_slot) : Slot{};
  std::vector<ObjectId> root_ids;
  for (Object& object : objects) {
    if (object.is_root()) root_ids.push_back(object.id);
    writer_.adopt_object(std::move(object));
  }
  for (const ObjectId id : root_ids) {
    const Object& root = store_.get(id);
    if (game::get_kind(root) == proto::KIND_PLAYER_CHARACTER) inputs_.adopt_character(root);
    movement_.adopt_root(root, skipped_slot);
    planner_.adopt_root(root);
    refresh_scripts(root);
    scripts_.adopt_root(id);
    update_script_cost(id);
  }
  catch_up(root_ids, covered_slot);
  retry_handlers();
}

bool Partition::handle_input(proto::Input& input) {
  const ObjectId login_character{input.has_login() ? input.character() : 0};
  if (login_character != ObjectId{} && has_object(login_character))
    scripts_.prepare_login(login_character);
  if (!inputs_.handle_input(input)) return false;
  // The login's handlers precede its first action.
  while (login_character != ObjectId{} && !scripts_.must_yield() &&
         scripts_.run_next_handler(login_character)) {
  }
  refresh_changed_roots();
  return true;
}

bool Partition::handle_target_reply(const proto::TargetReply& reply) {
  if (scripts_.handle_target_reply(reply)) {
    retry_handlers();
    return true;
  }
  if (!inputs_.handle_target_reply(reply)) return false;
  refresh_changed_roots();
  return true;
}

void Partition::handle_key_reply(const proto::KeyReply& reply) {
  if (scripts_.handle_key_reply(reply)) retry_handlers();
}

void Partition::handle_message(const proto::Message& message) {
  if (message.has_loan()) {
    loans_.receive_loan(message);
    resume_unlocked_roots();
    return retry_handlers();
  }
  if (scripts_.queue_message(message) || loans_.defer_message(message)) return;
  if (attacks_.defer_message(message)) return;
  writer_.receive_message(message);
  refresh_changed_roots();
}

// poll obeys it, after the inputs and grants that have arrived together with it.
void Partition::handle_order(const proto::HandoffOrder& order) {
  order.recalled_root() != 0 ? loans_.handle_recall(order) : planner_.add_order(order);
}

Instant Partition::poll() {
  const Instant now = context_.environment.get_time();
  scripts_.start_poll();
  if (now >= inputs_.get_retry_time()) retry_handlers();
  for (const auto& [id, message] : attacks_.take_messages()) {
    if (has_object(ObjectId{message.target()})) handle_message(message);
  }
  const Slot current_slot = context_.get_current_slot();
  const Slot previous_slot = scheduler_.get_covered_slot();
  scheduler_.follow_clock(current_slot);
  const auto regressed_slot_count = static_cast<std::int64_t>(
      to_number(previous_slot) - to_number(scheduler_.get_covered_slot()));
  scripts_.follow_clock(context_.step_duration * regressed_slot_count);
  for (const auto& [slot, root_ids] : movement_.take_resumed_roots()) catch_up(root_ids, slot);
  if (can_start_step() && scheduler_.get_covered_slot() < current_slot) {
    scheduler_.start_step(now, total_script_cost_);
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
  obey_orders();
  loans_.poll();
  resume_unlocked_roots();
  if (now >= get_early_step_time() && scheduler_.get_covered_slot() == current_slot) step_early();

  if (scheduler_.is_step_running() || (scripts_.has_due_handlers() && can_start_step())) return now;
  const Instant step_time =
      can_start_step() ? context_.get_start_time(get_successor(scheduler_.get_covered_slot()))
                       : Instant::max();
  return std::min({step_time, get_early_step_time(), inputs_.get_retry_time(),
                   planner_.get_order_deadline(), loans_.get_poll_time()});
}

bool Partition::has_script_work() const {
  return scheduler_.has_script_work(context_.environment.get_time());
}

void Partition::run_script_slice() {
  context_.environment.consume_cpu(scheduler_.take_script_slice());
}

void Partition::retry_handlers() {
  inputs_.retry_waiting_actions();
  refresh_changed_roots();
}

// What has waited for a root runs before the root is lent again. Each part may seal or delete it.
void Partition::resume_unlocked_roots() {
  refresh_changed_roots();
  for (const ObjectId id : loans_.take_unlocked_roots()) {
    if (!has_object(id)) continue;
    movement_.refresh_root(store_.get(id));
    refresh_scripts(store_.get(id));
    scripts_.adopt_root(id);
    for (const proto::Message& message : loans_.take_deferred_messages(id)) {
      if (has_object(id)) handle_message(message);
    }
    std::optional<proto::Input> login = inputs_.resume_character(id);
    if (login) handle_input(*login);
    refresh_changed_roots();
  }
}

void Partition::refresh_changed_roots() {
  for (const ObjectId id : std::exchange(sealed_ids_, {})) remove_root(id);
  for (const PartitionWriter::ChangedRoot& changed : writer_.take_changed_roots()) {
    update_script_cost(changed.id);
    const Object* root = store_.find(changed.id);
    if (root == nullptr) {
      movement_.release_root(changed.id);
      scripts_.release_root(changed.id);
      loans_.release_root(changed.id);
      account_change_times_.erase(changed.id);
      continue;
    }
    inputs_.refresh_character(*root, changed.is_repositioned);
    movement_.refresh_root(*root);
    planner_.check_position(*root);
    refresh_scripts(*root);
  }
}

void Partition::refresh_scripts(const Object& root) {
  scripts_.refresh_root(root);
  if (root.layers != 0 || game::get_kind(root) == proto::KIND_PLAYER_CHARACTER) return;
  if (scripts_.has_timers(root.id) || !root.data->links().empty()) {
    account_change_times_.erase(root.id);
  } else {
    account_change_times_[root.id] = context_.environment.get_time();
  }
}

// Hidden and removed objects run no script.
void Partition::update_script_cost(ObjectId id) {
  if (const auto entry = script_costs_.find(id); entry != script_costs_.end()) {
    total_script_cost_ -= entry->second;
    script_costs_.erase(entry);
  }
  const Object* root = store_.find(id);
  if (root == nullptr || root->layers == 0) return;
  const std::chrono::microseconds cost{game::get_server_state(*root->data).script_cost_us()};
  if (cost == Duration{}) return;
  script_costs_.emplace(id, cost);
  total_script_cost_ += cost;
}

std::pair<ObjectId, Duration> Partition::find_costliest_group() const {
  std::map<ObjectId, Duration> costs = script_costs_;
  // The coordinator cuts by script cost if there is any, which helps only if that is the load.
  if (scripts_.get_costs().get_total_cost() > scheduler_.get_step_cost() / 2) {
    for (const auto& [id, cost] : scripts_.get_costs().get_root_costs()) {
      if (has_object(id)) costs[id] += cost;
    }
  }
  std::pair<ObjectId, Duration> costliest{};
  HashSet<ObjectId> visited_ids;
  for (const auto& [id, own_cost] : costs) {
    if (visited_ids.contains(id)) continue;
    Duration group_cost{};
    for (const ObjectId member : store_.collect_group(store_.get(id))) {
      visited_ids.insert(member);
      const auto entry = costs.find(member);
      if (entry != costs.end()) group_cost += entry->second;
    }
    if (group_cost > costliest.second) costliest = {id, group_cost};
  }
  return costliest;
}

// Takes the steps that this partition took while the roots were in transit.
void Partition::catch_up(std::span<const ObjectId> root_ids, Slot covered_slot) {
  const Slot last_slot = scheduler_.get_covered_slot();
  if (covered_slot == Slot{} ||
      to_number(covered_slot) + max_catch_up_slot_count < to_number(last_slot)) {
    return;
  }
  for (Slot slot = covered_slot; slot < last_slot;) {
    slot = get_successor(slot);
    movement_.step_roots(root_ids, slot);
    const proto::Batch& batch = writer_.get_batch();
    if (batch.slices().empty() && batch.motion_states().empty()) continue;
    writer_.send_batch(proto::BATCH_CATCH_UP, slot);
  }
}

bool Partition::can_start_step() {
  while (!unsaved_steps_.empty() &&
         unsaved_steps_.front() <= context_.outbox.get_saved_sequence()) {
    unsaved_steps_.pop_front();
  }
  return !scheduler_.is_step_running() && unsaved_steps_.size() < max_unsaved_step_count;
}

Instant Partition::get_early_step_time() {
  if (!movement_.can_step_early() || !can_start_step()) return Instant::max();
  return context_.get_start_time(get_successor(scheduler_.get_covered_slot())) -
         context_.step_duration * early_step_lead_percent / 100;
}

void Partition::step_early() {
  const Instant start_time = context_.environment.get_time();
  refresh_changed_roots();
  movement_.step_early(get_successor(scheduler_.get_covered_slot()));
  refresh_changed_roots();
  early_step_cost_ = context_.environment.get_time() - start_time;
}

void Partition::finish_step() {
  const Instant start_time = context_.environment.get_time();
  const Slot previous_slot = scheduler_.get_covered_slot();
  is_shedding_handlers_ = scripts_.has_due_handlers();
  const bool has_stalled = scheduler_.finish_step(start_time, context_.get_current_slot());
  if (has_stalled) inputs_.restart_input_timers();
  std::vector<ObjectId> idle_ids = inputs_.expire_characters();
  refresh_changed_roots();

  const Slot slot = scheduler_.get_covered_slot();
  movement_.step_all(previous_slot, slot);
  writer_.set_clock_rate(scheduler_.get_clock_rate_permille());
  unsaved_steps_.push_back(writer_.send_batch(proto::BATCH_STEP, slot));
  const auto skipped_slot_count =
      static_cast<std::int64_t>(to_number(slot) - to_number(previous_slot) - 1);
  const Duration handler_cost = scripts_.finish_step(context_.step_duration * skipped_slot_count);
  scheduler_.record_step_cost(context_.environment.get_time() - start_time + handler_cost +
                              std::exchange(early_step_cost_, {}));
  refresh_changed_roots();

  make_dormant(std::move(idle_ids));
  hand_off(planner_.plan_departures());
}

// `idle_ids` are characters. It adds the idle accounts.
void Partition::make_dormant(std::vector<ObjectId> idle_ids) {
  const Instant idle_time = context_.environment.get_time() - account_dormancy_delay;
  for (const auto& [id, change_time] : account_change_times_) {
    if (change_time <= idle_time) idle_ids.push_back(id);
  }
  std::vector<PlannedHandoff> groups;
  std::size_t byte_count = 0;
  for (const ObjectId id : idle_ids) {
    if (groups.size() == max_dormancy_root_count || byte_count >= max_dormancy_byte_count) break;
    if (scripts_.has_work(id)) continue;
    groups.push_back({{id}, PartitionId{}});
    byte_count += game::measure_with_contents(store_, id);
  }
  hand_off(groups);
}

void Partition::obey_orders() {
  while (const std::optional<PlannedHandoff> handoff = planner_.take_due_order()) {
    handoff->borrower != ObjectId{} ? loans_.lend_group(*handoff) : hand_off({&*handoff, 1});
  }
}

void Partition::hand_off(std::span<const PlannedHandoff> handoffs) {
  std::map<Slot, proto::Handoff> records = prepare_handoffs(handoffs);
  for (const PlannedHandoff& planned : handoffs) writer_.flush_changes(planned.members);
  for (auto& [slot, handoff] : records) {
    proto::SessionRecord record;
    *record.mutable_handoff() = std::move(handoff);
    context_.outbox.send_record(std::move(record));
  }
  for (const PlannedHandoff& planned : handoffs) {
    for (const ObjectId id : planned.members) remove_root(id);
  }
}

void Partition::seal_groups(std::span<const ObjectId> root_ids) {
  std::vector<PlannedHandoff> handoffs;
  HashSet<ObjectId> planned_ids;
  for (const ObjectId id : root_ids) {
    if (planned_ids.contains(id)) continue;
    std::optional<PlannedHandoff> planned = planner_.plan_departure(store_.get(id));
    if (!planned || !planned->destination_shard) continue;
    planned_ids.insert(planned->members.begin(), planned->members.end());
    handoffs.push_back(std::move(*planned));
  }
  for (auto& [slot, handoff] : prepare_handoffs(handoffs)) {
    *writer_.get_batch().add_seals() = std::move(handoff);
  }
  writer_.flush_transactions();
  for (const PlannedHandoff& planned : handoffs) {
    for (const ObjectId id : planned.members) store_.get(sealed_ids_.emplace_back(id)).session = {};
  }
}

std::map<Slot, proto::Handoff> Partition::prepare_handoffs(
    std::span<const PlannedHandoff> handoffs) {
  std::map<Slot, proto::Handoff> records;
  for (const PlannedHandoff& planned : handoffs) {
    for (const ObjectId id : planned.members) {
      scripts_.save_timers(id);
      loans_.return_loans(id);
    }
    const Slot slot = get_covered_slot(planned);
    records[slot].set_covered_slot(to_number(slot));
    add_group(store_, planned, records[slot]);
  }
  return records;
}

Slot Partition::get_covered_slot(const PlannedHandoff& handoff) {
  const ObjectId root = game::find_steering(store_, store_.get(handoff.members.front())).root;
  const Slot own_slot = movement_.get_covered_slot(store_.get(root));
  if (movement_.is_suspended(store_.get(root))) return own_slot;
  return std::max(scheduler_.get_covered_slot(), own_slot);
}

void Partition::remove_root(ObjectId id) {
  std::vector<ObjectId> contents = store_.collect_contents(id);
  std::ranges::reverse(contents);
  for (const ObjectId held_id : contents) store_.erase(held_id);
  store_.erase(id);
  inputs_.release_character(id);
  movement_.release_root(id);
  scripts_.release_root(id);
  loans_.release_root(id);
  account_change_times_.erase(id);
  update_script_cost(id);
}

}  // namespace nimbara::simulation
