#include "gateway/connection/login_admission.h"

#include "core/recovery_term.h"
#include "game/actions/login.h"
#include "game/actions/users.h"
#include "gateway/connection/account_requests.h"
#include "gateway/connection/session_proof.h"
#include "protocol/codec/player_limits.h"

namespace nimbara::gateway {
namespace {

constexpr Duration queue_proof_lifetime = 120s;
// After it, the character's district counts as down. The login then keeps an entry that shard 0
// still has, and gets its position back once the proof is checked.
constexpr Duration proof_check_timeout = 1s;
// Between two comparisons of the pending request with the login's state.
constexpr Duration request_check_interval = 100ms;
constexpr Duration max_key_token_lifetime = std::chrono::days(365);  // Prevents an overflow.
// A healthy district has saved a logout by then.
constexpr Duration replacement_notice_delay = 2s;

}  // namespace

LoginAdmission::LoginAdmission(const GatewayContext& context, const TokenClaims& claims,
                               const proto::ToGateway::Hello& hello)
    : state_(hello.has_session() || claims.is_service ? State::lookup : State::requesting),
      account_(claims.account),
      priority_(claims.priority),
      is_privileged_(claims.is_privileged),
      may_use_reserved_slot_(claims.has_reserved_slot || claims.is_privileged),
      is_resumption_(hello.has_session()),
      requested_character_{hello.has_session() ? hello.session().character()
                           : claims.is_service ? 0
                                               : hello.character()} {
  if (claims.is_signed_by_key) {
    token_deadline_ = context.environment.get_time() +
                      std::min<Duration>(claims.expiry_time - context.environment.get_wall_time(),
                                         max_key_token_lifetime);
  }
  if (!hello.has_queue_proof() || state_ == State::lookup) return;
  unchecked_proof_ = hello.queue_proof();
  proof_check_deadline_ = context.environment.get_time() + proof_check_timeout;
}

std::string LoginAdmission::get_proof_subject() const {
  return fmt::format("{} {}", to_number(character_), account_);
}

bool LoginAdmission::has_authentic_proof(const GatewayContext& context) const {
  return unchecked_proof_ &&
         verify_queue_proof(*unchecked_proof_, get_proof_subject(),
                            context.environment.get_wall_time(), context.options.token_secret);
}

void LoginAdmission::check_queue_proof(const GatewayContext& context,
                                       const proto::UserState* user) {
  if (!unchecked_proof_) return;
  if (user != nullptr && has_authentic_proof(context) &&
      unchecked_proof_->arrival() > user->queue_arrival()) {
    queue_entry_.set_arrival(unchecked_proof_->arrival());
  }
  unchecked_proof_.reset();
  expire_request();
}

void LoginAdmission::write_status(const GatewayContext& context,
                                  proto::FromGateway::Heartbeat& heartbeat) const {
  if (state_ == State::requesting && approval_time_ &&
      context.environment.get_time() >= *approval_time_ + replacement_notice_delay) {
    heartbeat.set_awaited_character(conflict_.character());
  }
  if (!is_queued()) return;
  const bool is_position_known = !unchecked_proof_ || !has_authentic_proof(context);
  proto::QueueStatus& status = *heartbeat.mutable_queue();
  if (is_position_known) {
    status.set_position(queue_entry_.position());
    status.set_length(queue_entry_.length());
  }
  *status.mutable_proof() = sign_queue_proof(
      is_position_known ? queue_entry_.arrival() : unchecked_proof_->arrival(), get_proof_subject(),
      context.environment.get_wall_time() + queue_proof_lifetime, context.options.token_secret);
}

// As in SessionLogin::can_request_login, only an acknowledgement shows that the client has not
// abandoned this login for the conflicting one.
void LoginAdmission::send_request_if_due(GatewayContext& context, const PlayerChannel& channel,
                                         Instant now) {
  if (state_ == State::admitted || (state_ == State::lookup && character_ != ObjectId{}) ||
      now < request_time_ || !context.definition.is_installed() ||
      now - channel.get_receive_time() > GatewayTiming::liveness_timeout) {
    return;
  }
  request_time_ = now + (is_queued() ? get_queue_refresh_interval(0) : request_check_interval);
  proto::AccountRequest request;
  request.set_account(account_);
  request.set_is_privileged(is_privileged_);
  request.set_known_index(known_index_);
  if (is_resumption_ || (unchecked_proof_ && now < proof_check_deadline_)) {
    request.mutable_listing();
  } else if (state_ != State::lookup) {
    proto::AccountRequest::Admission& admission = *request.mutable_admission();
    admission.set_character(to_number(get_request_character()));
    admission.set_priority(priority_);
    admission.set_may_use_reserved_slot(may_use_reserved_slot_);
    admission.set_arrival(queue_entry_.arrival());
    if (spent_ticket_) admission.set_spent_ticket(*spent_ticket_);
    if (conflict_.character() != 0 && approval_time_ &&
        channel.get_acknowledged_byte_count() > conflict_byte_offset_) {
      *admission.mutable_replaced_slot() = conflict_;
    }
  }
  put_account_request(context, channel, std::move(request), now);
}

void LoginAdmission::send_cancellation(GatewayContext& context,
                                       const PlayerChannel& channel) const {
  context.accounts.remove_request(to_number(channel.get_connection()));
  if (state_ == State::lookup || !context.definition.is_installed() ||
      (state_ == State::admitted && !ticket_))
    return;
  proto::AccountRequest request;
  request.set_account(account_);
  request.mutable_admission()->set_character(to_number(get_request_character()));
  // The entry still names the former gateway. Otherwise the arrival could be another device's too.
  if (unchecked_proof_) request.mutable_admission()->set_arrival(unchecked_proof_->arrival());
  request.mutable_admission()->set_is_cancelled(true);
  context.accounts.send_cancellation(to_number(channel.get_connection()), std::move(request));
}

void LoginAdmission::record_approval(const PlayerChannel& channel, Instant now) {
  approval_time_ = now;
  conflict_byte_offset_ = channel.get_sent_byte_count();
}

void LoginAdmission::handle_reply(const proto::AccountReply& reply, PlayerChannel& channel,
                                  Instant now) {
  const proto::UserRow row = read_user_row(reply);
  if (state_ != State::admitted && (state_ != State::lookup || character_ == ObjectId{})) {
    characters_ = list_characters(reply);
    choose_character(row, channel);
  }
  if (const auto* character = find_row_character(row, character_);
      character != nullptr && row.version() > user_copy_.version()) {
    user_copy_ = make_user_copy(row, *character);
    *user_copy_.mutable_observation() = reply.observation();
  }
  if (channel.is_closed()) return;
  if (state_ == State::lookup || state_ == State::admitted) return;
  state_ = reply.has_queued() ? State::queued : State::requesting;
  if (reply.has_queued()) {
    // The reply to a request from before check_queue_proof has a later arrival and position.
    if (queue_entry_.arrival() != 0 && reply.queued().arrival() > queue_entry_.arrival()) return;
    queue_entry_.MergeFrom(reply.queued());  // An unknown position keeps the last known one.
    request_time_ = now + get_queue_refresh_interval(reply.queued().position());
  } else if (reply.has_conflict() && (reply.conflict().character() != conflict_.character() ||
                                      reply.conflict().ticket() != conflict_.ticket())) {
    conflict_ = reply.conflict();
    conflict_byte_offset_ = channel.get_sent_byte_count();
  } else if (reply.needs_no_slot() || ObjectId{reply.slot().character()} == character_) {
    state_ = State::admitted;
    ticket_ = reply.has_slot() ? std::optional(reply.slot().ticket()) : std::nullopt;
    observation_ = reply.observation();
  }
}

void LoginAdmission::check_directory_term(Term term) {
  const auto is_stale = [&](const proto::ObserveShard& observation) {
    return observation.term() != 0 && has_recovery_between(observation.term(), to_number(term));
  };
  if (is_stale(user_copy_.observation())) user_copy_.Clear();
  if (state_ == State::admitted && is_stale(observation_)) state_ = State::requesting;
}

void LoginAdmission::repeat_registration(const proto::AccountReply& reply) {
  known_index_ = reply.index();
  expire_request();
}

void LoginAdmission::choose_character(const proto::UserRow& row, PlayerChannel& channel) {
  const bool is_listed = std::ranges::count(characters_, requested_character_) > 0;
  if (state_ == State::lookup)
    return switch_character(is_listed ? requested_character_ : characters_.front());
  if (requested_character_ != ObjectId{} && !is_listed) {
    return channel.close_connection(
        CloseMessage::REASON_REFUSED,
        fmt::format("the user has no character {}", to_number(requested_character_)));
  }
  const ObjectId preferred_character = is_listed ? requested_character_ : characters_.back();
  std::erase_if(characters_, [&](ObjectId id) {
    const auto* character = find_row_character(row, id);
    return (is_listed && id != requested_character_) ||
           (character != nullptr && !is_playable(*character)) ||
           std::ranges::count(skipped_characters_, id) > 0;
  });
  if (characters_.empty()) {
    return channel.close_connection(
        CloseMessage::REASON_REFUSED,
        fmt::format("character {} is deleted", to_number(preferred_character)));
  }
  if (std::ranges::count(characters_, character_) == 0) switch_character(characters_.front());
}

void LoginAdmission::switch_character(ObjectId character) {
  if (std::exchange(character_, character) != ObjectId{}) expire_request();
  if (state_ != State::lookup) state_ = State::requesting;
  user_copy_.Clear();
  spent_ticket_.reset();
  approval_time_.reset();
}

// The character is deleted since the last reply, or is being erased.
void LoginAdmission::skip_deleted_character(PlayerChannel& channel) {
  skipped_characters_.push_back(character_);
  if (state_ != State::lookup) return choose_character({}, channel);
  channel.close_connection(CloseMessage::REASON_REFUSED,
                           fmt::format("character {} is deleted", to_number(character_)));
}

const proto::UserCopy* LoginAdmission::find_newer_copy(const Object& character) const {
  return game::is_newer_copy(character, user_copy_) ? &user_copy_ : nullptr;
}

bool LoginAdmission::check_ticket(const Object& character, const proto::PlayerLimits& limits) {
  if (state_ == State::admitted && game::is_logged_out(character) &&
      !game::is_ticket_usable(character, limits, ticket_)) {
    state_ = State::requesting;
    spent_ticket_ = character.data->input().ticket();
  }
  return state_ == State::admitted || state_ == State::lookup;
}

}  // namespace nimbara::gateway
