#include "world/edit_barrier.h"

#include <fmt/core.h>

#include "core/check.h"
#include "core/planted_bugs.h"

namespace nimbara::world {
namespace {

// A closed session keeps its objects until another node takes them over.
bool is_awaited(const proto::Status::Node& node) {
  return !node.is_closed() || node.object_count() > 0;
}

std::map<std::uint32_t, std::uint64_t> collect_departure_counts(const proto::Status& status) {
  std::map<std::uint32_t, std::uint64_t> counts;
  for (const proto::Status::Node& node : status.nodes()) {
    if (is_awaited(node)) counts[node.session()] = node.edit_progress().outdated_departure_count();
  }
  return counts;
}

std::string describe_delay(const proto::Status::Node& node, std::uint32_t shard,
                           std::uint64_t definition_version) {
  if (node.is_closed()) return fmt::format("district {} has objects without a node", shard);
  const std::string subject = fmt::format("node {} of district {}", node.node_name(), shard);
  if (!node.has_loaded_version()) return subject + " has reported no version";
  if (node.loaded_version() < definition_version)
    return fmt::format("{} has loaded only version {}", subject, node.loaded_version());
  return subject + " has objects that await an update or their on_create";
}

}  // namespace

std::vector<std::string> EditBarrier::process_statuses(
    std::span<const std::optional<proto::Status>> statuses) {
  NIMBARA_CHECK(statuses.size() == shards_.size(), "got {} statuses for {} shards", statuses.size(),
                shards_.size());
  std::vector<std::string> delays;
  for (std::uint32_t shard = 0; shard < statuses.size(); ++shard) {
    if (const std::optional<proto::Status>& status = statuses[shard]) {
      check_shard(shard, *status, delays);
    } else {
      delays.push_back(fmt::format("no log leader of district {} answers", shard));
    }
  }
  if (!delays.empty() || is_last_round_ || is_bug_planted("apply_waits_one_round")) return delays;
  start_round(statuses);
  return {"objects may be moving between nodes"};
}

void EditBarrier::check_shard(std::uint32_t shard, const proto::Status& status,
                              std::vector<std::string>& delays) {
  ShardRound& round = shards_[shard];
  if (collect_departure_counts(status) != round.departure_counts) is_last_round_ = false;
  for (const proto::ShardSequences& sequences : status.shard_sequences()) {
    const auto entry = round.awaited_groups.find(sequences.shard());
    if (entry != round.awaited_groups.end() && entry->second <= sequences.last_imported_group())
      round.awaited_groups.erase(entry);
  }
  for (const auto& [source, sequence] : round.awaited_groups)
    delays.push_back(fmt::format("district {} awaits objects from district {}", shard, source));
  if (!round.awaited_groups.empty()) return;
  if (status.definition_version() < definition_version_) {
    delays.push_back(
        fmt::format("district {} has saved only version {}", shard, status.definition_version()));
    return;
  }
  if (!round.log_index) round.log_index = status.applied_index();
  for (const proto::Status::Node& node : status.nodes()) {
    const proto::EditProgress& progress = node.edit_progress();
    if (is_awaited(node) && (progress.definition_version() < definition_version_ ||
                             progress.log_index() < round.log_index))
      delays.push_back(describe_delay(node, shard, definition_version_));
  }
}

void EditBarrier::start_round(std::span<const std::optional<proto::Status>> statuses) {
  shards_.assign(shards_.size(), {});
  is_last_round_ = true;
  for (std::uint32_t shard = 0; shard < statuses.size(); ++shard) {
    const std::optional<proto::Status>& status = statuses[shard];
    NIMBARA_CHECK(status.has_value(), "a round has ended without the status of shard {}", shard);
    shards_[shard].departure_counts = collect_departure_counts(*status);
    if (status->outbox_entry_count() == 0) continue;
    for (const proto::ShardSequences& sequences : status->shard_sequences()) {
      if (sequences.last_sealed_group() > 0)
        shards_.at(sequences.shard()).awaited_groups[shard] = sequences.last_sealed_group();
    }
  }
}

}  // namespace nimbara::world
