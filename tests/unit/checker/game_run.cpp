#include "tests/unit/checker/game_run.h"

#include "game/space/obstacle_map.h"
#include "protocol/codec/partition_map.h"
#include "tests/support/check_in_parts.h"
#include "tests/support/world_definition.h"
#include "tests/unit/game/action_builders.h"
#include "tools/world/generated_level.h"

namespace nimbara::bench {
namespace {

using game::make_pose;

template <typename Message>
std::string serialize_text(const std::string& text) {
  Message message;
  NIMBARA_CHECK(google::protobuf::TextFormat::ParseFromString(text, &message), "cannot parse {}",
                text);
  return message.SerializeAsString();
}

proto::CreateWorld make_world(InstanceId portal_instance) {
  proto::CreateWorld world;
  *world.mutable_definition() = make_world_definition(1000);
  *world.mutable_definition()->add_spawn_points() = to_proto(make_pose(10, 10));
  if (portal_instance != InstanceId{})
    world.mutable_definition()->add_instance_templates()->set_instance(1);
  world.mutable_definition()->set_content(serialize_text<proto::Content>(
      "types { name: 'bread' kind: KIND_ITEM max_stack_size: 10 } "
      "channels { name: 'taxi' is_open: true } scripts { source: '-- No hook.' }"));
  const auto add_object = [&](proto::Object object, const std::string& state) -> proto::Object& {
    object.mutable_data()->set_public_state(serialize_text<proto::PublicState>(state));
    return *world.add_objects() = std::move(object);
  };
  add_object(game::make_character(actor_id, make_pose(100, 100), 100), "name: 'Ada'");
  add_object(game::make_character(neighbor_id, make_pose(101, 100), 100), "damage: 50");
  add_object(game::make_character(distant_id, make_pose(500, 100), 100), "");
  add_object(game::make_character(incapacitated_id, make_pose(99, 100), 100), "damage: 100");
  for (proto::Object& character : *world.mutable_objects()) {
    character.set_layers(game::online_character_layers);
    if (ObjectId{character.id()} != actor_id && ObjectId{character.id()} != distant_id) continue;
    character.mutable_data()->set_controller_state(
        serialize_text<proto::ControllerState>("channels: 'radio'"));
  }
  add_object(game::make_door(portal_id, make_pose(100, 103)),
             fmt::format("is_open: true lock_name: 'home' "
                         "destination {{ instance: {} position {{ x: 9000 y: 9000 }} }}",
                         to_number(portal_instance)));
  add_object(game::make_shop(shop_id, make_pose(100, 98), 100), "");
  add_object(game::make_container(locked_container_id, make_pose(100, 99)),
             "lock_name: 'home' is_locked: true");
  const auto add_item = [&](ObjectId holder, const std::string& state, int quantity) {
    add_object(game::make_item(ObjectId(world.objects_size() + 1), holder, 0), state)
        .mutable_data()
        ->set_quantity(quantity);
  };
  const std::string bread = "type_name: 'bread' price: 2 healing: 5";
  add_item(actor_id, bread, 5);
  add_item(actor_id, bread, 5);
  add_item(actor_id, "type_name: 'pistol' weapon_damage: 10", 1);
  add_item(actor_id, "lock_name: 'home'", 1);
  add_item(neighbor_id, bread, 5);
  add_item(shop_id, bread, 5);
  game::add_building(*world.mutable_definition(), make_pose(103, 90), make_pose(104, 110, 3));
  add_object(game::make_container(walled_container_id, make_pose(106, 100)), "");
  add_object(game::make_container(inner_container_id, make_pose(100, 106)), "");
  return world;
}

}  // namespace

GameRun::GameRun(const std::vector<level::Triangle>& level_triangles, InstanceId portal_instance) {
  history.harness = {.initial_world = make_world(portal_instance),
                     .load_start_time = get_step_time(0),
                     .load_end_time = get_step_time(400),
                     .drain_end_time = get_step_time(400)};
  if (!level_triangles.empty()) add_level(level_triangles, history.harness.initial_world);
  *add_entry().mutable_record()->mutable_create_world() = history.harness.initial_world;
  add_entry().mutable_record()->mutable_open_session();
  proto::DumpEntry& entry = add_entry();
  proto::Takeover& takeover = *entry.mutable_record()->mutable_takeover();
  takeover.set_session(to_number(genesis_session));
  takeover.mutable_map()->set_version(1);
  proto::PartitionMap::Partition& partition = *takeover.mutable_map()->add_partitions();
  partition.set_id(to_number(writer_.partition));
  partition.set_session(to_number(writer_.session));
  *partition.mutable_area() = to_proto(whole_area);
  for (proto::Object object : history.harness.initial_world.objects()) {
    if (object.holder() == 0) {
      object.set_session(partition.session());
      object.set_partition(partition.id());
      proto::DumpEntry::Grant& grant = *entry.add_grants();
      grant.set_object(object.id());
      grant.set_session(partition.session());
      grant.set_partition(partition.id());
      grant.set_epoch(2);
    }
    store_.put(from_proto(object));
  }
  for (const ObjectId id : {actor_id, neighbor_id, distant_id, incapacitated_id}) {
    history.clients.push_back(
        {.character = id,
         .connection_events = {{ConnectionEventType::login_scheduled, get_step_time(0)},
                               {ConnectionEventType::logged_in, get_step_time(0)}},
         .private_updates = {{get_step_time(0),
                              100,
                              {store_.get_held_ids(id).begin(), store_.get_held_ids(id).end()}}}});
  }
}

proto::DumpEntry& GameRun::add_entry() {
  proto::DumpEntry& entry = log_.emplace_back();
  entry.set_index(log_.size());
  entry.set_term(term_);
  entry.mutable_record()->set_wall_time_us(
      to_microseconds(get_step_time(step_).time_since_epoch()));
  entry.mutable_record()->set_world_time_us(to_microseconds(step_ * 50ms));
  return entry;
}

proto::Batch& GameRun::add_batch() {
  proto::SessionRecord& record = *add_entry().mutable_record()->mutable_session_record();
  record.set_session(to_number(writer_.session));
  record.set_sequence(++sequence_);
  proto::Batch& batch = *record.mutable_batch();
  batch.mutable_header()->set_partition(map_version_);
  batch.mutable_header()->set_tick(step_);
  batch.mutable_header()->set_slot(step_);
  return batch;
}

proto::Transaction& GameRun::run_action(ObjectId actor, ObjectId target, const std::string& text,
                                        proto::ResultCode refusal) {
  const Instant time = get_step_time(++step_ + dilation_step_count_);
  ClientHistory& client = get_client(actor);
  const std::uint64_t sequence = client.actions.size() + 1;
  const std::string arguments = game::make_action(target, text).SerializeAsString();
  const proto::WorldDefinition& definition = history.harness.initial_world.definition();
  const game::Content content(definition);
  game::Transaction transaction(store_, writer_, definition, content, to_microseconds(step_ * 50ms),
                                actor);
  const game::Terrain terrain(definition);
  const game::ObstacleGrid saved_doors;
  game::ObstacleMap obstacles(terrain, saved_doors, store_);
  obstacles.refresh_root(portal_id);
  transaction.set_obstacles(obstacles);
  transaction.get_record().set_action_sequence(sequence);
  game::ParsedAction parsed = game::parse_action(actor, arguments, /*is_privileged=*/false);
  if (refusal != proto::RESULT_OK) parsed.refusal = refusal;
  const proto::ActionResult result = game::run_action(transaction, parsed);
  transaction.get_record().set_arguments(arguments);
  transaction.record_result(result, sequence - 1);
  writer_.last_counter = transaction.get_editor().get_last_counter();
  const Instant send_time = get_step_time(step_) - 20ms;
  client.actions.push_back({sequence, send_time, send_time, arguments});
  client.results.push_back({sequence, time + 5ms, result.code(), ObjectId{result.object()}});

  if (dilation_step_count_ > 0) {
    step_ += std::exchange(dilation_step_count_, 0);
    add_batch().mutable_header()->set_type(proto::BATCH_EARLY_STEP);
  }
  proto::Batch& batch = add_batch();
  for (std::uint64_t id = 1; id <= to_number(locked_container_id); ++id) {
    proto::Fence& fence = *batch.add_fences();
    fence.set_object(id);
    fence.set_epoch(2 + handoff_counts_[ObjectId{id}]);
  }
  proto::Transaction& saved = *batch.add_transactions() = transaction.get_record();
  // An empty update gives each character a version at this tick, which its client then receives.
  for (ClientHistory& receiver : history.clients) {
    batch.add_transactions()->add_operations()->mutable_update()->set_object(
        to_number(receiver.character));
    const std::span<const ObjectId> items = store_.get_held_ids(receiver.character);
    receiver.private_updates.push_back({time + 5ms,
                                        store_.get(receiver.character).data->balance(),
                                        {items.begin(), items.end()},
                                        Tick(step_)});
  }
  return saved;
}

void GameRun::repeat_grant(ObjectId root) {
  const std::uint64_t epoch = 2 + handoff_counts_[root]++;
  add_entry().MergeFromString(serialize_text<proto::DumpEntry>(
      fmt::format("record {{ session_record {{ session: 2 sequence: {0} handoff {{ groups {{ "
                  "members {{ object: {1} epoch: {2} }} destination: 1 }} }} }} }} "
                  "grants {{ object: {1} session: 2 partition: 1 epoch: {3} }}",
                  ++sequence_, to_number(root), epoch, epoch + 1)));
}

void GameRun::replace_partition() {
  proto::PartitionMap& map = *add_entry().mutable_record()->mutable_change_map();
  map.set_version(++map_version_);
  proto::PartitionMap::Partition& partition = *map.add_partitions();
  partition.set_id(map_version_);
  partition.set_session(to_number(writer_.session));
  *partition.mutable_area() = to_proto(whole_area);
}

ReceivedEvent GameRun::make_received_event() const {
  const proto::Transaction& transaction =
      log_.back().record().session_record().batch().transactions(0);
  const proto::Event& event = transaction.events(0);
  return {get_step_time(step_) + 5ms, ShardId{}, log_.back().index(), 0,
          hash_event_content(ObjectId{transaction.actor()}, event.name(), event.payload(),
                             event.channel())};
}

std::vector<DumpStream> GameRun::make_dumps() const {
  return {make_dump_stream({log_.begin(), log_.end()})};
}

std::vector<std::string> GameRun::list_safety_violations() const {
  return list_violations(check_safety(history, make_dumps(), /*is_drained=*/true));
}

std::vector<std::string> GameRun::list_timed_violations() const {
  return list_violations(check_both_ways({}, history, [this] { return make_dumps(); }));
}

}  // namespace nimbara::bench
