// Prints the CPU time and the bytes per moving NPC and step, from the step to the serialized batch.
#include <fmt/core.h>

#include <random>
#include <thread>

#include "simulation/feed/ghost_feed.h"
#include "simulation/node/partition.h"
#include "tests/unit/game/action_builders.h"
#include "tests/unit/simulation/benchmark/offline_environment.h"

namespace nimbara::simulation {
namespace {

constexpr int step_count = 100;

// The NPCs start in an eighth of a 4 km city, in random id order, as after many handoffs.
std::vector<Object> make_npcs(int npc_count, std::uint32_t weave_degrees) {
  std::mt19937_64 random(1);
  std::uniform_real_distribution<double> coordinate(0, 1400);
  std::vector<Object> npcs;
  for (int index = 0; index < npc_count; ++index) {
    const Pose pose = game::make_pose(coordinate(random), coordinate(random));
    proto::Route route = game::make_wander_route(index % 8 == 0 ? 8000 : 1300);
    route.set_weave_degrees(weave_degrees);
    Object& npc = npcs.emplace_back(from_proto(
        game::make_npc(proto::KIND_NPC_PEDESTRIAN, ObjectId{8U * index + 1U}, pose, route)));
    npc.session = SessionId{2};
    npc.partition = PartitionId{1};
    npc.epoch = Epoch{2};
  }
  std::ranges::shuffle(npcs, random);
  return npcs;
}

void measure_steps(int npc_count, std::uint32_t weave_degrees) {
  OfflineEnvironment environment;
  LogLink link(environment, {"replica:1"});
  connect_link(link);
  const WorldClock clock;
  GhostFeed ghost_feed(environment, link);
  SessionContext context{environment,
                         clock,
                         ghost_feed.get_doors(),
                         ghost_feed,
                         SessionId{2},
                         game::make_definition(4000),
                         Outbox(link, SessionId{2})};
  context.outbox.resume({});
  context.map.add_partitions()->set_id(1);
  *context.map.mutable_partitions(0)->mutable_area() = context.definition.bounds();
  Partition partition(context, PartitionId{1});
  MoveTable moves;
  partition.adopt_objects(make_npcs(npc_count, weave_degrees), {}, moves);

  // Sleeping until each slot leaves the caches as cold as they are on a real node.
  std::vector<Duration> durations;
  for (int step = 0; step < step_count; ++step) {
    std::this_thread::sleep_until(
        context.get_start_time(get_successor(context.get_current_slot())));
    environment.sent_byte_count = 0;
    const Instant start_time = environment.get_time();
    std::ignore = partition.poll();
    durations.push_back(environment.get_time() - start_time);
    context.outbox.handle_saved(get_successor(context.outbox.get_saved_sequence()));
  }
  const Duration first_duration = durations.front();
  std::ranges::sort(durations);
  fmt::print(
      "{} NPCs, weave_degrees {}: median {} ns and {:.2f} bytes per NPC and step; first step "
      "{:.1f} ms\n",
      npc_count, weave_degrees, durations[step_count / 2].count() / npc_count,
      static_cast<double>(environment.sent_byte_count) / npc_count,
      to_milliseconds(first_duration));
}

}  // namespace
}  // namespace nimbara::simulation

int main() {
  for (const std::uint32_t weave_degrees : {0, 6}) {
    for (const int npc_count : {6'500, 52'000}) {
      nimbara::simulation::measure_steps(npc_count, weave_degrees);
    }
  }
}
