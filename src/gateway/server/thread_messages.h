// The messages between the threads of one gateway.
#pragma once

#include <set>
#include <variant>

#include "core/mailbox.h"
#include "core/stage.h"
#include "gateway/balancing/thread_planner.h"
#include "gateway/connection/installed_definition.h"
#include "gateway/connection/player_connection.h"

namespace nimbara::gateway {

struct ThreadHealth {
  std::string unready_reason;  // As in HealthReport.
  bool is_lagging = false;
  std::size_t established_session_count = 0;
  std::set<ShardId> linked_shards;
};

// From each thread that has the definition to the ThreadCoordinator, a few times per second.
struct ThreadReport {
  std::size_t thread_index = 0;
  Instant time;
  ThreadHealth health;
  bool is_idle = false;  // It has no connection, and repeats no logout.
  ThreadLoad thread_load;
  std::size_t session_count = 0;
  std::vector<std::uint64_t> area_keys;  // The keys of the sessions that have one.
  LoadReport load;
  // Only the main thread receives these two from the log.
  std::string directory;  // The directory of GatewayAdvisor.
  GatewayLevels levels;
  // From the main thread: where a new thread finds the log, in the order of preference.
  std::vector<std::vector<std::string>> shard_addresses;
};

struct ThreadPlan;

struct MigratingConnection {
  std::unique_ptr<ConnectionTransfer> transport;
  std::unique_ptr<ConnectionMigration> state;
  std::string token_secret;  // The one with which it has authenticated.
};

// The limit of connections bounds the migrations, and a full mailbox gets no plans.
using ThreadMailbox = Mailbox<std::variant<std::shared_ptr<const ThreadPlan>, MigratingConnection>>;
inline constexpr std::size_t max_mailbox_byte_count = std::size_t{256} << 10U;

// From the ThreadCoordinator to each thread, a few times per second.
struct ThreadPlan {
  struct Thread {
    std::weak_ptr<ThreadMailbox> mailbox;  // Weak, because a mailbox holds plans.
    bool accepts_connections = false;
    // Also while it lags: a login on another thread would cost the log a second set of snapshots.
    bool accepts_logins = false;
    std::size_t session_count = 0;
  };

  std::vector<Thread> threads;  // Those after the threads of `areas` are starting or draining.
  ThreadAreas areas;
  LoadReport load;  // The load of all threads but the main one.
  std::string directory;
  GatewayLevels levels;
};

}  // namespace nimbara::gateway
