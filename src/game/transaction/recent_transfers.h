// The latest changes of a root's balance, which it keeps if its type has a recent_transfer_count.
#pragma once

#include "game/transaction/transaction.h"

namespace nimbara::game {

inline constexpr int max_recent_transfer_count = 50;

// Call it after the transaction's last change of a balance.
void record_recent_transfers(Transaction& transaction, std::int64_t wall_time_us);

}  // namespace nimbara::game
