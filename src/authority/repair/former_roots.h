// The roots that have held an item in any copy that a repair reads.
#pragma once

#include <map>
#include <span>

#include "authority/repair/transfer_log.h"

namespace nimbara {

// By item.
using FormerRoots = std::multimap<std::uint64_t, std::uint64_t>;

[[nodiscard]] FormerRoots collect_former_roots(std::span<const proto::ShardState> states,
                                               std::span<const TransferLog> logs);

}  // namespace nimbara
