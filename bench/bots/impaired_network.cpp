#include "bench/bots/impaired_network.h"

namespace nimbara::bench {
namespace {

// A sender detects a loss when a later message is acknowledged; messages are about a tick apart.
constexpr double loss_detection_delay_ms = 50;
constexpr double reorder_delay_ms = 10;

double get_retransmission_delay_ms(const NetworkProfile& profile) {
  return profile.round_trip_ms + loss_detection_delay_ms * profile.loss_burst_length;
}

}  // namespace

Impairment compute_impairment(const NetworkProfile& profile) {
  double delay_ms = (profile.round_trip_ms + profile.jitter_ms) / 2;
  if (profile.loss_percent > 0) delay_ms += get_retransmission_delay_ms(profile);
  if (profile.reorder_percent > 0) delay_ms += reorder_delay_ms;
  const double delay_s = delay_ms / 1'000 + profile.outage_duration_s;
  Impairment impairment{from_seconds(delay_s + profile.send_batch_interval_ms / 1'000),
                        from_seconds(delay_s + profile.read_pause_duration_s)};
  const auto [lower_limit, higher_limit] =
      std::minmax(profile.downlink_limit_bytes_per_s, profile.read_limit_bytes_per_s);
  impairment.downlink_limit_bytes_per_s = std::ceil(lower_limit > 0 ? lower_limit : higher_limit);
  if (profile.impairment_end_s) impairment.duration = from_seconds(*profile.impairment_end_s);
  return impairment;
}

ImpairedNetwork::ImpairedNetwork(Environment& environment, const Workload& workload,
                                 const NetworkProfile& profile, const RandomStream& random)
    : environment_(environment),
      workload_(workload),
      profile_(profile),
      random_(random),
      phase_fraction_(random_.draw_uniform({0, 1})) {}

bool ImpairedNetwork::is_impairing() const {
  const double time_s = workload_.to_scenario_time(environment_.get_time());
  return time_s >= 0 && time_s < profile_.impairment_end_s.value_or(never_s);
}

void ImpairedNetwork::queue_incoming(Event event) {
  event.due_time = draw_due_time(0);
  incoming_.push_back(std::move(event));
}

void ImpairedNetwork::deliver_incoming(Player& player) {
  player.set_duplication(is_impairing() ? profile_.duplicate_input_percent / 100 : 0,
                         profile_.duplicate_delay_ms, random_);
  while (!incoming_.empty() && incoming_.front().due_time <= get_time()) {
    const Event event = std::move(incoming_.front());
    incoming_.pop_front();
    switch (event.type) {
      case Event::Type::connect:
        player.handle_connect(event.connection, {});
        break;
      case Event::Type::message:
        player.handle_message(event.connection, event.message);
        break;
      case Event::Type::disconnect:
        player.handle_disconnect(event.connection);
        break;
    }
  }
}

Instant ImpairedNetwork::send_outgoing() {
  for (; !outgoing_.empty() && outgoing_.front().due_time <= get_time(); outgoing_.pop_front()) {
    Event& event = outgoing_.front();
    if (event.type == Event::Type::message) {
      environment_.send(event.connection, std::move(event.message));
    } else {
      environment_.close(event.connection);
    }
  }
  return std::min(incoming_.empty() ? Instant::max() : incoming_.front().due_time,
                  outgoing_.empty() ? Instant::max() : outgoing_.front().due_time);
}

void ImpairedNetwork::send(ConnectionId connection, std::string message) {
  outgoing_.push_back({Event::Type::message, connection, std::move(message),
                       draw_due_time(profile_.send_batch_interval_ms / 1'000)});
}

void ImpairedNetwork::close(ConnectionId connection) {
  outgoing_.push_back({Event::Type::disconnect, connection, {}, draw_due_time(0)});
}

Instant ImpairedNetwork::draw_due_time(double batch_interval_s) {
  const Instant now = get_time();
  if (!is_impairing()) return now;
  double time_s = workload_.to_scenario_time(now);
  const auto get_period_offset_s = [&](double period_s) {
    return std::fmod(time_s + phase_fraction_ * period_s, period_s);
  };
  if (batch_interval_s > 0) time_s += batch_interval_s - get_period_offset_s(batch_interval_s);
  if (profile_.outage_period_s > 0) {
    time_s +=
        std::max(0.0, profile_.outage_duration_s - get_period_offset_s(profile_.outage_period_s));
  }
  double delay_ms = (profile_.round_trip_ms + random_.draw_uniform({0, profile_.jitter_ms})) / 2;
  if (random_.draw_boolean(profile_.loss_percent / 100 / profile_.loss_burst_length)) {
    delay_ms += get_retransmission_delay_ms(profile_);
  }
  if (random_.draw_boolean(profile_.reorder_percent / 100)) delay_ms += reorder_delay_ms;
  return workload_.to_instant(time_s + delay_ms / 1'000);
}

}  // namespace nimbara::bench
