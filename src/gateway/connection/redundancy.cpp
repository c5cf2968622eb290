#include "gateway/connection/redundancy.h"

namespace nimbara::gateway {
namespace {

// On a shorter link, a late message is more likely a pause of the client, which copies would
// worsen.
constexpr Duration min_round_trip = 20ms;
constexpr Duration max_loss_interval = 10s;  // Between the two losses that cause an offer.
constexpr Duration loss_retention = 60s;
constexpr Duration offer_interval = 30s;  // After a withdrawal.
// The copies must not hide a failed active connection from its client.
constexpr Duration max_client_silence = 1'500ms;
// Both connections share the client's link. If every round trip for saturation_duration is this
// much longer than before the offer, the copies exceed its bandwidth.
constexpr Duration max_queueing_delay = 200ms;
constexpr Duration saturation_duration = 500ms;

}  // namespace

// A retransmission takes another round trip, after the next message has revealed the loss.
void Redundancy::record_round_trip(Duration round_trip, Instant now) {
  check_saturation(round_trip, now);
  const Duration previous = std::exchange(previous_round_trip_, round_trip);
  if (previous < min_round_trip || round_trip < previous * 3 / 2 + min_loss_delay) return;
  const std::optional<Instant> previous_loss_time = std::exchange(loss_time_, now);
  if (key_ != 0 || !previous_loss_time || now - *previous_loss_time > max_loss_interval ||
      now < offer_time_ || context_.load.delays.is_overloaded() ||
      !channel_.can_afford_copies(now)) {
    return;
  }
  const std::uint64_t key =
      (context_.environment.draw_random_number() | 1U) * max_gateway_worker_count +
      context_.worker_index;
  if (!context_.redundancy_offers.try_emplace(key, this).second) return;
  key_ = key;
  base_round_trip_ = channel_.get_min_round_trip();
  proto::FromGateway message;
  message.mutable_redundancy_offer()->set_key(key_);
  channel_.send_message(message);
}

void Redundancy::check_saturation(Duration round_trip, Instant now) {
  if (key_ == 0 || round_trip <= base_round_trip_ + max_queueing_delay) {
    queue_start_time_ = Instant::max();
    return;
  }
  queue_start_time_ = std::min(queue_start_time_, now);
  if (now - queue_start_time_ >= saturation_duration) withdraw_offer();
}

bool Redundancy::accept_offer(PlayerChannel& redundant_channel) {
  return channel_.start_copies(redundant_channel);
}

void Redundancy::check_offer(Instant now) {
  if (key_ == 0 || !loss_time_) return;
  if (now - *loss_time_ > loss_retention ||
      now - channel_.get_receive_time() > max_client_silence || !channel_.can_afford_copies(now)) {
    withdraw_offer();
  }
}

void Redundancy::withdraw_offer() {
  if (key_ == 0) return;
  context_.redundancy_offers.erase(std::exchange(key_, 0));
  channel_.stop_copies();
  offer_time_ = channel_.get_receive_time() + offer_interval;
}

}  // namespace nimbara::gateway
