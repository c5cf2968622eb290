#include "gateway/connection/player_connection.h"

#include <fmt/core.h>

#include "core/check.h"
#include "core/limits.h"
#include "gateway/connection/access_control.h"
#include "gateway/connection/account_requests.h"
#include "gateway/connection/session_proof.h"
#include "protocol/codec/accounts.h"
#include "protocol/codec/player_limits.h"

namespace nimbara::gateway {
namespace {

// Inputs above their own rates only wait. Messages above this rate close the connection.
constexpr double max_messages_per_second = 2'000;
constexpr Duration initial_burst_duration = 2s;
// Each activation costs subscriptions and a first frame.
constexpr double max_deactivations_per_second = 1;
constexpr double deactivation_burst = 4;
constexpr std::size_t max_padding_byte_count = 8'000;
constexpr Duration waiting_heartbeat_interval = 2 * GatewayTiming::report_interval;

// After a stall of the link or the gateway, the messages of up to GatewayTiming::idle_timeout
// arrive together.
RateLimiter make_message_limiter(double factor, Instant now) {
  const double rate = max_messages_per_second * factor;
  RateLimiter limiter(rate, rate * to_seconds(GatewayTiming::idle_timeout + initial_burst_duration),
                      now);
  limiter.consume_units(rate * to_seconds(GatewayTiming::idle_timeout));
  return limiter;
}

ClientState make_client_state(Instant now) {
  return {.accept_time = now,
          .message_limiter = make_message_limiter(1, now),
          .deactivation_limiter = {max_deactivations_per_second, deactivation_burst, now}};
}

// A client answers each heartbeat before its login. At the usual rate, thousands of waiting logins
// would cost half as much as their sessions.
Duration choose_heartbeat_interval(const PlayerSession& session, const PlayerChannel& channel,
                                   const ClientState& client) {
  constexpr Duration login_interval = 400ms;
  const bool is_waiting =
      !session.get_proof() && channel.get_send_time() > client.accept_time + login_interval;
  return is_waiting ? login_interval : GatewayTiming::heartbeat_interval;
}

// A new gateway gets resumptions before it has the definition.
std::size_t get_account_connection_limit(const GatewayContext& context) {
  return context.options.limits.max_account_connection_count *
         (context.definition.is_installed()
              ? get_max_online_character_count(context.definition.get_message().player_limits())
              : max_user_character_count);
}

bool has_log_contact(const LinkProxy& links) {
  return !std::ranges::all_of(links.get_feeds(), &FeedStatus::is_stalled);
}

}  // namespace

PlayerConnection::PlayerConnection(GatewayContext& context, ConnectionId connection)
    : context_(context),
      channel_(context.environment, connection, context.options.limits.max_queued_byte_count),
      client_(make_client_state(channel_.get_receive_time())) {}

PlayerConnection::~PlayerConnection() {
  context_.accounts.remove_request(to_number(channel_.get_connection()));
  if (Redundancy* offer = find_offer(client_.redundancy_key)) offer->withdraw_offer();
}

std::optional<std::size_t> PlayerConnection::find_offer_worker() const {
  if (client_.redundancy_key == 0) return std::nullopt;
  const std::size_t index = get_offer_worker_index(client_.redundancy_key);
  return index != context_.worker_index && index < context_.options.worker_count
             ? std::optional(index)
             : std::nullopt;
}

bool PlayerConnection::handle_message(std::string_view bytes, bool accepts_only_inputs,
                                      Instant now) {
  if (channel_.is_closed()) return true;
  // A move or a ping fits, and needs no allocation.
  alignas(std::max_align_t) std::array<char, 1'024> arena_block;  // NOLINT(*-member-init)
  google::protobuf::Arena arena(arena_block.data(), arena_block.size());
  proto::ToGateway& message = *google::protobuf::Arena::CreateMessage<proto::ToGateway>(&arena);
  if (bytes.size() > max_client_message_byte_count ||
      !message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    reject_message(fmt::format("a message of {} bytes is not a valid ToGateway", bytes.size()));
  } else if (accepts_only_inputs && !message.has_move() && !message.has_action() &&
             !message.has_ping()) {
    return false;
  } else if (!client_.message_limiter.try_consume_unit(now)) {
    reject_message(
        fmt::format("the client sent more than {} messages per second", max_messages_per_second));
  } else if (client_.redundancy_key != 0) {
    forward_copy(message, now);
  } else {
    if (const auto sample = channel_.measure_round_trip(message, now); sample && client_.claims) {
      context_.load.delays.record_client_sample(client_.claims->account, *sample, now);
      if (session_)
        context_.load.delays.record_active_connection(client_.claims->account,
                                                      channel_.get_connection(), now);
      if (redundancy_) redundancy_->record_round_trip(sample->round_trip, now);
    }
    channel_.record_receipt(message.received_byte_count(), now);
    dispatch_message(message, now);
  }
  return true;
}

void PlayerConnection::check_limits(Instant now) {
  close_if_displaced();
  if (redundancy_) redundancy_->check_offer(now);
  if (client_.redundancy_key != 0) {
    if (find_offer(client_.redundancy_key) == nullptr)
      channel_.close_connection(CloseMessage::REASON_UNAVAILABLE, "");
  } else if (!client_.claims &&
             now - client_.accept_time >= context_.options.limits.hello_timeout) {
    channel_.close_connection(CloseMessage::REASON_UNAVAILABLE, "no hello before the timeout");
  } else if (now - channel_.get_receive_time() >= GatewayTiming::idle_timeout) {
    channel_.close_connection(
        CloseMessage::REASON_UNAVAILABLE,
        fmt::format("no message for {} s", to_seconds(GatewayTiming::idle_timeout)));
  } else {
    channel_.check_queue_limit();
    if (PlayerSession* session = find_session()) session->check_record_loss(now);
    check_waiting(now);
  }
}

// A queued login keeps no session, so it costs nothing in a round or at a feed update.
void PlayerConnection::check_waiting(Instant now) {
  if (PlayerSession* session = find_session();
      session != nullptr && session->is_waiting_for_slot()) {
    redundancy_.reset();
    session_.reset();
  }
  if (!is_waiting() || channel_.is_closed()) return;
  if (!characters_) client_.admission.send_request_if_due(context_, channel_, now);
  if (now - channel_.get_send_time() >= waiting_heartbeat_interval) send_heartbeat(now);
}

void PlayerConnection::handle_account_reply(const proto::AccountReply& reply, Instant now) {
  if (channel_.is_closed() || !client_.claims || client_.claims->account != reply.account()) return;
  if (characters_) return characters_->handle_reply(reply, now);
  if (reply.must_repeat()) return client_.admission.repeat_registration(reply);
  const bool is_login = !client_.proof && !(session_ && session_->get_proof());
  if (reply.character() == 0) {
    if (client_.admission.has_unchecked_proof())
      return client_.admission.check_queue_proof(context_, nullptr);
    if (is_login) return refuse_for_capacity(channel_);
    if (client_.proof)
      channel_.close_connection(CloseMessage::REASON_EXPIRED, "the user is erased");
    return;
  }
  const proto::UserRow row = read_user_row(reply);
  const bool was_queued = client_.admission.is_queued();
  if (const auto denial = find_denial(
          row, *client_.claims, context_.definition.is_allowlist_required(), context_.environment);
      denial && is_login && row.revision() != 0) {
    channel_.close_connection(denial->reason, denial->detail);
  } else {
    client_.admission.handle_reply(reply, channel_, now);
  }
  if (channel_.is_closed()) {
    if (was_queued) client_.admission.send_cancellation(context_, channel_);
  } else if (client_.admission.is_queued()) {
    if (!was_queued) send_heartbeat(now);
  } else if (is_waiting()) {
    start_session(*client_.claims, {}, now);
  }
}

void PlayerConnection::check_session(Instant now) {
  close_if_displaced();
  PlayerSession* session = find_session();
  if (session == nullptr) return;
  session->advance_session(now);
  if (now - channel_.get_send_time() >= choose_heartbeat_interval(*session, channel_, client_))
    send_heartbeat(now);
}

Instant PlayerConnection::get_check_time() const {
  if (!session_) return Instant::max();
  return std::min(
      session_->get_advance_time(),
      channel_.get_send_time() + choose_heartbeat_interval(*session_, channel_, client_));
}

void PlayerConnection::dispatch_message(const proto::ToGateway& message, Instant now) {
  if (!client_.claims) {
    message.has_hello() ? handle_hello(message.hello(), now)
                        : reject_message("the first message is not a hello");
  } else if (message.has_hello()) {
    reject_message("the connection has had a hello");
  } else if (message.type_case() == proto::ToGateway::TYPE_NOT_SET) {
    reject_message("the message has no known type");
  } else if (message.has_ping()) {
    if (message.ping().has_shard()) client_.pinged_shard = ShardId{message.ping().shard()};
    if (message.ping().has_padding_byte_count()) {
      send_heartbeat(now, message.ping().padding_byte_count());
    } else if (is_standby()) {
      send_heartbeat(now);
    }
  } else if (is_waiting()) {
    if (!message.has_logout())
      return reject_message("a waiting connection accepts only ping and logout");
    client_.admission.send_cancellation(context_, channel_);
    channel_.close_connection(CloseMessage::REASON_LOGGED_OUT, "the login is cancelled");
  } else if (message.has_activate()) {
    !session_ ? start_session(*client_.claims, message.activate(), now)
              : reject_message("the connection is already active");
  } else if (message.has_deactivate() && session_) {
    stop_session(now);
  } else {
    session_ ? session_->handle_request(message, now)
             : reject_message("a standby connection accepts only ping and activate");
  }
}

void PlayerConnection::handle_hello(const proto::ToGateway::Hello& hello, Instant now) {
  if (hello.protocol_version() != client_protocol_version) {
    reject_message(fmt::format("protocol_version is {}; the gateway supports {}",
                               hello.protocol_version(), client_protocol_version));
    return;
  }
  client_.claims = authenticate_hello(hello);
  if (!client_.claims) return;
  const TokenClaims& claims = *client_.claims;
  if (claims.is_privileged) {
    client_.message_limiter =
        make_message_limiter(context_.options.limits.privileged_rate_factor, now);
  }
  client_.login_id = hello.login_id();
  client_.accepts_partial_world_fields = hello.accepts_partial_world_fields();
  if (hello.follows_advice()) {
    client_.advice_mode = hello.accepts_redirect() ? AdviceMode::redirect : AdviceMode::advice;
  }
  client_.redundancy_key = hello.redundancy_key();
  if (find_offer_worker()) return;
  if (client_.redundancy_key != 0) return accept_offer();
  register_connection(claims.account, now);
  if (channel_.is_closed()) return;
  client_.admission = LoginAdmission(context_, claims, hello);
  if (client_.proof) return send_heartbeat(now);
  if (!hello.has_character_request()) return start_session(claims, {}, now);
  if (claims.is_service || claims.account.starts_with(console_account_prefix))
    return channel_.close_connection(CloseMessage::REASON_REFUSED,
                                     "a service has only one character");
  characters_ =
      std::make_unique<CharacterManager>(context_, channel_, claims, hello.character_request());
}

std::optional<TokenClaims> PlayerConnection::authenticate_hello(
    const proto::ToGateway::Hello& hello) {
  const std::string& secret = context_.options.token_secret;
  const PublicKeys keys =
      context_.options.get_token_keys ? context_.options.get_token_keys() : PublicKeys();
  if (hello.has_session()) {
    // A session outlives its token, which then only names the account.
    const TokenVerdict identity = verify_token(hello.token(), secret, std::nullopt, keys);
    const auto* token = std::get_if<TokenClaims>(&identity);
    auto claims = token ? verify_session_proof(hello.session(), *token, secret) : std::nullopt;
    client_.is_proof_unsigned = !claims;
    client_.proof.emplace(hello.session()).set_character(claims ? hello.session().character() : 0);
    if (claims) return claims;
  }
  // A proof that `secret` has not signed needs a token that could log in, so it gains nothing. The
  // activation compares it with the saved login.
  const TokenVerdict verdict =
      verify_token(hello.token(), secret, context_.environment.get_wall_time(), keys);
  if (const auto* claims = std::get_if<TokenClaims>(&verdict)) return *claims;
  const auto& error = std::get<TokenError>(verdict);
  // Only the log tells a gateway that it is revoked, after which `secret` may have been rotated.
  if (error.is_signature_mismatch && !has_log_contact(context_.feeds.links)) {
    channel_.close_connection(
        CloseMessage::REASON_UNAVAILABLE,
        error.reason + ", but this gateway can't reach the log, so its secret may be outdated");
  } else {
    channel_.close_connection(CloseMessage::REASON_TOKEN_REJECTED, error.reason,
                              /*is_token_invalid=*/true);
  }
  return std::nullopt;
}

// A standby's proof is not compared with the log, so it may be that of an ended session or of a
// banned account. Such a connection never displaces one of a later login.
void PlayerConnection::register_connection(const std::string& account, Instant now) {
  // A login that is not saved yet will have a higher epoch than any other.
  const std::uint64_t login_epoch = client_.proof ? client_.proof->login_epoch() : UINT64_MAX;
  channel_.set_registration(context_.shared_limits.account_connections.add_connection(
      channel_.get_connection(), account, client_.is_proof_unsigned ? 0 : login_epoch,
      get_account_connection_limit(context_), now));
  close_if_displaced();
}

void PlayerConnection::close_if_displaced() {
  if (!channel_.is_displaced()) return;
  channel_.close_connection(CloseMessage::REASON_UNAVAILABLE,
                            fmt::format("the account has more than {} connections to this gateway",
                                        get_account_connection_limit(context_)));
}

Redundancy* PlayerConnection::find_offer(std::uint64_t key) const {
  const auto entry = context_.redundancy_offers.find(key);
  return entry == context_.redundancy_offers.end() ? nullptr : entry->second;
}

void PlayerConnection::accept_offer() {
  Redundancy* offer = find_offer(client_.redundancy_key);
  const PlayerSession* session = offer == nullptr ? nullptr : offer->find_session();
  if (session != nullptr && client_.claims && session->get_account() == client_.claims->account &&
      offer->accept_offer(channel_)) {
    return;
  }
  client_.redundancy_key = 0;
  channel_.close_connection(CloseMessage::REASON_UNAVAILABLE,
                            "redundancy_key matches no open offer to the account");
}

void PlayerConnection::forward_copy(const proto::ToGateway& message, Instant now) {
  if (!message.has_move() && !message.has_action()) {
    return reject_message("a redundant connection accepts only move and action");
  }
  Redundancy* offer = find_offer(client_.redundancy_key);
  PlayerSession* session = offer == nullptr ? nullptr : offer->find_session();
  if (session != nullptr) session->handle_request(message, now);
}

void PlayerConnection::start_session(const TokenClaims& claims,
                                     const proto::ToGateway::Activate& activation, Instant now) {
  if (claims.account.starts_with(console_account_prefix) && !claims.is_service) {
    return channel_.close_connection(
        CloseMessage::REASON_TOKEN_REJECTED,
        fmt::format("an account with the prefix '{}' needs a token with claim 'service'",
                    console_account_prefix));
  }
  PlayerSession& session =
      session_.emplace(context_, channel_, client_.admission, claims, client_.proof,
                       client_.login_id, activation, client_.advice_mode);
  if (client_.accepts_partial_world_fields) session.accept_partial_world_fields();
  redundancy_.emplace(context_, channel_, session);
  session.advance_session(now);
}

void PlayerConnection::stop_session(Instant now) {
  client_.proof = session_ ? session_->get_proof() : std::nullopt;
  if (!client_.proof) {
    reject_message("deactivate precedes the login's first frame");
  } else if (!client_.deactivation_limiter.try_consume_unit(now)) {
    reject_message(fmt::format("the client sent more than {} deactivate per second",
                               max_deactivations_per_second));
  } else {
    redundancy_.reset();
    session_.reset();
    proto::FromGateway message;
    message.mutable_deactivated();
    channel_.send_message(message);
  }
}

// A standby that doesn't know the character's shard reports its worst link, so that a client never
// comes here to escape a shard that is down.
const FeedStatus& PlayerConnection::select_reported_feed() {
  LinkProxy& links = context_.feeds.links;
  if (session_ && context_.definition.is_installed()) return links.open_feed(session_->get_shard());
  // A queued login and a CharacterRequest wait only for shard 0.
  if (is_waiting() && context_.definition.is_installed()) return links.open_feed(directory_shard);
  if (client_.pinged_shard && links.has_shard(*client_.pinged_shard))
    return links.open_feed(*client_.pinged_shard);
  auto feeds = links.get_feeds();
  return *std::ranges::max_element(feeds, {}, [](const FeedStatus& feed) {
    return std::pair(!feed.is_stable, feed.silence_ms);
  });
}

void PlayerConnection::send_heartbeat(Instant now, std::optional<std::size_t> padding_byte_count) {
  const FeedStatus& feed = select_reported_feed();
  proto::FromGateway message;
  proto::FromGateway::Heartbeat& heartbeat = *message.mutable_heartbeat();
  const Duration publication_delay = context_.feeds.links.get_publication_delay();
  heartbeat.set_log_silence_ms(feed.silence_ms + publication_delay / 1ms);
  heartbeat.set_is_log_stable(feed.is_stable &&
                              publication_delay <= GatewayTiming::max_stable_silence);
  heartbeat.set_is_lagging(feed.is_lagging);
  // The client measures a standby's round trip itself.
  DelayRange delays = context_.load.delays.get_delays(feed.shard);
  // The measured delay shows a backlog only after the next poll.
  delays.maximum = std::max(delays.maximum, context_.feeds.links.get_backlog(now));
  write_delays(delays, session_ ? channel_.get_min_round_trip() : Duration{}, heartbeat);
  if (session_) {
    context_.load.advisor.write_departure(feed.shard, session_->get_character(), now, heartbeat);
  } else {
    context_.load.advisor.write_arrival(feed.shard, heartbeat);
  }
  heartbeat.set_shard(to_number(feed.shard));
  heartbeat.set_session_count(context_.load.session_count);
  client_.admission.write_status(context_, heartbeat);
  if (padding_byte_count && *padding_byte_count > 0 && channel_.has_bandwidth(now)) {
    heartbeat.mutable_padding()->resize(std::min(*padding_byte_count, max_padding_byte_count));
  }
  channel_.send_message(message);
}

void PlayerConnection::reject_message(const std::string& detail) {
  channel_.close_connection(CloseMessage::REASON_PROTOCOL_ERROR, detail);
}

}  // namespace nimbara::gateway
