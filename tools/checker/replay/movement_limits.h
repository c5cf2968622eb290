// The levels and the types' speed limits of every definition so far. A node may run an earlier
// definition than the log, so a step violates a limit only if it violates it in all of them. Only
// the latest level counts once the node must have loaded it.
#pragma once

#include <set>

#include "assets/asset.h"
#include "protocol/content.pb.h"
#include "tools/checker/evidence/timeline.h"
#include "tools/checker/replay/fixed_level.h"

namespace nimbara::bench {

class MovementLimits {
 public:
  void add_chunk(std::string_view bytes) { assets::insert_chunk(bytes, chunks_); }
  // Returns whether any definition has a level or a limit. `shard` saves it after `batch`.
  bool add_definition(ShardId shard, BatchNumber batch, const proto::WorldDefinition& definition,
                      const proto::Content& content);

  [[nodiscard]] bool has_level(InstanceId instance) const {
    return levels_.contains(resolve_instance(templates_, instance));
  }
  [[nodiscard]] const auto& get_levels() const { return levels_; }
  // Returns null if any definition has another level in `instance`, or none.
  [[nodiscard]] const FixedLevel* find_fixed_level(InstanceId instance) const;
  // Without the momentum of a character that has dismounted.
  [[nodiscard]] double get_max_speed_mps(const SavedDetails& details) const;
  [[nodiscard]] bool can_fly(const SavedDetails& details) const;
  // Returns whether the center of a body has passed a triangle in the step between two positions.
  // The node has loaded the levels that `shard` had before `loaded_batch`.
  [[nodiscard]] bool crosses_level(ShardId shard, BatchNumber loaded_batch, InstanceId instance,
                                   Vector3 start, Vector3 end) const;
  // Returns whether a body's core touches any version of the level between two positions.
  [[nodiscard]] bool may_touch_level(InstanceId instance, Vector3 start, Vector3 end) const;

 private:
  struct CurrentLevel {
    std::shared_ptr<const level::CollisionMesh> mesh;
    BatchNumber previous_batch = 0;  // The last one before its definition.
  };
  struct TypeLimits {
    double max_speed_mps = 0;
    bool has_default_speed = false;
    bool can_fly = false;
  };

  [[nodiscard]] const TypeLimits* find_type(const SavedDetails& details) const;

  assets::ChunkMap chunks_;
  proto::WorldDefinition templates_;  // Only the instance_templates, which no edit removes.
  // By the hash of their asset.
  std::map<InstanceId, std::map<std::string, std::shared_ptr<const level::CollisionMesh>>> levels_;
  std::map<InstanceId, FixedLevel> fixed_levels_;
  std::map<ShardId, std::map<InstanceId, CurrentLevel>> current_levels_;
  std::map<InstanceId, std::int32_t> max_floor_heights_;
  std::set<InstanceId> intermittent_instances_;  // Some definition has no level there.
  bool has_definition_ = false;
  std::map<std::string, TypeLimits> types_;
};

}  // namespace nimbara::bench
