// The subcommand "profile".
#include <fmt/format.h>

#include <iostream>
#include <nlohmann/json.hpp>
#include <thread>

#include "cli/administrator_access.h"
#include "cli/options.h"
#include "cli/text_table.h"
#include "operations/launcher/city_status.h"

namespace nimbara::cli {
namespace {

using Profile = proto::HandlerProfile;
// By handler, shard and session.
using Sample = std::map<std::tuple<std::string, std::size_t, std::uint32_t>, Profile>;

struct ProfileArguments {
  AdministratorAccess cluster;
  double duration_s = 0;
  double timeout_s = 5;
  bool is_json = false;
};

Sample fetch_sample(CityStatusClient& client, const ShardAddresses& shards, double timeout_s) {
  proto::StatusRequest request;
  request.set_includes_handler_profiles(true);
  const CityStatus statuses = client.fetch_statuses(request, from_seconds(timeout_s));
  Sample sample;
  for (std::size_t shard = 0; shard < statuses.size(); ++shard) {
    if (!statuses[shard]) throw MissingLeader(describe_missing_leader(shards[shard], timeout_s));
    for (const proto::Status::Node& node : statuses[shard]->nodes()) {
      for (const Profile& profile : node.handler_profiles())
        sample[{profile.handler(), shard, node.session()}] = profile;
    }
  }
  return sample;
}

// Returns each handler's sums over the sessions, the costliest first.
std::vector<Profile> sum_differences(Sample first, const Sample& last) {
  std::vector<Profile> sums;
  for (const auto& [key, end] : last) {
    const Profile& start = first[key];
    const auto peak = std::ranges::upper_bound(
        end.peaks(), start.call_count() + start.rerun_count(), {}, &Profile::Peak::run_number);
    if (peak == end.peaks().end()) continue;
    if (sums.empty() || sums.back().handler() != end.handler())
      sums.emplace_back().set_handler(end.handler());
    Profile& sum = sums.back();
    sum.set_call_count(sum.call_count() + end.call_count() - start.call_count());
    sum.set_rerun_count(sum.rerun_count() + end.rerun_count() - start.rerun_count());
    sum.set_error_count(sum.error_count() + end.error_count() - start.error_count());
    sum.set_duration_ns(sum.duration_ns() + end.duration_ns() - start.duration_ns());
    sum.set_max_duration_ns(std::max(sum.max_duration_ns(), peak->duration_ns()));
  }
  std::ranges::stable_sort(sums, std::greater(), &Profile::duration_ns);
  return sums;
}

double to_milliseconds(std::uint64_t duration_ns) { return static_cast<double>(duration_ns) / 1e6; }

std::string format_json(const std::vector<Profile>& profiles) {
  nlohmann::ordered_json list = nlohmann::ordered_json::array();
  for (const Profile& profile : profiles) {
    list.push_back({{"handler", profile.handler()},
                    {"call_count", profile.call_count()},
                    {"rerun_count", profile.rerun_count()},
                    {"error_count", profile.error_count()},
                    {"time_ms", to_milliseconds(profile.duration_ns())},
                    {"longest_run_ms", to_milliseconds(profile.max_duration_ns())}});
  }
  return list.dump() + "\n";
}

std::string format_table(const std::vector<Profile>& profiles, double duration_s) {
  const std::string period =
      duration_s > 0 ? fmt::format("in {} s", duration_s) : "since the present nodes started";
  if (profiles.empty()) return fmt::format("No handler has run {}.\n", period);
  std::vector<Row> rows{
      {"HANDLER", "CALLS", "RERUNS", "ERRORS", "TIME", "PER CALL", "LONGEST RUN"}};
  for (const Profile& profile : profiles) {
    rows.push_back({profile.handler(), std::to_string(profile.call_count()),
                    std::to_string(profile.rerun_count()), std::to_string(profile.error_count()),
                    fmt::format("{:.1f} ms", to_milliseconds(profile.duration_ns())),
                    fmt::format("{:.3f} ms",
                                to_milliseconds(profile.duration_ns() /
                                                std::max<std::uint64_t>(1, profile.call_count()))),
                    fmt::format("{:.3f} ms", to_milliseconds(profile.max_duration_ns()))});
  }
  return fmt::format("Handlers that have run {}:\n{}", period, format_rows(rows));
}

void run_profile(const ProfileArguments& arguments) {
  const ShardAddresses shards = find_shard_addresses(arguments.cluster, arguments.timeout_s);
  CityStatusClient client(shards, load_credentials(arguments.cluster));
  Sample first;
  if (arguments.duration_s > 0) {
    first = fetch_sample(client, shards, arguments.timeout_s);
    std::this_thread::sleep_for(from_seconds(arguments.duration_s));
  }
  const std::vector<Profile> profiles =
      sum_differences(std::move(first), fetch_sample(client, shards, arguments.timeout_s));
  std::cout << (arguments.is_json ? format_json(profiles)
                                  : format_table(profiles, arguments.duration_s));
}

}  // namespace

void add_profile_command(CLI::App& app) {
  auto [parser, arguments] = add_command<ProfileArguments>(
      app, "profile", "Print the calls, reruns and time of each script handler", run_profile);
  add_administrator_options(parser, arguments.cluster);
  add_replicas_option(parser, arguments.cluster.access);
  add_number_option(parser, "--duration", arguments.duration_s, 0, 86'400,
                    "Seconds to measure; 0 prints the totals since the nodes started");
  parser.add_flag("--json", arguments.is_json, "Print JSON instead of a table");
  add_number_option(parser, "--timeout", arguments.timeout_s, 0.01, 3'600,
                    "Seconds to wait for a leader");
}

}  // namespace nimbara::cli
