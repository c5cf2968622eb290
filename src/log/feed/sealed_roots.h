// The roots in a shard's outbox, as its feed reports them.
#pragma once

#include <map>
#include <vector>

#include "log/feed/feed_topics.h"

namespace nimbara::shard {

struct SealedRoot {
  Object object;  // With its last epoch in this shard.
  proto::Departure departure;
};

using SealedRootList = std::vector<std::shared_ptr<const SealedRoot>>;

[[nodiscard]] std::vector<SealedRoot> decode_sealed_roots(const proto::SealedGroup& group);

// Decodes a group when a snapshot first needs it.
class SealedRootCache {
 public:
  // Returns the roots that have neither been released nor returned since their seal.
  [[nodiscard]] SealedRootList collect_roots(const Authority& authority);

 private:
  std::map<SealedGroupKey, SealedRootList> groups_;
};

}  // namespace nimbara::shard
