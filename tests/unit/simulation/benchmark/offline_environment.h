// The surroundings of a partition in a benchmark.
#pragma once

#include "log_client/log_link.h"

namespace nimbara::simulation {

// A real clock and no network.
class OfflineEnvironment final : public Environment {
 public:
  Instant get_time() override { return std::chrono::steady_clock::now(); }
  WallTime get_wall_time() override { return std::chrono::system_clock::now(); }
  std::uint64_t draw_random_number() override { return 0; }
  ConnectionId dial(const std::string& /*address*/) override { return ConnectionId{1}; }
  void send(ConnectionId /*connection*/, std::string message) override {
    sent_byte_count += message.size();
    if (observe_message) observe_message(message);
  }
  void close(ConnectionId /*connection*/) override {}
  std::size_t get_queued_byte_count(ConnectionId /*connection*/) override { return 0; }
  void run_in_background(WorkQueue /*queue*/, std::function<void()> work,
                         std::function<void()> completion) override {
    work();
    completion();
  }
  void consume_cpu(Duration /*duration*/) override {}

  std::size_t sent_byte_count = 0;
  std::function<void(const std::string&)> observe_message;
};

inline void connect_link(LogLink& link) {
  proto::FromReplica status;
  status.mutable_leader_status()->set_is_leader(true);
  std::ignore = link.poll();
  std::ignore = link.handle_message(ConnectionId{1}, status.SerializeAsString());
}

}  // namespace nimbara::simulation
