// The active and the standby connection of a session.
#pragma once

#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "client.h"
#include "gateway_chooser.h"
#include "gateway_connection.h"
#include "protocol/codec/resume_point.h"
#include "redial_schedule.h"
#include "redundant_connection.h"
#include "switch_policy.h"
#include "token_source.h"

namespace nimbara::sdk {

class GatewayPair {
 public:
  // Each method may call close_connections.
  class Listener {
   public:
    virtual ~Listener() = default;
    // The session moved to another connection, which has none of its inputs.
    virtual void handle_activation() = 0;
    [[nodiscard]] virtual Tick get_character_tick() const = 0;
    virtual void handle_frame(const proto::Frame& frame) = 0;
    virtual void handle_event(const ConnectionEvent& event) = 0;
    virtual void handle_queue_position(std::uint32_t position, std::uint32_t length) = 0;
    virtual void handle_characters(const proto::CharacterList& list) = 0;
    virtual void end_session(SessionEndReason reason, const std::string& detail) = 0;
  };

  GatewayPair(Environment& environment, const ClientOptions& options, Listener& listener);

  // Sends on the active connection, if there is one.
  void send_message(proto::ToGateway message);
  // Ends the session if no gateway has had a hello. Otherwise each connection repeats the
  // cancellation until a gateway confirms it.
  void cancel_login();
  // Final: nothing is dialled afterwards.
  void close_connections();
  void set_poll_interval(Duration interval) { policy_.set_poll_interval(interval); }
  // Call it once for each welcome.
  [[nodiscard]] SwitchCause take_switch_cause() {
    return std::exchange(switch_cause_, SwitchCause::closed);
  }

  [[nodiscard]] std::uint64_t get_login_epoch() const { return proof_ ? proof_->login_epoch() : 0; }
  [[nodiscard]] bool has_active_connection() const { return static_cast<bool>(active_); }
  [[nodiscard]] std::string get_active_address() const { return get_address(active_); }
  [[nodiscard]] std::string get_standby_address() const { return get_address(standby_); }
  [[nodiscard]] std::uint64_t get_received_byte_count() const { return received_byte_count_; }

  [[nodiscard]] bool owns_connection(ConnectionId connection) const;
  void handle_connect(ConnectionId connection);
  void handle_message(ConnectionId connection, std::string_view bytes);
  void handle_disconnect(ConnectionId connection);
  [[nodiscard]] Instant poll();

 private:
  using Connection = std::optional<GatewayConnection>;

  static constexpr Duration failure_avoidance = 10s;

  [[nodiscard]] static std::string get_address(const Connection& connection);
  [[nodiscard]] std::string get_advertised_active_address() const;
  [[nodiscard]] proto::ToGateway make_hello() const;
  void send_hello(GatewayConnection& connection);
  void activate_connection(GatewayConnection& connection);
  void handle_active_message(GatewayConnection& active, std::string_view bytes);
  void handle_standby_message(GatewayConnection& standby, std::string_view bytes);
  void handle_candidate_message(GatewayConnection& candidate, std::string_view bytes);
  void handle_advice(const proto::FromGateway::Advice& advice);
  void handle_queue_status(const proto::QueueStatus& status);
  void handle_awaited_character(ObjectId character);
  void end_cancelled_login();
  void handle_close(const proto::FromGateway::Close& close);
  void record_switch(SwitchCause cause);
  void swap_connections(SwitchCause cause);
  void drop_active(const std::string& detail);
  void drop_standby(const std::string& detail, bool was_ready);
  void drop_candidate();
  void dial_connection();

  // gateway_pair_timeouts.cpp
  // These return their next deadline.
  [[nodiscard]] Instant check_active(Instant now);
  [[nodiscard]] Instant check_standby(Instant now);
  [[nodiscard]] Instant check_candidate(Instant now);
  // Returns for how long neither the active gateway nor the standby has advanced `get_time`, or 0
  // while a standby is being dialled.
  [[nodiscard]] Duration get_stall_duration(
      Instant now,
      Instant (GatewayConnection::*get_time)() const = &GatewayConnection::get_progress_time) const;
  // During a stall, dials the other gateways in turn, each as a trial candidate.
  void start_trial_if_due(Instant now);
  // While both gateways are silent, dials further ones without awaiting an answer, since more of
  // them may have failed together. Returns its next deadline.
  [[nodiscard]] Instant check_parallel_dials(Instant now);
  // Returns the gateways in turn, except those to which a connection is open. Silent connections
  // may have lost only their own path, so their gateways come last.
  [[nodiscard]] std::optional<std::string> choose_trial_address(Instant now);
  // Makes `connection` the trial candidate if it is one of them.
  void promote_parallel_dial(ConnectionId connection);
  void close_parallel_dials();
  // Returns whether the trial candidate may replace the standby.
  [[nodiscard]] bool evaluate_trial(const GatewayConnection& candidate,
                                    const proto::FromGateway::Heartbeat& heartbeat);

  Environment& environment_;
  const ClientOptions& options_;
  Listener& listener_;
  GatewayChooser chooser_;
  SwitchPolicy policy_;
  Connection active_;
  Connection standby_;
  Connection candidate_;  // Replaces the standby once it answers.
  // The first to answer becomes the trial candidate.
  std::vector<GatewayConnection> parallel_dials_;
  int parallel_dial_count_ = 0;  // In the present silence.
  Instant parallel_dial_time_;   // The earliest time of the next one.
  RedundantConnection redundant_{environment_};
  bool is_closed_ = false;
  bool has_sent_hello_ = false;
  bool is_cancelling_ = false;
  bool has_trial_standby_ = false;  // The latest candidate that has become the standby was a trial.
  bool accepts_redirect_ = true;
  bool is_redirected_ = false;              // The active gateway closes the connection next.
  Instant candidate_time_;                  // The time of the next search for a better standby.
  std::optional<Instant> next_trial_time_;  // Set during a stall.
  std::optional<Instant> trial_end_time_;   // Set if the latest candidate is a trial candidate.
  SwitchCause switch_cause_ = SwitchCause::closed;  // The cause of the next welcome.
  std::string faulty_address_;  // The gateway that the client last left for a fault.
  RedialSchedule redials_;
  std::uint32_t login_id_ = static_cast<std::uint32_t>(environment_.draw_random_number());
  std::optional<proto::SessionProof> proof_;
  ResumePoint resume_point_;
  std::uint32_t shard_ = 0;  // The shard of the character, according to the active gateway.
  std::uint64_t received_byte_count_ = 0;
  TokenSource tokens_{options_};
  std::unique_ptr<proto::QueueStatus> queue_status_;  // The latest one.
  ObjectId awaited_character_{};                      // As in the latest heartbeat.
};

}  // namespace nimbara::sdk
