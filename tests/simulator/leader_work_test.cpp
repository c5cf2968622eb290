// The work that reaches a leader rises neither when it is slow, nor with the rest of the city.
#include "operations/launcher/world_division.h"
#include "protocol/codec/conversions.h"
#include "protocol/codec/directory_area.h"
#include "tests/simulator/leader_census.h"
#include "tests/simulator/scripted_city.h"

namespace nimbara {
namespace {

struct CityShape {
  std::uint32_t shard_count = 2;
  std::size_t gateway_count = 2;
  int players_per_shard = 24;
};

// Once per second, each player pays one of another shard. The load is open: it continues without
// results.
class WorkCity {
 public:
  static constexpr int logins_per_second = 8;
  static constexpr int late_character_count = 20 * logins_per_second;

  WorkCity(std::uint64_t seed, const CityShape& shape)
      : player_count_(shape.players_per_shard * shape.shard_count),
        world_(make_world(shape)),
        city(seed, world_, {characters_.begin(), characters_.begin() + player_count_},
             CityOptions{.node_count = shape.shard_count,
                         .gateway_count = shape.gateway_count,
                         .are_nodes_pinned = true,
                         .are_gateways_advertised = true}) {
    run_load(8s);
  }

  // Returns the counts per second.
  std::map<ShardId, LeaderCensus::Counts> run_load(std::chrono::seconds duration,
                                                   bool has_logins = false) {
    LeaderCensus census(city);
    for (int second = 0; second < duration.count(); ++second) {
      for (std::size_t index = 0; index < player_count_; ++index) {
        const SimulatedCity::Player& player = city.players[index];
        const ObjectId payee = draw_payee(index);
        player.host->post([&player, payee] {
          player.get_process().send_action(make_action(payee, "remote_pay { amount: 1 }"));
        });
        if (has_logins && index % (player_count_ / logins_per_second) == 0)
          city.add_player(characters_.at(city.players.size()));
        city.cluster.run_for(Duration{1s} / player_count_);
      }
    }
    return take_rates(census, duration);
  }

  // Likewise, while the players send no action.
  std::map<ShardId, LeaderCensus::Counts> measure_idle_load() {
    constexpr std::chrono::seconds duration{5};
    city.cluster.run_for(1s);
    LeaderCensus census(city);
    city.cluster.run_for(duration);
    return take_rates(census, duration);
  }

 private:
  static std::map<ShardId, LeaderCensus::Counts> take_rates(LeaderCensus& census,
                                                            std::chrono::seconds duration) {
    auto rates = census.take_counts();
    for (auto& [shard, counts] : rates) {
      for (auto& [name, count] : counts) count /= static_cast<double>(duration.count());
    }
    return rates;
  }

  ObjectId draw_payee(std::size_t payer_index) {
    while (true) {
      const std::size_t index = city.cluster.get_scheduler().draw_number() % player_count_;
      if (shards_[index] != shards_[payer_index]) return characters_[index];
    }
  }

  // The density is the same for every shape.
  proto::CreateWorld make_world(const CityShape& shape) {
    const double side_m = 2'000 * std::sqrt(shape.shard_count);
    WorldBuilder builder(side_m);
    for (std::size_t index = 0; index < player_count_ + late_character_count; ++index) {
      // A low-discrepancy sequence, so that every prefix covers the city evenly.
      const auto get_coordinate = [&](double step) {
        return side_m * std::fmod(0.5 + step * static_cast<double>(index), 1);
      };
      characters_.push_back(builder.add_character(
          make_pose(get_coordinate(0.754'877'666), get_coordinate(0.569'840'291)), 1'000));
    }
    proto::CreateWorld world = builder.get_world();
    proto::WorldDefinition& definition = *world.mutable_definition();
    // Shard 0 has a district in every shape, so that the leaders compare.
    if (shape.shard_count >= min_shard_count_without_directory_district) {
      define_districts(definition, shape.shard_count + 1);
      definition.mutable_districts()->DeleteSubrange(0, 1);
    }
    define_districts(definition, shape.shard_count);
    assign_first_shards(world);
    for (const proto::Object& object : world.objects())
      shards_.push_back(find_district(world.definition(), from_proto(object.pose()).position));
    return world;
  }

  std::size_t player_count_;
  std::vector<ObjectId> characters_;
  std::vector<ShardId> shards_;  // Parallel to characters_.
  proto::CreateWorld world_;

 public:
  ScriptedCity city;
};

// Lists the types whose rate is higher in `counts`.
std::string describe_rises(const LeaderCensus::Counts& baseline,
                           const LeaderCensus::Counts& counts) {
  std::string description;
  for (const auto& [name, count] : counts) {
    const double baseline_count = baseline.contains(name) ? baseline.at(name) : 0;
    if (count > baseline_count + 1)
      description += fmt::format("{}: {:.1f} -> {:.1f} per s\n", name, baseline_count, count);
  }
  return description;
}

// The parameter is the cost in microseconds of each operation of shard 0's replicas. At the lowest
// they barely keep up, and at the highest they commit a tenth of the steps.
using SlowedLeaderTest = testing::TestWithParam<int>;

TEST_P(SlowedLeaderTest, GetsNoMoreWorkAndRecoversWithinThreeSeconds) {
  // The fallback timeouts repeat a stalled action a few times, while the probes become rare.
  constexpr double max_ratio = 1.2;
  WorkCity work(/*seed=*/1, {});
  const auto set_cost = [&](Duration cost) {
    for (const SimulatedCity::Replica& replica : work.city.replicas) {
      if (replica.shard == ShardId{}) replica.host->clock_read_duration = cost;
    }
  };
  const auto normal_rates = work.run_load(5s, /*has_logins=*/true);
  const auto expect_no_rise = [&](const std::map<ShardId, LeaderCensus::Counts>& rates) {
    for (const auto& [shard, normal] : normal_rates) {
      EXPECT_LE(sum_counts(rates.at(shard)), max_ratio * sum_counts(normal))
          << "shard " << to_number(shard) << "\n"
          << describe_rises(normal, rates.at(shard));
    }
  };
  const Term term = work.city.find_leader()->find_process()->get_raft_status().term;

  set_cost(1us * GetParam());
  expect_no_rise(work.run_load(8s, /*has_logins=*/true));
  set_cost({});
  work.run_load(3s);

  EXPECT_EQ(work.city.find_leader()->find_process()->get_raft_status().term, term);
  for (const SimulatedCity::Player& player : work.city.players)
    EXPECT_TRUE(player.get_process().is_active()) << to_number(player.character);
  expect_no_rise(work.run_load(3s, /*has_logins=*/true));
  work.city.expect_no_violations();
}

INSTANTIATE_TEST_SUITE_P(Costs, SlowedLeaderTest, testing::Values(500, 1'000, 4'000),
                         testing::PrintToStringParamName());

// A leader's work per second is a part that its peers cause, plus a part for each player.
struct LeaderWork {
  double fixed_work = 0;  // The mean over the leaders.
  double work_per_player = 0;
  double directory_work_per_player = 0;  // That of shard 0, for each of its own players.
};

LeaderWork measure_work(CityShape shape) {
  WorkCity city(/*seed=*/1, shape);
  const auto rates = city.run_load(5s);
  const auto idle_rates = city.measure_idle_load();
  LeaderWork work;
  for (const auto& [shard, counts] : rates) {
    const double fixed_work = sum_counts(idle_rates.at(shard));
    const double work_per_player = (sum_counts(counts) - fixed_work) / shape.players_per_shard;
    work.fixed_work += fixed_work / shape.shard_count;
    work.work_per_player += work_per_player / shape.shard_count;
    if (shard == ShardId{}) work.directory_work_per_player = work_per_player;
  }
  return work;
}

// A gateway costs each leader its probes and reports, whatever its number of players.
TEST(LeaderWorkTest, WorkPerPlayerDoesNotRiseWithTheGateways) {
  constexpr double max_work_per_gateway = 35;
  const LeaderWork few = measure_work({.gateway_count = 2});
  const LeaderWork many = measure_work({.gateway_count = 8});
  EXPECT_LE(many.work_per_player, 1.1 * few.work_per_player);
  EXPECT_LE(many.fixed_work - few.fixed_work, 6 * max_work_per_gateway);
}

// A linked shard costs each leader its pings and reports. With more shards, fewer payments share an
// import, and more lookups pass a third shard; both end at a constant number per payment.
TEST(LeaderWorkTest, WorkPerPlayerDoesNotRiseWithTheShards) {
  constexpr double max_work_per_shard = 28;
  const LeaderWork few = measure_work({.shard_count = 4});
  const LeaderWork many = measure_work({.shard_count = 8});
  EXPECT_LE(many.work_per_player, 1.2 * few.work_per_player);
  EXPECT_LE(many.fixed_work - few.fixed_work, 4 * max_work_per_shard);
  EXPECT_LE(many.directory_work_per_player, 1.2 * few.directory_work_per_player);
}

}  // namespace
}  // namespace nimbara
