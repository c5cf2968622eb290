// Moves a thread's connections to the threads that the latest ThreadPlan chooses for them.
#pragma once

#include "gateway/server/connection_table.h"
#include "gateway/server/thread_messages.h"

namespace nimbara::gateway {

// A connection stays while its destination accepts none, since every thread can serve any client.
// Call the methods that move connections only in a poll, and not while a round is suspended.
class ConnectionRouter {
 public:
  ConnectionRouter(GatewayContext& context, ConnectionTable& connections, ThreadMailbox& mailbox)
      : context_(context), connections_(connections), mailbox_(mailbox) {}

  // Installs new plans, and adopts the connections that other threads have sent.
  void receive_messages();
  // Returns the state of an adopted connection, once, and null for any other `id`.
  std::unique_ptr<ConnectionMigration> take_arrival(ConnectionId id);

  // Moves or confirms the sessions whose characters have just been found, and moves redundant
  // connections to their offers.
  void route_new_connections(Instant now);
  // Moves standby connections, and finds the sessions for move_misplaced_sessions. Returns the area
  // keys of all sessions.
  [[nodiscard]] std::vector<std::uint64_t> review_connections();
  // Call it after a round, so that the destination has almost a slot for the first frame.
  void move_misplaced_sessions();

  [[nodiscard]] const ThreadPlan& get_plan() const { return *plan_; }
  [[nodiscard]] bool has_arrivals() const { return !arrivals_.empty(); }

 private:
  void install_plan(std::shared_ptr<const ThreadPlan> plan);
  // If they return true, `connection` is destroyed.
  bool try_move_session(PlayerConnection& connection);
  bool try_move_connection(PlayerConnection& connection, std::size_t thread_index);

  GatewayContext& context_;
  ConnectionTable& connections_;
  ThreadMailbox& mailbox_;
  std::shared_ptr<const ThreadPlan> plan_ = std::make_shared<ThreadPlan>();
  std::size_t other_session_count_ = 0;  // The part of LoadState::session_count from `plan_`.
  HashMap<ConnectionId, std::unique_ptr<ConnectionMigration>> arrivals_;
  std::vector<ConnectionId> misplaced_sessions_;
};

}  // namespace nimbara::gateway
