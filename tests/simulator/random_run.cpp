#include "tests/simulator/random_run.h"

#include <boost/container_hash/hash.hpp>
#include <cstdlib>
#include <fstream>

#include "game/transaction/objects.h"
#include "protocol/codec/conversions.h"
#include "protocol/content.pb.h"
#include "tests/simulator/fault_injector.h"
#include "tests/simulator/level_editor.h"
#include "tests/simulator/racing_users.h"
#include "tests/simulator/random_workload.h"

namespace nimbara {
namespace {

constexpr Duration fault_phase_duration = 10s;
constexpr std::uint64_t level_seed_interval = 7;  // The runs of these seeds also edit a level.

// Thresholds low enough that a handful of players causes splits and merges through the crowd.
CityOptions draw_city_options(std::uint64_t seed) {
  const std::size_t shard_count = get_seed_shard_count(seed);
  std::mt19937_64 random(~seed);
  return {.replica_count = random() % 4 == 0 ? 5U : 3U,
          .node_count = shard_count + 1 + random() % 4,
          .gateway_count = 1 + random() % 3,
          .coordinator = {.balance_delay = 2s,
                          .merge_delay = 2s,
                          .split_player_count = 3 + random() % 4,
                          .merge_player_count = 2,
                          .min_partition_width_m = 8},
          .are_nodes_pinned = shard_count > 1 && random() % 3 == 0,
          .are_gateways_advertised = shard_count > 1 && random() % 3 != 0,
          .are_views_audited = true,
          .gateway_worker_count = 1 + random() % 4,
          .notice_batch_count = random() % 2 == 0 ? 48 : 0};
}

void count_events(const std::vector<proto::DumpEntry>& dump,
                  std::map<std::string, std::size_t>& counts) {
  for (const proto::DumpEntry& entry : dump) {
    const proto::SessionRecord& record = entry.record().session_record();
    ++counts[proto::Verdict_Name(entry.verdict())];
    if (entry.verdict() != proto::VERDICT_ACCEPTED) continue;
    if (record.has_handoff()) ++counts["handoff"];
    if (entry.record().has_takeover()) ++counts["takeover"];
    if (entry.record().has_change_map()) ++counts["change_map"];
    for (const auto& partition : entry.record().change_map().partitions())
      counts["instance_cut"] += partition.has_last_instance() ? 1 : 0;
    if (entry.record().has_wake()) ++counts["wake"];
    if (entry.record().has_change_definition()) ++counts["change_definition"];
    if (!entry.record().change_definition().definition().levels().empty()) ++counts["level_edit"];
    if (!entry.departures().empty()) ++counts[entry.record().has_wake() ? "sealing_wake" : "seal"];
    const proto::Import& import = entry.record().import_entries();
    for (const proto::SealedGroup& group : import.groups()) {
      ++counts[group.objects(0).data().links().empty() ? "imported_root" : "imported_coupling"];
    }
    if (!import.groups().empty() && entry.grants().empty()) ++counts["repeated_import"];
    for (const proto::ForwardedMessage& forwarded : import.messages()) {
      if (forwarded.has_message()) ++counts["imported_message"];
      if (forwarded.deleted_object() != 0) ++counts["deletion_notice"];
    }
    if (!record.batch().seals().empty()) ++counts["sealing_batch"];
    if (record.has_batch()) ++counts[proto::BatchType_Name(record.batch().header().type())];
    for (const proto::Transaction& transaction : record.batch().transactions()) {
      if (transaction.result() == proto::RESULT_OK) ++counts[transaction.action()];
      if (transaction.action() == "lend" && transaction.operations(0).has_update())
        ++counts["stopped_loan"];
      counts["claim_key"] +=
          std::ranges::count_if(transaction.operations(), &proto::Operation::has_begin_key_claim);
    }
  }
}

// Adds, replaces or removes a level, whose obstacles are in the crowd. Its ground is at z = 0.
void edit_level(const CrowdedWorld& world, std::mt19937_64& random, LevelEditor& editor) {
  if (random() % 5 == 0) return editor.start_edit({});
  level::Bounds area;
  for (int count = 0; count < 8; ++count)
    area.include_point(world.make_crowd_pose(random()).position);
  std::vector<level::Triangle> triangles = generate_obstacles(area, 6, random);
  const proto::Rectangle& bounds = world.get_record().definition().bounds();
  const auto depth = static_cast<std::int32_t>(1 + random() % to_quanta(20));
  level::append_box_triangles(
      {{bounds.min_x(), bounds.min_y(), -depth}, {bounds.max_x(), bounds.max_y(), 0}}, triangles);
  editor.start_edit(triangles);
}

void write_requested_dump(const SimulatedCity& city) {
  const char* path = std::getenv("NIMBARA_SIMULATOR_DUMP");
  if (path == nullptr) return;
  std::ofstream output(path);
  for (const ShardId shard : city.list_shards()) {
    for (const proto::DumpEntry& entry : city.get_log(shard).get_dump()) {
      output << "shard: " << to_number(shard) << ' ' << entry.ShortDebugString() << '\n';
    }
  }
}

proto::CreateWorld add_users(const CrowdedWorld& world, std::uint64_t seed) {
  proto::CreateWorld record = world.get_record();
  proto::WorldDefinition& definition = *record.mutable_definition();
  definition.mutable_player_limits()->set_max_character_count(3);
  definition.mutable_player_limits()->set_max_online_character_count(1 + seed % 2);
  *definition.mutable_new_character() = game::make_character({}, {}, /*balance=*/100).data();
  std::mt19937_64 random(seed);
  for (int index = 0; index < 8; ++index) {
    *definition.add_spawn_points() = to_proto(index % 4 == 3 ? world.make_outlying_pose(random())
                                                             : world.make_crowd_pose(random()));
  }
  proto::Content content;
  content.ParseFromString(definition.content());
  proto::Script& script = *content.add_scripts();
  script.set_name("scripts/users.lua");
  script.set_source(RacingUsers::login_script);
  definition.set_content(content.SerializeAsString());
  return record;
}

void run_with_users(UserCity& city, RacingUsers& users, Duration duration) {
  Scheduler& scheduler = city.cluster.get_scheduler();
  for (const Instant end_time = scheduler.get_time() + duration; scheduler.get_time() < end_time;) {
    users.start_operation();
    city.cluster.run_for(scheduler.draw_duration(0ms, 120ms));
  }
}

}  // namespace

std::size_t get_seed_shard_count(std::uint64_t seed) { return std::size_t{1} << (seed % 3); }

RandomRunResult simulate_random_run(std::uint64_t seed, bool has_users,
                                    const std::function<void(SimulatedCity&)>& configure_city) {
  const CrowdedWorld world(seed, get_seed_shard_count(seed));
  UserCity city(seed, has_users ? add_users(world, seed) : world.get_record(),
                draw_city_options(seed));
  std::optional<RacingUsers> users;
  if (has_users) users.emplace(city);
  RandomWorkload workload(city, world);
  FaultInjector faults(city);
  if (configure_city) configure_city(city);
  Scheduler& scheduler = city.cluster.get_scheduler();
  std::optional<LevelEditor> level_editor;
  if (seed % level_seed_interval == 0) level_editor.emplace(city);
  std::mt19937_64 level_random(seed);

  const auto run_for = [&](Duration duration) {
    users ? run_with_users(city, *users, duration) : city.cluster.run_for(duration);
  };
  run_for(scheduler.draw_duration(0s, 3s));
  const Instant fault_phase_end = scheduler.get_time() + fault_phase_duration;
  const Duration max_fault_gap = scheduler.draw_duration(300ms, 3s);
  while (scheduler.get_time() < fault_phase_end) {
    if (level_editor && level_random() % 2 == 0) edit_level(world, level_random, *level_editor);
    faults.inject_fault();
    run_for(scheduler.draw_duration(0s, max_fault_gap));
  }
  faults.heal();
  city.cluster.run_for(1s);
  workload.stop();
  const std::vector<std::string> user_violations =
      users ? users->finish_operations() : std::vector<std::string>();

  const auto describe_imbalance = [&]() -> std::string {
    if (level_editor && !level_editor->is_complete()) return "a shard lacks the latest level";
    return workload.get_accounting().describe_imbalance();
  };
  RandomRunResult result{.violations = city.drain_and_check(describe_imbalance),
                         .fault_description = faults.get_description()};
  for (const ShardId shard : city.list_shards()) {
    boost::hash_combine(result.log_hash, city.get_log(shard).get_log_hash());
    count_events(city.get_log(shard).get_dump(), result.event_counts);
  }
  result.violations.insert(result.violations.end(), faults.get_violations().begin(),
                           faults.get_violations().end());
  std::ranges::copy(user_violations, std::back_inserter(result.violations));
  if (users && result.violations.empty()) {
    UserModelReport report = check_user_model(city);
    result.violations = std::move(report.violations);
    result.event_counts["erasure"] = report.erasure_count;
    result.event_counts["replacement"] = report.replacement_count;
  }
  write_requested_dump(city);
  return result;
}

}  // namespace nimbara
