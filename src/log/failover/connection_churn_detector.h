// Recognizes gateways or nodes whose connections keep ending before they can do any work. Each new
// one brings an Attach or a Subscribe, so that role would never count as absent.
#pragma once

#include <algorithm>
#include <map>

#include "core/process.h"

namespace nimbara::shard {

class ConnectionChurnDetector {
 public:
  void handle_hello(ConnectionId connection, Role role, Instant now) {
    connections_.try_emplace(connection, Connection{role, now});
  }

  void handle_disconnect(ConnectionId connection, Instant now) {
    const auto entry = connections_.extract(connection);
    if (!entry) return;
    int& count = short_connection_counts_[entry.mapped().role];
    count = is_stable(entry.mapped(), now) ? 0 : std::min(count + 1, max_short_connection_count);
  }

  // Returns whether a message on `connection` counts as contact with its role.
  [[nodiscard]] bool accept_contact(ConnectionId connection, Instant now) {
    const auto entry = connections_.find(connection);
    if (entry == connections_.end()) return true;
    int& count = short_connection_counts_[entry->second.role];
    if (is_stable(entry->second, now)) count = 0;
    return count < max_short_connection_count;
  }

 private:
  static constexpr Duration min_stable_duration = 2s;
  static constexpr int max_short_connection_count = 4;

  struct Connection {
    Role role{};
    Instant start_time;
  };

  [[nodiscard]] static bool is_stable(const Connection& connection, Instant now) {
    return now - connection.start_time >= min_stable_duration;
  }

  std::map<ConnectionId, Connection> connections_;
  std::map<Role, int> short_connection_counts_;  // Since a stable one was last seen.
};

}  // namespace nimbara::shard
