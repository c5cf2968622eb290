#include "authority/state/cut_verification.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "core/planted_bugs.h"
#include "core/recovery_term.h"
#include "protocol/codec/districts.h"
#include "protocol/codec/observations.h"

namespace nimbara {
namespace {

std::uint64_t subtract_saturating(std::uint64_t minuend, std::uint64_t subtrahend) {
  return minuend - std::min(minuend, subtrahend);
}

// A forced recovery of release 0.4.0 has skipped about 2^32 sequences or more on each route.
std::string format_count(std::uint64_t count) {
  return std::in_range<std::int32_t>(count) ? std::to_string(count)
                                            : "unknown, or none, after a recovery by release 0.4.0";
}

std::uint64_t count_unsealed_imports(const proto::ShardSequences& source,
                                     const proto::ShardSequences& destination) {
  const std::uint64_t last_sealed = source.last_sealed_group();
  return subtract_saturating(destination.last_imported_group(), last_sealed) +
         std::ranges::count_if(destination.later_imported_groups(),
                               [&](std::uint64_t sequence) { return sequence > last_sealed; });
}

// Counts the sealed groups that are neither in the outbox of `source` nor imported.
std::uint64_t count_unimported_releases(const proto::ShardDependencies& source,
                                        const proto::ShardSequences& destination) {
  const std::uint64_t last_sealed = source.sequences().last_sealed_group();
  const std::uint64_t last_imported = destination.last_imported_group();
  std::set<std::uint64_t> existing(source.unreleased_groups().begin(),
                                   source.unreleased_groups().end());
  existing.insert(destination.later_imported_groups().begin(),
                  destination.later_imported_groups().end());
  return subtract_saturating(last_sealed, last_imported) -
         std::ranges::count_if(existing, [&](std::uint64_t sequence) {
           return last_imported < sequence && sequence <= last_sealed;
         });
}

}  // namespace

LogIndex get_last_served_index(const ShardMetadata& metadata) {
  return metadata.transfers.is_fenced ? metadata.transfers.surviving_index
                                      : LogIndex{metadata.lineage.last_record().index()};
}

proto::ObserveShard get_served_position(const ShardMetadata& metadata) {
  const TransferState& transfers = metadata.transfers;
  return make_observation(
      metadata.definition ? metadata.definition->shard() : 0,
      transfers.is_fenced ? to_number(transfers.surviving_term) : metadata.lineage.leader_term(),
      to_number(get_last_served_index(metadata)));
}

// A log that ends in an earlier term may have unsaved records at the observed index. One that
// serves after a later recovery has passed the fence, and the observation is of a rejected record.
bool has_observed_record(const ShardMetadata& subject, const proto::ObserveShard& observation) {
  const proto::ObserveShard position = get_served_position(subject);
  if (position.term() < observation.term()) return false;
  if (observation.term() != 0 && has_recovery_between(observation.term(), position.term()))
    return true;
  // The index of a feed may be that of an entry of Raft itself.
  return (subject.transfers.is_fenced ? position.index() : to_number(subject.index)) >=
         observation.index();
}

proto::Record make_observation(ShardId shard, LogIndex index) {
  proto::Record record;
  record.mutable_observe_shard()->set_shard(to_number(shard));
  record.mutable_observe_shard()->set_index(to_number(index));
  return record;
}

proto::ShardDependencies describe_dependencies(const ShardMetadata& dependent, ShardId subject) {
  const TransferState& transfers = dependent.transfers;
  proto::ShardDependencies dependencies;
  *dependencies.mutable_sequences() = transfers.get_sequences(subject);
  dependencies.set_definition_version(dependent.definition->version());
  const auto message = transfers.forwarded_messages.lower_bound({subject});
  dependencies.set_last_released_message(message != transfers.forwarded_messages.end() &&
                                                 message->first.destination == subject
                                             ? message->first.sequence - 1
                                             : dependencies.sequences().last_forwarded());
  for (const auto& [key, group] : transfers.sealed_groups) {
    if (key.destination == subject) dependencies.add_unreleased_groups(group->sequence());
  }
  std::ranges::sort(*dependencies.mutable_unreleased_groups());
  return dependencies;
}

std::vector<std::string> list_cut_gaps(const ShardMetadata& subject, ShardId dependent,
                                       const proto::ShardDependencies& dependencies) {
  const proto::ShardSequences& own = subject.transfers.get_sequences(dependent);
  const proto::ShardSequences& other = dependencies.sequences();
  std::vector<std::string> gaps;
  const auto add_gap = [&](std::uint64_t count, std::string_view lost_records,
                           std::string_view dependency) {
    if (count == 0) return;
    gaps.push_back(fmt::format("shard {} lacks {} that shard {} has {} (count: {})",
                               subject.definition->shard(), lost_records, to_number(dependent),
                               dependency, format_count(count)));
  };
  add_gap(count_unsealed_imports(own, other), "the departure of groups", "imported");
  add_gap(subtract_saturating(other.last_imported(), own.last_forwarded()),
          "the sending of messages", "imported");
  if (!is_bug_planted("cut_ignores_releases")) {
    add_gap(count_unimported_releases(dependencies, own), "the import of groups", "released");
    add_gap(subtract_saturating(dependencies.last_released_message(), own.last_imported()),
            "the import of messages", "released");
  }
  if (ShardId{subject.definition->shard()} == directory_shard) {
    add_gap(subtract_saturating(dependencies.definition_version(), subject.definition->version()),
            "versions of the definition", "copied");
  }
  add_gap(std::ranges::count_if(other.recovery_ids(),
                                [&](std::uint64_t id) {
                                  return std::ranges::count(subject.transfers.recovery_ids, id) ==
                                         0;
                                }),
          "earlier forced recoveries", "recorded");
  const proto::ObserveShard position = get_served_position(subject);
  add_gap(subtract_saturating(other.observed_index(), position.index()), "records",
          "read for a key claim or another decision");
  // The survivor's unsaved records may have reached the same counts as the lost ones.
  if (gaps.empty() && other.observed_term() > position.term()) {
    gaps.push_back(fmt::format(
        "shard {} lacks records of term {} that shard {} has read (its log ends in term {})",
        subject.definition->shard(), other.observed_term(), to_number(dependent), position.term()));
  }
  // Its FenceLostRecords has skipped the sequences that would show a lost export.
  if (subject.transfers.is_fenced && subject.transfers.recovery_ids.empty()) {
    gaps.push_back(fmt::format("shard {} has not finished a forced recovery of release 0.4.0",
                               subject.definition->shard()));
  }
  return gaps;
}

}  // namespace nimbara
