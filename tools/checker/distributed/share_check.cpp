// A share sends its clients' inputs to the shards, and checks its view logs, which are most of the
// evidence, against the objects that the shards return.
#include "protocol/codec/districts.h"
#include "tools/checker/distributed/distributed_check.h"
#include "tools/checker/distributed/messages.h"
#include "tools/checker/distributed/object_extract.h"
#include "tools/history/view_log.h"

namespace nimbara::bench {
namespace {

// The servers' timing files have the moves for which this divides character plus sequence.
constexpr std::uint64_t timed_move_divisor = 16;

// Any shard can audit a client. That of its district needs the fewest versions of the others.
ShardId choose_home(const ClientHistory& client, const HarnessRecord& harness) {
  if (client.own_updates.empty() || harness.initial_world.definition().districts().empty())
    return {};
  const auto update =
      std::ranges::lower_bound(client.own_updates.begin(), client.own_updates.end() - 1,
                               harness.load_start_time, {}, &OwnUpdate::time);
  return find_district(harness.initial_world.definition(), update->state.position);
}

// Returns what the checks that span clients need. Shard 0 also joins the servers' timing files.
ClientHistory summarize_client(const ClientHistory& client, ShardId recipient) {
  ClientHistory summary{.character = client.character,
                        .cohort = client.cohort,
                        .network_profile = client.network_profile,
                        .impairment = client.impairment,
                        .is_sampled = client.is_sampled,
                        .actions = client.actions,
                        .results = client.results,
                        .skipped_action_count = client.skipped_action_count,
                        .connection_events = client.connection_events};
  if (recipient != ShardId{}) return summary;
  std::ranges::copy_if(client.moves, std::back_inserter(summary.moves), [&](const MoveInput& move) {
    return (to_number(client.character) + move.sequence) % timed_move_divisor == 0;
  });
  if (client.is_sampled) summary.frame_timings = client.frame_timings;
  return summary;
}

std::vector<ObjectId> list_viewed_objects(const std::vector<ClientHistory>& clients,
                                          StageRunner& runner) {
  std::mutex mutex;
  HashSet<ObjectId> ids;
  runner.run_stage("view logs", clients.size(), [&](std::size_t index, SampleSet&) {
    ViewLogReader reader(clients[index].view_chunks);
    while (reader.read_event()) {
    }
    const std::scoped_lock lock(mutex);
    for (const ObservedState& state : reader.get_states()) ids.insert(state.id);
  });
  return {ids.begin(), ids.end()};
}

// Keeps only the sampled clients in `history`.
void send_clients(History& history, std::size_t shard_count, const Mailbox& mailbox,
                  StageRunner& runner) {
  const ShareEvidence common{hash_world(history.harness.initial_world),
                             history.client_clock_error,
                             {},
                             list_viewed_objects(history.clients, runner)};
  std::vector<std::vector<std::string>> view_logs;
  view_logs.reserve(history.clients.size());
  for (ClientHistory& client : history.clients) view_logs.push_back(std::move(client.view_chunks));
  runner.run_stage("inputs", shard_count, [&](std::size_t index, SampleSet&) {
    const auto shard = static_cast<ShardId>(index);
    ShareEvidence evidence = common;
    for (const ClientHistory& client : history.clients) {
      const ShardId home = choose_home(client, history.harness);
      evidence.clients.push_back({home, home == shard ? client : summarize_client(client, shard)});
    }
    mailbox.send_value({make_shard_name(index)}, ShareEvidence::topic, evidence);
  });
  for (std::size_t index = 0; index < view_logs.size(); ++index)
    history.clients[index].view_chunks = std::move(view_logs[index]);
  std::erase_if(history.clients, [](const ClientHistory& client) { return !client.is_sampled; });
}

}  // namespace

void check_share(History history, const PartOptions& options) {
  const Mailbox mailbox(options.exchange, make_share_name(options.index));
  StageRunner runner(options.report_progress);
  Timeline timeline;
  timeline.definition = history.harness.initial_world.definition();
  const std::size_t shard_count = std::max(timeline.definition.districts_size(), 1);
  send_clients(history, shard_count, mailbox, runner);
  history.harness.initial_world = {};

  auto tables = mailbox.receive_value<CityTables>(make_shard_name(options.index % shard_count),
                                                  CityTables::topic);
  timeline.shard_maps.resize(shard_count);
  timeline.batches = std::move(tables.batches);
  timeline.rounds = std::move(tables.rounds);
  timeline.sessions = std::move(tables.sessions);
  timeline.partition_steps = std::move(tables.partition_steps);
  timeline.rejected_versions.insert(tables.rejected_versions.begin(),
                                    tables.rejected_versions.end());
  std::vector<std::string> extracts;
  for (std::size_t shard = 0; shard < shard_count; ++shard) {
    std::ranges::move(
        mailbox.receive_value<ViewedObjects>(make_shard_name(shard), ViewedObjects::topic).extracts,
        std::back_inserter(extracts));
  }
  const ObservableInputs inputs = load_extracts(std::exchange(extracts, {}), timeline, history);

  Findings findings;
  const RunContext context(history, timeline, tables.shard_replica_count, findings);
  audit_views(context, inputs, runner);
  Measurements measurements = summarize_measurements(
      context, tables.queries, std::vector<FaultMeasurements>(context.faults.size()), runner);
  mailbox.send_value({make_shard_name(0)}, PartResult::topic,
                     PartResult{findings.get_totals(), std::move(measurements)});
}

}  // namespace nimbara::bench
