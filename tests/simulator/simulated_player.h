// A player in the simulator: the real client library, with everything that it sees recorded.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "client.h"
#include "tools/bots/session_recorder.h"

namespace nimbara {

// Logs in at its first poll. Call the methods that send through SimulatedHost::post.
class SimulatedPlayer final : public Process, private ClientObserver {
 public:
  SimulatedPlayer(Environment& environment, ObjectId character, ClientOptions options);

  // Both return the move's sequence.
  std::uint64_t send_move(Vector3 velocity_mm_per_s);
  std::uint64_t report_pose(const Pose& pose);
  // Returns the action's sequence.
  std::uint64_t send_action(const proto::Action& action);
  void inspect(ObjectId holder) { client_->inspect(holder); }
  void log_out();
  // Drops the connections. The next log_in resends the actions that have no result.
  void abort_session();
  // Requires that the previous session has ended.
  void log_in();

  [[nodiscard]] const Client& get_client() const { return *client_; }
  // Logged in, and not logging out.
  [[nodiscard]] bool is_active() const { return client_->is_logged_in() && !is_logging_out_; }
  [[nodiscard]] std::optional<proto::ResultCode> find_result(std::uint64_t sequence) const;
  [[nodiscard]] bool has_all_results() const { return results_.size() == action_count_; }
  [[nodiscard]] const std::vector<GameEvent>& get_game_events() const { return game_events_; }
  [[nodiscard]] std::size_t get_event_gap_count() const { return event_gap_count_; }
  [[nodiscard]] const ConnectionEvent& get_last_connection_event() const {
    return last_connection_event_;
  }
  [[nodiscard]] bench::ClientHistory take_history() { return std::move(recorder_).take_history(); }

  void handle_connect(ConnectionId connection, const PeerIdentity& peer) override;
  void handle_message(ConnectionId connection, std::string_view message) override;
  void handle_disconnect(ConnectionId connection) override;
  [[nodiscard]] Instant poll() override { return client_->poll(); }
  void request_shutdown() override { log_out(); }
  [[nodiscard]] bool is_finished() const override { return false; }

  std::function<void(const ViewFrame&, const Client&)> observe_frame;
  std::map<std::string, std::size_t> switch_counts;  // By cause.

 private:
  void handle_frame(const ViewFrame& frame) override {
    recorder_.record_frame(frame, *client_);
    if (observe_frame) observe_frame(frame, *client_);
  }
  void handle_result(const proto::ActionResult& result) override;
  void handle_private_state(const PrivateState& state) override;
  void handle_game_event(const GameEvent& event) override {
    recorder_.record_game_event(event);
    game_events_.push_back(event);
  }
  void handle_event_gap() override {
    recorder_.record_event_gap();
    ++event_gap_count_;
  }
  void handle_connection_event(const ConnectionEvent& event) override;

  Environment& environment_;
  ClientOptions options_;
  bench::SessionRecorder recorder_;
  std::unique_ptr<Client> client_;
  std::map<std::uint64_t, proto::ResultCode> results_;
  std::vector<GameEvent> game_events_;
  std::size_t event_gap_count_ = 0;
  ConnectionEvent last_connection_event_;
  std::size_t action_count_ = 0;
  bool is_logging_out_ = false;
};

}  // namespace nimbara
