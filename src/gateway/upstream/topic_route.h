// Where a topic is subscribed.
#pragma once

#include <boost/container/small_vector.hpp>

#include "core/ids.h"

namespace nimbara::gateway {

struct TopicRoute {
  using ShardList = boost::container::small_vector<ShardId, 2>;

  bool operator==(const TopicRoute&) const = default;

  ShardList shards;  // Ascending. A holder topic has one.
  // Those that have yet to send its objects. A shard returns to them only with a rerouted holder.
  ShardList awaited_shards;
};

}  // namespace nimbara::gateway
