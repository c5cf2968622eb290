// An import into a city with faults, whose command is interrupted and repeated.
#include <gmock/gmock.h>

#include "operations/import/importer.h"
#include "operations/import/row_reader.h"
#include "operations/launcher/world_division.h"
#include "protocol/codec/accounts.h"
#include "tests/simulator/fault_injector.h"
#include "tests/simulator/simulated_administrator.h"
#include "tests/simulator/world_builder.h"
#include "tests/support/city_inventory.h"

namespace nimbara {
namespace {

constexpr int character_count = 1'500;
constexpr int vehicle_interval = 50;  // In characters.
constexpr int vehicle_count = character_count / vehicle_interval;

struct Interruption {};

proto::CreateWorld make_world(std::size_t shard_count) {
  WorldBuilder builder(2000);
  builder.add_character(make_pose(400, 400), 0);
  proto::CreateWorld world = builder.get_world();
  define_districts(*world.mutable_definition(), shard_count);
  assign_first_shards(world);
  return world;
}

// Each account has two characters.
data_import::RowSet make_rows(const proto::WorldDefinition& definition) {
  std::stringstream text;
  text << "type,id,account,holder,balance,x_m,y_m\n";
  for (int id = 0; id < character_count; ++id) {
    text << fmt::format("character,{0},user{1},,7,,\nitem,,,{0},,,\n", id,
                        id % (character_count / 2));
    if (id % vehicle_interval == 0)
      text << fmt::format("vehicle,{},,,100,{},{}\n", id, 100 + id, 1900 - id * 7 % 1800);
  }
  data_import::RowReader reader(definition, /*runs_on_create=*/false);
  reader.read_file("rows.csv", text);
  return std::move(reader).take_rows();
}

class ImportRun {
 public:
  ImportRun(std::uint64_t seed, std::size_t shard_count)
      : city_(seed, make_world(shard_count),
              {.node_count = 2 * shard_count, .are_nodes_pinned = true}) {
    std::vector<std::vector<std::string>> addresses(1);
    for (const auto& replica : city_.replicas) {
      if (replica.shard == ShardId{}) addresses[0].push_back(replica.options.address);
    }
    host_.start([addresses](Environment& environment) {
      return std::make_unique<SimulatedAdministrator>(environment, addresses);
    });
  }

  // Returns the number of interruptions.
  int import_until_complete() {
    const auto send = std::bind_front(&ImportRun::send_request, this);
    for (int interruption_count = 0;; ++interruption_count) {
      try {
        const proto::WorldDefinition definition = data_import::fetch_definition(send);
        data_import::import_rows(make_rows(definition), definition, {}, send);
        return interruption_count;
      } catch (const Interruption&) {
        host_.kill();
        faults_.heal();
        host_.restart();
      }
    }
  }

  void expect_each_row_once() {
    faults_.heal();
    EXPECT_THAT(city_.drain_and_check(), testing::IsEmpty());
    std::vector<proto::ShardState> states;
    for (const ShardId shard : city_.list_shards())
      states.push_back(city_.get_leader_state(shard).take_snapshot().to_proto());
    const CityInventory inventory(states);
    EXPECT_EQ(inventory.copy_counts.size(), 1 + 2 * character_count + vehicle_count);
    EXPECT_EQ(inventory.balance, 7 * character_count + 100 * vehicle_count);
    for (int user = 0; user < character_count / 2; ++user) {
      for (const std::uint32_t number : {1, 2, 3}) {
        const std::string key = make_account_key(fmt::format("user{}", user), number);
        ASSERT_EQ(city_.get_leader_state({}).find_key_owner(key) != ObjectId{}, number < 3) << key;
      }
    }
  }

 private:
  bool draw_chance(std::uint64_t denominator) {
    return city_.cluster.get_scheduler().draw_number() % denominator == 0;
  }

  // Like StatusClient, it repeats the request for each new leader.
  proto::FromReplica send_request(const proto::ToReplica& request) {
    const auto post_request = [&] {
      host_.post([this, request] {
        host_.get_process<SimulatedAdministrator>()->send_request({}, request);
      });
    };
    post_request();
    if (request.has_proposal()) {
      city_.cluster.run_for(100us * (city_.cluster.get_scheduler().draw_number() % 50));
      if (draw_chance(2)) faults_.inject_fault();
      if (draw_chance(4)) throw Interruption{};
    }
    for (Duration elapsed{}; elapsed < 10s; elapsed += 1ms) {
      city_.cluster.run_for(1ms);
      SimulatedAdministrator& administrator = *host_.get_process<SimulatedAdministrator>();
      if (auto reply = administrator.take_reply()) return std::move(*reply);
      if (administrator.take_leader_change({})) post_request();
    }
    throw Interruption{};
  }

  SimulatedCity city_;
  FaultInjector faults_{city_};
  SimulatedHost& host_ = city_.cluster.add_host("importer", Role::administrator);
};

TEST(ImportFaultTest, CreatesEachRowOnce) {
  int interruption_count = 0;
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    ImportRun run(seed, seed % 2 == 0 ? 4 : 1);
    interruption_count += run.import_until_complete();
    run.import_until_complete();
    run.expect_each_row_once();
  }
  EXPECT_GT(interruption_count, 0);
}

}  // namespace
}  // namespace nimbara
