#include "tools/scenario/parser.h"

#include <fstream>
#include <limits>
#include <sstream>
#include <stdexcept>

#include "game/space/route.h"
#include "protocol/codec/districts.h"
#include "tools/scenario/sections.h"

namespace nimbara::bench {
namespace {

constexpr int format_version = 1;
constexpr std::uintmax_t max_file_byte_count = 16U << 20U;
constexpr double max_duration_s = 86'400;

void read_header(const TableReader& root, Scenario& scenario) {
  root.require_keys({"format_version", "name", "seed", "run", "deployment", "city", "pass"});
  int version = 0;
  root.read("format_version", version);
  if (version != format_version) {
    root.fail("format_version", fmt::format("expected {}, not {}", format_version, version));
  }
  root.read("name", scenario.name);
  root.read("description", scenario.description);
  root.read("world_directory", scenario.world_directory);
  root.read("uses_scripted_trades", scenario.uses_scripted_trades);
  if (scenario.uses_scripted_trades && scenario.world_directory.empty()) {
    root.fail("uses_scripted_trades", "expected a world_directory with the example city's scripts");
  }
  root.read("weave_degrees", scenario.weave_degrees, {0, game::max_weave_degrees});
  root.read("world_seed", scenario.world_seed);
  std::int64_t seed = 0;
  root.read("seed", seed, {0, std::numeric_limits<double>::max()});
  scenario.seed = static_cast<std::uint64_t>(seed);
}

void read_run(const TableReader& root, RunSettings& run) {
  const TableReader table =
      root.get_table("run", {"duration_s", "drain_s", "setup_timeout_s", "light_bots"});
  table.require_keys({"duration_s", "drain_s"});
  table.read("duration_s", run.duration_s, {0.1, max_duration_s});
  table.read("drain_s", run.drain_s, {0, max_duration_s});
  table.read("setup_timeout_s", run.setup_timeout_s, {0.1, max_duration_s});
  table.read("light_bots", run.has_light_bots);
}

void read_deployment(const TableReader& root, Deployment& deployment) {
  const TableReader table =
      root.get_table("deployment", {"simulation_node_count", "log_replica_count", "gateway_count",
                                    "shard_count", "player_tls", "system_core_count",
                                    "generator_core_count", "cores_per_simulation_node"});
  table.require_keys({"simulation_node_count", "log_replica_count", "gateway_count"});
  constexpr Bounds count_bounds{1, 1'024};
  table.read("simulation_node_count", deployment.simulation_node_count, count_bounds);
  table.read("log_replica_count", deployment.log_replica_count, {1, 9});
  table.read("gateway_count", deployment.gateway_count, count_bounds);
  table.read("shard_count", deployment.shard_count, {1, max_shard_count});
  table.read("player_tls", deployment.has_player_tls);
  table.read("system_core_count", deployment.system_core_count, count_bounds);
  table.read("generator_core_count", deployment.generator_core_count, count_bounds);
  table.read("cores_per_simulation_node", deployment.cores_per_simulation_node, count_bounds);
}

void read_operations(const TableReader& root, Operations& operations) {
  const TableReader table = root.get_table("operations", {"history", "backup_interval_s"});
  table.read("history", operations.has_history);
  table.read("backup_interval_s", operations.backup_interval_s, {1, max_duration_s});
}

}  // namespace

Scenario parse_scenario(std::string_view text) {
  const toml::table document = parse_toml(text);
  const TableReader root(document, "",
                         {"format_version",
                          "name",
                          "seed",
                          "world_seed",
                          "description",
                          "targeted_defects",
                          "run",
                          "deployment",
                          "operations",
                          "city",
                          "districts",
                          "view",
                          "objects",
                          "inventory",
                          "offline",
                          "world_directory",
                          "uses_scripted_trades",
                          "weave_degrees",
                          "zones",
                          "paths",
                          "placements",
                          "network_profiles",
                          "cohorts",
                          "movement_phases",
                          "actions",
                          "script_actions",
                          "bursts",
                          "coupled_groups",
                          "object_churn",
                          "script_costs",
                          "faults",
                          "pass"});
  Scenario scenario;
  read_header(root, scenario);
  read_run(root, scenario.run);
  read_deployment(root, scenario.deployment);
  read_operations(root, scenario.operations);
  read_world_sections(root, scenario);
  read_workload_sections(root, scenario);
  read_faults(root, scenario);
  read_pass_conditions(root, scenario);
  return scenario;
}

Scenario load_scenario(const std::filesystem::path& file) {
  try {
    if (std::filesystem::file_size(file) > max_file_byte_count) {
      throw std::runtime_error(fmt::format("the file exceeds {} bytes", max_file_byte_count));
    }
    const std::ifstream stream(file);
    if (!stream) throw std::runtime_error("the file is not readable");
    std::ostringstream text;
    text << stream.rdbuf();
    Scenario scenario = parse_scenario(text.str());
    if (!scenario.world_directory.empty()) {
      scenario.world_directory =
          std::filesystem::absolute(file).parent_path() / scenario.world_directory;
    }
    return scenario;
  } catch (const std::filesystem::filesystem_error& error) {
    throw std::runtime_error(fmt::format("{}: {}", file.string(), error.code().message()));
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format("{}: {}", file.string(), error.what()));
  }
}

}  // namespace nimbara::bench
