#include "tests/unit/gateway/district_fixture.h"

#include <fmt/core.h>

#include "protocol/codec/conversions.h"
#include "protocol/codec/districts.h"
#include "protocol/codec/partition_map.h"

namespace nimbara {

DistrictFixture::DistrictFixture(std::uint64_t seed) : GatewayFixture(seed) {
  const std::array<std::int32_t, shard_count + 1> borders{whole_area.min_x, 0, to_quanta(4'000),
                                                          whole_area.max_x};
  proto::WorldDefinition definition = get_log().definition;
  for (std::uint32_t shard = 0; shard < shard_count; ++shard) {
    proto::District& district = *definition.add_districts();
    district.set_shard(shard);
    *district.mutable_area() = to_proto(
        Rectangle{borders.at(shard), whole_area.min_y, borders.at(shard + 1), whole_area.max_y});
    district.add_replica_addresses(fmt::format("log:{}", shard + 1));
    shard_hosts_.at(shard) =
        shard == 0 ? &log_host_ : &cluster_.add_host(district.replica_addresses(0), Role::replica);
    if (shard == 0) continue;
    shard_hosts_.at(shard)->start(
        [](Environment& environment) { return std::make_unique<FakeLog>(environment); });
  }
  cluster_.run_for(1ms);
  for (std::uint32_t shard = 0; shard < shard_count; ++shard) {
    definition.set_shard(shard);
    get_shard(shard).definition = definition;
    get_shard(shard).list_running_shards = [this] {
      std::vector<const FakeLog*> shards;
      for (const SimulatedHost* host : shard_hosts_) {
        if (const FakeLog* log = host->get_process<FakeLog>()) shards.push_back(log);
      }
      return shards;
    };
  }
}

const Object* DistrictFixture::find_saved_object(ObjectId id) const {
  for (std::size_t shard = 0; shard < shard_count; ++shard) {
    if (get_shard(shard).get_objects().contains(id)) return &get_shard(shard).get_object(id);
  }
  return nullptr;
}

ObjectId DistrictFixture::place_object(ObjectId id, std::size_t shard) {
  if (shard != 0) {
    get_shard(shard).import_group(
        get_log().seal_group(id, ShardId{static_cast<std::uint32_t>(shard)}));
  }
  return id;
}

Player& DistrictFixture::log_in_at(const std::string& account, const Pose& pose,
                                   std::size_t shard) {
  place_object(get_log().add_account(account, pose), shard);
  Player& player = start_player({.token = make_token(account)});
  wait_for_login(player);
  return player;
}

void DistrictFixture::start_handoffs(DurationRange import_delay) {
  for (std::size_t shard = 0; shard < shard_count; ++shard) {
    get_shard(shard).on_step = [this, shard, import_delay](Tick) {
      seal_foreign_groups(shard, import_delay);
    };
  }
}

// A group's anchor is its lowest id.
void DistrictFixture::seal_foreign_groups(std::size_t shard, DurationRange import_delay) {
  FakeLog& log = get_shard(shard);
  std::map<ObjectId, ShardId> destinations;
  for (const auto& [id, object] : log.get_objects()) {
    const auto& links = object.data->links();
    if (!object.has_pose || (!links.empty() && ObjectId{links[0]} < id)) continue;
    const ShardId district = find_district(log.definition, object.pose.position);
    if (to_number(district) != shard) destinations[id] = district;
  }
  Scheduler& scheduler = cluster_.get_scheduler();
  for (const auto& [id, destination] : destinations) {
    ++seal_count_;
    const Duration delay = scheduler.draw_duration(import_delay.minimum, import_delay.maximum);
    scheduler.schedule(scheduler.get_time() + delay,
                       [this, transit = log.seal_group(id, destination)] {
                         const std::size_t index = to_number(transit.destination);
                         shard_hosts_.at(index)->post(
                             [this, index, transit] { get_shard(index).import_group(transit); });
                       });
  }
}

}  // namespace nimbara
