#include "tests/simulator/simulated_player.h"

namespace nimbara {

SimulatedPlayer::SimulatedPlayer(Environment& environment, ObjectId character,
                                 ClientOptions options)
    : environment_(environment),
      options_(std::move(options)),
      recorder_(environment, {.character = character, .is_sampled = true},
                options_.gateway_addresses, /*yield_thread=*/{}) {
  log_in();
}

std::uint64_t SimulatedPlayer::send_move(Vector3 velocity_mm_per_s) {
  const Instant now = environment_.get_time();
  const std::uint64_t sequence = client_->send_move(velocity_mm_per_s, 0);
  recorder_.record_move({sequence, now, now, velocity_mm_per_s});
  return sequence;
}

std::uint64_t SimulatedPlayer::report_pose(const Pose& pose) {
  const Instant now = environment_.get_time();
  const std::uint64_t sequence = client_->report_pose(pose);
  recorder_.record_move({sequence, now, now, {}});
  return sequence;
}

std::uint64_t SimulatedPlayer::send_action(const proto::Action& action) {
  const std::uint64_t sequence = client_->send_action(action);
  const Instant now = environment_.get_time();
  recorder_.record_action({sequence, now, now, action.SerializeAsString()});
  ++action_count_;
  return sequence;
}

void SimulatedPlayer::log_out() {
  recorder_.record_close_request();
  is_logging_out_ = true;
  client_->logout();
}

void SimulatedPlayer::abort_session() {
  recorder_.record_close_request();
  client_->abort_session();
}

void SimulatedPlayer::log_in() {
  if (client_) options_.backlog = client_->export_actions();
  is_logging_out_ = false;
  recorder_.record_login(environment_.get_time());
  client_ = std::make_unique<Client>(environment_, options_, static_cast<ClientObserver&>(*this));
}

std::optional<proto::ResultCode> SimulatedPlayer::find_result(std::uint64_t sequence) const {
  const auto entry = results_.find(sequence);
  return entry == results_.end() ? std::nullopt : std::optional(entry->second);
}

void SimulatedPlayer::handle_connect(ConnectionId connection, const PeerIdentity& peer) {
  client_->handle_connect(connection, peer);
}

void SimulatedPlayer::handle_message(ConnectionId connection, std::string_view message) {
  client_->handle_message(connection, message);
}

void SimulatedPlayer::handle_disconnect(ConnectionId connection) {
  client_->handle_disconnect(connection);
}

void SimulatedPlayer::handle_result(const proto::ActionResult& result) {
  recorder_.record_result(result);
  results_[result.sequence()] = static_cast<proto::ResultCode>(result.code());
}

void SimulatedPlayer::handle_private_state(const PrivateState& state) {
  recorder_.record_private_state(state);
}

void SimulatedPlayer::handle_connection_event(const ConnectionEvent& event) {
  last_connection_event_ = event;
  if (event.type == ConnectionEvent::Type::switched) ++switch_counts[event.detail];
  const bool is_requested = event.end_reason == SessionEndReason::logged_out ||
                            event.end_reason == SessionEndReason::aborted;
  if (!is_requested) recorder_.record_client_event(event, *client_);
}

}  // namespace nimbara
