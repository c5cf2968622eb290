#include "tests/unit/coordinator/coordinator_fixture.h"

#include <boost/multiprecision/cpp_int.hpp>

#include "protocol/codec/conversions.h"
#include "protocol/codec/partition_map.h"

namespace nimbara::coordinator {
namespace {

constexpr std::int64_t handoff_margin = 16 * quanta_per_meter;
constexpr int max_handoff_count_per_step = 500;

void add_fence(const Object& object, proto::Fence& fence) {
  fence.set_object(to_number(object.id));
  fence.set_epoch(to_number(object.epoch));
}

}  // namespace

void CoordinatorTest::add_eastern_district() {
  const auto [west, east] = split_region({whole_area}, {Axis::x, to_quanta(4'000)});
  for (const Rectangle& area : {west.area, east.area}) {
    proto::District& district = *world_.mutable_definition()->add_districts();
    district.set_shard(world_.definition().districts_size() - 1);
    *district.mutable_area() = to_proto(area);
    district.add_replica_addresses("replica:" + std::to_string(district.shard()));
  }
}

std::vector<ObjectId> CoordinatorTest::add_objects(ObjectType type, int count, Square square) {
  std::vector<ObjectId> ids;
  for (int index = 0; index < count; ++index) {
    proto::Object& object = *world_.add_objects();
    object.set_id(world_.objects_size());
    *object.mutable_pose() = draw_pose(square);
    object.set_layers(proto::LAYER_FINE);
    if (type == ObjectType::player) {
      object.set_layers(proto::LAYER_FINE | proto::LAYER_COARSE);
      object.mutable_data()->mutable_input()->set_login_nonce(1);
    }
    ids.push_back(ObjectId{object.id()});
  }
  return ids;
}

void CoordinatorTest::link_in_chain(const std::vector<ObjectId>& ids) {
  const auto add_link = [&](ObjectId id, ObjectId other) {
    world_.mutable_objects(static_cast<int>(id) - 1)->mutable_data()->add_links(to_number(other));
  };
  for (std::size_t index = 1; index < ids.size(); ++index) {
    add_link(ids[index - 1], ids[index]);
    add_link(ids[index], ids[index - 1]);
  }
}

std::vector<SessionId> CoordinatorTest::start_world(int node_count) {
  change_leader();
  proto::Record record;
  *record.mutable_create_world() = world_;
  proto::WorldDefinition& definition = *record.mutable_create_world()->mutable_definition();
  definition.set_tick_hz(20);
  *definition.mutable_bounds() = to_proto(Rectangle{0, 0, to_quanta(4'000), to_quanta(4'000)});
  apply_record(record);
  std::vector<SessionId> sessions;
  sessions.reserve(node_count);
  for (int index = 0; index < node_count; ++index) sessions.push_back(join_node());
  run_for(500ms);
  takeovers.clear();
  return sessions;
}

SessionId CoordinatorTest::join_node() {
  proto::Record record;
  record.mutable_open_session()->set_nonce(random_());
  const SessionId session = apply_record(record).opened_session;
  nodes[session] = {};
  return session;
}

void CoordinatorTest::disconnect_node(SessionId session) {
  nodes.erase(session);
  coordinator->handle_disconnect(session);
}

void CoordinatorTest::scatter_objects(const std::vector<ObjectId>& ids, Square square) {
  for (const ObjectId id : ids) {
    const Object& object = get_object(id);
    proto::SessionRecord record;
    proto::Batch& batch = *record.mutable_batch();
    batch.mutable_header()->set_partition(to_number(object.partition));
    batch.mutable_header()->set_tick(++tick_);
    add_fence(object, *batch.add_fences());
    auto& update = *batch.add_transactions()->add_operations()->mutable_update();
    update.set_object(to_number(id));
    *update.mutable_pose() = draw_pose(square);
    apply_session_record(object.session, std::move(record));
  }
  may_need_handoffs_ = true;
}

void CoordinatorTest::run_for(Duration duration) {
  for (const Instant end = now + duration; now < end;) {
    now += detection_interval;
    if (++interval_count_ % 2 == 0) {
      for (const auto& [session, node] : nodes) {
        if (node.is_heartbeating) send_heartbeat(session, node);
        proto::SessionRecord record;
        record.mutable_batch();
        if (node.is_saving) apply_session_record(session, std::move(record));
      }
      if (may_need_handoffs_) hand_off_groups();
    }
    while (const std::optional<proto::Record> record = coordinator->poll(now)) {
      if (record->has_takeover()) takeovers.push_back(record->takeover());
      nodes.erase(apply_record(*record).closed_session);
      check_map();
      may_need_handoffs_ = true;
    }
  }
}

Duration CoordinatorTest::run_until_closed(SessionId session, Duration timeout) {
  const Instant start = now;
  while (now - start < timeout && authority.find_open_session(session) != nullptr) {
    run_for(detection_interval);
  }
  return now - start;
}

std::size_t CoordinatorTest::count_roots(SessionId session) const {
  return std::ranges::count(authority.get_store().get_elements(), session, &Object::session);
}

std::size_t CoordinatorTest::get_max_player_count() const {
  std::map<PartitionId, std::size_t> counts;
  std::size_t max_count = 0;
  for (const Object& object : authority.get_store().get_elements()) {
    if (!is_online_player(object)) continue;
    const PartitionId id{find_partition(get_map(), object.pose)->id()};
    max_count = std::max(max_count, ++counts[id]);
  }
  return max_count;
}

std::size_t CoordinatorTest::count_partitions(SessionId session) const {
  return std::ranges::count(get_map().partitions(), to_number(session),
                            &proto::PartitionMap::Partition::session);
}

ApplyResult CoordinatorTest::apply_record(const proto::Record& record) {
  ApplyResult result = authority.apply(get_successor(authority.get_metadata().index), record);
  EXPECT_EQ(result.verdict, proto::VERDICT_ACCEPTED) << result.rejection_detail;
  coordinator->handle_applied(record, result, now);
  return result;
}

void CoordinatorTest::apply_session_record(SessionId session, proto::SessionRecord session_record) {
  session_record.set_session(to_number(session));
  session_record.set_sequence(authority.find_open_session(session)->last_sequence() + 1);
  proto::Record record;
  *record.mutable_session_record() = std::move(session_record);
  apply_record(record);
}

void CoordinatorTest::send_heartbeat(SessionId session, const ModelNode& node) {
  std::map<PartitionId, proto::PartitionLoad> loads;
  for (const auto& [id, cost] : script_costs) {
    if (get_object(id).session != session) continue;
    proto::PartitionLoad& load = loads[get_object(id).partition];
    load.set_partition(to_number(get_object(id).partition));
    load.set_step_cost_us(load.step_cost_us() + to_microseconds(cost));
    if (to_microseconds(cost) > load.costliest_group_cost_us()) {
      load.set_costliest_object(to_number(id));
      load.set_costliest_group_cost_us(to_microseconds(cost));
    }
  }
  proto::Heartbeat heartbeat;
  heartbeat.set_is_draining(node.is_draining);
  heartbeat.set_round_trip_us(to_microseconds(node.round_trip));
  heartbeat.set_round_trip_tail_us(to_microseconds(node.round_trip));
  heartbeat.set_lateness_us(to_microseconds(node.lateness));
  for (const auto& [id, load] : loads) *heartbeat.add_loads() = load;
  coordinator->handle_heartbeat(session, heartbeat);
}

void CoordinatorTest::hand_off_groups() {
  const ObjectStore& store = authority.get_store();
  std::map<SessionId, proto::SessionRecord> records;
  for (const Object& object : store.get_elements()) {
    const auto* partition = find_partition(get_map(), object.partition);
    const auto* home = find_partition(get_map(), object.pose);
    if (!nodes.contains(object.session) || home == nullptr ||
        (partition != nullptr && get_region(*partition).contains(object.pose, handoff_margin)) ||
        store.get_anchor(object).id != object.id) {
      continue;
    }
    proto::Handoff& handoff = *records[object.session].mutable_handoff();
    if (handoff.groups_size() == max_handoff_count_per_step) continue;
    proto::Handoff::Group& group = *handoff.add_groups();
    group.set_destination(home->id());
    for (const ObjectId id : store.collect_group(object)) {
      add_fence(store.get(id), *group.add_members());
    }
  }
  may_need_handoffs_ = !records.empty();
  for (auto& [session, record] : records) {
    if (nodes[session].is_saving) apply_session_record(session, std::move(record));
  }
}

// The regions of a map that is not empty tile the whole range of each axis as a k-d tree.
void CoordinatorTest::check_map() const {
  std::vector<Region> regions;
  const auto get_volume = [](const Region& region) {
    boost::multiprecision::int128_t volume = 1;
    for (const Axis axis : all_axes) {
      EXPECT_GT(get_interval(region, axis).get_length(), 0);
      volume *= get_interval(region, axis).get_length();
    }
    return volume;
  };
  boost::multiprecision::int128_t total_volume = 0;
  for (const auto& partition : get_map().partitions())
    total_volume += get_volume(regions.emplace_back(get_region(partition)));
  EXPECT_TRUE(regions.empty() || total_volume == get_volume({whole_area}))
      << get_map().DebugString();
  EXPECT_TRUE(is_kd_tree(regions)) << get_map().DebugString();
}

proto::Pose CoordinatorTest::draw_pose(Square square) {
  std::uniform_real_distribution<double> offset(-square.half_side_m, square.half_side_m);
  return to_proto(Pose{.instance = InstanceId{square.instance},
                       .position = {to_quanta(square.x_m + offset(random_)),
                                    to_quanta(square.y_m + offset(random_)), 0},
                       .velocity = {1, 0, 0}});
}

}  // namespace nimbara::coordinator
