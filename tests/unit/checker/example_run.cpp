#include "tests/unit/checker/example_run.h"

#include <algorithm>

#include "authority/apply/authority.h"
#include "core/check.h"
#include "game/transaction/objects.h"
#include "protocol/codec/conversions.h"
#include "protocol/codec/partition_map.h"
#include "tests/support/all_objects.h"
#include "tests/support/check_in_parts.h"
#include "tests/support/world_definition.h"
#include "tools/history/client_recorder.h"

namespace nimbara::bench {
namespace {

constexpr std::uint32_t first_session = 2;
constexpr std::uint32_t second_session = 3;
constexpr std::int64_t wall_origin_us = 1'700'000'000'000'000;
constexpr Vector3 walking_step{205, 0, 0};  // 1 m/s, rounded.

Pose make_pose(double x_m, double y_m) { return {.position = {to_quanta(x_m), to_quanta(y_m), 0}}; }

void link_rider(proto::Object& vehicle, proto::Object& rider) {
  proto::PublicState state;
  state.set_parent(vehicle.id());
  rider.mutable_data()->set_public_state(state.SerializeAsString());
  rider.mutable_data()->add_links(vehicle.id());
  vehicle.mutable_data()->add_links(rider.id());
}

proto::CreateWorld make_world() {
  proto::CreateWorld world;
  *world.mutable_definition() = make_world_definition(1000);
  proto::Route route;
  route.set_speed_mm_per_s(1000);
  std::vector<proto::Object> objects{
      game::make_character(walker_id, make_pose(20, 20), 100),
      game::make_character(partner_id, make_pose(22, 20), 100),
      game::make_player_vehicle(vehicle_id, make_pose(20, 220)),
      game::make_character(rider_id, make_pose(20, 220), 100),
      game::make_npc(proto::KIND_NPC_PEDESTRIAN, npc_id, make_pose(20, 80), route),
      game::make_door(door_id, make_pose(20, 40)),
      game::make_item(offered_item_id, walker_id, 5),
      game::make_item(requested_item_id, partner_id, 5)};
  for (const int index : {0, 1, 3}) objects[index].set_layers(game::online_character_layers);
  link_rider(objects[2], objects[3]);
  world.mutable_objects()->Add(objects.begin(), objects.end());
  return world;
}

// The partition's id is its session. The partitions divide the city at y = 500 m.
proto::PartitionMap make_map(std::uint64_t version, const std::vector<std::uint32_t>& sessions) {
  proto::PartitionMap map;
  map.set_version(version);
  map.set_last_partition_id(second_session);
  for (const std::uint32_t session : sessions) {
    Rectangle area = whole_area;
    if (sessions.size() > 1) (session == first_session ? area.max_y : area.min_y) = to_quanta(500);
    proto::PartitionMap::Partition& partition = *map.add_partitions();
    partition.set_id(session);
    partition.set_session(session);
    *partition.mutable_area() = to_proto(area);
  }
  return map;
}

void add_item_move(proto::Transaction& transaction, ObjectId item, ObjectId source,
                   ObjectId destination) {
  auto& move = *transaction.add_operations()->mutable_move_item();
  move.set_item(to_number(item));
  move.set_source(to_number(source));
  move.set_destination(to_number(destination));
}

void add_offers(proto::Transaction& transaction, const proto::ControllerState& offers) {
  auto& update = *transaction.add_operations()->mutable_update();
  update.set_object(to_number(partner_id));
  update.set_controller_state(offers.SerializeAsString());
}

class RunBuilder {
 public:
  explicit RunBuilder(const ViewFilter& filter_view) : filter_view_(filter_view) {
    for (const ObjectId id : {walker_id, partner_id}) {
      ClientRecorder& recorder =
          recorders_
              .try_emplace(id, ClientHistory{.character = id,
                                             .cohort = id == walker_id ? "walkers" : "partners",
                                             .is_sampled = id == partner_id})
              .first->second;
      recorder.record_connection_event({ConnectionEventType::login_scheduled, get_step_time(-2)});
      recorder.record_connection_event({ConnectionEventType::logged_in, get_step_time(-1)});
    }
  }

  ExampleRun build_run() && {
    start_world();
    for (step_ = 1; step_ <= last_step; ++step_) {
      recorders_.at(walker_id).record_move({static_cast<std::uint64_t>(step_),
                                            get_input_time(),
                                            get_input_time() + 1ms,
                                            {1000, 0, 0}});
      if (step_ == takeover_step) take_over(first_session, make_map(2, {second_session}));
      if (step_ <= kill_step) save_step(first_session);
      save_step(second_session);
      if (step_ == handoff_step) hand_off_group();
      if (step_ == checkpoint_step) save_checkpoint();
      deliver_frames();
    }
    for (auto& [id, recorder] : recorders_) {
      run_.history.clients.push_back(std::move(recorder).take_history());
    }
    describe_harness();
    return std::move(run_);
  }

 private:
  [[nodiscard]] Instant get_input_time() const { return get_step_time(step_) - 20ms; }
  [[nodiscard]] const Object& get_object(ObjectId id) const {
    return authority_.get_store().get(id);
  }

  void save_record(proto::Record record) {
    record.set_world_time_us(to_microseconds(get_step_time(step_).time_since_epoch()));
    record.set_wall_time_us(wall_origin_us + record.world_time_us());
    proto::DumpEntry& entry = run_.log.emplace_back();
    entry.set_index(++index_);
    entry.set_term(1);
    const ApplyResult result = authority_.apply(LogIndex{index_}, record);
    NIMBARA_CHECK(result.verdict == proto::VERDICT_ACCEPTED, "{}", result.rejection_detail);
    for (const ObjectId id : result.granted_roots) {
      proto::DumpEntry::Grant& grant = *entry.add_grants();
      grant.set_object(to_number(id));
      grant.set_session(to_number(get_object(id).session));
      grant.set_partition(to_number(get_object(id).partition));
      grant.set_epoch(to_number(get_object(id).epoch));
    }
    *entry.mutable_record() = std::move(record);
  }

  proto::SessionRecord& start_session_record(proto::Record& record, std::uint32_t session) {
    record.mutable_session_record()->set_session(session);
    record.mutable_session_record()->set_sequence(++sequences_[session]);
    return *record.mutable_session_record();
  }

  void add_fence(proto::Fence& fence, ObjectId id) const {
    fence.set_object(to_number(id));
    fence.set_epoch(to_number(get_object(id).epoch));
  }

  void take_over(std::uint32_t session, const proto::PartitionMap& map) {
    proto::Record record;
    record.mutable_takeover()->set_session(session);
    *record.mutable_takeover()->mutable_map() = map;
    if (session == first_session) {
      record.mutable_takeover()->set_reason(proto::Takeover::REASON_DISCONNECTED);
    }
    save_record(record);
  }

  void start_world() {
    proto::Record record;
    *record.mutable_create_world() = run_.history.harness.initial_world = make_world();
    save_record(record);
    for (const std::uint32_t session : {first_session, second_session}) {
      record.mutable_open_session()->set_node_name(fmt::format("node-{}", session));
      record.mutable_open_session()->set_nonce(session);
      save_record(record);
    }
    take_over(to_number(genesis_session), make_map(1, {first_session, second_session}));
  }

  proto::Transaction& add_action(proto::Batch& batch, ObjectId actor, const proto::Action& action) {
    add_fence(*batch.add_fences(), walker_id);
    add_fence(*batch.add_fences(), partner_id);
    proto::Transaction& transaction = *batch.add_transactions();
    transaction.set_actor(to_number(actor));
    transaction.set_arguments(action.SerializeAsString());
    transaction.set_action_sequence(1);
    auto& result = *transaction.add_operations()->mutable_record_result();
    result.set_character(to_number(actor));
    result.mutable_result()->set_sequence(1);
    recorders_.at(actor).record_action(
        {1, get_input_time(), get_input_time(), transaction.arguments()});
    recorders_.at(actor).record_result({1, get_step_time(step_) + 5ms});
    return transaction;
  }

  void add_offer(proto::Batch& batch) {
    proto::Action action;
    action.set_target(to_number(partner_id));
    action.mutable_offer_trade()->set_offered_item(to_number(offered_item_id));
    action.mutable_offer_trade()->set_requested_item(to_number(requested_item_id));
    proto::ControllerState offers;
    proto::ControllerState::TradeOffer& offer = *offers.add_trade_offers();
    offer.set_offerer(to_number(walker_id));
    offer.set_offer_sequence(1);
    offer.set_expiry_world_time_us(INT64_MAX);
    *offer.mutable_terms() = action.offer_trade();
    offer.mutable_offered_item()->set_id(to_number(offered_item_id));
    offer.mutable_offered_item()->set_quantity(1);
    offer.mutable_offered_item()->mutable_public_state()->set_price(5);
    add_offers(add_action(batch, walker_id, action), offers);
  }

  void add_trade(proto::Batch& batch) {
    proto::Action action;
    action.set_target(to_number(walker_id));
    action.mutable_accept_trade()->set_offer_sequence(1);
    proto::Transaction& transaction = add_action(batch, partner_id, action);
    add_offers(transaction, {});
    add_item_move(transaction, offered_item_id, walker_id, partner_id);
    add_item_move(transaction, requested_item_id, partner_id, walker_id);
  }

  // Adds one slice per object.
  void add_movement(proto::Batch& batch, const Object& object) const {
    const MovementRow row{object.id, object.epoch, walking_step - object.pose.velocity,
                          std::nullopt,
                          object.id == walker_id ? step_ - object.last_move_sequence : 0};
    const Cell cell = get_cell(object.pose, fine_cell_shift);
    proto::MovementSlice& slice = *batch.add_slices();
    slice.set_cell_x(cell.x);
    slice.set_cell_y(cell.y);
    slice.set_rows(encode_movement({&row, 1}));
  }

  void save_step(std::uint32_t session) {
    proto::Record record;
    proto::Batch& batch = *start_session_record(record, session).mutable_batch();
    batch.mutable_header()->set_partition(session);
    batch.mutable_header()->set_tick(step_);
    batch.mutable_header()->set_slot(step_);
    if (session == first_session && step_ == offer_step) add_offer(batch);
    if (session == first_session && step_ == trade_step) add_trade(batch);
    for (const ObjectId id : {walker_id, vehicle_id, rider_id, npc_id}) {
      if (get_object(id).session == SessionId{session}) add_movement(batch, get_object(id));
    }
    save_record(record);
  }

  void hand_off_group() {
    proto::Record record;
    proto::Handoff::Group& group =
        *start_session_record(record, first_session).mutable_handoff()->add_groups();
    group.set_destination(second_session);
    add_fence(*group.add_members(), vehicle_id);
    add_fence(*group.add_members(), rider_id);
    save_record(record);
  }

  void save_checkpoint() {
    proto::DumpEntry& entry = run_.log.emplace_back();
    entry.set_index(index_);
    entry.set_term(1);
    *entry.mutable_checkpoint() = authority_.take_snapshot().to_proto();
  }

  void deliver_frames() {
    const Instant time = get_step_time(step_) + 5ms;
    for (auto& [character, recorder] : recorders_) {
      recorder.begin_frame(time);
      recorder.record_received_bytes(time, 100);
      for (const Object& object : collect_all_objects(authority_.get_store())) {
        if (!object.has_pose || (step_ > 1 && object.tick != Tick(step_))) continue;
        ObservedState state{object.id,
                            object.tick,
                            object.pose.instance,
                            object.pose.position,
                            object.last_move_sequence,
                            object.data->input().last_action_sequence(),
                            hash_public_state(object.data->public_state())};
        if (character != partner_id || !filter_view_ || filter_view_(step_, state)) {
          recorder.record_view_update(state);
        }
        if (object.id != character) continue;
        const std::span<const ObjectId> items = authority_.get_store().get_held_ids(character);
        recorder.record_private_update(
            {time, object.data->balance(), {items.begin(), items.end()}, object.tick});
      }
    }
  }

  void describe_harness() {
    HarnessRecord& harness = run_.history.harness;
    harness.load_start_time = get_step_time(0);
    harness.load_end_time = get_step_time(last_step - 20);
    harness.drain_end_time = get_step_time(last_step) + 10ms;
    harness.clock_samples = {{Instant{}, wall_origin_us}};
    const ProcessIdentity node{Role::simulation, 0, fmt::format("node-{}", first_session)};
    const Instant kill_time = get_step_time(kill_step) + 10ms;
    harness.faults = {
        {.name = "kill", .targets = {node}, .start_time = kill_time, .end_time = kill_time}};
    harness.zones["corner"] = {{make_pose(22, 20).position, to_quanta(1)}};
    harness.groups["carriages"] = {vehicle_id};
    for (int second = 0; second <= 16; ++second) {
      harness.resource_samples.push_back(
          {get_step_time(20 * second), {{node, second * 500ms, (64U + second) << 20U}}});
    }
  }

  const ViewFilter& filter_view_;
  ExampleRun run_;
  Authority authority_;
  std::map<ObjectId, ClientRecorder> recorders_;
  std::map<std::uint32_t, std::uint64_t> sequences_;
  std::uint64_t index_ = 0;
  int step_ = 0;
};

}  // namespace

Instant get_step_time(int step) { return Instant{1h} + step * 50ms; }

ExampleRun make_example_run(const ViewFilter& filter_view) {
  return RunBuilder(filter_view).build_run();
}

proto::DumpEntry& ExampleRun::find_step_entry(int step) {
  return *std::ranges::find_if(log, [&](const proto::DumpEntry& entry) {
    return std::cmp_equal(entry.record().session_record().batch().header().slot(), step);
  });
}

proto::Batch& ExampleRun::find_batch(int step) {
  return *find_step_entry(step).mutable_record()->mutable_session_record()->mutable_batch();
}

proto::DumpEntry& ExampleRun::find_handoff_entry() {
  return *std::ranges::find_if(log, [](const proto::DumpEntry& entry) {
    return entry.record().session_record().has_handoff();
  });
}

proto::ShardState& ExampleRun::find_checkpoint() {
  return *std::ranges::find_if(log, &proto::DumpEntry::has_checkpoint)->mutable_checkpoint();
}

std::vector<DumpStream> ExampleRun::make_dumps() const {
  return {make_dump_stream(log), make_dump_stream(log), make_dump_stream(log)};
}

Report ExampleRun::check_all() const {
  return check_both_ways(scenario, history, [this] { return make_dumps(); });
}

std::vector<int> list_violated_promises(const Report& report) {
  std::vector<int> numbers;
  for (int number = 1; number <= promise_count; ++number) {
    if (report.promises[number - 1].status == PromiseStatus::violated) numbers.push_back(number);
  }
  return numbers;
}

}  // namespace nimbara::bench
