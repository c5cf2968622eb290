#include "tests/simulator/level_editor.h"

#include "tests/simulator/simulated_administrator.h"
#include "tools/world/generated_level.h"

namespace nimbara {

std::vector<level::Triangle> generate_obstacles(const level::Bounds& area, int count,
                                                std::mt19937_64& random) {
  const auto draw_vector = [&](Vector3 min, Vector3 max) {
    const auto draw_coordinate = [&](std::int32_t low, std::int32_t high) {
      return std::uniform_int_distribution(low, high)(random);
    };
    return Vector3{draw_coordinate(min.x, max.x), draw_coordinate(min.y, max.y),
                   draw_coordinate(min.z, max.z)};
  };
  constexpr std::int32_t min_side = quanta_per_meter / 10;
  constexpr std::int32_t max_side = 4 * quanta_per_meter;
  const auto draw_edge = [&] {
    return draw_vector({-max_side, -max_side, 0}, {max_side, max_side, max_side});
  };
  std::vector<level::Triangle> triangles;
  for (int index = 0; index < count; ++index) {
    const Vector3 corner = draw_vector(area.min, area.max);
    level::append_box_triangles({corner, corner + draw_vector({min_side, min_side, min_side},
                                                              {max_side, max_side, max_side / 2})},
                                triangles);
    const Vector3 vertex = draw_vector(area.min, area.max);
    triangles.push_back({vertex, vertex + draw_edge(), vertex + draw_edge()});
  }
  return triangles;
}

LevelEditor::LevelEditor(SimulatedCity& city) : city_(city) {
  std::vector<std::string> addresses;
  for (const SimulatedCity::Replica& replica : city.replicas) {
    if (replica.shard == ShardId{}) addresses.push_back(replica.options.address);
  }
  host_.start([addresses](Environment& environment) {
    return std::make_unique<SimulatedAdministrator>(environment, std::vector(1, addresses));
  });
}

void LevelEditor::start_edit(const std::vector<level::Triangle>& triangles) {
  const bool is_proposing = edit_.has_value();
  edit_.emplace();
  if (!triangles.empty()) bench::add_level(triangles, *edit_);
  if (!is_proposing) propose_edit();
}

bool LevelEditor::is_complete() {
  return !edit_ || std::ranges::all_of(city_.list_shards(), [&](ShardId shard) {
    return city_.find_leader(shard) != nullptr &&
           has_level(*city_.get_leader_state(shard).get_metadata().definition);
  });
}

bool LevelEditor::has_level(const proto::WorldDefinition& definition) const {
  return std::ranges::equal(definition.levels(), edit_->definition().levels(),
                            [](const proto::Level& first, const proto::Level& second) {
                              return first.collision().hash() == second.collision().hash();
                            });
}

void LevelEditor::propose_edit() {
  Scheduler& scheduler = city_.cluster.get_scheduler();
  scheduler.schedule(scheduler.get_time() + 50ms, [this] { propose_edit(); });
  if (city_.find_leader() == nullptr) return;
  const ShardMetadata& metadata = city_.get_leader_state({}).get_metadata();
  if (!metadata.definition || has_level(*metadata.definition)) return;
  std::vector<proto::ToReplica> requests;
  for (const std::string& chunk : edit_->asset_chunks())
    requests.emplace_back().mutable_proposal()->mutable_record()->mutable_store_chunk()->set_data(
        chunk);
  proto::Record& record = *requests.emplace_back().mutable_proposal()->mutable_record();
  proto::WorldDefinition& definition = *record.mutable_change_definition()->mutable_definition();
  definition = *metadata.definition;
  definition.set_version(definition.version() + 1);
  *definition.mutable_levels() = edit_->definition().levels();
  host_.post([this, requests] {
    for (const proto::ToReplica& request : requests)
      host_.get_process<SimulatedAdministrator>()->send_request({}, request);
  });
}

}  // namespace nimbara
