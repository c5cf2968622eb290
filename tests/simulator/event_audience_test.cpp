// Random joins, removals, loans, teleports and faults. For each session, each event must end as
// delivered to a member of its audience, skipped for a non-member, or covered by a gap flag.
#include <ranges>

#include "operations/launcher/world_division.h"
#include "protocol/content.pb.h"
#include "tests/simulator/event_oracle.h"
#include "tests/simulator/scripted_city.h"
#include "tests/support/environment_variables.h"
#include "tests/unit/raft/planted_bug_scope.h"

namespace nimbara {
namespace {

constexpr std::size_t player_count = 4;
// The action runs one operation for each letter of `steps`. A distant target is borrowed.
constexpr const char* script_source = R"(
  local sites = {{x = 100, y = 100}, {x = 200, y = 100}, {x = 3900, y = 3900}, {x = 3800, y = 3900}}
  nimbara.define_action('run_steps', function(actor, values)
    local target, channel = values.target, values.channel
    for index = 1, #values.steps do
      local step = string.sub(values.steps, index, index)
      if step == 'j' or step == 'l' then nimbara.set_channel_membership(target, channel, step == 'j')
      elseif step == 't' then nimbara.teleport(actor, sites[(values.site + index) % #sites + 1])
      elseif step == 'c' then nimbara.emit_event('note', {}, {channel = channel})
      elseif step == 'b' then nimbara.emit_event('note', {}, {channel = '*'})
      elseif step == 'p' then nimbara.emit_event('note', {}, {character = target})
      else nimbara.emit_event('note', {}, {near = actor, radius = step == 'w' and 900 or 20}) end
    end
  end))";
constexpr std::array step_sequences{"j", "j", "l", "jc", "cl", "lc",  "jcl", "c", "c", "c", "c",
                                    "c", "t", "t", "ta", "ta", "tat", "a",   "a", "w", "b", "p"};
// Few of step_sequences teleport twice between two frames.
constexpr std::array teleport_sequences{"tat", "tat", "ta", "a"};

proto::CreateWorld make_world(std::size_t shard_count) {
  WorldBuilder builder(4'096);
  for (std::size_t index = 0; index < player_count; ++index)
    builder.add_character(index % 2 == 0 ? make_pose(100, 100) : make_pose(3'900, 3'900), 0);
  proto::Content content;
  proto::Script& script = *content.add_scripts();
  script.set_name("scripts/steps.lua");
  script.set_source(script_source);
  for (const char* name : {"channel0", "channel1"}) content.add_channels()->set_name(name);
  proto::CreateWorld world = builder.get_world();
  world.mutable_definition()->set_content(content.SerializeAsString());
  define_districts(*world.mutable_definition(), shard_count);
  assign_first_shards(world);
  return world;
}

// The counts are of pairs of a session and an event.
struct Outcomes {
  std::size_t delivered_count = 0;
  std::size_t skipped_count = 0;
  std::size_t flagged_count = 0;
  std::vector<std::string> violations;
};

// Long round trips, steps of the wall clocks and rolling restarts are no faults.
struct Conditions {
  enum class Distance : std::uint8_t { none, between_hosts, between_districts };

  bool has_faults = false;
  Distance distance = Distance::none;  // Where the round trip is 60 to 200 ms.
  bool has_clock_steps = false;
  bool has_rolling_restarts = false;
  bool has_leader_faults = false;  // With has_faults, instead of the outages of whole shards.
};

class EventRun {
 public:
  EventRun(std::uint64_t seed, const Conditions& conditions,
           std::span<const char* const> sequences = step_sequences)
      : seed_(seed),
        conditions_(conditions),
        sequences_(sequences),
        shard_count_(std::size_t{1} << seed % 3) {}

  void run_and_check(Outcomes& outcomes) {
    for (const proto::Object& object : world_.objects()) city_.add_player(ObjectId{object.id()});
    advance_time(6s);
    if (conditions_.distance != Conditions::Distance::none) add_distance();
    for (int episode = 0; episode < 4; ++episode) {
      send_actions();
      if (conditions_.has_faults) conditions_.has_leader_faults ? run_leader_fault() : run_fault();
      if (conditions_.has_rolling_restarts) run_rolling_restart();
      send_actions();
      advance_time(conditions_.has_faults ? 5s : 1s);
    }
    advance_time(conditions_.distance == Conditions::Distance::none ? 3s : 30s);
    const EventOracle oracle(city_, world_, send_times_);
    for (std::size_t index = 0; index < player_count; ++index)
      check_session(oracle, index, outcomes);
    for (const std::string& violation : city_.drain_and_check())
      outcomes.violations.push_back(fmt::format("seed {}: {}", seed_, violation));
  }

 private:
  struct Receipts {
    std::vector<Instant> event_times;  // Parallel to SimulatedPlayer::get_game_events.
    std::vector<Instant> gap_times;
  };

  std::size_t draw_index(std::size_t count) { return scheduler_.draw_number() % count; }

  void advance_time(Duration duration) {
    const auto record_receipts = [&] {
      for (std::size_t index = 0; index < player_count; ++index) {
        const SimulatedPlayer& player = city_.players[index].get_process();
        receipts_[index].event_times.resize(player.get_game_events().size(), scheduler_.get_time());
        receipts_[index].gap_times.resize(player.get_event_gap_count(), scheduler_.get_time());
      }
      return false;
    };
    std::ignore = city_.cluster.run_until(record_receipts, duration);
  }

  // The round trip grows in steps, because a sudden delay is a stall.
  void add_distance() {
    const bool is_uniform = conditions_.distance == Conditions::Distance::between_hosts;
    const int site_count = is_uniform ? 1 : static_cast<int>(shard_count_);
    for (const SimulatedCity::Replica& replica : city_.replicas)
      replica.host->site = static_cast<int>(replica.shard) % site_count;
    for (int index = 0; SimulatedHost * node : city_.nodes) node->site = index++ % site_count;
    const Duration round_trip = scheduler_.draw_duration(60ms, 200ms);
    constexpr int step_count = 5;
    for (int step = 1; step <= step_count; ++step) {
      for (int site = 0; site < site_count; ++site) {
        for (int other = is_uniform ? site : site + 1; other < site_count; ++other)
          city_.cluster.get_network().set_round_trip(site, other, round_trip * step / step_count);
      }
      advance_time(1s);
    }
  }

  void step_wall_clock() {
    const Duration offset = scheduler_.draw_duration(-60s, 60s);
    if (const SimulatedCity::Replica* leader =
            city_.find_leader(static_cast<ShardId>(draw_index(shard_count_)))) {
      leader->host->step_wall_clock(offset);
    }
    city_.gateways[draw_index(city_.gateways.size())]->step_wall_clock(offset);
    city_.nodes[draw_index(city_.nodes.size())]->step_wall_clock(offset);
  }

  // Consecutive actions often have one actor and one step, which a loan may divide into two
  // records.
  void send_actions() {
    std::size_t actor_index = draw_index(player_count);
    for (int count = 0; count < 8; ++count) {
      if (conditions_.has_clock_steps && draw_index(2) == 0) step_wall_clock();
      if (draw_index(2) == 0) actor_index = draw_index(player_count);
      const SimulatedCity::Player& actor = city_.players[actor_index];
      const std::size_t channel = draw_index(2);
      const std::size_t site = draw_index(4);
      const char* steps = sequences_[draw_index(sequences_.size())];
      const proto::Action action = make_action(
          {}, fmt::format("script {{ name: 'run_steps' arguments {{ table {{"
                          " fields {{ name: 'channel' value {{ text: 'channel{}' }} }}"
                          " fields {{ name: 'site' value {{ integer: {} }} }}"
                          " fields {{ name: 'steps' value {{ text: '{}' }} }}"
                          " fields {{ name: 'target' value {{ object: {} }} }} }} }} }}",
                          channel, site, steps,
                          to_number(city_.players[draw_index(player_count)].character)));
      actor.host->post([this, &actor, action] {
        send_times_[{actor.character, actor.get_process().send_action(action)}] =
            scheduler_.get_time();
      });
      advance_time(scheduler_.draw_duration({}, draw_index(2) == 0 ? 20ms : 400ms));
    }
  }

  // One shard stops, pauses, or is cut off from the gateways, for a time below or above each
  // timeout.
  void run_fault() {
    enum class Fault : std::uint8_t { stop, pause, cut };
    const auto fault = static_cast<Fault>(draw_index(3));
    const auto shard = static_cast<ShardId>(draw_index(shard_count_));
    std::vector<SimulatedHost*> hosts;
    for (const SimulatedCity::Replica& replica : city_.replicas) {
      if (replica.shard == shard) hosts.push_back(replica.host);
    }
    for (SimulatedHost* host : hosts) {
      if (fault == Fault::stop) host->kill();
      if (fault == Fault::pause) host->pause();
      for (const SimulatedHost* gateway : city_.gateways) {
        if (fault == Fault::cut) city_.cluster.get_network().block(*host, *gateway);
      }
    }
    send_actions();
    advance_time(std::array{0s, 3s, 13s}[draw_index(3)]);
    if (draw_index(3) == 0) {
      for (SimulatedHost* gateway : city_.gateways) {
        gateway->kill();
        gateway->restart();
      }
    }
    for (SimulatedHost* host : hosts) {
      if (fault == Fault::stop) host->restart();
      if (fault == Fault::pause) host->resume();
    }
    city_.cluster.get_network().heal();
  }

  // A leader ends or pauses, perhaps with a gateway, or its shard is cut off from the other shards.
  void run_leader_fault() {
    const auto shard = static_cast<ShardId>(draw_index(shard_count_));
    const SimulatedCity::Replica* leader = city_.find_leader(shard);
    std::vector<SimulatedHost*> hosts;
    if (leader == nullptr || draw_index(2) == 0) {
      for (const SimulatedCity::Replica& replica : city_.replicas) {
        for (const SimulatedCity::Replica& peer : city_.replicas) {
          if ((replica.shard == shard) != (peer.shard == shard))
            city_.cluster.get_network().block(*replica.host, *peer.host);
        }
      }
    } else {
      hosts.push_back(leader->host);
    }
    if (draw_index(2) == 0) hosts.push_back(city_.gateways[draw_index(city_.gateways.size())]);
    const bool is_pause = draw_index(2) == 0;
    for (SimulatedHost* host : hosts) is_pause ? host->pause() : host->kill();
    send_actions();
    advance_time(std::array{0s, 3s, 17s}[draw_index(3)]);
    send_actions();
    for (SimulatedHost* host : hosts) is_pause ? host->resume() : host->restart();
    city_.cluster.get_network().heal();
  }

  // The replicas of one shard restart, and then the gateways.
  void run_rolling_restart() {
    const auto shard = static_cast<ShardId>(draw_index(shard_count_));
    std::vector<SimulatedHost*> hosts;
    for (const SimulatedCity::Replica& replica : city_.replicas) {
      if (replica.shard == shard) hosts.push_back(replica.host);
    }
    hosts.insert(hosts.end(), city_.gateways.begin(), city_.gateways.end());
    for (SimulatedHost* host : hosts) {
      host->request_shutdown();
      send_actions();
      while (host->is_running()) advance_time(100ms);
      host->restart();
      advance_time(2s);
    }
  }

  // The events without an area are in one stream per shard.
  [[nodiscard]] bool has_overtaken_event(const EventOracle& oracle,
                                         std::size_t player_index) const {
    std::set<std::tuple<ShardId, LogIndex, std::uint32_t>> area_events;
    for (const auto& [transaction, position, event] : oracle.get_events()) {
      if (event.has_area()) area_events.emplace(transaction.shard, transaction.index, position);
    }
    std::map<ShardId, std::pair<LogIndex, std::uint32_t>> last_positions;
    for (const GameEvent& event : city_.players[player_index].get_process().get_game_events()) {
      const std::pair position(event.index, event.position);
      if (!area_events.contains({event.shard, event.index, event.position}) &&
          std::exchange(last_positions[event.shard], position) > position)
        return true;
    }
    return false;
  }

  void check_session(const EventOracle& oracle, std::size_t player_index,
                     Outcomes& outcomes) const {
    const ObjectId character = city_.players[player_index].character;
    const Receipts& receipts = receipts_[player_index];
    const auto report_violation = [&](const std::string& text) {
      outcomes.violations.push_back(
          fmt::format("seed {}: character {} {}", seed_, to_number(character), text));
    };
    std::map<std::tuple<ShardId, LogIndex, std::uint32_t>, Instant> receipt_times;
    auto receipt_time = receipts.event_times.begin();
    for (const GameEvent& event : city_.players[player_index].get_process().get_game_events()) {
      if (!receipt_times.try_emplace({event.shard, event.index, event.position}, *receipt_time++)
               .second)
        report_violation("gets an event twice");
    }
    if (!conditions_.has_faults && has_overtaken_event(oracle, player_index))
      report_violation("gets an event before an earlier one of its stream without a fault");
    // The flag for an event must not follow the receipt of a later one with the same audience.
    std::map<std::tuple<ShardId, std::string, std::string, std::uint64_t>, Instant> flag_deadlines;
    for (const EventOracle::SavedEvent& saved : std::views::reverse(oracle.get_events())) {
      const EventOracle::SavedTransaction& transaction = saved.transaction;
      const std::string name = fmt::format(
          "event {} at index {} of shard {} ({})", saved.position, to_number(transaction.index),
          to_number(transaction.shard), saved.event.ShortDebugString());
      const std::tuple audience(transaction.shard, saved.event.channel(),
                                saved.event.area().SerializeAsString(), saved.event.character());
      Instant& flag_deadline = flag_deadlines.try_emplace(audience, Instant::max()).first->second;
      const auto receipt =
          receipt_times.find({transaction.shard, transaction.index, saved.position});
      const auto gap_time = std::ranges::lower_bound(receipts.gap_times, transaction.save_time);
      if (receipt != receipt_times.end()) {
        ++outcomes.delivered_count;
        flag_deadline = receipt->second;
        if (!oracle.is_permitted(character, saved))
          report_violation("wrongly gets " + name + oracle.describe_versions(character, saved));
      } else if (!oracle.is_required(character, saved)) {
        ++outcomes.skipped_count;
      } else if (gap_time != receipts.gap_times.end() && *gap_time <= flag_deadline) {
        ++outcomes.flagged_count;
      } else {
        report_violation("silently loses " + name + oracle.describe_versions(character, saved));
      }
    }
    if (!conditions_.has_faults && !receipts.gap_times.empty())
      report_violation("gets a gap flag without a fault");
  }

  std::uint64_t seed_;
  Conditions conditions_;
  std::span<const char* const> sequences_;
  std::size_t shard_count_;
  proto::CreateWorld world_ = make_world(shard_count_);
  SimulatedCity city_{seed_, world_,
                      CityOptions{.node_count = shard_count_, .are_nodes_pinned = true}};
  Scheduler& scheduler_ = city_.cluster.get_scheduler();
  EventOracle::SendTimes send_times_;
  std::array<Receipts, player_count> receipts_;
};

Outcomes run_seeds(const Conditions& conditions) {
  const std::uint64_t first_seed = read_environment_number("NIMBARA_EVENT_FIRST_SEED", 1);
  const std::uint64_t seed_count = read_environment_number("NIMBARA_EVENT_SEED_COUNT", 12);
  Outcomes outcomes;
  for (std::uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed)
    EventRun(seed, conditions).run_and_check(outcomes);
  fmt::print("delivered {}, skipped {}, flagged {}\n", outcomes.delivered_count,
             outcomes.skipped_count, outcomes.flagged_count);
  for (const std::string& violation : outcomes.violations) ADD_FAILURE() << violation;
  return outcomes;
}

TEST(EventAudienceTest, NoFlagWithoutAFault) { EXPECT_GT(run_seeds({}).skipped_count, 0U); }

TEST(EventAudienceTest, NoFlagWithLongRoundTrips) {
  EXPECT_GT(run_seeds({.distance = Conditions::Distance::between_hosts}).skipped_count, 0U);
}

TEST(EventAudienceTest, NoFlagWithDistantDistricts) {
  EXPECT_GT(run_seeds({.distance = Conditions::Distance::between_districts}).skipped_count, 0U);
}

TEST(EventAudienceTest, NoFlagWithClockSteps) {
  EXPECT_GT(run_seeds({.has_clock_steps = true}).skipped_count, 0U);
}

TEST(EventAudienceTest, NoFlagWithRollingRestarts) {
  EXPECT_GT(run_seeds({.has_rolling_restarts = true}).skipped_count, 0U);
}

TEST(EventAudienceTest, LeaderFaultsAndPartitionsCauseNoLeakAndNoSilentLoss) {
  const Outcomes outcomes = run_seeds({.has_faults = true, .has_leader_faults = true});
  EXPECT_LT(outcomes.flagged_count, outcomes.delivered_count / 4);
}

TEST(EventAudienceTest, FaultsCauseNoLeakAndNoSilentLoss) {
  const Outcomes outcomes = run_seeds({.has_faults = true});
  EXPECT_LT(outcomes.flagged_count, outcomes.delivered_count / 20);
}

TEST(EventAudienceTest, FaultsWithLongRoundTripsAndClockStepsCauseNoLeakAndNoSilentLoss) {
  const Outcomes outcomes = run_seeds({.has_faults = true,
                                       .distance = Conditions::Distance::between_hosts,
                                       .has_clock_steps = true});
  EXPECT_LT(outcomes.flagged_count, outcomes.delivered_count / 20);
}

class PlantedEventBugTest : public testing::TestWithParam<const char*> {};

TEST_P(PlantedEventBugTest, CausesASilentLoss) {
  if (!can_plant_bugs) GTEST_SKIP() << "the build has no planted bugs";
  const raft::PlantedBugScope bug(GetParam());
  const auto has_loss = testing::Contains(testing::HasSubstr("silently loses"));
  std::span<const char* const> sequences = step_sequences;
  if (is_bug_planted("path_omits_teleport")) sequences = teleport_sequences;
  Outcomes outcomes;
  for (std::uint64_t seed = 1; seed <= 200 && !testing::Value(outcomes.violations, has_loss);
       ++seed)
    EventRun(seed, {.has_faults = true}, sequences).run_and_check(outcomes);
  EXPECT_THAT(outcomes.violations, has_loss);
}

INSTANTIATE_TEST_SUITE_P(Simulator, PlantedEventBugTest,
                         testing::Values("timeout_skips_event", "removal_skips_event",
                                         "path_omits_teleport"),
                         [](const auto& test) { return test.param; });

}  // namespace
}  // namespace nimbara
