#include "gateway/session/player_session.h"

#include "gateway/session/access_control.h"
#include "protocol/accounts.h"
#include "protocol/districts.h"

namespace nimbara::gateway {
namespace {

constexpr Duration keep_alive_interval = 5s;
// Each input of the client causes a check too, so a client that moves at 20 Hz needs no other.
constexpr Duration resend_check_interval = 60ms;
// Nothing is sent to the log for a client that has been silent for longer: it may have left this
// gateway, and a repeated login would then replace its new session.
constexpr Duration liveness_timeout = 2s;

bool has_content(const proto::Frame& frame) {
  return !frame.rows().empty() || !frame.records().empty() || !frame.vacated_handles().empty() ||
         frame.has_welcome() || frame.has_own_pose() || !frame.results().empty() ||
         frame.has_definition() || frame.has_private_change() || frame.has_inspection_change() ||
         !frame.events().empty() || frame.has_event_gap();
}

}  // namespace

PlayerSession::PlayerSession(GatewayContext& context, PlayerChannel& channel, TokenClaims claims,
                             std::optional<proto::SessionProof> proof,
                             const proto::ToGateway::Activate& activation, AdviceMode advice_mode)
    : context_(context),
      channel_(channel),
      claims_(std::move(claims)),
      proof_(std::move(proof)),
      positions_(context.links, context.world.get_mirror(), activation,
                 context.environment.get_time()),
      minimum_tick_(Tick{activation.character_tick()}),
      advice_mode_(advice_mode),
      login_nonce_(context.environment.draw_random_number() | 1U),
      character_topic_(context.world.get_mirror()),
      inputs_(context.options.limits, claims_.is_privileged,
              context.action_quotas.acquire_quota(claims_.account, claims_.is_privileged,
                                                  context.options.limits,
                                                  context.environment.get_time()),
              context.environment.get_time()),
      subscription_(context.world.get_mirror(), context.links, context.policy,
                    context.options.limits.max_topic_count),
      view_(context.world),
      private_view_(context.world),
      event_view_(context.events, context.trails, context.environment.get_time()),
      spectator_(context.world) {
  if (proof_) event_view_.resume_after(activation);
  if (activation.has_shard()) likely_shard_ = ShardId{activation.shard()};
  if (!proof_ || proof_->character() == 0 || !context.links.has_districts()) return;
  is_character_claimed_ = true;
  set_character(ObjectId{proof_->character()});
}

ShardId PlayerSession::get_shard() const {
  return needs_character() ? directory_shard
                           : context_.world.get_mirror().get_holder_shard(character_);
}

void PlayerSession::set_character(ObjectId character) {
  if (character_ != ObjectId{} || character == ObjectId{}) return;
  character_ = character;
  view_phase_ = to_number(character);
  character_topic_.replace_topics({{.holder = character}}, likely_shard_);
  request_time_ = Instant::min();
}

void PlayerSession::handle_request(const proto::ToGateway& request, Instant now) {
  if (request.has_move()) inputs_.add_move(request.move());
  if (request.has_inspect()) private_view_.start_inspection(request.inspect());
  is_logging_out_ |= request.has_logout();
  if (request.has_action()) {
    if (const auto error = inputs_.add_action(request.action())) {
      channel_.close_connection(CloseMessage::REASON_PROTOCOL_ERROR, *error);
      return;
    }
  }
  if (const Object* character = find_controlled_character()) forward_inputs(*character, now);
}

void PlayerSession::advance_session(Instant now) {
  if (is_established_ && now < resend_check_time_) return;
  if (character_ == ObjectId{}) {
    if (!context_.definition || !try_send_request(now)) return;
    proto::ToReplica message;
    message.mutable_account_request()->set_account(claims_.account);
    context_.links.open_feed(directory_shard).link.send(message);
    return;
  }
  if (!is_character_mirrored_) check_mirrored_character();
  if (!proof_) advance_login(now);
  const Object* character = find_controlled_character();
  if (character != nullptr) forward_inputs(*character, now);
}

bool PlayerSession::try_complete_join(Instant now) {
  advance_session(now);
  const Object* character = find_controlled_character();
  if (character == nullptr) return false;
  follow_character(*character);
  return subscription_.is_ready() && positions_.can_start_view(subscription_.get_shards(), now);
}

void PlayerSession::send_advice(Instant now) {
  const Object* character = find_mirrored_character();
  if (character == nullptr || advice_mode_ == AdviceMode::none) return;
  if (auto advice = context_.advisor.update_advice(*character, advice_)) {
    proto::FromGateway message;
    *message.mutable_advice() = *std::move(advice);
    channel_.send_message(message, now);
  }
}

void PlayerSession::expire_requests() {
  request_time_ = Instant::min();
  resend_check_time_ = Instant::min();
  keep_alive_time_ = Instant::min();  // A leader keeps an imported character until its first input.
  inputs_.expire_inputs();
}

void PlayerSession::prepare_round() {
  round_character_ = find_controlled_character();
  if (round_character_ == nullptr || !context_.definition) return;
  follow_character(*round_character_);
  if (const auto& time = event_view_.get_awaited_time()) request_trail(*time);
  if (auto cells = subscription_.take_view_cells()) view_.replace_cells(std::move(*cells));
  private_view_.follow_inspection(*round_character_, context_.definition->interaction_radius_m(),
                                  context_.terrain);
}

void PlayerSession::publish_round(const std::optional<Round>& round, FrameWorker& worker,
                                  Instant now) {
  view_.read_changes(worker.workspace);
  event_view_.start_round(now);
  if (round_character_ == nullptr) return;
  if (!is_established_) {
    if (!context_.world.has_private_state(*round_character_)) return;
    is_established_ = true;
    constexpr LayerPlan all_work{true, true, true};
    send_frame({.is_first_frame = true, .fine = all_work, .coarse = all_work}, *round_character_,
               worker, now);
  } else if (round) {
    if (const auto plan = plan_frame(*round, *round_character_, now)) {
      send_frame(*plan, *round_character_, worker, now);
    }
  }
}

const Object* PlayerSession::find_controlled_character() {
  if (verified_data_ != nullptr &&
      verified_definition_change_count_ == context_.definition_change_count) {
    const Object& object = context_.world.get_store().get_elements()[verified_index_];
    if (object.id == character_ && object.data == verified_data_) return &object;
  }
  const Object* character = proof_ ? find_mirrored_character() : nullptr;
  if (character == nullptr) return nullptr;
  if (!context_.world.has_private_state(*character))
    return verified_data_ != nullptr ? character : nullptr;
  if (!check_access(*character)) return nullptr;
  const proto::InputState& input = character->data->input();
  if (input.login_epoch() == proof_->login_epoch() && input.login_nonce() != 0 &&
      input.login_nonce() == proof_->login_nonce()) {
    verified_index_ = context_.world.get_store().get_index(*character);
    verified_data_ = character->data;
    verified_definition_change_count_ = context_.definition_change_count;
    return character;
  }
  end_session(input);
  return nullptr;
}

const Object* PlayerSession::find_mirrored_character() const {
  return is_character_mirrored_ ? context_.world.get_store().find(character_) : nullptr;
}

void PlayerSession::check_mirrored_character() {
  const Object* character = context_.world.get_store().find(character_);
  if (character == nullptr || !character_topic_.is_ready() || !positions_.is_reached(get_shard()))
    return;
  if (std::exchange(is_character_claimed_, false) &&
      character->data->unique_key() != make_account_key(claims_.account)) {
    character_ = {};
    character_topic_.replace_topics({});
    return;
  }
  // With one shard the position implies the tick.
  is_character_mirrored_ = character->tick >= minimum_tick_;
}

InputWriter PlayerSession::make_input_writer(std::uint64_t login_epoch) {
  return {*context_.links.get_feeds().at(get_shard()).input_message.mutable_inputs(), character_,
          login_epoch};
}

bool PlayerSession::check_access(const Object& character) {
  const std::optional<Denial> denial =
      find_denial(character, claims_, proof_ ? proof_->login_epoch() : 0,
                  context_.is_allowlist_required, context_.environment.get_wall_time());
  if (denial) channel_.close_connection(denial->reason, denial->detail);
  return !denial;
}

void PlayerSession::end_session(const proto::InputState& input) {
  if (!proof_ || input.login_epoch() <= proof_->login_epoch()) {
    channel_.close_connection(CloseMessage::REASON_TOKEN_REJECTED,
                              "the session proof matches no login of the account");
  } else if (input.login_nonce() != 0) {
    channel_.close_connection(CloseMessage::REASON_REPLACED,
                              "a later login of the account controls the character");
  } else if (is_logging_out_) {
    channel_.close_connection(CloseMessage::REASON_LOGGED_OUT, "the logout is saved");
  } else {
    channel_.close_connection(CloseMessage::REASON_EXPIRED, "the character is logged out");
  }
}

bool PlayerSession::is_client_live(Instant now) const {
  return now - channel_.get_receive_time() <= liveness_timeout;
}

bool PlayerSession::try_send_request(Instant now) {
  if (now < request_time_ || !is_client_live(now)) return false;
  request_time_ = now + input_resend_interval;
  return true;
}

// Only before the login's first request, and before any cell is subscribed.
bool PlayerSession::try_redirect(Instant now) {
  send_advice(now);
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
  const Object* character = find_mirrored_character();
  if (character == nullptr || try_redirect(now)) return;
  follow_character(*character);
  if (!context_.world.has_private_state(*character)) return;
  const proto::InputState& input = character->data->input();
  if (input.login_nonce() == login_nonce_) {
    proof_.emplace();
    proof_->set_login_epoch(input.login_epoch());
    proof_->set_login_nonce(login_nonce_);
    if (context_.links.has_districts()) proof_->set_character(to_number(character_));
  } else if (check_access(*character) && try_send_request(now)) {
    proto::Input::Login& login =
        *make_input_writer(input.login_epoch()).add_input().mutable_login();
    login.set_nonce(login_nonce_);
    login.set_is_service(claims_.is_service);
  }
}

void PlayerSession::forward_inputs(const Object& character, Instant now) {
  if (!proof_ || !is_client_live(now)) return;
  const InputWriter writer = make_input_writer(proof_->login_epoch());
  inputs_.forward_inputs(character, now, writer);
  resend_check_time_ = now + resend_check_interval;
  if (now >= keep_alive_time_) {
    keep_alive_time_ = now + keep_alive_interval;
    writer.add_input().mutable_keep_alive();
  }
  // The logout follows the results of all actions.
  if (is_logging_out_ && !inputs_.has_actions() && !private_view_.has_unsent_results(character) &&
      try_send_request(now)) {
    writer.add_input().mutable_logout();
  }
}

void PlayerSession::follow_character(const Object& character) {
  const Object& viewpoint = claims_.is_service ? spectator_.follow_target(character) : character;
  viewpoint_ = &viewpoint;
  const GroupTable& groups = context_.world.get_groups();
  const GroupTable::GroupNumber number =
      groups.find_group_number(context_.world.get_store().get_index(viewpoint));
  subscription_.follow_character(
      viewpoint, context_.world.get_mirror().get_holder_shard(viewpoint.id),
      number == GroupTable::no_group ? std::span<const ObjectId>() : groups.get_group(number).ids);
  if (subscription_.is_refused()) {
    channel_.close_connection(CloseMessage::REASON_UNAVAILABLE,
                              "the views of this gateway's players cover too many cells");
  }
}

void PlayerSession::request_trail(SaveTime time) {
  const MergedStore& store = context_.world.get_mirror().get_merged_store();
  const std::optional<ShardId> shard = store.get_source(store.get_store().get_index(*viewpoint_));
  if (!shard) return;
  context_.send_trail_request(
      context_.trails.request_trail(viewpoint_->id, *shard, time, context_.environment.get_time()));
}

std::optional<FramePlan> PlayerSession::plan_frame(const Round& round, const Object& character,
                                                   Instant now) {
  const bool is_congested = channel_.is_congested();
  if (!is_congested && channel_.has_bandwidth(now)) {
    return make_frame_plan(context_.policy, round, view_phase_);
  }
  // The outer tiers are postponed and not skipped, so that no layer starves.
  view_phase_ -= round.new_slot_count;
  if (is_congested && !private_view_.has_unsent_results(character)) return std::nullopt;
  return FramePlan{.slot = round.slot, .has_near_set = !is_congested, .is_throttled = true};
}

void PlayerSession::send_frame(const FramePlan& plan, const Object& character, FrameWorker& worker,
                               Instant now) {
  proto::Frame& frame = *worker.message.mutable_frame();
  frame.Clear();
  if (plan.is_first_frame) write_welcome(character, *frame.mutable_welcome());
  if (std::exchange(sent_definition_change_count_, context_.definition_change_count) !=
          context_.definition_change_count &&
      !plan.is_first_frame && context_.definition) {
    *frame.mutable_definition() = *context_.definition;
  }
  worker.selector.select_objects(view_, *viewpoint_, plan);
  positions_.withhold_objects(character.id, view_, now);
  view_.write_frame(worker.workspace, frame);
  private_view_.write_character(character, plan.is_throttled, frame);
  if (!plan.is_throttled) private_view_.write_inspection(frame);
  if (context_.world.has_private_state(character)) {
    event_view_.write_events(character, *viewpoint_, subscription_.get_shards(), frame);
  }
  const ShardId shard = get_shard();
  const std::uint32_t rate =
      context_.scheduler.get_clock_rate_permille(shard, character.pose.position);
  if (std::exchange(sent_clock_rate_permille_, rate) == rate && !has_content(frame) &&
      !event_view_.are_positions_due(now)) {
    return;
  }
  event_view_.write_positions(frame);
  positions_.write_positions(subscription_.get_shards(), frame);
  frame.set_shard(to_number(shard));
  frame.set_slot(to_number(context_.scheduler.get_slot()));
  frame.set_clock_rate_permille(rate);
  frame.set_log_silence_ms(context_.links.find_feed(shard)->monitor.get_silence_ms());
  frame.set_is_slow(context_.overload.is_overloaded());
  frame.set_session_count(context_.session_count);
  channel_.send_message(worker.message, now);
}

void PlayerSession::write_welcome(const Object& character, proto::Frame::Welcome& welcome) const {
  if (!proof_ || !context_.definition) return;
  welcome.set_character(to_number(character.id));
  *welcome.mutable_session() = *proof_;
  welcome.set_last_move_sequence(character.last_move_sequence);
  welcome.set_last_action_sequence(character.data->input().last_action_sequence());
  welcome.set_max_pending_action_count(inputs_.get_max_pending_action_count());
  *welcome.mutable_definition() = *context_.definition;
}

}  // namespace nimbara::gateway
