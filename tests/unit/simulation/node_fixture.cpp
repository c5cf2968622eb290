#include "tests/unit/simulation/node_fixture.h"

#include <gmock/gmock.h>

#include "protocol/codec/partition_map.h"
#include "simulation/node/simulation_node.h"
#include "tools/world/generated_level.h"

namespace nimbara::simulation {

void NodeFixture::TearDown() {
  if (!leader_host_.is_running()) return;
  EXPECT_THAT(get_leader().get_rejections(), testing::IsEmpty());
  EXPECT_EQ(west_host_.get_failure() + east_host_.get_failure(), "");
}

ObjectId NodeFixture::add_object(proto::Object object) {
  object.set_id(world_.objects_size() + 1);
  *world_.add_objects() = object;
  return ObjectId{object.id()};
}

ObjectId NodeFixture::add_character(double x_m, double y_m) {
  return add_object(game::make_character({}, make_pose(x_m, y_m), 100));
}

void NodeFixture::add_level(const std::vector<level::Triangle>& triangles) {
  bench::add_level(triangles, world_);
  *definition_.mutable_levels() = world_.definition().levels();
}

void NodeFixture::start_node(SimulatedHost& host) {
  host.start([&host](Environment& environment) {
    return std::make_unique<SimulationNode>(
        environment, SimulationNodeOptions{{"leader:1"}, host.get_address()});
  });
}

void NodeFixture::start_cluster() {
  *world_.mutable_definition() = definition_;
  leader_host_.start([this](Environment& environment) {
    auto leader = std::make_unique<FakeLeader>(environment, world_);
    return leader;
  });
  start_node(west_host_);
  start_node(east_host_);
  cluster_.run_for(200ms);
  install_map({{west_partition, get_session("west"), 500}, {east_partition, get_session("east")}},
              genesis_session);
  for (const proto::Object& object : world_.objects()) {
    if (object.data().kind() == proto::KIND_PLAYER_CHARACTER) log_in(ObjectId{object.id()});
  }
  cluster_.run_for(100ms);
}

const ObjectStore& NodeFixture::get_store() const {
  return get_leader().get_authority().get_store();
}

double NodeFixture::get_x_m(ObjectId id) const { return to_meters(get_object(id).pose.position.x); }

std::uint64_t NodeFixture::get_last_action_sequence(ObjectId id) const {
  return get_store().get(id).data->input().last_action_sequence();
}

SessionId NodeFixture::get_session(const std::string& node_name) const {
  SessionId newest{};
  for (const auto& [id, session] : get_leader().get_authority().get_metadata().sessions) {
    if (session.node_name() == node_name) newest = id;
  }
  return newest;
}

std::size_t NodeFixture::count_batches(PartitionId partition, proto::BatchType type) const {
  return std::ranges::count_if(get_leader().get_saved_records(), [&](const auto& saved) {
    const proto::BatchHeader& header = saved.record.batch().header();
    return PartitionId{header.partition()} == partition && header.type() == type;
  });
}

void NodeFixture::run_on_leader(const std::function<void(FakeLeader&)>& action) {
  leader_host_.post([this, action] { action(get_leader()); });
}

void NodeFixture::install_map(const std::vector<Area>& areas, SessionId closed_session,
                              proto::Takeover::Reason reason) {
  proto::PartitionMap map = get_leader().get_authority().get_metadata().map;
  map.set_version(map.version() + 1);
  map.clear_partitions();
  Rectangle rectangle = whole_area;
  for (const Area& area : areas) {
    rectangle.max_x = &area == &areas.back() ? whole_area.max_x : to_quanta(area.max_x_m);
    proto::PartitionMap::Partition& partition = *map.add_partitions();
    partition.set_id(to_number(area.partition));
    partition.set_session(to_number(area.session));
    *partition.mutable_area() = to_proto(rectangle);
    map.set_last_partition_id(std::max(map.last_partition_id(), partition.id()));
    rectangle.min_x = rectangle.max_x;
  }
  proto::Record record;
  if (closed_session == SessionId{}) {
    *record.mutable_change_map() = map;
  } else {
    record.mutable_takeover()->set_session(to_number(closed_session));
    record.mutable_takeover()->set_reason(reason);
    *record.mutable_takeover()->mutable_map() = map;
  }
  run_on_leader([record](FakeLeader& leader) { leader.propose(record); });
  ASSERT_TRUE(cluster_.run_until(
      [&] { return get_leader().get_authority().get_metadata().map.version() == map.version(); },
      1s));
}

void NodeFixture::log_in(ObjectId character) {
  proto::Input input = make_input(character);
  input.mutable_login()->set_nonce(input.login_epoch() + 1);
  const auto is_logged_in = [&] {
    return make_input(character).login_epoch() > input.login_epoch();
  };
  for (int attempt = 0; attempt < 100 && !is_logged_in(); ++attempt) {
    send_input(input);
    cluster_.run_for(20ms);
  }
  ASSERT_TRUE(is_logged_in());
}

proto::Input NodeFixture::make_input(ObjectId character) const {
  proto::Input input;
  input.set_character(to_number(character));
  input.set_login_epoch(get_object(character).data->input().login_epoch());
  return input;
}

proto::Input NodeFixture::make_action_input(ObjectId actor, std::uint64_t sequence,
                                            const proto::Action& action) const {
  proto::Input input = make_input(actor);
  input.mutable_action()->set_sequence(sequence);
  input.mutable_action()->set_acknowledged_sequence(get_last_action_sequence(actor));
  input.mutable_action()->set_action(action.SerializeAsString());
  input.mutable_action()->set_is_privileged(true);
  return input;
}

void NodeFixture::send_input(const proto::Input& input) {
  run_on_leader([input](FakeLeader& leader) { leader.route_input(input); });
}

proto::Input NodeFixture::make_move_input(ObjectId character) {
  proto::Input input = make_input(character);
  input.mutable_move()->set_sequence(++last_move_sequence_);
  return input;
}

void NodeFixture::report_pose(ObjectId character, const Pose& pose) {
  proto::Input input = make_move_input(character);
  *input.mutable_move()->mutable_position() = to_proto(pose.position);
  input.mutable_move()->set_instance(to_number(pose.instance));
  input.mutable_move()->set_heading(pose.heading);
  send_input(input);
}

void NodeFixture::send_move(ObjectId character, Vector3 velocity_mm_per_s, bool is_jump) {
  proto::Input input = make_move_input(character);
  *input.mutable_move()->mutable_velocity_mm_per_s() = to_proto(velocity_mm_per_s);
  if (is_jump) input.mutable_move()->set_jump_sequence(last_move_sequence_);
  send_input(input);
}

proto::ResultCode NodeFixture::run_action(ObjectId actor, const proto::Action& action) {
  const std::uint64_t sequence = get_last_action_sequence(actor) + 1;
  send_input(make_action_input(actor, sequence, action));
  const bool is_saved =
      cluster_.run_until([&] { return get_last_action_sequence(actor) == sequence; }, 2s);
  if (!is_saved) throw std::runtime_error("no result for " + action.ShortDebugString());
  return static_cast<proto::ResultCode>(get_object(actor).data->input().results().rbegin()->code());
}

}  // namespace nimbara::simulation
