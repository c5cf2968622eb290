#include "gateway/connection/input_forwarder.h"

namespace nimbara::gateway {

InputForwarder::InputForwarder(GatewayContext& context, const PlayerChannel& channel,
                               const CharacterLookup& lookup, const TokenClaims& claims)
    : context_(context),
      channel_(channel),
      lookup_(lookup),
      queue_(context.options.limits, claims.is_privileged,
             context.shared_limits.action_quotas.acquire_quota(claims.account, claims.is_privileged,
                                                               context.options.limits,
                                                               context.environment.get_time()),
             context.environment.get_time()),
      requests_(input_request_policy, context.environment.get_time().time_since_epoch().count()) {}

InputWriter InputForwarder::make_input_writer(std::uint64_t login_epoch) {
  return {context_.feeds.links.get_inputs(lookup_.get_shard()), lookup_.get_id(), login_epoch};
}

void InputForwarder::forward_inputs(const Object& character, std::uint64_t login_epoch,
                                    Instant now) {
  constexpr Duration max_check_delay = 150ms;
  constexpr Duration max_report_delay = 1s;
  const GatewayTiming& timing = context_.feeds.links.get_timing();
  // The moves that a stall of this gateway has delayed count like those of a resumption. The calls
  // continue while only the client is silent.
  if (now > std::exchange(stall_time_, now + timing.resend_check_interval + max_check_delay))
    mark_resumed();
  if (!is_client_live(now)) return;
  const InputWriter writer = make_input_writer(login_epoch);
  queue_.set_move_interval(timing.input_resend_interval);
  queue_.forward_inputs(character, now, writer);
  resend_check_time_ = now + timing.resend_check_interval;
  // The excuse at the start of an interruption arrives together with the moves that it delays.
  const bool is_interrupted = context_.feeds.links.get_feed(lookup_.get_shard()).is_interrupted;
  if (std::exchange(is_feed_interrupted_, is_interrupted) != is_interrupted) mark_resumed();
  if (std::exchange(is_resumed_, false)) excuse_end_time_ = now + max_report_delay;
  // Only a pose report can be a violation.
  const bool needs_excuse = now < excuse_end_time_ && queue_.has_report();
  if (needs_excuse) excuse_end_time_ = Instant::min();
  if (now >= keep_alive_time_ || needs_excuse) {
    // The one after expire_requests also makes the resent move urgent.
    if (!needs_excuse && keep_alive_time_ != Instant::min())
      context_.feeds.links.record_periodic_input(lookup_.get_shard());
    keep_alive_time_ = now + GatewayTiming::keep_alive_interval;
    writer.add_input().mutable_keep_alive()->set_is_resumption(needs_excuse);
  }
}

bool InputForwarder::try_send_request(RequestType type, std::uint64_t login_epoch, Instant now) {
  if (!is_client_live(now)) return false;
  const RequestKey key{type, login_epoch};
  if (key != request_key_) requests_.remove_request(std::exchange(request_key_, key));
  requests_.add_request(key);
  return !requests_.take_due_requests(now).empty();
}

void InputForwarder::expire_requests() {
  requests_.restart_destination();
  resend_check_time_ = Instant::min();
  keep_alive_time_ = Instant::min();  // A leader keeps an imported character until its first input.
  queue_.expire_inputs();
}

bool InputForwarder::is_client_live(Instant now) const {
  return now - channel_.get_receive_time() <= GatewayTiming::liveness_timeout;
}

}  // namespace nimbara::gateway
