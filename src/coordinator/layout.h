// An editable partition map, with the load of each partition and node.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "coordinator/kd_tree.h"
#include "coordinator/load_sampler.h"
#include "coordinator/slow_node_detector.h"

namespace nimbara::coordinator {

struct Leaf {
  PartitionId id{};  // 0 if the partition is new.
  SessionId session{};
  Region region;
  std::span<Sample> samples;  // Owned by the LoadSampler; empty after a merge.
  std::int64_t weight = 0;
  std::size_t player_count = 0;
  double utilization = 0;  // Step cost divided by step duration.
  bool has_script_cost = false;
  // The pose of a group that causes most of the step cost.
  std::optional<Pose> dominant_group_pose;
  bool is_settled = false;  // The handoffs of the last change are done.
};

// A node that may receive areas. Its load is the sum over its leaves.
struct Node {
  bool is_distant = false;  // Has a much longer round trip to the log than the nearest node.
  NodeSpeed speed = NodeSpeed::normal;
  std::size_t leaf_count = 0;
  std::int64_t weight = 0;
  std::size_t player_count = 0;
  double utilization = 0;
};

enum class Side : std::uint8_t { lower, upper };

// Every edit clears Leaf::is_settled.
class Layout {
 public:
  explicit Layout(const Rectangle& city_bounds) : city_bounds_(city_bounds) {}

  // Add all nodes first. A leaf's session need not be one of them.
  void add_node(SessionId session, bool is_distant, NodeSpeed speed) {
    nodes_[session] = {is_distant, speed};
  }
  void add_leaf(const Leaf& leaf);

  void move_leaf(std::size_t index, SessionId session);
  // The leaf keeps `kept_side`. Returns the index of the other side, a new leaf on the same node.
  std::size_t split_leaf(std::size_t index, Cut cut, Side kept_side);
  // Invalidates the indexes above `removed_index`.
  void merge_leaves(std::size_t kept_index, std::size_t removed_index);

  [[nodiscard]] const std::vector<Leaf>& get_leaves() const { return leaves_; }
  [[nodiscard]] const std::map<SessionId, Node>& get_nodes() const { return nodes_; }
  [[nodiscard]] std::vector<std::size_t> collect_leaf_indexes(SessionId session) const;
  [[nodiscard]] std::vector<Region> collect_regions() const;
  // Returns the part of the leaf's interval that is inside the city. Requires a spatial axis.
  [[nodiscard]] Interval get_extent(const Leaf& leaf, Axis axis) const;
  [[nodiscard]] bool has_changed() const { return has_changed_; }
  // Returns the successor of `current_map`, with ids for the new leaves.
  [[nodiscard]] proto::PartitionMap make_map(const proto::PartitionMap& current_map) const;

 private:
  void add_load(const Leaf& leaf);
  void subtract_load(const Leaf& leaf);
  void replace_leaf(std::size_t index, const Leaf& leaf);

  Rectangle city_bounds_;
  std::vector<Leaf> leaves_;
  std::map<SessionId, Node> nodes_;
  bool has_changed_ = false;
};

}  // namespace nimbara::coordinator
