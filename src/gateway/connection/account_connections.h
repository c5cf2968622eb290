// Limits the connections of each account, over all threads of a gateway.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "core/containers.h"
#include "core/process.h"

namespace nimbara::gateway {

// Thread-safe.
class AccountConnections {
 public:
  // A connection counts for as long as its registration exists.
  struct Registration {
    Registration(AccountConnections& owner, ConnectionId id, std::string name, std::uint64_t epoch,
                 Instant now)
        : table(owner),
          connection(id),
          account(std::move(name)),
          login_epoch(epoch),
          receive_time(now) {}
    ~Registration() { table.remove_registration(*this); }
    Registration(const Registration&) = delete;
    Registration& operator=(const Registration&) = delete;

    AccountConnections& table;
    const ConnectionId connection;
    const std::string account;
    std::atomic<std::uint64_t> login_epoch;
    std::atomic<Instant> receive_time;
    std::atomic<bool> is_displaced = false;  // The connection's thread must close it.
    ConnectionId displaced_connection{};     // The one that this registration has displaced, or 0.
  };

  // If `account` then has more than `limit` connections, it displaces the one with the lowest
  // login_epoch and, among those, the oldest receive_time. That may be the new one.
  [[nodiscard]] std::unique_ptr<Registration> add_connection(ConnectionId connection,
                                                             const std::string& account,
                                                             std::uint64_t login_epoch,
                                                             std::size_t limit, Instant now);

 private:
  void remove_registration(const Registration& registration);

  std::mutex mutex_;
  HashMap<std::string, std::vector<Registration*>> registrations_;  // Without displaced ones.
};

}  // namespace nimbara::gateway
