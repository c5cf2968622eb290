#include "gateway/connection/input_queue.h"

#include <fmt/core.h>

#include "core/limits.h"
#include "protocol/codec/conversions.h"
#include "protocol/codec/packed_moves.h"
#include "protocol/codec/posture.h"

namespace nimbara::gateway {

proto::Input& InputWriter::add_input() const {
  proto::Input& input = *batch.add_inputs();
  input.set_character(to_number(character));
  input.set_login_epoch(login_epoch);
  return input;
}

InputQueue::InputQueue(const GatewayLimits& limits, bool is_privileged,
                       std::shared_ptr<ActionQuota> quota, Instant now)
    : is_privileged_(is_privileged),
      rate_factor_(is_privileged ? limits.privileged_rate_factor : 1),
      move_limiter_(limits.moves_per_second * rate_factor_, limits.moves_per_second * rate_factor_,
                    now),
      quota_(std::move(quota)),
      action_requests_(input_request_policy, now.time_since_epoch().count()) {}

std::uint64_t InputQueue::get_max_pending_action_count() const {
  return static_cast<std::uint64_t>(max_pending_action_count * rate_factor_);
}

std::optional<std::string> InputQueue::add_move(const proto::ToGateway::Move& move) {
  if (const std::size_t byte_count = move.posture().animation_state().size();
      byte_count > max_animation_state_byte_count) {
    return fmt::format("the animation_state of move {} has {} bytes; the limit is {}",
                       move.sequence(), byte_count, max_animation_state_byte_count);
  }
  if (move.sequence() <= move_.sequence()) return std::nullopt;
  move_.set_sequence(move.sequence());
  // The conversion drops unknown fields, so the size of an input is bounded.
  *move_.mutable_velocity_mm_per_s() = to_proto(from_proto(move.velocity_mm_per_s()));
  move_.set_heading(move.keeps_heading() ? unchanged_heading : move.heading() % unchanged_heading);
  move_.clear_position();
  if (move.has_position()) *move_.mutable_position() = to_proto(from_proto(move.position()));
  move_.set_instance(move.instance());
  move_.clear_reposition_count();
  if (move.has_reposition_count()) move_.set_reposition_count(move.reposition_count());
  move_.set_jump_sequence(std::min(move.jump_sequence(), move.sequence()));
  // Later moves repeat it, because one of them may supersede this one before it is saved.
  if (move.has_posture()) *move_.mutable_posture() = to_proto(from_proto(move.posture()));
  move_repetition_time_.reset();
  return std::nullopt;
}

std::optional<std::string> InputQueue::add_action(const proto::ToGateway::Action& action) {
  acknowledged_sequence_ = std::max(acknowledged_sequence_, action.acknowledged_sequence());
  actions_.erase(actions_.begin(), actions_.upper_bound(acknowledged_sequence_));
  if (actions_.empty()) oldest_action_time_.reset();
  std::uint64_t sequence = action.sequence();
  std::optional<std::string> error = queue_action(sequence, action.action());
  for (const std::string& later_action : action.later_actions()) {
    if (!error) error = queue_action(++sequence, later_action);
  }
  return error;
}

std::optional<std::string> InputQueue::queue_action(std::uint64_t sequence,
                                                    const std::string& action) {
  if (action.size() > max_action_byte_count) {
    return fmt::format("action {} has {} bytes; the limit is {}", sequence, action.size(),
                       max_action_byte_count);
  }
  if (sequence <= acknowledged_sequence_) return std::nullopt;
  if (sequence - acknowledged_sequence_ > max_action_window) {
    return fmt::format("action {} is more than {} above acknowledged_sequence {}", sequence,
                       max_action_window, acknowledged_sequence_);
  }
  actions_.try_emplace(sequence, PendingAction{action});
  return std::nullopt;
}

void InputQueue::forward_inputs(const Object& character, Instant now, const InputWriter& writer) {
  forward_move(character, now, writer);
  if (actions_.empty()) return;
  const std::uint64_t applied_sequence = character.data->input().last_action_sequence();
  max_applied_sequence_ = std::max(max_applied_sequence_, applied_sequence);
  actions_.erase(actions_.begin(), actions_.upper_bound(applied_sequence));
  if (actions_.empty()) return;
  check_oldest_action(actions_.begin()->first, now);
  std::uint64_t expected_sequence = applied_sequence + 1;
  const std::scoped_lock lock(quota_->mutex);
  for (auto& [sequence, pending] : actions_) {
    if (sequence != expected_sequence++) break;  // An action after a gap can't apply.
    if (pending.state == ActionState::sent) continue;
    if (pending.state == ActionState::awaiting_quota) {
      pending.is_rate_limited = !quota_->action_limiter.has_capacity(now);
      RateLimiter& limiter =
          pending.is_rate_limited ? quota_->refusal_limiter : quota_->action_limiter;
      if (!limiter.try_consume_unit(now)) continue;
      pending.first_send_time = now;
    }
    pending.state = ActionState::sent;
    proto::Input::Action& action = *writer.add_input().mutable_action();
    action.set_sequence(sequence);
    action.set_acknowledged_sequence(std::min(acknowledged_sequence_, applied_sequence));
    if (!pending.is_rate_limited) action.set_action(pending.action);
    action.set_is_rate_limited(pending.is_rate_limited);
    action.set_is_privileged(is_privileged_);
    action.set_age_ms(
        static_cast<std::uint32_t>(std::min<Duration>(now - pending.first_send_time, 1h) / 1ms));
  }
}

void InputQueue::expire_inputs() {
  if (move_repetition_time_) move_repetition_time_ = Instant::min();
  action_requests_.restart_destination();
  expire_actions();
}

void InputQueue::check_oldest_action(std::uint64_t sequence, Instant now) {
  if (sequence != oldest_sequence_) {
    action_requests_.remove_request(std::exchange(oldest_sequence_, sequence));
    // An overloaded owner applies a backlog at intervals, which must not count as timeouts.
    const Duration interval = now - std::exchange(oldest_action_time_, now).value_or(now);
    timeout_start_time_ = now + std::min(interval, input_request_policy.max_timeout);
  }
  if (now < timeout_start_time_) return;
  action_requests_.add_request(sequence);
  for (const auto& request : action_requests_.take_due_requests(now)) {
    if (request.timeout_count > 0) expire_actions();
  }
}

void InputQueue::expire_actions() {
  for (auto& [sequence, pending] : actions_) {
    if (pending.state == ActionState::sent) pending.state = ActionState::due;
  }
}

// A saved move is still repeated while it has a velocity, because its owner times it out.
void InputQueue::forward_move(const Object& character, Instant now, const InputWriter& writer) {
  const Vector3 velocity = move_.has_position() ? Vector3{} : from_proto(move_.velocity_mm_per_s());
  const bool is_obsolete =
      move_.sequence() < character.last_move_sequence ||
      (move_.sequence() == character.last_move_sequence && velocity == Vector3{});
  if (is_obsolete) return;
  // Only the first transmission counts against the rate limit.
  if (move_repetition_time_ ? now < *move_repetition_time_ : !move_limiter_.try_consume_unit(now))
    return;
  move_repetition_time_ = now + move_interval_;
  if (move_.jump_sequence() <= character.last_move_sequence) move_.clear_jump_sequence();
  append_packed_move(writer.character, writer.login_epoch, move_, *writer.batch.mutable_moves());
}

}  // namespace nimbara::gateway
