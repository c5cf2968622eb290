// A shard replays its own log with the outlines of the others, audits its objects and its clients'
// inputs, and gives each share the objects that its views need. Shard 0 then merges all results.
#include "tools/checker/distributed/distributed_check.h"
#include "tools/checker/distributed/log_outline.h"
#include "tools/checker/distributed/messages.h"
#include "tools/checker/distributed/object_extract.h"
#include "tools/checker/distributed/timeline_join.h"
#include "tools/checker/driver/log_merge.h"

namespace nimbara::bench {
namespace {

constexpr auto outline_topic = "outline";

struct ShareViews {
  std::vector<ObjectId> observer_ids;
  std::vector<ObjectId> viewed_ids;
};

class ShardCheck {
 public:
  ShardCheck(const Scenario& scenario, HarnessRecord harness, const PartOptions& options)
      : scenario_(scenario),
        options_(options),
        mailbox_(options.exchange, make_shard_name(options.index)),
        runner_(options.report_progress),
        history_{std::move(harness)},
        scope_{static_cast<ShardId>(options.index),
               static_cast<std::size_t>(
                   std::max(history_.harness.initial_world.definition().districts_size(), 1))},
        shares_(options.share_count) {
    for (std::size_t shard = 0; shard < scope_.shard_count; ++shard) {
      if (shard != options.index) other_shard_names_.push_back(make_shard_name(shard));
    }
  }

  std::optional<CityOutcome> check_evidence(
      const std::function<std::vector<DumpStream>()>& open_dumps,
      const std::vector<ObjectId>& characters) && {
    if (!other_shard_names_.empty())
      mailbox_.send_value(other_shard_names_, outline_topic, make_log_outline(open_dumps()));
    Timeline timeline = replay_shard(open_dumps());
    receive_clients();
    check_each_character_recorded(history_, characters);
    HashSet<ObjectNumber> observers;
    for (const ShareViews& share : shares_) add_objects(timeline, share.observer_ids, observers);
    join_timelines(timeline, scope_, observers, mailbox_);

    const RunContext context(history_, timeline, replica_count_, findings_, scope_);
    const std::vector<SampleQuery> queries = list_queries(scenario_, context);
    send_tables(timeline, queries);
    audit_rejections(context);
    send_viewed_objects(context, observers, audit_clients(scenario_, context, runner_));
    Measurements measurements =
        summarize_measurements(context, queries, audit_world(context, runner_), runner_);
    if (!scope_.has_city()) {
      mailbox_.send_value({make_shard_name(0)}, PartResult::topic,
                          PartResult{findings_.get_totals(), std::move(measurements)});
      return std::nullopt;
    }
    merge_results(measurements);
    Report report = make_report(scenario_, context, measurements);
    return CityOutcome{std::move(report), std::move(history_)};
  }

 private:
  // Ignores the id of an object that never existed.
  static void add_objects(const Timeline& timeline, const std::vector<ObjectId>& ids,
                          HashSet<ObjectNumber>& objects) {
    for (const ObjectId id : ids) objects.insert(timeline.find_object(id));
    objects.erase(no_object);
  }

  Timeline replay_shard(std::vector<DumpStream> dumps) {
    replica_count_ = dumps.size();
    std::vector<std::vector<DumpStream>> shard_dumps(scope_.shard_count);
    shard_dumps.at(options_.index) = std::move(dumps);
    for (std::size_t shard = 0; shard < scope_.shard_count; ++shard) {
      if (shard == options_.index) continue;
      shard_dumps[shard].push_back(open_log_outline(
          mailbox_.receive_value<std::string>(make_shard_name(shard), outline_topic)));
    }
    return replay_shards(history_.harness, std::move(shard_dumps), scope_.shard,
                         scenario_.uses_scripted_trades, findings_, std::launch::async,
                         options_.report_progress);
  }

  void receive_clients() {
    std::vector<ShareEvidence> shares(shares_.size());
    runner_.run_stage("inputs", shares.size(), [&](std::size_t index, SampleSet&) {
      shares[index] =
          mailbox_.receive_value<ShareEvidence>(make_share_name(index), ShareEvidence::topic);
    });
    const std::uint64_t world_hash = hash_world(history_.harness.initial_world);
    for (std::size_t index = 0; index < shares.size(); ++index) {
      ShareEvidence& share = shares[index];
      if (share.world_hash != world_hash) {
        throw std::runtime_error(
            fmt::format("share {} was recorded with another scenario or seed", index));
      }
      history_.client_clock_error = std::max(history_.client_clock_error, share.client_clock_error);
      shares_[index].viewed_ids = std::move(share.viewed_ids);
      for (auto& [home, client] : share.clients) {
        scope_.character_homes[client.character] = home;
        if (client.is_sampled) shares_[index].observer_ids.push_back(client.character);
        history_.clients.push_back(std::move(client));
      }
    }
  }

  // The tables are equal in all shards, which therefore take turns.
  void send_tables(const Timeline& timeline, const std::vector<SampleQuery>& queries) const {
    std::vector<std::string> recipients;
    for (std::size_t share = options_.index; share < shares_.size(); share += scope_.shard_count)
      recipients.push_back(make_share_name(share));
    mailbox_.send_value(
        recipients, CityTables::topic,
        CityTables{replica_count_,
                   timeline.batches,
                   timeline.rounds,
                   timeline.sessions,
                   timeline.partition_steps,
                   {timeline.rejected_versions.begin(), timeline.rejected_versions.end()},
                   queries});
  }

  // Returns the objects of the scope that the share's observers saw, or that the replay may
  // require in their views.
  [[nodiscard]] std::vector<ObjectNumber> list_viewed_objects(const RunContext& context,
                                                              const ProximityIndex& proximity_index,
                                                              const ShareViews& share) const {
    const Timeline& timeline = context.timeline;
    HashSet<ObjectNumber> observers;
    add_objects(timeline, share.observer_ids, observers);
    HashSet<ObjectNumber> objects = observers;
    add_linked_objects(timeline, objects);
    add_objects(timeline, share.viewed_ids, objects);
    for (const ObjectNumber observer : observers) {
      for (std::size_t block = proximity_index.get_first_block();
           block < proximity_index.get_end_block(); ++block) {
        const std::vector<ObjectNumber> candidates = proximity_index.find_candidates(
            observer, block, get_max_view_radius_m(timeline.definition.view()));
        objects.insert(candidates.begin(), candidates.end());
      }
    }
    std::vector<ObjectNumber> own_objects;
    std::ranges::copy_if(objects, std::back_inserter(own_objects), [&](ObjectNumber object) {
      return scope_.has_object(timeline.objects[object].id);
    });
    return own_objects;
  }

  // The shares of a crowd need the same objects, so each is encoded once.
  void send_viewed_objects(const RunContext& context, const HashSet<ObjectNumber>& observers,
                           const ObservableInputs& inputs) {
    const ProximityIndex proximity_index = index_objects(context, observers, runner_);
    std::vector<std::string> extracts(context.timeline.objects.size());
    std::vector<std::once_flag> extract_flags(extracts.size());
    runner_.run_stage("extracts", shares_.size(), [&](std::size_t index, SampleSet&) {
      ViewedObjects viewed;
      for (const ObjectNumber object :
           list_viewed_objects(context, proximity_index, shares_[index])) {
        std::call_once(extract_flags[object],
                       [&] { extracts[object] = make_extract(context, inputs, object); });
        viewed.extracts.push_back(extracts[object]);
      }
      mailbox_.send_value({make_share_name(index)}, ViewedObjects::topic, viewed);
    });
  }

  void merge_results(Measurements& measurements) {
    std::vector<std::string> senders = other_shard_names_;
    for (std::size_t share = 0; share < shares_.size(); ++share)
      senders.push_back(make_share_name(share));
    for (const std::string& sender : senders) {
      const auto result = mailbox_.receive_value<PartResult>(sender, PartResult::topic);
      findings_.add_totals(result.findings);
      measurements.merge_measurements(result.measurements);
    }
  }

  const Scenario& scenario_;
  const PartOptions& options_;
  Mailbox mailbox_;
  StageRunner runner_;
  History history_;
  CheckScope scope_;
  std::vector<ShareViews> shares_;
  std::vector<std::string> other_shard_names_;
  std::size_t replica_count_ = 0;
  Findings findings_;
};

}  // namespace

std::optional<CityOutcome> check_shard(const Scenario& scenario, HarnessRecord harness,
                                       const std::function<std::vector<DumpStream>()>& open_dumps,
                                       const std::vector<ObjectId>& characters,
                                       const PartOptions& options) {
  return ShardCheck(scenario, std::move(harness), options).check_evidence(open_dumps, characters);
}

}  // namespace nimbara::bench
