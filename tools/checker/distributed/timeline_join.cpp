// Each part first names the objects whose movement in its shard another part may need. Then each
// sends its shard's versions of all named objects to all others.
#include "tools/checker/distributed/timeline_join.h"

#include <boost/container_hash/hash.hpp>

#include "tools/checker/checks/refusal_check.h"
#include "tools/checker/distributed/run_codec.h"

namespace nimbara::bench {
namespace {

struct Announcement {
  static constexpr auto topic = "announcement";
  std::size_t numbering_hash = 0;
  std::vector<ObjectNumber> objects;
};

struct BatchCounts {
  std::uint32_t state_change_count = 0;
  std::uint32_t movement_row_count = 0;
  std::uint64_t byte_count = 0;
};

struct ClassifiedGrant {
  ObjectNumber object = 0;
  std::size_t index = 0;
  GrantCause cause{};
};

struct ShardVersions {
  static constexpr auto topic = "versions";
  std::string runs;  // For each named object, in ascending order.
  std::vector<ClassifiedGrant> grants;
  std::vector<BatchCounts> batch_counts;
  std::vector<std::pair<ObjectId, std::size_t>> justified_refusals;  // With the action's index.
  std::vector<std::pair<ObjectId, Tick>> rejected_versions;
};

std::size_t hash_numbering(const Timeline& timeline) {
  std::size_t hash = 0;
  for (const SavedBatch& batch : timeline.batches) {
    boost::hash_combine(hash, batch.shard);
    boost::hash_combine(hash, batch.index);
  }
  for (const ObjectTimeline& object : timeline.objects) {
    boost::hash_combine(hash, object.id);
    boost::hash_combine(hash, object.grants.size());
  }
  return hash;
}

// Batch 0 has the initial objects of all shards.
bool is_in_shard(const Timeline& timeline, const VersionRun& run, ShardId shard) {
  return run.first_batch != 0 && timeline.batches[run.first_batch].shard == shard;
}

// Returns whether the object has moved in the scope's shard, and is audited or replayed elsewhere
// afterwards.
bool has_exported_movement(const Timeline& timeline, const ObjectTimeline& object,
                           const CheckScope& scope) {
  const auto first_stay = std::ranges::find(object.stays, *scope.shard, &ShardStay::shard);
  if (scope.has_object(object.id) && object.stays.end() - first_stay <= 1) return false;
  return std::ranges::any_of(object.runs, [&](const VersionRun& run) {
    return run.has_movement_row && is_in_shard(timeline, run, *scope.shard);
  });
}

Announcement make_announcement(const Timeline& timeline, const CheckScope& scope) {
  HashSet<ObjectNumber> objects = timeline.objects_outside_district;
  for (ObjectNumber number = 0; number < timeline.objects.size(); ++number) {
    if (has_exported_movement(timeline, timeline.objects[number], scope)) objects.insert(number);
  }
  for (const auto& [actor, actions] : timeline.actions) {
    for (const SavedAction& saved : actions) {
      if (saved.code == proto::RESULT_OK || saved.has_refusal_cause ||
          !scope.has_shard(timeline.batches[saved.batch].shard)) {
        continue;
      }
      proto::Action action;
      if (!action.ParseFromString(saved.arguments)) action.Clear();
      objects.insert(timeline.find_object(actor));
      objects.insert(timeline.find_object(get_other_party(timeline, actor, action)));
    }
  }
  objects.erase(no_object);
  return {hash_numbering(timeline), {objects.begin(), objects.end()}};
}

ShardVersions collect_versions(const Timeline& timeline, ShardId shard,
                               const std::vector<ObjectNumber>& objects) {
  ShardVersions versions;
  FieldWriter writer;
  std::vector<VersionRun> runs;
  for (const ObjectNumber number : objects) {
    const ObjectTimeline& object = timeline.objects[number];
    runs.clear();
    std::ranges::copy_if(object.runs, std::back_inserter(runs),
                         [&](const VersionRun& run) { return is_in_shard(timeline, run, shard); });
    write_runs(timeline, runs, writer);
    for (std::size_t index = 0; index < object.grants.size(); ++index) {
      if (object.grants[index].has_audited_cause)
        versions.grants.push_back({number, index, object.grants[index].cause});
    }
  }
  versions.runs = writer.take_bytes();
  for (const SavedBatch& batch : timeline.batches) {
    versions.batch_counts.push_back(
        {batch.state_change_count, batch.movement_row_count, batch.byte_count});
  }
  for (const auto& [actor, actions] : timeline.actions) {
    for (std::size_t index = 0; index < actions.size(); ++index) {
      if (actions[index].has_refusal_cause) versions.justified_refusals.emplace_back(actor, index);
    }
  }
  versions.rejected_versions.assign(timeline.rejected_versions.begin(),
                                    timeline.rejected_versions.end());
  return versions;
}

// The outline has produced a run for each change of the details, but with outdated positions.
void replace_runs(const Timeline& timeline, ShardId shard, std::vector<VersionRun> shard_runs,
                  std::vector<VersionRun>& runs) {
  for (VersionRun& run : shard_runs) {
    run.details =
        std::prev(std::ranges::upper_bound(runs, run.first_batch, {}, &VersionRun::first_batch))
            ->details;
  }
  std::erase_if(runs, [&](const VersionRun& run) { return is_in_shard(timeline, run, shard); });
  if (shard_runs.empty()) return;
  std::vector<VersionRun> merged_runs(runs.size() + shard_runs.size());
  std::ranges::merge(runs, shard_runs, merged_runs.begin(), {}, &VersionRun::first_batch,
                     &VersionRun::first_batch);
  runs = std::move(merged_runs);
}

void apply_versions(Timeline& timeline, ShardId shard, const std::vector<ObjectNumber>& objects,
                    const ShardVersions& versions) {
  FieldReader reader(versions.runs);
  for (const ObjectNumber number : objects)
    replace_runs(timeline, shard, read_runs(timeline, reader), timeline.objects[number].runs);
  for (const ClassifiedGrant& grant : versions.grants)
    timeline.objects.at(grant.object).grants.at(grant.index).cause = grant.cause;
  for (std::size_t number = 0; number < timeline.batches.size(); ++number) {
    const BatchCounts& counts = versions.batch_counts.at(number);
    timeline.batches[number].state_change_count += counts.state_change_count;
    timeline.batches[number].movement_row_count += counts.movement_row_count;
    timeline.batches[number].byte_count += counts.byte_count;
  }
  for (const auto& [actor, index] : versions.justified_refusals)
    timeline.actions.at(actor).at(index).has_refusal_cause = true;
  timeline.rejected_versions.insert(versions.rejected_versions.begin(),
                                    versions.rejected_versions.end());
}

}  // namespace

void add_linked_objects(const Timeline& timeline, HashSet<ObjectNumber>& objects) {
  std::vector<ObjectNumber> pending_objects(objects.begin(), objects.end());
  while (!pending_objects.empty()) {
    const ObjectTimeline& object = timeline.objects[pending_objects.back()];
    pending_objects.pop_back();
    const SavedDetails* details = nullptr;
    for (const VersionRun& run : object.runs) {
      if (std::exchange(details, run.details) == run.details) continue;
      for (const std::uint64_t link : details->data.links()) {
        const ObjectNumber linked = timeline.find_object(ObjectId{link});
        if (linked != no_object && objects.insert(linked).second) pending_objects.push_back(linked);
      }
    }
  }
}

void join_timelines(Timeline& timeline, const CheckScope& scope,
                    const HashSet<ObjectNumber>& observers, const Mailbox& mailbox) {
  std::vector<ShardId> other_shards;
  std::vector<std::string> other_names;
  for (ShardId shard{}; to_number(shard) < scope.shard_count; shard = get_successor(shard)) {
    if (scope.has_shard(shard)) continue;
    other_shards.push_back(shard);
    other_names.push_back(make_shard_name(to_number(shard)));
  }
  if (other_shards.empty()) return;
  const Announcement own = make_announcement(timeline, scope);
  mailbox.send_value(other_names, Announcement::topic, own);
  HashSet<ObjectNumber> named_objects = observers;
  named_objects.insert(own.objects.begin(), own.objects.end());
  for (const std::string& name : other_names) {
    const auto other = mailbox.receive_value<Announcement>(name, Announcement::topic);
    if (other.numbering_hash != own.numbering_hash) {
      throw std::runtime_error(fmt::format(
          "the replay of {} has other batches, objects or grants than that of shard-{}; check the "
          "gathered evidence with `nimbara rehearse check`",
          name, to_number(*scope.shard)));
    }
    named_objects.insert(other.objects.begin(), other.objects.end());
  }
  add_linked_objects(timeline, named_objects);
  std::vector<ObjectNumber> objects(named_objects.begin(), named_objects.end());
  std::ranges::sort(objects);
  mailbox.send_value(other_names, ShardVersions::topic,
                     collect_versions(timeline, *scope.shard, objects));
  for (std::size_t index = 0; index < other_shards.size(); ++index) {
    apply_versions(timeline, other_shards[index], objects,
                   mailbox.receive_value<ShardVersions>(other_names[index], ShardVersions::topic));
  }
}

}  // namespace nimbara::bench
