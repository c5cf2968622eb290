#include "gateway/connection/player_session.h"

#include "game/actions/users.h"
#include "game/transaction/objects.h"
#include "gateway/connection/access_control.h"
#include "gateway/connection/session_proof.h"
#include "protocol/codec/districts.h"
#include "protocol/codec/player_limits.h"

namespace nimbara::gateway {
namespace {

// A client whose downlink is stalled has switched gateways by then, if it can. Its own timeout
// is 5 s.
constexpr Duration logout_result_timeout = 4s;
// After it, a login no longer waits for the inventory of a lent character.
constexpr Duration lent_inventory_timeout = 2s;
// A new leader sends its first placement table within 2 s.
constexpr Duration table_timeout = 2500ms;

// The mirror's time is behind by the gateway's own backlog, which is no silence of the shard.
std::int64_t get_login_expiry_us(const FeedStatus& feed, Instant now) {
  const Duration backlog = now - feed.confirmed_time - 1ms * feed.silence_ms;
  return feed.world_time_us + to_microseconds(std::max(backlog, Duration{}) + replacement_lifetime);
}

}  // namespace

PlayerSession::PlayerSession(GatewayContext& context, PlayerChannel& channel,
                             LoginAdmission& admission, TokenClaims claims,
                             std::optional<proto::SessionProof> proof, std::uint32_t login_id,
                             const proto::ToGateway::Activate& activation, AdviceMode advice_mode)
    : context_(context),
      channel_(channel),
      admission_(admission),
      positions_(context.feeds.links, context.feeds.world, activation,
                 context.environment.get_time()),
      lookup_(context.feeds, positions_, activation),
      login_(context, channel, lookup_, std::move(claims), std::move(proof), login_id),
      inputs_(context, channel, lookup_, login_.get_claims()),
      frames_(context, channel, lookup_, positions_, login_.get_claims().is_service),
      advice_mode_(advice_mode) {
  channel.get_resume_point() = ResumePoint(activation);
  const std::optional<proto::SessionProof>& resumed = get_proof();
  if (!resumed) return;
  frames_.resume_session(activation);
  inputs_.mark_resumed();
  claim_character();
}

// It spares a resumption the lookup at shard 0. A new gateway learns of the districts only later.
void PlayerSession::claim_character() {
  const std::optional<proto::SessionProof>& proof = get_proof();
  if (!proof || proof->character() == 0 || !context_.feeds.links.has_districts() ||
      lookup_.get_id() != ObjectId{} || std::exchange(has_claimed_character_, true)) {
    return;
  }
  lookup_.set_id(ObjectId{proof->character()}, /*is_claimed=*/true);
}

void PlayerSession::refuse_login() {
  if (!get_proof()) refuse_for_capacity(channel_);
}

bool PlayerSession::is_waiting_for_slot() {
  const Object* character =
      admission_.is_queued() && !admission_.has_unchecked_proof() && !get_proof()
          ? lookup_.find_character()
          : nullptr;
  return character != nullptr && context_.feeds.world.has_controller_sections(*character) &&
         (admission_.find_newer_copy(*character) != nullptr || login_.check_access(*character));
}

void PlayerSession::handle_request(const proto::ToGateway& request, Instant now) {
  if (request.has_move()) {
    if (const auto error = inputs_.get_queue().add_move(request.move())) {
      channel_.close_connection(CloseMessage::REASON_PROTOCOL_ERROR, *error);
      return;
    }
  }
  if (request.has_inspect()) frames_.get_private_view().start_inspection(request.inspect());
  if (request.has_logout() && !login_.is_logging_out()) {
    login_.start_logout();
    result_deadline_ = now + logout_result_timeout;
  }
  if (request.logout().is_immediate() && !get_proof()) return cancel_login();
  if (request.logout().is_immediate() && find_controlled_character() != nullptr)
    forward_immediate_logout();
  if (request.has_action() && !login_.is_logging_out()) {
    if (const auto error = inputs_.get_queue().add_action(request.action())) {
      channel_.close_connection(CloseMessage::REASON_PROTOCOL_ERROR, *error);
      return;
    }
  }
  forward_inputs(now);
}

void PlayerSession::advance_session(Instant now) {
  if (now < get_advance_time()) return;
  claim_character();
  if (!get_proof() || lookup_.get_id() == ObjectId{}) {
    if (!get_proof())
      admission_.check_directory_term(context_.feeds.links.get_term(directory_shard));
    admission_.send_request_if_due(context_, channel_, now);
    if (admission_.get_character() == ObjectId{}) return;
    if (lookup_.get_id() != admission_.get_character())
      lookup_.set_id(admission_.get_character(), /*is_claimed=*/false);
  }
  lookup_.check_mirror(get_account());
  if (now >= start_time_ + lent_inventory_timeout) frames_.allow_incomplete_inventory();
  if (!get_proof()) advance_login(now);
  forward_inputs(now);
}

bool PlayerSession::try_complete_join(Instant now) {
  if (frames_.must_defer_subscription()) return false;
  advance_session(now);
  const Object* character = find_controlled_character();
  const std::optional<proto::SessionProof>& proof = get_proof();
  if (character == nullptr || !proof) return false;
  frames_.follow_character(*character);
  if (!frames_.can_start_view(now)) return false;
  frames_.set_welcome(renew_session_proof(*proof, character->id, login_.get_claims(),
                                          context_.options.token_secret),
                      inputs_.get_queue().get_max_pending_action_count());
  return true;
}

// The client never resends an action that had its result, so no later one could apply.
void PlayerSession::check_record_loss(Instant now) {
  if (!get_proof() || !lookup_.detect_record_loss(inputs_.get_queue().get_applied_sequence(), now))
    return;
  frames_.expire_after_record_loss();
}

void PlayerSession::handle_forced_recovery(ShardId shard, LogIndex surviving_index) {
  if (frames_.is_established() && (shard == get_shard() || frames_.is_showing_shard(shard)) &&
      LogIndex{channel_.get_resume_point().get_index(to_number(shard))} > surviving_index)
    frames_.expire_after_record_loss();
}

void PlayerSession::send_advice() {
  const Object* character = lookup_.find_character();
  if (character == nullptr) return;
  auto advice = context_.load.advisor.update_advice(*character, /*is_login=*/!get_proof(), advice_);
  if (!advice || advice_mode_ == AdviceMode::none) return;
  proto::FromGateway message;
  *message.mutable_advice() = *std::move(advice);
  channel_.send_message(message);
}

void PlayerSession::report_load(CellLoads& loads) const {
  if (!advice_.cell) return;
  CellLoad& load = loads[*advice_.cell];
  ++load.session_count;
  load.visible_object_count += frames_.count_visible_objects();
}

// After a restart of the city, logins arrive before the leader has divided it. Without the wait
// they would stay on random gateways, each of which would subscribe to the whole city.
bool PlayerSession::must_await_table(Instant now) const {
  return advice_mode_ == AdviceMode::redirect && context_.load.advisor.is_table_pending() &&
         now < start_time_ + table_timeout;
}

// Only before the login's first request, and before any cell is subscribed.
bool PlayerSession::try_redirect() {
  send_advice();
  if (advice_mode_ != AdviceMode::redirect) return false;
  advice_mode_ = AdviceMode::advice;
  if (advice_.addresses.empty() || advice_.addresses.front() == context_.options.advertised_address)
    return false;
  channel_.close_connection(CloseMessage::REASON_UNAVAILABLE,
                            "another gateway suits the character");
  return true;
}

// The login is a compare-and-set on login_epoch. After a lost race it names the new epoch.
void PlayerSession::advance_login(Instant now) {
  const Object* character = lookup_.find_character();
  if (character == nullptr) return;
  const proto::UserState user = game::get_controller_state(*character->data).user();
  const proto::UserCopy* newer_copy = admission_.find_newer_copy(*character);
  if (context_.feeds.world.has_controller_sections(*character))
    admission_.check_queue_proof(context_, &user);
  if (newer_copy == nullptr && game::is_deleted(user))
    return admission_.skip_deleted_character(channel_);
  if (!login_.check_refusal(user) || admission_.is_queued() || must_await_table(now) ||
      try_redirect())
    return;
  frames_.follow_character(*character);
  if (!frames_.has_subscribed() || !frames_.can_send_welcome(*character)) return;
  if (login_.try_complete_login(*character)) {
    channel_.record_login(character->data->input().login_epoch());
    // An earlier connection has logged in, and the events since then went there.
    if (!login_.has_written_request()) frames_.report_event_gap();
    return;
  }
  using enum InputForwarder::RequestType;
  const std::uint64_t login_epoch = character->data->input().login_epoch();
  if (newer_copy != nullptr) {
    if (inputs_.try_send_request(user_copy, login_epoch, now))
      inputs_.make_input_writer(0).add_input().set_user_copy(newer_copy->SerializeAsString());
    return;
  }
  if (!login_.check_access(*character)) return;
  if (admission_.needs_approval()) {
    if (login_.is_approved(user)) return admission_.record_approval(channel_, now);
    if (inputs_.try_send_request(trial_login, login_epoch, now))
      send_login(*character, /*is_trial=*/true);
  } else if (admission_.check_ticket(*character,
                                     context_.definition.get_message().player_limits()) &&
             login_.can_request_login(*character) &&
             inputs_.try_send_request(login, login_epoch, now)) {
    send_login(*character, /*is_trial=*/false);
  }
}

void PlayerSession::send_login(const Object& character, bool is_trial) {
  // The close cancels nothing, so the slot awaits the client's next login.
  if (admission_.needs_new_token(context_.environment.get_time())) {
    return channel_.close_connection(CloseMessage::REASON_TOKEN_REJECTED, expired_token_reason,
                                     /*is_token_invalid=*/true);
  }
  const std::uint64_t login_epoch = character.data->input().login_epoch();
  proto::Input::Login& login = *inputs_.make_input_writer(login_epoch).add_input().mutable_login();
  login_.write_request(character, login);
  login.set_expiry_world_time_us(get_login_expiry_us(context_.feeds.links.open_feed(get_shard()),
                                                     context_.environment.get_time()));
  login.set_is_trial(is_trial);
  if (const std::optional<std::uint64_t> ticket = admission_.get_ticket(); ticket && !is_trial) {
    login.set_ticket(*ticket);
    *login.mutable_ticket_observation() = admission_.get_observation();
  }
}

// Another gateway may have sent this login, so the cancellation does not depend on send_login.
void PlayerSession::cancel_login() {
  admission_.send_cancellation(context_, channel_);
  if (const Object* character = lookup_.find_character()) {
    if (login_.try_complete_login(*character)) {
      forward_immediate_logout();
    } else {
      context_.logouts.add_cancellation(*character, login_.get_next_nonce(*character),
                                        context_.environment.get_time());
    }
  } else {
    context_.logouts.start_lookup(channel_.get_connection(), get_account(),
                                  admission_.get_request_character(), login_.make_nonce_function(),
                                  context_.environment.get_time());
  }
  channel_.close_connection(CloseMessage::REASON_LOGGED_OUT, "the login is cancelled");
}

void PlayerSession::forward_inputs(Instant now) {
  const Object* character = find_controlled_character();
  const std::optional<proto::SessionProof>& proof = get_proof();
  if (character == nullptr || !proof) return;
  inputs_.forward_inputs(*character, proof->login_epoch(), now);
  // After the logout no gateway sends results, so the client must have read them all.
  if (login_.is_logging_out() && !inputs_.get_queue().has_actions() &&
      (!channel_.has_unread_results() || now >= result_deadline_) &&
      !frames_.get_private_view().has_unsent_results(*character) &&
      inputs_.try_send_request(InputForwarder::RequestType::logout, proof->login_epoch(), now)) {
    inputs_.make_input_writer(proof->login_epoch()).add_input().mutable_logout();
  }
}

const Object* PlayerSession::find_controlled_character() {
  const Object* character = login_.find_controlled_character();
  if (login_.is_denied_while_online()) forward_immediate_logout();
  return character;
}

// The connection is about to close, so the session can't await the logout itself.
void PlayerSession::forward_immediate_logout() {
  const std::optional<proto::SessionProof>& proof = get_proof();
  if (!proof || std::exchange(has_forwarded_immediate_logout_, true)) return;
  context_.logouts.add_logout(get_character(), proof->login_epoch(),
                              context_.environment.get_time());
}

}  // namespace nimbara::gateway
