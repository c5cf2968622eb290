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

[[nodiscard]] std::vector<SealedRoot> decode_sealed_roots(const proto::SealedGroup& group);

// Decodes a group when a snapshot first needs it.
class SealedRootCache {
 public:
  // Returns the roots that were sealed in a cell of `topics`, and have neither been released nor
  // returned since. The pointers are valid until the next call.
  [[nodiscard]] std::vector<const SealedRoot*> collect_roots(const Authority& authority,
                                                             const TopicSet& topics);

 private:
  std::map<SealedGroupKey, std::vector<SealedRoot>> groups_;
};

}  // namespace nimbara::shard
