#include "tests/unit/raft/scenario.h"

namespace nimbara::raft {

Scenario::Scenario(const ClusterOptions& options) : Cluster(options) {
  elect_leader(0);
  wait_for_convergence();
}

Duration Scenario::wait_until(std::string_view description,
                              const std::function<bool()>& condition) {
  const Instant start_time = get_time();
  if (!run_until(condition, 30s)) {
    throw std::runtime_error("timeout while waiting for " + std::string(description));
  }
  return get_time() - start_time;
}

void Scenario::wait_for_convergence() {
  wait_until("convergence", [&] { return is_converged(); });
}

void Scenario::elect_leader(int replica_index, const MessageFilter& filter) {
  set_filter([&](int source, int destination, const Message& message) {
    return (source == replica_index || !message.envelope.has_vote_request()) &&
           (!filter || filter(source, destination, message));
  });
  const Term former_term = get_status(replica_index).term;
  wait_until("the election", [&] {
    const Status status = get_status(replica_index);
    return status.is_leader && status.term > former_term;
  });
  set_filter(filter);
}

Duration Scenario::commit_command(const std::string& command) {
  const Duration election_time = wait_until("a leader", [&] { return find_leader() >= 0; });
  propose_command(command);
  return election_time + wait_until(command, [&] { return get_checker().is_committed(command); });
}

void Scenario::start_load(Duration interval, std::size_t byte_count) {
  propose_command(std::string(byte_count, 'x'));
  schedule_event(interval, [=, this] { start_load(interval, byte_count); });
}

ChangeResult Scenario::change_membership(int replica_index,
                                         ChangeResult (Node::*change)(const std::string&),
                                         const std::string& address) {
  ChangeResult result = ChangeResult::not_leader;
  call_node(replica_index, [&](Node& node) { result = (node.*change)(address); });
  return result;
}

}  // namespace nimbara::raft
