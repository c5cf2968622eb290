// A scripted player. It is a sans-I/O Process, so it runs on sockets and in the simulator.
#pragma once

#include <atomic>
#include <memory>

#include "tools/bots/background_actions.h"
#include "tools/bots/group_rider.h"
#include "tools/bots/impaired_network.h"
#include "tools/bots/movement_planner.h"

namespace nimbara::bench {

struct BotOptions {
  std::vector<std::string> gateway_addresses;
  std::string token;  // Privileged if needs_privilege.
  bool records_history = true;
  bool is_sampled = false;  // Records every view update.
  bool is_talkative = false;
  ClientLinksByAddress* gateway_links = nullptr;  // Null unless a fault may degrade them.
  std::function<void()> yield_thread;             // As in SessionRecorder.
};

[[nodiscard]] bool needs_privilege(const Workload& workload, std::size_t player_index);

// Plays GeneratedWorld::players[player_index]. It logs in at its first poll, unless its cohort has
// a login window, and sends idle moves until time 0. From duration_s on it only receives.
class Bot final : public StampedProcess {
 public:
  Bot(Environment& environment, Workload& workload, std::size_t player_index,
      const BotOptions& options);

  // Any thread may call these two.
  // Returns whether the bot has completed its setup: the login, and the boarding of its group.
  [[nodiscard]] bool is_ready() const { return is_ready_; }
  // Returns the index in gateway_addresses of the gateway that serves the session.
  [[nodiscard]] std::optional<std::size_t> get_gateway_index() const;

  // Requires records_history.
  [[nodiscard]] ClientHistory take_history() && { return std::move(player_).take_history(); }

  Instant handle_event(NetworkEvent event) override;
  void handle_postponed_events() override;
  [[nodiscard]] Instant run_timers() override;
  void handle_connect(ConnectionId connection, const PeerIdentity& peer) override;
  void handle_message(ConnectionId connection, std::string_view message) override;
  void handle_disconnect(ConnectionId connection) override;
  [[nodiscard]] Instant poll() override;
  // Logs out.
  void request_shutdown() override;
  [[nodiscard]] bool is_finished() const override;

 private:
  void add_behaviors();
  void add_reacting_behavior(std::unique_ptr<Behavior> behavior);
  void prefetch_state() const;
  // Sends the due logins, logouts and inputs, and returns the time of the next.
  [[nodiscard]] Instant run_workload(Instant now);
  [[nodiscard]] double manage_sessions(double time_s, Instant now);
  void start_inputs(double time_s, Instant now);
  [[nodiscard]] Instant send_inputs(double time_s, Instant now);
  void react_to_view(double time_s, Instant scheduled_time);
  void run_behaviors(double time_s, Instant now);
  void send_move(Instant scheduled_time);
  void publish_state();
  // `vehicle` is the one that the character rides, or 0.
  void publish_vehicle(ObjectId vehicle);

  // A thread runs hundreds of bots, so none stays in its cache. prefetch_state loads the members up
  // to planner_, which each move or frame uses.
  Environment& environment_;
  Workload& workload_;
  const Cohort& cohort_;
  std::size_t gateway_count_;
  double frequency_factor_ = 1;
  double first_login_time_s_ = -never_s;
  double logout_time_s_ = never_s;
  double behavior_time_s_ = -never_s;  // No behavior has an input before this scenario time.
  bool was_active_ = false;
  bool is_shutting_down_ = false;
  std::atomic<bool> is_ready_;
  std::atomic<std::size_t> gateway_index_;
  Instant workload_time_;  // The result of the latest run_workload.
  Instant move_time_ = Instant::max();
  Instant reaction_time_;
  ObjectId published_vehicle_{};               // TargetIndex counts this bot among its riders.
  std::vector<Behavior*> reacting_behaviors_;  // Some of behaviors_.
  GroupRider* rider_ = nullptr;                // One of behaviors_.
  std::unique_ptr<ImpairedNetwork> network_;   // Null without a profile and gateway_links.
  Player player_;
  BotContext context_;
  MovementPlanner planner_;

  RandomStream random_;
  std::vector<std::unique_ptr<Behavior>> behaviors_;
  TradeAcceptor trade_acceptor_{context_};
};

}  // namespace nimbara::bench
