// One thread of a gateway, with its own connections, mirror, encoder and links to the log.
#pragma once

#include <deque>

#include "gateway/server/log_dispatcher.h"
#include "gateway/server/shutdown_controller.h"

namespace nimbara::gateway {

// The referenced objects outlive the thread.
struct ThreadSetup {
  GatewayOptions options;
  SharedLimits& shared_limits;
  std::size_t thread_index = 0;
  ThreadMailbox& mailbox;
  Mailbox<ThreadReport>& reports;
};

class GatewayThread final : public Process {
 public:
  GatewayThread(Environment& environment, const ThreadSetup& setup);

  [[nodiscard]] ThreadHealth report_health();
  // Requires the main thread.
  [[nodiscard]] LevelMirror& get_levels() { return *context_.levels; }

  void handle_connect(ConnectionId connection, const PeerIdentity& peer) override;
  void handle_message(ConnectionId connection, std::string_view bytes) override;
  void handle_disconnect(ConnectionId connection) override;
  [[nodiscard]] Instant poll() override;
  void request_shutdown() override;
  [[nodiscard]] bool is_finished() const override { return shutdown_.is_finished(); }

 private:
  struct Event {
    ConnectionId connection{};
    std::variant<PeerIdentity, std::string, std::monostate>
        content;  // Connect, message, disconnect.
  };

  // While a round is suspended, only players' inputs are handled. The other events of players
  // follow as soon as it ends. Those of the log follow one by one, since each may start another
  // round.
  [[nodiscard]] bool must_defer(ConnectionId connection);
  void defer_event(Event event);
  void dispatch_log_events();
  void dispatch_event(const Event& event);
  void dispatch_connect(ConnectionId connection, const PeerIdentity& peer);
  void dispatch_message(ConnectionId connection, std::string_view bytes);
  void dispatch_disconnect(ConnectionId connection);
  [[nodiscard]] Instant yield_to_inputs();
  void follow_token_secret();
  void check_timers(Instant now);
  [[nodiscard]] LoadReport advise_sessions();
  void send_reports(Instant now);

  GatewayContext context_;
  ShardLinks& links_ = context_.feeds.links;
  Mailbox<ThreadReport>& reports_;
  ConnectionTable connections_{context_};
  ConnectionRouter router_;
  RoundPublisher rounds_{context_, connections_};
  LogDispatcher log_{context_, connections_, router_, rounds_};
  ShutdownController shutdown_{connections_};
  std::deque<Event> deferred_log_events_;
  std::map<ConnectionId, std::vector<Event>> deferred_player_events_;
  bool has_yielded_round_ = false;  // The previous poll has returned with a suspended round.
  Instant timer_time_;
  Instant limit_check_time_;
  // What the latest ThreadReport was based on. A change causes the next one at once.
  std::tuple<bool, std::size_t, std::uint64_t> report_basis_;
};

}  // namespace nimbara::gateway
