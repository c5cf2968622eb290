// What the main thread publishes to a worker.
#pragma once

#include <set>
#include <variant>

#include "gateway/balancing/gateway_advisor.h"
#include "gateway/connection/installed_definition.h"
#include "gateway/mirror/world_version.h"
#include "gateway/proxy/upstream_batch.h"
#include "gateway/upstream/link_state.h"
#include "gateway/view/round.h"
#include "gateway/view/round_progress.h"

namespace nimbara::gateway {

// A pointer changes only with its contents.
struct CityContent {
  std::shared_ptr<const proto::WorldDefinition> definition;  // Null before the first one.
  std::shared_ptr<const GatewayLevels> levels;
  std::map<ShardId, std::shared_ptr<const proto::WorldFields>> world_fields;
  std::shared_ptr<const Placement> placement = std::make_shared<Placement>();
};

// All members are of one moment, so `world` has everything that `links` confirms.
struct MirrorState {
  std::shared_ptr<const WorldVersion> world;
  LinkState links;
  RoundProgress progress;
  CityContent content;
  bool is_revoked = false;
};

// The requests that were sent to `shard` may be lost.
struct LeaderChange {
  ShardId shard{};
  std::optional<LogIndex> surviving_index;  // After a forced recovery.
};
struct PartitionMapChange {
  ShardId shard{};
};
// A leader has dropped the inputs of these characters, as it does when they leave its shard.
struct InputLoss {
  std::set<ObjectId> ids;
};
// The arguments of EventStore::apply_update. `update` has no objects.
struct EventUpdate {
  ShardId shard{};
  proto::FeedUpdate update;
  Instant time;
  Instant confirmed_time;
};
// An answer to a request of any worker.
struct LogReply {
  ShardId shard{};
  proto::FromReplica message;
};
using Notification =
    std::variant<LeaderChange, PartitionMapChange, InputLoss, EventUpdate, LogReply>;

// A later state replaces an earlier one, but a worker handles every notification and report.
struct Publication {
  [[nodiscard]] bool has_complete_round() const {
    return round && round->type == Round::Type::complete;
  }
  // Makes it also stand for `earlier`, which the worker does not get.
  void absorb_publication(Publication earlier);

  std::shared_ptr<const MirrorState> state;
  std::optional<Round> round;
  std::vector<std::shared_ptr<const Notification>> notifications;
  std::vector<TopicReport> topic_reports;
  std::size_t topic_count = 0;  // The topics of this worker that `state` counts.
};

}  // namespace nimbara::gateway
