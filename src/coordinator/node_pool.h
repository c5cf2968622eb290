// Decides which district each simulation node serves. Its only state is the districts' latest
// reports and the nodes on their way, so a new leader of shard 0 starts with a new NodePool.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "core/ids.h"
#include "core/time.h"
#include "protocol/pool.pb.h"

namespace nimbara::coordinator {

// Returns the nodes that run `load` at `utilization` each, plus spares: a tenth, and at least one.
[[nodiscard]] std::int64_t get_required_node_count(double load, double utilization);

class NodePool {
 public:
  // Moved nodes get nonces that count up from the random `first_nonce`.
  NodePool(std::size_t shard_count, std::uint64_t first_nonce, Instant now);
  // Shard 0 has no district, so it gets only the nodes that its load requires.
  void limit_directory_nodes() { districts_.front().takes_surplus = false; }

  // Returns the moves that the reporting district should start.
  [[nodiscard]] proto::NodeMoves handle_report(ShardId shard, const proto::DistrictReport& report,
                                               Instant now);
  // Gives a node to each district that has reported none. Call it after each report. Returns the
  // moves by the district that should start them.
  [[nodiscard]] std::map<ShardId, proto::NodeMoves> plan_urgent_moves(Instant now);
  // Returns nothing while the first reports are awaited. A repeated call gives the same shard.
  [[nodiscard]] std::optional<ShardId> place_node(std::uint64_t nonce, Instant now);

 private:
  struct Arrival {
    Instant placement_time;
    std::optional<ShardId> donor;        // Absent for a node that has asked for its placement.
    std::uint32_t donor_node_count = 0;  // What the donor reports once that node drains.
  };

  struct District {
    proto::DistrictReport report;
    std::optional<Instant> report_time;
    std::map<std::uint64_t, Arrival> arriving_nodes;  // By nonce.
    // These count only while it reports no node. Its replicas may then be unreachable for nodes.
    std::vector<Instant> overdue_placement_times;  // Those nodes still dial it.
    std::vector<Instant> move_times;
    std::optional<Instant> shortage_start_time;
    std::optional<Instant> excess_start_time;
    bool takes_surplus = true;

    [[nodiscard]] std::int64_t get_node_count() const;
    [[nodiscard]] std::int64_t get_surplus() const;
  };

  enum class NodeSource : std::uint8_t { new_node, donor };

  // Returns the district that needs a node most, of those that have reported recently.
  [[nodiscard]] District* find_receiver(Instant now, NodeSource source);
  // Returns the district with the highest surplus, of those that can give up a node and keep one.
  [[nodiscard]] District* find_donor(Instant now);
  [[nodiscard]] ShardId get_shard(const District& district) const;
  void add_move(District& donor, District& receiver, Instant now, proto::NodeMoves& moves);
  [[nodiscard]] ShardId add_arrival(District& district, std::uint64_t nonce,
                                    const Arrival& arrival);
  void handle_overdue_arrival(District& receiver, const Arrival& arrival);
  [[nodiscard]] proto::NodeMoves plan_moves(District& donor, Instant now);

  std::vector<District> districts_;
  std::uint64_t last_nonce_;
  Instant start_time_;
};

}  // namespace nimbara::coordinator
