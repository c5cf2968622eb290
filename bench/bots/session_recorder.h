// Translates the events of a Client into a ClientHistory.
#pragma once

#include "bench/history/client_recorder.h"
#include "client.h"

namespace nimbara::bench {

// Each method stamps its event with the current time.
class SessionRecorder {
 public:
  // A gateway's index in the history is its index in `gateway_addresses`.
  SessionRecorder(Environment& environment, ClientHistory identity,
                  std::vector<std::string> gateway_addresses);

  void record_login(Instant scheduled_time);
  void record_close_request();
  void record_client_event(const nimbara::ConnectionEvent& event, const Client& client);
  void record_move(std::uint64_t sequence, Instant scheduled_time, Vector3 velocity_mm_per_s);
  void record_action(ActionInput action) { recorder_.record_action(std::move(action)); }
  void record_skipped_action() { recorder_.record_skipped_action(); }
  void record_result(const proto::ActionResult& result);
  void record_private_state(const PrivateState& state);
  void record_frame(const ViewFrame& frame, const Client& client);
  void record_game_event(const GameEvent& event);
  void record_event_gap() { recorder_.record_event_gap(environment_.get_time()); }
  void record_received_bytes(std::size_t byte_count);

  [[nodiscard]] ClientHistory take_history() && { return std::move(recorder_).take_history(); }

 private:
  Environment& environment_;
  ClientRecorder recorder_;
  std::vector<std::string> gateway_addresses_;
};

}  // namespace nimbara::bench
