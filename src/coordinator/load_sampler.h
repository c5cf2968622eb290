// Measures the load in each area of a map, from every online player and a sample of the other
// roots.
#pragma once

#include <vector>

#include "authority/apply/authority.h"
#include "coordinator/kd_tree.h"
#include "objects/element_sample.h"
#include "protocol/record.pb.h"

namespace nimbara::coordinator {

inline constexpr std::uint8_t idle_weight = 1;
inline constexpr std::uint8_t moving_weight = 4;
inline constexpr std::uint8_t player_weight = 16;

// One live root, at the position of its group's anchor.
struct Sample {
  std::int32_t x = 0;
  std::int32_t y = 0;
  InstanceId instance{};
  std::uint16_t weight = 0;  // Includes the roots that the sample has skipped for it.
  bool is_player = false;
};

[[nodiscard]] constexpr std::int64_t get_coordinate(const Sample& sample, Axis axis) {
  return get_coordinate(Pose{sample.instance, {sample.x, sample.y}}, axis);
}

struct AreaLoad {
  Region region;
  std::vector<Sample> samples;  // By position, whoever owns them.
  std::int64_t weight = 0;
  std::size_t player_count = 0;
  std::size_t pending_handoff_count = 0;  // Samples that have yet to enter or leave the partition.
};

class LoadSampler {
 public:
  // An empty map is measured as one area that covers everything.
  void restart(const proto::PartitionMap& map, const Rectangle& district_area);
  // Reads the next `object_count` objects. With `is_exact`, the first call chooses all as the
  // sample.
  void advance(const Authority& authority, std::size_t object_count, bool is_exact = false);

  [[nodiscard]] bool is_at_start() const { return !has_started_; }
  [[nodiscard]] bool is_complete() const { return is_complete_; }
  // In the order of the map's partitions. Callers may reorder the samples.
  [[nodiscard]] std::span<AreaLoad> get_areas() { return areas_; }

 private:
  void add_root(const ObjectStore& store, const Object& root, std::size_t weight);
  [[nodiscard]] Vector3 get_anchor_position(const ObjectStore& store, const Object& root);
  [[nodiscard]] AreaLoad& find_area(const Pose& pose);

  Rectangle district_area_;
  std::vector<AreaLoad> areas_;
  HashMap<PartitionId, std::size_t> area_indexes_;
  // The anchors of the members of the groups seen so far.
  HashMap<ObjectId, Vector3> anchor_positions_;
  std::vector<ObjectId> unread_players_;
  ElementSample sample_;
  std::size_t next_sample_index_ = 0;
  bool has_started_ = false;
  bool is_complete_ = false;
};

// Returns whether `session` owns a root in a partition that is no longer in the map.
[[nodiscard]] bool has_unmapped_roots(const Authority& authority, SessionId session);

}  // namespace nimbara::coordinator
