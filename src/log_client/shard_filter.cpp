#include "log_client/shard_filter.h"

#include <spdlog/spdlog.h>

#include "protocol/peer.pb.h"

namespace nimbara {

bool ShardFilter::accept_status(const std::string& address, const proto::LeaderStatus& status) {
  if (!status.has_shard()) return true;
  const ShardId shard{status.shard()};
  if (!expected_shard_) expected_shard_ = shard;
  if (shard == *expected_shard_) return true;
  if (rejected_addresses_.insert(address).second) {
    spdlog::warn("ignoring the replica at {}: it belongs to shard {}, not to shard {}", address,
                 status.shard(), to_number(*expected_shard_));
  }
  return false;
}

}  // namespace nimbara
