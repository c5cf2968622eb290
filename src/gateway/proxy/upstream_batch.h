// What a worker asks of the main thread, and the answers about its topics.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "gateway/upstream/topic_route.h"
#include "log_client/feed_subscription.h"

namespace nimbara::gateway {

struct TopicAddition {
  Topic topic;
  std::optional<ShardId> likely_shard;  // For CityMirror::add_topic.
  std::uint64_t number = 0;             // Unique among the worker's additions.
};

// It describes the state that it is published with, and later ones.
struct TopicReport {
  Topic topic;
  std::uint64_t number = 0;  // That of its TopicAddition.
  TopicRoute route;
};

// The main thread handles the members in this order.
struct UpstreamBatch {
  // An entry also keeps the link to its shard open for some seconds.
  struct Shard {
    Instant confirmation_time;  // For LogMonitor::request_confirmation.
    std::vector<proto::ToReplica> requests;
    proto::Inputs inputs;
    int periodic_input_count = 0;  // As for InputSchedule::add_periodic_inputs.
  };

  std::size_t worker_index = 0;
  std::vector<TopicAddition> added_topics;
  std::vector<Topic> removed_topics;
  std::map<ShardId, Shard> shards;
};

}  // namespace nimbara::gateway
