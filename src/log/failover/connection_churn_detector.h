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
    const Connection& ended = entry.mapped();
    Series& series = series_[ended.role];
    if (is_stable(ended, now)) {
      series = {};
    } else if (ended.start_time >= series.end_time) {  // Concurrent connections count once.
      if (ended.start_time - series.end_time >= min_stable_duration) series.connection_count = 0;
      series = {std::min(series.connection_count + 1, max_short_connection_count), now};
    }
  }

  // Returns whether a message on `connection` counts as contact with its role.
  [[nodiscard]] bool accept_contact(ConnectionId connection, Instant now) {
    const auto entry = connections_.find(connection);
    if (entry == connections_.end()) return true;
    Series& series = series_[entry->second.role];
    if (is_stable(entry->second, now) || now - series.end_time >= 2 * min_stable_duration)
      series = {};
    return series.connection_count < max_short_connection_count;
  }

 private:
  static constexpr Duration min_stable_duration = 2s;
  static constexpr int max_short_connection_count = 4;

  struct Connection {
    Role role{};
    Instant start_time;
  };
  // Consecutive short connections of one role.
  struct Series {
    int connection_count = 0;
    Instant end_time;
  };

  [[nodiscard]] static bool is_stable(const Connection& connection, Instant now) {
    return now - connection.start_time >= min_stable_duration;
  }

  std::map<ConnectionId, Connection> connections_;
  std::map<Role, Series> series_;
};

}  // namespace nimbara::shard
