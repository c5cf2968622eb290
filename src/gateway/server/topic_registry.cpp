#include "gateway/server/topic_registry.h"

#include "core/check.h"

namespace nimbara::gateway {

void TopicRegistry::apply_changes(const UpstreamBatch& batch, MirroredWorld& world) {
  for (const auto& [topic, likely_shard, number] : batch.added_topics) {
    const bool is_new = reports_.try_emplace(topic, TopicReport{topic, number}).second;
    NIMBARA_CHECK(is_new, "worker {} has added a topic twice", batch.worker_index);
    unsettled_topics_.insert(topic);
    world.add_topic(topic, likely_shard);
  }
  for (const Topic& topic : batch.removed_topics) {
    const bool is_known = reports_.erase(topic) == 1;
    NIMBARA_CHECK(is_known, "worker {} has removed a topic that it lacks", batch.worker_index);
    unsettled_topics_.erase(topic);
    world.remove_topic(topic);
  }
}

std::vector<TopicReport> TopicRegistry::take_reports(const CityMirror& mirror,
                                                     std::span<const ObjectId> rerouted_holders) {
  for (const ObjectId id : rerouted_holders) {
    if (reports_.contains({.holder = id})) unsettled_topics_.insert({.holder = id});
  }
  std::vector<TopicReport> reports;
  std::erase_if(unsettled_topics_, [&](const Topic& topic) {
    TopicReport& report = reports_.at(topic);
    TopicRoute route = mirror.describe_route(topic);
    if (route != report.route) {
      report.route = std::move(route);
      reports.push_back(report);
    }
    return report.route.awaited_shards.empty();
  });
  return reports;
}

}  // namespace nimbara::gateway
