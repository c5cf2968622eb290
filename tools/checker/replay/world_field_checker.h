// Replays the world fields, and checks where each shard has got them from.
#pragma once

#include <map>

#include "tools/checker/replay/replay_state.h"

namespace nimbara::bench {

// Returns whether the table of instances that `shard` has saved shows `instance` as deleted.
[[nodiscard]] bool is_deleted_instance(const ReplayedShard& shard, InstanceId instance);

class WorldFieldChecker {
 public:
  explicit WorldFieldChecker(ReplayState& state) : state_(state) {}

  // Call it for each accepted record, after its observations.
  void apply_record(const proto::Record& record);
  void check_checkpoint(const proto::ShardState& checkpoint);

 private:
  // The name, and then what orders its assignments: the version, the writer and the value.
  using Assignment = std::tuple<std::string, std::uint64_t, std::uint64_t, std::string>;

  struct Shard {
    std::map<std::string, Assignment> fields;
    std::map<Assignment, std::uint64_t> first_indexes;  // Of the record that has brought each.
  };

  void apply_transaction(const proto::Transaction& transaction);
  void check_source(const proto::WorldField& field);
  void save_field(const proto::WorldField& field);

  ReplayState& state_;
  std::map<ShardId, Shard> shards_;
};

}  // namespace nimbara::bench
