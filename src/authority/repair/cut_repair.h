// Turns the states of stopped shards into a consistent cut.
#pragma once

#include <functional>
#include <span>

#include "authority/repair/former_roots.h"
#include "authority/repair/kept_effects.h"
#include "authority/repair/transfer_log.h"
#include "authority/state/authority_state.h"

namespace nimbara {

struct RepairedCut {
  std::vector<proto::ShardState> states;  // By shard. None is fenced.
  std::vector<std::string> gaps;          // The result of list_cut_gaps.
  std::vector<std::string> losses;        // The changes that may lose or duplicate goods.
  KeptEffects kept_effects;
  FormerRoots former_roots;  // Empty without a gap. A new stack has those of its source.
};

// Afterwards each id and each key exists at most once, every lent group has its loan, and every
// root can be located. Money and units have no identity, so a gap may have raised their totals.
// `shards` is indexed by shard, and so is the result of `read_logs`, which is called only if there
// is a gap.
// New ids follow each shard's last_counter, which must exceed those of its lost records.
[[nodiscard]] RepairedCut repair_cut(
    std::span<const AuthoritySnapshot> shards,
    const std::function<std::vector<TransferLog>()>& read_logs = {});

}  // namespace nimbara
