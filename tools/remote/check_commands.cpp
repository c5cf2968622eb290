#include "tools/remote/check_commands.h"

#include <fmt/core.h>
#include <sys/resource.h>

#include <atomic>
#include <future>

#include "net/files.h"
#include "tools/checker/distributed/distributed_check.h"
#include "tools/harness/process_timings.h"
#include "tools/harness/progress.h"
#include "tools/harness/run_report.h"
#include "tools/remote/clock_alignment.h"
#include "tools/remote/fault_file.h"
#include "tools/remote/shared_file.h"
#include "tools/world/world_generator.h"

namespace nimbara::bench {
namespace {

// From share 0 to every other part: its HarnessRecord, without the world.
constexpr auto reference_topic = "reference";

// A fault of the scenario that the file lacks counts as skipped.
std::vector<InjectedFault> load_faults(const std::filesystem::path& file, const Scenario& scenario,
                                       const HarnessRecord& harness) {
  const std::string text = file.empty() ? "" : net::read_file(file);
  std::vector<InjectedFault> faults;
  try {
    faults = parse_fault_file(text, harness);
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format("{}: {}", file.string(), error.what()));
  }
  for (const Fault& fault : scenario.faults) {
    if (find_by_name(faults, fault.name) != nullptr) continue;
    faults.push_back({.name = fault.name, .type = fault.action, .is_skipped = true});
  }
  return faults;
}

std::vector<ObjectId> list_characters(const GeneratedWorld& world) {
  std::vector<ObjectId> characters;
  characters.reserve(world.players.size());
  for (const GeneratedPlayer& player : world.players) characters.push_back(player.character);
  return characters;
}

// Each of two shares' clocks is aligned with a leader's.
Duration get_client_clock_error(const HarnessRecord& harness, std::size_t share_count) {
  return share_count > 1 ? 2 * LeaderClockOffsets(harness).get_max_error() : Duration{};
}

// Returns the clients of `share` on the clock of `reference`.
std::vector<ClientHistory> align_clients(History share, const HarnessRecord& reference) {
  History aligned{.harness = {.clock_samples = reference.clock_samples,
                              .leader_samples = reference.leader_samples}};
  merge_share(aligned, std::move(share));
  return std::move(aligned.clients);
}

std::vector<DumpStream> open_aligned_dumps(std::span<const std::filesystem::path> files,
                                           const HarnessRecord& harness, ShardId shard) {
  std::vector<DumpStream> dumps;
  for (const std::filesystem::path& file : files)
    dumps.push_back(align_dump(open_dump_file(file), LeaderClockOffsets(harness, shard)));
  return dumps;
}

int finish_report(Report report, const History& history, const Scenario& scenario,
                  const CheckOptions& options) {
  add_process_timings(history, options.timing_files, report);
  Duration leader_error{};
  for (int shard = 0; shard < scenario.deployment.shard_count; ++shard) {
    leader_error =
        std::max(leader_error,
                 LeaderClockOffsets(history.harness, static_cast<ShardId>(shard)).get_max_error());
  }
  report.metrics["clock_error_max_ms"] =
      to_milliseconds(leader_error + history.client_clock_error / 2);
  return output_report(report, options.report_file);
}

// Also prints what the part costs.
class FileExchange final : public Exchange {
 public:
  FileExchange(std::filesystem::path directory, std::string part_name)
      : directory_(std::move(directory)), part_name_(std::move(part_name)) {
    std::filesystem::create_directories(directory_);
  }

  void send_message(const std::string& name, std::string_view bytes) override {
    publish_file(directory_ / name, bytes);
    sent_byte_count_ += bytes.size();
  }

  std::string receive_message(const std::string& name) override {
    std::string bytes = wait_for_file(directory_ / name);
    std::filesystem::remove(directory_ / name);
    received_byte_count_ += bytes.size();
    return bytes;
  }

  void print_stage(std::string_view stage) {
    if (std::exchange(stage_, stage) == stage) return;
    rusage usage{};
    ::getrusage(RUSAGE_SELF, &usage);
    print_progress(
        "check",
        fmt::format("{} {}: after {:.1f} s, {} CPU seconds, {} MiB at the peak, {:.1f} MB sent and "
                    "{:.1f} MB received",
                    part_name_, stage, to_seconds(Instant::clock::now() - start_time_),
                    usage.ru_utime.tv_sec + usage.ru_stime.tv_sec, usage.ru_maxrss / 1'024,
                    sent_byte_count_ / 1e6, received_byte_count_ / 1e6));
  }

  [[nodiscard]] PartOptions make_part_options(const PartCheckOptions& options) {
    return {options.index, options.share_count, *this,
            [this](std::string_view stage, double /*fraction*/) { print_stage(stage); }};
  }

 private:
  std::filesystem::path directory_;
  std::string part_name_;
  std::string stage_;
  Instant start_time_ = Instant::clock::now();
  std::atomic<std::size_t> sent_byte_count_ = 0;
  std::atomic<std::size_t> received_byte_count_ = 0;
};

// Each shard gets only its own final read.
void send_reference(HarnessRecord& harness, std::size_t share_count, const Mailbox& mailbox) {
  proto::CreateWorld world = std::exchange(harness.initial_world, {});
  std::vector<proto::Status> final_reads = std::exchange(harness.final_reads, {});
  std::vector<std::string> share_names;
  for (std::size_t share = 1; share < share_count; ++share)
    share_names.push_back(make_share_name(share));
  mailbox.send_value(share_names, reference_topic, harness);
  const std::size_t shard_count = std::max(world.definition().districts_size(), 1);
  if (final_reads.size() != shard_count) {
    throw std::runtime_error(
        fmt::format("the history has {} final reads, expected {} in that of share 0",
                    final_reads.size(), shard_count));
  }
  for (std::size_t shard = 0; shard < shard_count; ++shard) {
    HarnessRecord reference = harness;
    reference.final_reads.resize(shard_count);
    reference.final_reads[shard] = std::move(final_reads[shard]);
    mailbox.send_value({make_shard_name(shard)}, reference_topic, reference);
  }
  harness.initial_world = std::move(world);
}

}  // namespace

int check_rehearsal(const CheckOptions& options) {
  const Scenario scenario = load_rehearsal_scenario(options.scenario);
  // A majority of fewer dumps is not a majority of the replicas.
  check_replica_count("--dumps", options.dump_files.size(), scenario.deployment);
  check_output_file(options.report_file);
  const GeneratedWorld world = generate_world(scenario);
  const std::string world_bytes = world.world.SerializeAsString();
  const auto load_share = [&](const std::filesystem::path& file) {
    History share = load_history(file);
    if (share.harness.initial_world.SerializeAsString() != world_bytes) {
      throw std::runtime_error(file.string() + " was recorded with another scenario or seed");
    }
    share.client_clock_error = get_client_clock_error(share.harness, options.history_files.size());
    return share;
  };
  History history = load_share(options.history_files.at(0));
  std::vector<std::future<History>> shares;
  for (const std::filesystem::path& file : std::span(options.history_files).subspan(1)) {
    shares.push_back(std::async(std::launch::async, [&] {
      History share = load_share(file);
      const Duration clock_error = share.client_clock_error;
      return History{{}, align_clients(std::move(share), history.harness), clock_error};
    }));
  }
  for (std::future<History>& result : shares) {
    History share = result.get();
    std::ranges::move(share.clients, std::back_inserter(history.clients));
    history.client_clock_error = std::max(history.client_clock_error, share.client_clock_error);
  }
  check_each_character_recorded(history, list_characters(world));
  history.harness.faults = load_faults(options.fault_file, scenario, history.harness);
  std::vector<DumpStream> dumps;
  const std::size_t replica_count = scenario.deployment.log_replica_count;
  for (int shard = 0; shard < scenario.deployment.shard_count; ++shard) {
    const auto files = std::span(options.dump_files).subspan(shard * replica_count, replica_count);
    std::ranges::move(open_aligned_dumps(files, history.harness, static_cast<ShardId>(shard)),
                      std::back_inserter(dumps));
  }
  return finish_report(check_run_with_progress(scenario, history, std::move(dumps)), history,
                       scenario, options);
}

int check_rehearsal_shard(const PartCheckOptions& options) {
  const CheckOptions& evidence = options.evidence;
  const Scenario scenario = load_rehearsal_scenario(evidence.scenario);
  if (std::cmp_greater_equal(options.index, scenario.deployment.shard_count)) {
    throw std::runtime_error(fmt::format("--shard is {}, but the scenario has shard_count = {}",
                                         options.index, scenario.deployment.shard_count));
  }
  check_count("--dumps", evidence.dump_files.size(), "log_replica_count",
              scenario.deployment.log_replica_count);
  check_output_file(evidence.report_file);
  const std::string name = make_shard_name(options.index);
  FileExchange exchange(options.exchange_directory, name);
  GeneratedWorld world = generate_world(scenario);
  const auto reference =
      Mailbox(exchange, name).receive_value<HarnessRecord>(make_share_name(0), reference_topic);
  HarnessRecord harness = reference;
  harness.initial_world = std::move(world.world);
  exchange.print_stage("outline");
  std::optional<CityOutcome> outcome = check_shard(
      scenario, std::move(harness),
      [&] {
        return open_aligned_dumps(evidence.dump_files, reference,
                                  static_cast<ShardId>(options.index));
      },
      list_characters(world), exchange.make_part_options(options));
  exchange.print_stage("finished");
  return outcome ? finish_report(std::move(outcome->report), outcome->history, scenario, evidence)
                 : EXIT_SUCCESS;
}

void check_rehearsal_share(const PartCheckOptions& options) {
  const Scenario scenario = load_rehearsal_scenario(options.evidence.scenario);
  if (options.index >= options.share_count) {
    throw std::runtime_error(fmt::format("--share-index is {}, expected less than --share-count {}",
                                         options.index, options.share_count));
  }
  const std::string name = make_share_name(options.index);
  FileExchange exchange(options.exchange_directory, name);
  const Mailbox mailbox(exchange, name);
  History history = load_history(options.evidence.history_files.at(0));
  history.client_clock_error = get_client_clock_error(history.harness, options.share_count);
  if (options.index == 0) {
    history.harness.faults = load_faults(options.evidence.fault_file, scenario, history.harness);
    send_reference(history.harness, options.share_count, mailbox);
  } else {
    History aligned{mailbox.receive_value<HarnessRecord>(make_share_name(0), reference_topic),
                    {},
                    history.client_clock_error};
    aligned.harness.initial_world = std::move(history.harness.initial_world);
    aligned.clients = align_clients(std::move(history), aligned.harness);
    history = std::move(aligned);
  }
  check_share(std::move(history), exchange.make_part_options(options));
  exchange.print_stage("finished");
}

}  // namespace nimbara::bench
