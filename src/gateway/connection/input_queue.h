// The inputs of one session, from their receipt until the feed shows their effect.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "core/request_tracker.h"
#include "gateway/connection/action_quota.h"
#include "gateway/connection/gateway_options.h"
#include "objects/object.h"
#include "protocol/client.pb.h"
#include "protocol/peer.pb.h"

namespace nimbara::gateway {

inline constexpr std::size_t max_action_byte_count = 16'384;

// For a session's oldest unapplied input. A node keeps an input until it can apply it, and a new
// leader, map or shard or a DroppedInputs causes a resend at once. The timeouts are only a
// fallback.
inline constexpr RequestPolicy input_request_policy{
    .credit_count = 1, .initial_timeout = 250ms, .max_timeout = 1s};

// Appends the inputs of one login to a batch.
struct InputWriter {
  proto::Inputs& batch;
  ObjectId character{};
  std::uint64_t login_epoch = 0;

  [[nodiscard]] proto::Input& add_input() const;
};

// A move above the rate limit waits, or is replaced by a later one. An action above it is refused.
// The log must save that result too, so refusals have a rate limit of their own, above which the
// actions of the window wait.
class InputQueue {
 public:
  InputQueue(const GatewayLimits& limits, bool is_privileged, std::shared_ptr<ActionQuota> quota,
             Instant now);

  // Both return the cause if the input violates the protocol.
  [[nodiscard]] std::optional<std::string> add_move(const proto::ToGateway::Move& move);
  [[nodiscard]] std::optional<std::string> add_action(const proto::ToGateway::Action& action);
  // The client refuses further actions itself.
  [[nodiscard]] std::uint64_t get_max_pending_action_count() const;
  [[nodiscard]] bool has_report() const { return move_.has_position(); }
  [[nodiscard]] bool has_actions() const { return !actions_.empty(); }
  // Returns the highest action sequence that the feed or the client has reported as applied.
  [[nodiscard]] std::uint64_t get_applied_sequence() const {
    return std::max(max_applied_sequence_, acknowledged_sequence_);
  }

  void set_move_interval(Duration interval) { move_interval_ = interval; }
  // Forgets the actions that `character` has applied, and appends the inputs that are due.
  void forward_inputs(const Object& character, Instant now, const InputWriter& writer);
  // Makes every forwarded input due again.
  void expire_inputs();

 private:
  enum class ActionState : std::uint8_t { awaiting_quota, due, sent };
  struct PendingAction {
    std::string action;
    ActionState state = ActionState::awaiting_quota;
    bool is_rate_limited = false;
    Instant first_send_time;
  };

  [[nodiscard]] std::optional<std::string> queue_action(std::uint64_t sequence,
                                                        const std::string& action);
  // Makes all sent actions due if the one with `sequence` has timed out.
  void check_oldest_action(std::uint64_t sequence, Instant now);
  void expire_actions();
  void forward_move(const Object& character, Instant now, const InputWriter& writer);

  bool is_privileged_;
  double rate_factor_;
  RateLimiter move_limiter_;
  std::shared_ptr<ActionQuota> quota_;
  Duration move_interval_{};
  proto::Input::Move move_;                      // The latest; its sequence is 0 before the first.
  std::optional<Instant> move_repetition_time_;  // Absent until move_ is sent.
  std::map<std::uint64_t, PendingAction> actions_;  // By sequence.
  // Actions apply in order, so only the oldest has a timeout. max_action_window limits the rest.
  RequestTracker<std::uint64_t> action_requests_;
  std::uint64_t oldest_sequence_ = 0;
  std::optional<Instant> oldest_action_time_;  // Since when that action is the oldest.
  Instant timeout_start_time_;
  std::uint64_t acknowledged_sequence_ = 0;
  std::uint64_t max_applied_sequence_ = 0;
};

}  // namespace nimbara::gateway
