// Steps that the scripted scenarios share.
#pragma once

#include "tests/unit/raft/cluster.h"

namespace nimbara::raft {

// A step that times out throws std::runtime_error, which fails the test.
class Scenario : public Cluster {
 public:
  // Starts converged, with replica 0 as the leader.
  explicit Scenario(const ClusterOptions& options = {});

  // Returns the time that the wait took.
  Duration wait_until(std::string_view description, const std::function<bool()>& condition);
  void wait_for_convergence();
  // Drops the other replicas' vote requests, and whatever `filter` refuses, until replica_index
  // leads a new term. `filter` stays installed.
  void elect_leader(int replica_index, const MessageFilter& filter = {});
  // Waits for a leader, proposes `command`, and returns the time until it is committed.
  Duration commit_command(const std::string& command);
  // Proposes a command of byte_count bytes at each interval, for the rest of the scenario.
  void start_load(Duration interval, std::size_t byte_count);
  // Runs a membership change on replica_index.
  ChangeResult change_membership(int replica_index,
                                 ChangeResult (Node::*change)(const std::string&),
                                 const std::string& address);
  [[nodiscard]] const Membership& get_membership() const { return get_checker().get_membership(); }
};

}  // namespace nimbara::raft
