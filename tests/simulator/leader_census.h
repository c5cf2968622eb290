// Counts the work that reaches the apply threads of a city's leaders, by type.
#pragma once

#include "tests/simulator/simulated_city.h"

namespace nimbara {

class LeaderCensus {
 public:
  // A key is "message TYPE" for a message, "input TYPE" for an element of a gateway's Inputs other
  // than a move, or "record TYPE" for an applied record.
  using Counts = std::map<std::string, double>;

  explicit LeaderCensus(SimulatedCity& city);
  ~LeaderCensus();
  LeaderCensus(const LeaderCensus&) = delete;
  LeaderCensus& operator=(const LeaderCensus&) = delete;

  // Returns each shard's counts since the construction or the previous call. A message counts when
  // it is sent, so that a slow receiver hides none. Raft's own messages don't count.
  [[nodiscard]] std::map<ShardId, Counts> take_counts();

 private:
  void count_message(const SimulatedNetwork::SentMessage& message);

  SimulatedCity& city_;
  std::map<const SimulatedHost*, ShardId> shards_;  // By replica.
  std::map<ShardId, Counts> counts_;
  std::map<ShardId, std::size_t> dump_sizes_;
};

// Returns the sum over the keys that start with `prefix`.
[[nodiscard]] double sum_counts(const LeaderCensus::Counts& counts, std::string_view prefix = "");

}  // namespace nimbara
