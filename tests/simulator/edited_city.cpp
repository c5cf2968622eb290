#include "tests/simulator/edited_city.h"

#include <fmt/format.h>

#include "operations/launcher/world_division.h"
#include "protocol/codec/districts.h"
#include "world/change_planner.h"
#include "world/edit_barrier.h"

namespace nimbara {
namespace {

proto::CreateWorld make_divided_world(std::size_t shard_count, const std::vector<Pose>& poses) {
  WorldBuilder builder(2000);
  for (const Pose& pose : poses) builder.add_character(pose, 100);
  proto::CreateWorld world = builder.get_world();
  define_districts(*world.mutable_definition(), shard_count);
  assign_first_shards(world);
  return world;
}

std::vector<ObjectId> list_object_ids(const proto::CreateWorld& world) {
  std::vector<ObjectId> ids;
  for (const proto::Object& object : world.objects()) ids.push_back(ObjectId{object.id()});
  return ids;
}

}  // namespace

EditedCity::EditedCity(std::uint64_t seed, std::size_t shard_count, std::size_t nodes_per_shard,
                       const std::vector<Pose>& poses)
    : EditedCity(seed, make_divided_world(shard_count, poses), shard_count * nodes_per_shard) {}

EditedCity::EditedCity(std::uint64_t seed, const proto::CreateWorld& world, std::size_t node_count)
    : ScriptedCity(seed, world, list_object_ids(world),
                   {.node_count = node_count, .gateway_count = 1, .are_nodes_pinned = true}) {
  std::vector<std::vector<std::string>> addresses(list_shards().size());
  for (const Replica& replica : replicas)
    addresses[to_number(replica.shard)].push_back(replica.options.address);
  administrator_host_.start([addresses](Environment& environment) {
    return std::make_unique<SimulatedAdministrator>(environment, addresses);
  });
}

Duration EditedCity::apply_files(const std::string& tables, const std::string& script) {
  constexpr Duration poll_interval = 100ms;
  constexpr Duration timeout = 120s;
  const std::string header =
      "bounds_m = [0, 0, 2000, 2000]\nspawn_points = [{ position_m = [1, 1] }]\n";
  const world::World world =
      world::parse_world({{"world.toml", header + tables}, {"scripts/main.lua", script}});
  const Instant deadline = cluster.get_scheduler().get_time() + timeout;
  const auto run_interval = [&](const std::string& description) {
    if (cluster.get_scheduler().get_time() > deadline)
      throw std::runtime_error("timeout while waiting for " + description);
    cluster.run_for(poll_interval);
  };

  while (const auto plan = world::plan_change(world, *get_authority().get_metadata().definition)) {
    proto::ToReplica request;
    *request.mutable_proposal()->mutable_record()->mutable_change_definition() = plan->change;
    administrator_host_.post([this, request] { get_administrator().send_request({}, request); });
    run_interval("the last record");
  }

  const Instant start_time = cluster.get_scheduler().get_time();
  world::EditBarrier barrier(get_authority().get_metadata().definition->version(),
                             list_shards().size());
  do {
    administrator_host_.post([this] { get_administrator().request_statuses(); });
    run_interval("the completion of the edit");
  } while (!barrier.process_statuses(get_administrator().get_statuses()).empty());
  return cluster.get_scheduler().get_time() - start_time;
}

std::uint64_t EditedCity::send_call(const Player& player, const std::string& name,
                                    const std::string& arguments) {
  return send_action(player,
                     make_action({}, fmt::format("script {{ name: '{}' {} }}", name, arguments)));
}

}  // namespace nimbara
