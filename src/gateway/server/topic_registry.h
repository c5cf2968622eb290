// The topics of one worker in the mirror, and what that worker has been told of them.
#pragma once

#include <map>
#include <set>

#include "gateway/mirror/mirrored_world.h"
#include "gateway/proxy/upstream_batch.h"

namespace nimbara::gateway {

class TopicRegistry {
 public:
  void apply_changes(const UpstreamBatch& batch, MirroredWorld& world);
  // Returns the routes that the worker lacks. `rerouted_holders` are those of the whole mirror
  // since the previous call.
  [[nodiscard]] std::vector<TopicReport> take_reports(const CityMirror& mirror,
                                                      std::span<const ObjectId> rerouted_holders);
  [[nodiscard]] std::size_t get_topic_count() const { return reports_.size(); }

 private:
  std::map<Topic, TopicReport> reports_;  // The latest ones. A new topic has an empty route.
  std::set<Topic> unsettled_topics_;      // Their routes may change.
};

}  // namespace nimbara::gateway
