// Batches: fences, the causes of transactions, movement, and the versions that result.
#include <algorithm>

#include "tools/checker/replay/replay.h"
#include "tools/history/history.h"

namespace nimbara::bench {
namespace {

constexpr std::uint16_t max_run_version_count = 128;  // Bounds the cost of a seek.
constexpr std::size_t prefetch_row_count = 16;
constexpr double step_rounding_quanta = 2;
// A node corrects its estimate of the world clock, so a step may slightly precede its slot.
constexpr std::int64_t momentum_clock_tolerance_us = 100'000;
// Momentum lasts 2 s from the dismount, and a step that catches up has a slot before it.
constexpr std::int64_t max_remaining_momentum_us = 3'000'000;
// Between a node's world clock and the slots of its batches.
constexpr std::int64_t world_clock_tolerance_us = 250'000;
constexpr std::size_t max_unconfirmed_step_count = 8;

float get_squared_length(Vector3 vector) {
  const auto square = [](float value) { return value * value; };
  return square(vector.x) + square(vector.y) + square(vector.z);
}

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

bool has_public_difference(const SavedDetails& first, const SavedDetails& second) {
  return first.is_visible() != second.is_visible() || first.instance != second.instance ||
         first.data.public_state() != second.data.public_state() ||
         first.data.input().last_action_sequence() != second.data.input().last_action_sequence();
}

bool has_saved_difference(const SavedDetails& first, const SavedDetails& second) {
  return first.is_present != second.is_present || first.layers != second.layers ||
         first.holder != second.holder || first.instance != second.instance ||
         first.data.SerializeAsString() != second.data.SerializeAsString();
}

std::uint64_t get_momentum_step_count(MotionState state) { return state.counters >> 14U & 511U; }

}  // namespace

using enum Promise;

void Replay::apply_batch(const proto::Batch& batch, SessionId session) {
  begin_batch(batch.header(), session);
  fenced_objects_.clear();
  for (const proto::Fence& fence : batch.fences()) {
    const ObjectNumber number = find_present_object(fence.object());
    if (number == no_object) {
      const ObjectNumber known = timeline_.find_object(ObjectId{fence.object()});
      if (known != no_object && objects_[known].details->is_present) {
        check_grant(known, session, Epoch{fence.epoch()});  // It has left this shard.
      }
      report({complete_log}, "a fence names unknown object {}", fence.object());
      continue;
    }
    check_grant(number, session, Epoch{fence.epoch()});
    check_tick(number);
    fenced_objects_.insert(number);
  }
  for (const proto::Transaction& transaction : batch.transactions()) apply_transaction(transaction);
  record_events(batch);
  send_deletion_notices();
  if (!batch.slices().empty() && !timeline_.batches.back().is_step) {
    report({exact_replay}, "a BATCH_ACTIONS batch has movement");
  }
  for (const TouchedObject& touched : touched_objects_)
    refresh_cached_fields(objects_[touched.number]);
  apply_slices();
  apply_postures(batch);
  apply_motion_states(batch, session);
  check_group_movement();
  finish_touched_objects();
}

void Replay::check_grant(ObjectNumber number, SessionId session, Epoch epoch) {
  const ReplayedObject& object = objects_[number];
  if (object.session == session && object.epoch == epoch) [[likely]] {
    return;
  }
  const std::vector<SavedGrant>& grants = timeline_.objects[number].grants;
  const bool was_owner = std::ranges::find(grants, session, &SavedGrant::session) != grants.end();
  const Promise second_promise =
      object.epoch == epoch ? epoch_order : (was_owner ? atomic_handoff : complete_log);
  report({write_fencing, second_promise},
         "session {} wrote object {} at epoch {}, but its grant is session {} at epoch {}", session,
         get_id(number), epoch, object.session, object.epoch);
}

void Replay::check_tick(ObjectNumber number) {
  const Tick tick = timeline_.batches.back().tick;
  if (tick <= objects_[number].tick) [[unlikely]] {
    report({tick_order}, "object {} is written at tick {} after tick {}", get_id(number), tick,
           objects_[number].tick);
  }
}

SnapshotLookup Replay::make_snapshot_lookup() const {
  return [this](ObjectId id) -> ObjectSnapshot {
    const ObjectNumber number = timeline_.find_object(id);
    if (number == no_object) return {&timeline_.details.front()};
    return {objects_[number].details, objects_[number].position};
  };
}

// Scripts, and the messages of staff and of combat, have rules that the checker doesn't state.
// Their operations must still conserve every amount and item. The example city's scripts are the
// exception: for bots, they only trade and create phone lines.
bool Replay::is_modelled(const proto::Transaction& transaction) const {
  if (timeline_.scripted_trades) return true;
  return shard_->content.scripts().empty() &&
         std::ranges::none_of(transaction.operations(), [&](const Operation& operation) {
           if (!operation.has_consume_message()) return false;
           const auto message = shard_->messages.find(operation.consume_message().id());
           return message != shard_->messages.end() && !message->second.payload().empty();
         });
}

void Replay::apply_transaction(const proto::Transaction& transaction) {
  open_loans(transaction);
  action_.Clear();
  may_teleport_ = !is_modelled(transaction);
  Effects effects = summarize_effects(transaction, make_snapshot_lookup());
  attribute_pending_links(transaction, effects);
  findings_.add_coverage(Coverage::item_transfer, !effects.stacks.item_destinations.empty());
  findings_.add_coverage(Coverage::deletion, !effects.stacks.deleted_ids.empty());
  if (transaction.action_sequence() != 0) {
    check_action(transaction, effects);
  } else if (is_modelled(transaction)) {
    effects.removed_links.clear();  // A logout uncouples the character.
    if (timeline_.scripted_trades) {
      effects.stacks.created_count = 0;
      effects.has_created_root = false;
    }
    if (effects != Effects{}) {
      report({exact_replay, item_conservation},
             "transaction '{}' of object {} changes cash, items or links without an action",
             transaction.action(), transaction.actor());
    }
  }
  for (const Operation& operation : transaction.operations()) {
    try {
      apply_operation(operation);
    } catch (const InvalidOperation& error) {
      report({error.promise}, "transaction '{}' of object {}: {}", transaction.action(),
             transaction.actor(), error.reason);
    }
  }
  check_restored_poses();
  close_loans();
}

void Replay::record_events(const proto::Batch& batch) {
  std::uint32_t event_count = 0;
  std::map<ObjectId, std::vector<proto::Pose>> poses;  // During the current transaction.
  const auto is_deleted = [&](ObjectId id) {
    return std::ranges::any_of(batch.transactions(), [&](const proto::Transaction& transaction) {
      return std::ranges::any_of(transaction.operations(), [&](const Operation& operation) {
        return ObjectId{operation.delete_object().object()} == id;
      });
    });
  };
  for (const proto::Transaction& transaction : batch.transactions()) {
    for (const Operation& operation : transaction.operations()) {
      const Operation::Update& update = operation.update();
      if (update.has_pose()) poses[ObjectId{update.object()}].push_back(update.pose());
    }
    const ObjectId actor{transaction.actor()};
    for (proto::Event event : transaction.events()) {
      const std::uint32_t position = event_count++;
      if (event.audience_case() == proto::Event::AUDIENCE_NOT_SET) continue;
      proto::Value payload;
      if (!payload.ParseFromString(std::exchange(*event.mutable_payload(), {}))) payload.Clear();
      const std::uint32_t hash =
          hash_event_content(actor, event.name(), payload.SerializeAsString(), event.channel());
      event.set_world_time_us(std::max(event.world_time_us(), world_time_us_));
      timeline_.events.push_back({shard_->id, get_batch_number(), position, hash, actor,
                                  transaction.action_sequence(), std::move(event)});
      SavedEvent& saved = timeline_.events.back();
      if (!saved.event.has_area()) continue;
      const proto::Event::Area& area = saved.event.area();
      const auto is_inside = [&](const proto::Pose& pose) {
        return pose.instance() == area.instance() &&
               get_distance(read_vector(pose.position()), read_vector(area.center())) <=
                   area.radius();
      };
      for (const auto& [id, root_poses] : poses) {
        if (std::ranges::none_of(root_poses, is_inside)) continue;
        saved.placed_ids.push_back(id);
        saved.has_borrowed_receiver |=
            find_present_object(to_number(id)) == no_object && !is_deleted(id);
      }
    }
    for (const Operation& operation : transaction.operations()) {
      if (!operation.update().has_pose()) continue;
      std::vector<proto::Pose>& root_poses = poses[ObjectId{operation.update().object()}];
      root_poses.erase(root_poses.begin(), root_poses.end() - 1);
    }
  }
}

// A new leader may resume the clock at the last record, which is before the unconfirmed steps.
std::int64_t Replay::get_min_node_time_us() const {
  std::int64_t time_us = get_slot_time_us(std::min(slot_, previous_slot_));
  const SavedBatch& confirmed = timeline_.batches[find_confirmed_step(
      timeline_.batches.back().partition, max_unconfirmed_step_count + 1)];
  for (const auto& [term, end] : shard_->term_ends) {
    if (end.next_index > confirmed.index && end.next_index <= index_)
      time_us = std::min(time_us, end.world_time_us);
  }
  return time_us;
}

Ruling Replay::make_ruling(ObjectId actor, const proto::Action& action) const {
  const bool has_scripts = !shard_->content.scripts().empty();
  const bool runs_script = action.has_script() ? has_scripts : shard_->has_action_hooks;
  if (is_privileged(action) || (runs_script && !timeline_.scripted_trades)) {
    return {.permits_any_refusal = true, .effect_scope = EffectScope::nothing};
  }
  // The action ran after its partition's previous batch, and before the leader got this one.
  const std::int64_t min_time_us = get_min_node_time_us();
  const std::int64_t max_time_us = std::max(get_slot_time_us(slot_), world_time_us_);
  Ruling ruling = judge_action(
      actor, action,
      {shard_->definition, shard_->content, timeline_.scripted_trades, make_snapshot_lookup(),
       std::max<std::int64_t>(min_time_us - world_clock_tolerance_us, 0),
       max_time_us + world_clock_tolerance_us, &offer_states_,
       std::bind_front(&Replay::find_obstruction, this)});
  // A node that can't load the scripts refuses every action.
  if (has_scripts && !timeline_.scripted_trades)
    ruling.refusal_codes.insert(proto::RESULT_SCRIPT_ERROR);
  return ruling;
}

void Replay::check_action(const proto::Transaction& transaction, const Effects& effects) {
  const ObjectId actor{transaction.actor()};
  const proto::ActionResult* result = find_recorded_result(transaction);
  if (result == nullptr) {
    return report({no_duplicate}, "action {} of character {} runs without recording its result",
                  transaction.action_sequence(), actor);
  }
  proto::Action action;
  if (!action.ParseFromString(transaction.arguments())) action.Clear();
  const Ruling ruling = make_ruling(actor, action);
  const bool has_succeeded = result->code() == proto::RESULT_OK;
  if (has_succeeded && !ruling.unmet_precondition.empty()) {
    report({exact_replay}, "action {} ({}) of character {} succeeded, but {}", result->sequence(),
           transaction.action(), actor, ruling.unmet_precondition);
  } else if (has_succeeded && !ruling.permits_effects(effects)) {
    report({item_conservation}, "action {} ({}) of character {} saved other effects than its own",
           result->sequence(), transaction.action(), actor);
  } else if (!has_succeeded && effects != Effects{}) {
    report({exact_replay}, "rejected action {} ({}) of character {} has effects",
           result->sequence(), transaction.action(), actor);
  }
  SavedAction& saved = timeline_.actions[actor].emplace_back(SavedAction{
      result->sequence(), get_batch_number(), ++action_count_, transaction.arguments(),
      result->code(), ObjectId{result->object()}, ruling.permits_refusal(result->code())});
  for (const auto& [item, destination] : effects.stacks.item_destinations) {
    saved.moved_items.push_back(item);
  }
  if (!has_succeeded) return;
  if (action.has_offer_trade()) {
    offer_states_[{actor, result->sequence()}] = describe_trade_state(
        make_snapshot_lookup(), action.offer_trade(), actor, ObjectId{action.target()});
  }
  if (timeline_.scripted_trades &&
      !timeline_.scripted_trades->record_success(actor, result->sequence(), action)) {
    report({no_duplicate}, "action {} of character {} accepts a scripted offer a second time",
           result->sequence(), actor);
  }
  may_teleport_ |= is_privileged(action) || action.has_enter() || action.has_respawn();
  action_ = std::move(action);
}

void Replay::apply_slices() {
  const DecodedRecord& record = *decoded_record_;
  timeline_.batches.back().movement_row_count = record.rows.size();
  std::size_t index = 0;
  for (const DecodedSlice& slice : record.slices) {
    if (slice.is_malformed) report({complete_log}, "a slice is malformed");
    for (; index < slice.end_row_index; ++index) {
      prefetch_row_objects(index);
      const DecodedRow& row = record.rows[index];
      const ObjectNumber number = record.initial_objects[index];
      check_and_apply_row(row, number == no_object ? timeline_.find_object(row.id) : number,
                          slice.cell);
    }
  }
  start_runs();
}

[[gnu::always_inline]] inline void Replay::prefetch_row_objects(std::size_t row_index) const {
  const auto numbers = std::span(decoded_record_->initial_objects).subspan(row_index);
  if (numbers.size() <= 2 * prefetch_row_count) return;
  if (const ObjectNumber number = numbers[2 * prefetch_row_count]; number != no_object) {
    __builtin_prefetch(&objects_[number].epoch);
    __builtin_prefetch(&objects_[number].max_step_squared);
  }
  if (const ObjectNumber number = numbers[prefetch_row_count];
      number != no_object && objects_[number].run_velocities != nullptr) {
    const ReplayedObject& object = objects_[number];
    __builtin_prefetch(object.run_velocities->data() + (object.run_version_count - 1));
  }
}

// A pass of its own lets the cache misses of different objects' runs overlap.
void Replay::start_runs() {
  for (const auto& [number, is_public_change] : new_runs_)
    timeline_.objects[number].prefetch_last_run();
  for (const auto& [number, is_public_change] : new_runs_) {
    append_run(number, is_public_change);
    objects_[number].run_last_batch = get_batch_number();
    objects_[number].run_version_count = 1;
  }
  new_runs_.clear();
}

[[gnu::always_inline]] inline void Replay::check_and_apply_row(const DecodedRow& row,
                                                               ObjectNumber number,
                                                               const Cell& cell) {
  if (number == no_object || !objects_[number].can_move ||
      objects_[number].move_batch == get_batch_number()) {
    return report({complete_log}, "object {} has no pose, or moves twice in one batch", row.id);
  }
  const ReplayedObject& object = objects_[number];
  check_grant(number, timeline_.batches.back().session, row.epoch);
  check_tick(number);
  if (get_cell({object.instance, object.position}, fine_cell_shift) != cell) {
    report({complete_log}, "object {} is not in the cell of its slice", row.id);
  }
  apply_row(row, number);
}

[[gnu::always_inline]] inline void Replay::apply_row(const DecodedRow& row, ObjectNumber number) {
  ReplayedObject& object = objects_[number];
  const bool has_turned = row.heading && *row.heading != object.heading;
  object.velocity = object.velocity + row.velocity_change;
  object.position = object.position + object.velocity;
  object.heading = row.heading.value_or(object.heading);
  object.last_move_sequence += row.move_sequence_increase;
  object.move_batch = get_batch_number();
  note_position(number);
  if (get_squared_length(object.velocity) > object.max_step_squared) check_speed(number);
  if (object.velocity.z > 0) check_climb(number);
  if (object.has_links && object.velocity != Vector3{}) moved_group_members_.push_back(number);
  if (object.touch_batch == get_batch_number()) return;  // finish_object adds its version.

  SavedBatch& batch = timeline_.batches.back();
  const bool is_public_change = object.velocity != Vector3{} || row.move_sequence_increase != 0;
  batch.state_change_count += is_public_change || has_turned || row.velocity_change != Vector3{};
  object.tick = batch.tick;
  if (extend_run(number, row)) {
    object.run_last_batch = get_batch_number();
    ++object.run_version_count;
  } else {
    new_runs_.emplace_back(number, is_public_change);
  }
}

std::int64_t Replay::get_slot_time_us(std::uint64_t slot) const {
  return static_cast<std::int64_t>(slot * 1'000'000 / timeline_.definition.tick_hz());
}

float Replay::get_max_step_squared(double speed_mps) const {
  const double length =
      speed_mps * quanta_per_meter / timeline_.definition.tick_hz() + step_rounding_quanta;
  return static_cast<float>(length * length);
}

void Replay::check_speed(ObjectNumber number) {
  const ReplayedObject& object = objects_[number];
  proto::ServerState state;
  state.ParseFromString(object.details->data.server_state());
  const float step_squared = get_squared_length(object.velocity);
  // Before rules version 3, momentum ends at a world time. The record's own time can be seconds
  // after the step, if an outage delayed it.
  const std::int64_t remaining_us = state.momentum_expiry_world_time_us() - get_slot_time_us(slot_);
  const std::uint64_t step_count = get_momentum_step_count(object.motion_state);
  const bool has_momentum =
      (step_count > 0 && step_count <= 2 * timeline_.definition.tick_hz()) ||
      (remaining_us >= -momentum_clock_tolerance_us && remaining_us <= max_remaining_momentum_us);
  if (has_momentum && step_squared <= get_max_step_squared(state.momentum_mm_per_s() / 1000.0)) {
    if (step_count > 0) momentum_users_.emplace_back(number, step_count);
    return;
  }
  report({exact_replay}, "object {} moves at {:.2f} m/s; its limit is {:.2f} m/s", get_id(number),
         to_meters(std::sqrt(step_squared)) * timeline_.definition.tick_hz(),
         get_speed_limit_mps(*object.details));
}

// Each belongs to a row, which apply_slices has checked.
void Replay::apply_postures(const proto::Batch& batch) {
  for (const proto::MovementSlice& slice : batch.slices()) {
    for (const proto::MovementSlice::RowPosture& row : slice.postures()) {
      const ObjectNumber number = timeline_.find_object(ObjectId{row.object()});
      if (number == no_object) continue;
      objects_[number].posture = row.posture().ByteSizeLong() == 0
                                     ? nullptr
                                     : std::make_shared<proto::Posture>(row.posture());
    }
  }
}

void Replay::apply_motion_states(const proto::Batch& batch, SessionId session) {
  const auto& values = batch.motion_states();
  if (values.size() % 4 != 0) report({complete_log}, "motion_states ends within a row");
  std::uint64_t id = 0;
  for (int index = 0; index + 4 <= values.size(); index += 4) {
    id += values[index];
    const ObjectNumber number = find_present_object(id);
    if (number == no_object) {
      report({complete_log}, "motion_states names unknown object {}", id);
      continue;
    }
    check_grant(number, session, Epoch{values[index + 1]});
    const MotionState state{values[index + 2], values[index + 3]};
    if (get_momentum_step_count(state) > get_momentum_step_count(objects_[number].motion_state)) {
      report({exact_replay}, "object {} gains momentum without a transaction", id);
    }
    objects_[number].motion_state = state;
  }
  for (const auto& [number, step_count] : std::exchange(momentum_users_, {})) {
    if (get_momentum_step_count(objects_[number].motion_state) >= step_count) {
      report({exact_replay}, "object {} does not count a step of its momentum", get_id(number));
    }
  }
}

void Replay::check_group_movement() {
  for (const ObjectNumber number : moved_group_members_) {
    for (const std::uint64_t link : objects_[number].details->data.links()) {
      const ObjectNumber linked = find_present_object(link);
      if (linked != no_object && (objects_[linked].move_batch != get_batch_number() ||
                                  objects_[linked].velocity != objects_[number].velocity)) {
        report({group_ownership}, "object {} is displaced from coupled object {}", get_id(number),
               link);
      }
    }
  }
  moved_group_members_.clear();
}

// Returns false if the version that `row` has produced needs a new run.
[[gnu::always_inline]] inline bool Replay::extend_run(ObjectNumber number, const DecodedRow& row) {
  ReplayedObject& object = objects_[number];
  if (object.run_version_count == 0 || object.run_last_batch != previous_step_ ||
      row.move_sequence_increase != 0 || object.velocity == Vector3{}) {
    return false;
  }
  if (object.run_velocities == nullptr && row.velocity_change == Vector3{}) {
    return object.run_version_count < max_run_version_count;
  }
  const HorizontalVelocity velocity{static_cast<std::int16_t>(object.velocity.x),
                                    static_cast<std::int16_t>(object.velocity.y)};
  if (velocity.x != object.velocity.x || velocity.y != object.velocity.y ||
      row.velocity_change.z != 0)
    return false;
  if (object.run_velocities == nullptr) {
    // All versions of a run share its is_public_change, which a stop lacks.
    const bool was_stopped = object.velocity == row.velocity_change;
    if (object.run_version_count > 1 || was_stopped) return false;
    object.run_velocities = &timeline_.velocity_blocks.allocate_block();
  }
  if (object.run_version_count > object.run_velocities->size()) return false;
  (*object.run_velocities)[object.run_version_count - 1] = velocity;
  return true;
}

void Replay::append_run(ObjectNumber number, bool is_public_change) {
  close_run(number);
  const ReplayedObject& object = objects_[number];
  if (object.is_door) doors_.add_door(get_id(number), object.position);
  timeline_.objects[number].runs.push_back(
      {get_batch_number(), get_batch_number(), object.position, object.velocity,
       object.last_move_sequence, object.details, nullptr, object.move_batch == get_batch_number(),
       is_public_change, teleported_objects_.contains(number)});
}

void Replay::close_run(ObjectNumber number) {
  ReplayedObject& object = objects_[number];
  if (std::exchange(object.run_version_count, 0) <= 1) return;
  VersionRun& run = timeline_.objects[number].runs.back();
  run.last_batch = object.run_last_batch;
  run.later_velocities = std::exchange(object.run_velocities, nullptr);
}

void Replay::finish_touched_objects() {
  for (const TouchedObject& touched : touched_objects_)
    timeline_.objects[touched.number].prefetch_last_run();
  for (const TouchedObject& touched : touched_objects_) finish_object(touched);
  touched_objects_.clear();
  teleported_objects_.clear();
}

void Replay::finish_object(const TouchedObject& touched) {
  ReplayedObject& object = objects_[touched.number];
  const ReplayedObject& before = touched.before;
  const SavedDetails& details = *object.details;
  SavedBatch& batch = timeline_.batches.back();
  object.tick = batch.tick;
  refresh_cached_fields(object);
  note_position(touched.number);
  const bool has_moved =
      object.position != before.position || object.last_move_sequence != before.last_move_sequence;
  batch.state_change_count += has_moved || object.velocity != before.velocity ||
                              object.heading != before.heading ||
                              has_saved_difference(details, *before.details);
  append_run(touched.number, has_moved || has_public_difference(details, *before.details));
  if (details.public_state.parent() != 0) {
    findings_.add_coverage(Coverage::coupling);
    findings_.add_coverage(Coverage::nested_group, details.data.links_size() > 1);
  }
}

void Replay::refresh_cached_fields(ReplayedObject& object) const {
  const SavedDetails& details = *object.details;
  object.instance = details.instance;
  object.can_move = details.is_present && details.has_pose;
  object.is_door = object.details->has_kind(proto::KIND_DOOR);
  object.has_links = !details.data.links().empty();
  object.max_step_squared = get_max_step_squared(get_speed_limit_mps(details));
}

}  // namespace nimbara::bench
