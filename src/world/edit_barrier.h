// Decides from the leaders' statuses when a saved definition is in effect in the whole city.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "protocol/peer.pb.h"

namespace nimbara::world {

// An outdated object can move from a node that has yet to report to one that has reported. So the
// barrier works in rounds. In each, every shard first imports the groups that were sealed by the
// end of the previous round, and then its nodes report progress beyond its log index. The edit is
// complete after a further round in which no outdated object has departed and no session has
// changed.
class EditBarrier {
 public:
  EditBarrier(std::uint64_t definition_version, std::size_t shard_count)
      : definition_version_(definition_version), shards_(shard_count) {}

  // `statuses` are by shard, without a value if no leader has answered. Returns what the edit waits
  // for, or nothing if it is complete.
  [[nodiscard]] std::vector<std::string> process_statuses(
      std::span<const std::optional<proto::Status>> statuses);
  [[nodiscard]] std::uint64_t get_definition_version() const { return definition_version_; }

 private:
  using DepartureCounts = std::map<std::uint32_t, std::uint64_t>;  // By session.

  struct ShardRound {
    // As of the end of the previous round:
    DepartureCounts departure_counts;
    std::map<std::uint32_t, std::uint64_t> awaited_groups;  // SealedGroup.sequence, by source.
    // Set once the shard has imported awaited_groups.
    std::optional<std::uint64_t> log_index;
  };

  void check_shard(std::uint32_t shard, const proto::Status& status,
                   std::vector<std::string>& delays);
  void start_round(std::span<const std::optional<proto::Status>> statuses);

  std::uint64_t definition_version_;
  std::vector<ShardRound> shards_;
  bool is_last_round_ = false;
};

}  // namespace nimbara::world
