// Checks that a record's grants are the derived ones, raise the epochs and keep groups together.
#pragma once

#include "tools/checker/replay/replay_state.h"

namespace nimbara::bench {

class GrantChecker {
 public:
  explicit GrantChecker(ReplayState& state) : state_(state) {}

  void apply_grants(const proto::DumpEntry& entry, const std::vector<ExpectedGrant>& expected);
  [[nodiscard]] std::optional<MapPartition> find_partition_at(ObjectNumber anchor) const;
  [[nodiscard]] std::optional<MapPartition> resolve_destination(std::uint32_t requested,
                                                                ObjectNumber anchor) const;
  [[nodiscard]] GrantCause classify_handoff(const ExpectedGrant& grant) const;

 private:
  void apply_grant(const proto::DumpEntry::Grant& grant, const ExpectedGrant* expected);
  void check_group_owners(const proto::DumpEntry& entry);

  ReplayState& state_;
};

}  // namespace nimbara::bench
