#include "gateway_pair.h"

#include <fmt/core.h>

#include <algorithm>

#include "protocol/codec/client_rows.h"

namespace nimbara::sdk {
namespace {

using Close = proto::FromGateway::Close;
using ReadStatus = GatewayConnection::ReadStatus;

constexpr Duration token_poll_interval = 50ms;

bool has_id(const std::optional<GatewayConnection>& connection, ConnectionId id) {
  return connection && connection->get_id() == id;
}

SessionEndReason to_end_reason(Close::Reason reason) {
  switch (reason) {
    case Close::REASON_LOGGED_OUT:
      return SessionEndReason::logged_out;
    case Close::REASON_REPLACED:
      return SessionEndReason::replaced;
    case Close::REASON_EXPIRED:
      return SessionEndReason::expired;
    case Close::REASON_TOKEN_REJECTED:
      return SessionEndReason::token_rejected;
    case Close::REASON_KICKED:
      return SessionEndReason::kicked;
    case Close::REASON_BANNED:
      return SessionEndReason::banned;
    case Close::REASON_NOT_ALLOWLISTED:
      return SessionEndReason::not_allowlisted;
    case Close::REASON_REFUSED:
      return SessionEndReason::refused;
    default:
      return SessionEndReason::protocol_error;
  }
}

}  // namespace

GatewayPair::GatewayPair(Environment& environment, const ClientOptions& options, Listener& listener)
    : environment_(environment),
      options_(options),
      listener_(listener),
      chooser_(environment, options.gateway_addresses),
      policy_(environment, chooser_, options.silence_timeout) {}

void GatewayPair::send_message(proto::ToGateway message) {
  redundant_.send_copy(message);
  if (active_) active_->send_message(std::move(message));
}

void GatewayPair::cancel_login() {
  is_cancelling_ = true;
  if (!has_sent_hello_) return end_cancelled_login();
  proto::ToGateway message;
  message.mutable_logout()->set_is_immediate(true);
  send_message(std::move(message));
}

void GatewayPair::end_cancelled_login() {
  listener_.end_session(SessionEndReason::logged_out, "the login was cancelled");
}

void GatewayPair::close_connections() {
  is_closed_ = true;
  close_parallel_dials();
  redundant_.close_connection();
  for (Connection* connection : {&active_, &standby_, &candidate_}) {
    if (*connection) environment_.close((*connection)->get_id());
    connection->reset();
  }
}

bool GatewayPair::owns_connection(ConnectionId connection) const {
  return has_id(active_, connection) || has_id(standby_, connection) ||
         has_id(candidate_, connection) || redundant_.has_id(connection) ||
         std::ranges::count(parallel_dials_, connection, &GatewayConnection::get_id) > 0;
}

void GatewayPair::handle_connect(ConnectionId connection) {
  if (redundant_.has_id(connection)) redundant_.handle_connect();
  if (standby_ && standby_->get_id() == connection) send_hello(*standby_);
  if (candidate_ && candidate_->get_id() == connection) send_hello(*candidate_);
  for (GatewayConnection& dial : parallel_dials_) {
    if (dial.get_id() == connection) send_hello(dial);
  }
  if (active_ && active_->get_id() == connection) {
    send_hello(*active_);
    if (proof_) activate_connection(*active_);
    if (is_cancelling_) cancel_login();
  }
}

void GatewayPair::handle_message(ConnectionId connection, std::string_view bytes) {
  received_byte_count_ += bytes.size();
  promote_parallel_dial(connection);
  if (active_ && active_->get_id() == connection) {
    if (active_->accept_original(bytes.size())) handle_active_message(*active_, bytes);
  } else if (active_ && redundant_.has_id(connection)) {
    const std::optional<std::uint64_t> offset = redundant_.locate_message(bytes);
    if (offset && active_->is_next_message(*offset)) handle_active_message(*active_, bytes);
  } else if (standby_ && standby_->get_id() == connection) {
    if (standby_->accept_original(bytes.size())) handle_standby_message(*standby_, bytes);
  } else if (candidate_ && candidate_->get_id() == connection) {
    if (candidate_->accept_original(bytes.size())) handle_candidate_message(*candidate_, bytes);
  }
}

void GatewayPair::handle_disconnect(ConnectionId connection) {
  if (redundant_.has_id(connection)) redundant_.close_connection();
  if (has_id(candidate_, connection)) drop_candidate();
  std::erase_if(parallel_dials_, [&](const auto& dial) { return dial.get_id() == connection; });
  if (has_id(standby_, connection))
    drop_standby("the connection ended", !get_standby_address().empty());
  if (has_id(active_, connection)) drop_active("the connection ended");
}

Instant GatewayPair::poll() {
  const Instant now = environment_.get_time();
  const Instant standby_deadline = check_standby(now);
  const Instant active_deadline = check_active(now);
  const Instant deadline = std::min(
      {standby_deadline, active_deadline, check_parallel_dials(now), check_candidate(now)});
  const bool needs_standby =
      proof_ && !standby_ && chooser_.has_alternative(get_advertised_active_address());
  if (is_closed_ || (active_ && !needs_standby)) return deadline;
  if (!tokens_.poll_token(now)) {
    if (!is_closed_ && !active_ && tokens_.has_renewal_expired(now))
      listener_.end_session(SessionEndReason::token_rejected, "get_token has returned no token");
    return std::min(deadline, now + token_poll_interval);
  }
  if (is_closed_) return deadline;
  if (now >= redials_.get_dial_time()) dial_connection();
  return std::min(deadline, redials_.get_dial_time());
}

std::string GatewayPair::get_address(const Connection& connection) {
  return connection && connection->is_authenticated() ? connection->get_address() : std::string();
}

std::string GatewayPair::get_advertised_active_address() const {
  return active_ ? active_->get_advertised_address() : std::string();
}

proto::ToGateway GatewayPair::make_hello() const {
  proto::ToGateway message;
  proto::ToGateway::Hello& hello = *message.mutable_hello();
  hello.set_protocol_version(client_protocol_version);
  hello.set_token(tokens_.get_token());
  hello.set_follows_advice(true);
  hello.set_accepts_partial_world_fields(true);
  hello.set_accepts_redirect(!proof_ && accepts_redirect_);
  hello.set_login_id(proof_ ? 0 : login_id_);
  if (proof_) {
    *hello.mutable_session() = *proof_;
    return message;
  }
  hello.set_character(to_number(options_.character));
  if (queue_status_) *hello.mutable_queue_proof() = queue_status_->proof();
  if (options_.character_request) *hello.mutable_character_request() = *options_.character_request;
  if (hello.character_request().has_create() &&
      hello.character_request().create().creation_id() == 0)
    hello.mutable_character_request()->mutable_create()->set_creation_id(std::uint64_t{login_id_} +
                                                                         1);
  return message;
}

void GatewayPair::send_hello(GatewayConnection& connection) {
  has_sent_hello_ = true;
  connection.mark_connected();
  connection.restart_timeout();
  connection.send_message(make_hello());
}

void GatewayPair::activate_connection(GatewayConnection& connection) {
  proto::ToGateway message;
  proto::ToGateway::Activate& activate = *message.mutable_activate();
  resume_point_.write_positions(activate);
  activate.set_shard(shard_);
  activate.set_character_tick(to_number(listener_.get_character_tick()));
  connection.restart_timeout();
  connection.send_message(std::move(message));
  listener_.handle_activation();
}

void GatewayPair::handle_active_message(GatewayConnection& active, std::string_view bytes) {
  if (!active.is_authenticated())
    redials_.record_answer(active.get_dial_time(), environment_.get_time());
  const Instant previous_time = active.get_receive_time();
  const Duration previous_silence = active.get_log_silence();
  proto::FromGateway message;
  const ReadStatus status = active.read_message(bytes, message);
  const Instant now = active.get_receive_time();
  policy_.record_gap(now - previous_time, now);
  if (active.get_log_silence() < previous_silence) policy_.record_gap(previous_silence, now);
  if (status == ReadStatus::consumed) return;
  if (is_cancelling_ && !message.has_advice() && !message.has_close()) return;
  if (status == ReadStatus::malformed) {
    listener_.end_session(SessionEndReason::protocol_error, "the gateway sent a malformed message");
  } else if (message.has_close()) {
    handle_close(message.close());
  } else if (message.has_advice()) {
    active.set_advertised_address(
        chooser_.get_configured_spelling(message.advice().sender_address()));
    handle_advice(message.advice());
  } else if (message.has_heartbeat() && !proof_) {
    tokens_.record_acceptance();
    active.send_ping(shard_);  // A login that replaces another one waits for an acknowledgement.
    if (message.heartbeat().has_queue()) handle_queue_status(message.heartbeat().queue());
    handle_awaited_character(ObjectId{message.heartbeat().awaited_character()});
  } else if (message.has_characters()) {
    listener_.handle_characters(message.characters());
  } else if (message.has_redundancy_offer()) {
    proto::ToGateway hello = make_hello();
    hello.mutable_hello()->set_redundancy_key(message.redundancy_offer().key());
    redundant_.open_connection(active.get_address(), hello);
  } else if (message.has_frame()) {
    const proto::Frame& frame = message.frame();
    resume_point_.record_frame(frame);
    if (frame.has_welcome()) {
      // The standby's hello has the former proof, whose activation would need shard 0.
      if (proof_ && standby_ && proof_->renewal() != frame.welcome().session().renewal()) {
        environment_.close(standby_->get_id());
        standby_.reset();
        policy_.forget_standby();
      }
      proof_ = frame.welcome().session();
      tokens_.record_acceptance();
      policy_.record_welcome(active);
      redials_.record_welcome();
    }
    listener_.handle_frame(frame);
  }
  // The standby links to the character's shard before it is needed.
  if (active_ && active_->has_welcome() && active_->get_shard() != shard_) {
    shard_ = active_->get_shard();
    if (standby_) standby_->send_ping(shard_);
  }
  // Right after a frame, the new gateway has almost a whole slot until the next one.
  if (const auto cause = active_ ? policy_.take_swap(*active_) : std::nullopt)
    swap_connections(*cause);
}

void GatewayPair::handle_standby_message(GatewayConnection& standby, std::string_view bytes) {
  const bool was_ready = standby.is_authenticated();
  proto::FromGateway message;
  const ReadStatus status = standby.read_message(bytes, message);
  if (status == ReadStatus::consumed) return;
  if (status == ReadStatus::malformed || !message.has_heartbeat()) {
    if (message.close().reason() == Close::REASON_TOKEN_REJECTED)
      tokens_.renew_standby_token(environment_.get_time());
    environment_.close(standby.get_id());
    drop_standby(message.close().detail(), was_ready);
    return;
  }
  if (active_) policy_.record_heartbeat(message.heartbeat(), standby, *active_, shard_);
  if (was_ready) return;
  redials_.record_standby_answer(standby.get_dial_time(), standby.get_receive_time());
  tokens_.record_acceptance();
  redials_.restart_backoff();
  if (standby.get_shard() != shard_) standby.send_ping(shard_);
  listener_.handle_event({ConnectionEvent::Type::standby_ready, get_standby_address()});
}

// The standby is replaced only by a gateway that answers, so wrong advice costs no redundancy.
void GatewayPair::handle_candidate_message(GatewayConnection& candidate, std::string_view bytes) {
  proto::FromGateway message;
  if (candidate.read_message(bytes, message) != ReadStatus::complete || !message.has_heartbeat()) {
    return drop_candidate();
  }
  // The standby may have taken over meanwhile, at the same gateway.
  if (!active_ ||
      (!trial_end_time_ && active_->get_advertised_address() == candidate.get_address())) {
    environment_.close(candidate.get_id());
    return candidate_.reset();
  }
  if (trial_end_time_ && !evaluate_trial(candidate, message.heartbeat())) return;
  if (standby_) environment_.close(standby_->get_id());
  standby_ = std::exchange(candidate_, std::nullopt);
  has_trial_standby_ = trial_end_time_.has_value();
  policy_.forget_standby();
  if (active_) policy_.record_heartbeat(message.heartbeat(), *standby_, *active_, shard_);
  if (standby_->get_shard() != shard_) standby_->send_ping(shard_);
  listener_.handle_event({ConnectionEvent::Type::standby_ready, get_standby_address()});
}

void GatewayPair::handle_advice(const proto::FromGateway::Advice& advice) {
  chooser_.install_advice(advice);
  const bool is_move =
      !advice.addresses().empty() && advice.addresses(0) != advice.sender_address();
  if (!is_move) policy_.delay_move();
  is_redirected_ = !proof_ && std::exchange(accepts_redirect_, false) && is_move;
  if (is_redirected_ && redials_.has_slow_answer()) chooser_.clear_avoidance();
}

void GatewayPair::handle_queue_status(const proto::QueueStatus& status) {
  const auto previous = std::exchange(queue_status_, std::make_unique<proto::QueueStatus>(status));
  redials_.record_welcome();
  if (status.position() != 0 && (!previous || previous->position() != status.position() ||
                                 previous->length() != status.length())) {
    listener_.handle_queue_position(status.position(), status.length());
  }
}

void GatewayPair::handle_awaited_character(ObjectId character) {
  if (std::exchange(awaited_character_, character) == character || character == ObjectId{}) return;
  listener_.handle_event(
      {.type = ConnectionEvent::Type::login_waiting,
       .address = get_active_address(),
       .detail = fmt::format("character {} is still online in a district that does not answer",
                             to_number(character))});
}

void GatewayPair::handle_close(const Close& close) {
  const bool is_renewing =
      close.reason() == Close::REASON_TOKEN_REJECTED && !close.is_final() &&
      (proof_ ? tokens_.renew_session_token(environment_.get_time()) : tokens_.renew_token());
  if (close.reason() != Close::REASON_UNAVAILABLE && !is_renewing) {
    is_cancelling_ ? end_cancelled_login()
                   : listener_.end_session(to_end_reason(close.reason()), close.detail());
  } else if (active_) {
    environment_.close(active_->get_id());
    drop_active(close.detail());
  }
}

// Call it before the standby takes over.
void GatewayPair::record_switch(SwitchCause cause) {
  const bool is_planned = cause == SwitchCause::advice;
  const std::string former_address = std::exchange(
      faulty_address_, is_planned || !proof_ ? std::string() : get_advertised_active_address());
  const bool is_return =
      is_planned && standby_ && standby_->get_advertised_address() == former_address;
  switch_cause_ = is_return ? SwitchCause::recovery : cause;
}

// Both connections stay open.
void GatewayPair::swap_connections(SwitchCause cause) {
  if (!active_ || !standby_ || !standby_->is_authenticated()) return;
  record_switch(cause);
  redundant_.close_connection();
  active_->send_deactivation();
  std::swap(active_, standby_);
  policy_.forget_standby();
  activate_connection(*active_);
}

// The standby takes over, even if it is still connecting.
void GatewayPair::drop_active(const std::string& detail) {
  const std::string address = get_active_address();
  const bool was_in_use = active_ && active_->has_welcome();
  if (std::exchange(is_redirected_, false)) {
    redials_.restart_backoff();
  } else {
    chooser_.avoid_gateway(get_advertised_active_address(), failure_avoidance);
  }
  record_switch(SwitchCause::closed);
  redundant_.close_connection();
  active_ = std::exchange(standby_, std::nullopt);
  policy_.forget_standby();
  if (active_ && active_->is_connected()) activate_connection(*active_);
  if (was_in_use) redials_.restart_backoff();
  if (!active_ && redials_.get_attempt_count() < options_.gateway_addresses.size()) {
    redials_.skip_delay();
  }
  if (was_in_use) {
    listener_.handle_event(
        {.type = ConnectionEvent::Type::active_closed, .address = address, .detail = detail});
  }
}

void GatewayPair::drop_standby(const std::string& detail, bool was_ready) {
  if (!standby_) return;
  const std::string address = standby_->get_address();
  chooser_.avoid_gateway(standby_->get_advertised_address(), failure_avoidance);
  standby_.reset();
  policy_.forget_standby();
  if (!was_ready) return;
  listener_.handle_event(
      {.type = ConnectionEvent::Type::standby_closed, .address = address, .detail = detail});
}

void GatewayPair::drop_candidate() {
  if (!candidate_) return;
  chooser_.avoid_gateway(candidate_->get_address(), failure_avoidance);
  environment_.close(candidate_->get_id());
  candidate_.reset();
}

// Dials the missing connection.
void GatewayPair::dial_connection() {
  const std::string address =
      chooser_.choose_address(get_advertised_active_address(), redials_.get_attempt_count() > 0);
  (active_ ? standby_ : active_).emplace(environment_, address);
  redials_.record_dial(environment_);
}

}  // namespace nimbara::sdk
