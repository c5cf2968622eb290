// A network profile applies from time 0, to the messages of the bot's connections. Each keeps its
// order: a loss delays it by one round trip plus 50 ms per lost packet, and reordering by 10 ms.
// The losses of two connections are independent. With a downlink or read limit, the connections
// pass through a proxy with a 64 KiB receive buffer. It stops reading, so the gateway's socket gets
// real back-pressure. A bot's connections share one limit.
#include "tools/bots/impaired_network.h"

namespace nimbara::bench {
namespace {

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
  impairment.propagation_delay = from_seconds(profile.round_trip_ms / 2'000);
  return impairment;
}

Instant ImpairedNetwork::Direction::queue_event(Event event, Instant profile_due_time) {
  Stream& stream = streams[event.connection];
  if (stream.gateway_link != nullptr)
    profile_due_time += stream.gateway_link->draw_delay(event.message.size());
  stream.due_time = std::max(stream.due_time, profile_due_time);
  events.emplace(stream.due_time, std::move(event));
  return stream.due_time;
}

std::optional<ImpairedNetwork::Event> ImpairedNetwork::Direction::take_due_event(Instant now) {
  if (get_due_time() > now) return std::nullopt;
  auto entry = events.extract(events.begin());
  entry.mapped().stamp.time = entry.key();
  return std::move(entry.mapped());
}

Instant ImpairedNetwork::Direction::get_due_time() const {
  return events.empty() ? Instant::max() : events.begin()->first;
}

ImpairedNetwork::ImpairedNetwork(Environment& environment, const Workload& workload,
                                 NetworkProfile profile, const RandomStream& random,
                                 ClientLinksByAddress* gateway_links)
    : environment_(environment),
      workload_(workload),
      profile_(std::move(profile)),
      random_(random),
      gateway_links_(gateway_links),
      phase_fraction_(random_.draw_uniform({0, 1})) {}

bool ImpairedNetwork::is_impairing(Instant time) const {
  const double time_s = workload_.to_scenario_time(time);
  return time_s >= 0 && time_s < profile_.impairment_end_s.value_or(never_s);
}

Instant ImpairedNetwork::queue_incoming(Event event) {
  const Instant due_time = draw_due_time(event.stamp.time, 0);
  return incoming_.queue_event(std::move(event), due_time);
}

void ImpairedNetwork::deliver_incoming(Player& player) {
  const Instant now = get_time();
  player.set_duplication(is_impairing(now) ? profile_.duplicate_input_percent / 100 : 0,
                         profile_.duplicate_delay_ms, random_);
  while (const std::optional<Event> event = incoming_.take_due_event(now)) {
    if (event->type == Event::Type::disconnect) unregister_connection(event->connection);
    player.handle_event(*event);
  }
}

Instant ImpairedNetwork::send_outgoing() {
  while (std::optional<Event> event = outgoing_.take_due_event(get_time())) {
    if (event->type == Event::Type::message) {
      environment_.send(event->connection, std::move(event->message));
    } else {
      unregister_connection(event->connection);
      environment_.close(event->connection);
    }
  }
  return outgoing_.get_due_time();
}

ConnectionId ImpairedNetwork::dial(const std::string& address) {
  const ConnectionId connection = environment_.dial(address);
  if (gateway_links_ != nullptr && gateway_links_->contains(address)) {
    ClientLinks& links = gateway_links_->at(address);
    incoming_.streams[connection] = {&links.downlink};
    outgoing_.streams[connection] = {&links.uplink};
  }
  return connection;
}

void ImpairedNetwork::send(ConnectionId connection, std::string message) {
  outgoing_.queue_event({Event::Type::message, connection, std::move(message)},
                        draw_due_time(get_time(), profile_.send_batch_interval_ms / 1'000));
  // The write of a message without a delay is part of its send_duration.
  std::ignore = send_outgoing();
}

void ImpairedNetwork::close(ConnectionId connection) {
  outgoing_.queue_event({Event::Type::disconnect, connection}, draw_due_time(get_time(), 0));
}

void ImpairedNetwork::unregister_connection(ConnectionId connection) {
  incoming_.streams.erase(connection);
  outgoing_.streams.erase(connection);
}

Instant ImpairedNetwork::draw_due_time(Instant time, double batch_interval_s) {
  if (!is_impairing(time)) return time;
  const double start_s = workload_.to_scenario_time(time);
  double time_s = start_s;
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
  return time + from_seconds(time_s - start_s + delay_ms / 1'000);
}

}  // namespace nimbara::bench
