#include <algorithm>
#include <utility>
#include <vector>

#include "simulator/simulated_cluster.h"

namespace nimbara {
namespace {

constexpr std::string_view websocket_scheme = "ws://";
constexpr Duration dial_timeout = 2s;
constexpr Duration connection_timeout = 15s;
constexpr DurationRange retransmission_delay{50ms, 200ms};

bool is_acceptor(ConnectionId connection) {
  return static_cast<std::uint64_t>(connection) % 2 == 1;
}

}  // namespace

void SimulatedNetwork::block(const SimulatedHost& source, const SimulatedHost& destination) {
  blocked_directions_.emplace(source.get_address(), destination.get_address());
}

void SimulatedNetwork::isolate(const SimulatedHost& host) {
  for (const auto& [address, other] : hosts_) {
    block(host, *other);
    block(*other, host);
  }
}

void SimulatedNetwork::block_dials(const SimulatedHost& source, const SimulatedHost& destination) {
  blocked_dials_.emplace(source.get_address(), destination.get_address());
}

void SimulatedNetwork::heal() {
  blocked_directions_.clear();
  blocked_dials_.clear();
}

void SimulatedNetwork::reset_random_connection() {
  std::vector<ConnectionId> candidates;
  for (const auto& [connection, endpoint] : endpoints_) {
    if (endpoint.is_open && endpoint.is_established && !endpoint.is_websocket) {
      candidates.push_back(connection);
    }
  }
  if (candidates.empty()) return;
  abort_connection(candidates[scheduler_.draw_number() % candidates.size()]);
}

ConnectionId SimulatedNetwork::dial(SimulatedHost& host, const std::string& address) {
  const ConnectionId connection{2 * ++connection_count_};
  const bool is_websocket = address.starts_with(websocket_scheme);
  const auto target = hosts_.find(address.substr(is_websocket ? websocket_scheme.size() : 0));
  endpoints_[connection] = {
      .host = &host.get_machine(), .reader = &host, .is_websocket = is_websocket, .is_open = true};
  SimulatedHost* acceptor = target == hosts_.end() ? &host.get_machine() : target->second;
  endpoints_[get_peer(connection)] = {
      .host = acceptor, .reader = acceptor, .is_websocket = is_websocket};
  if (target != hosts_.end()) transmit(connection, {Packet::Type::dial});
  scheduler_.schedule(host.get_time() + dial_timeout, [this, connection] {
    const Endpoint* endpoint = find_endpoint(connection);
    if (endpoint != nullptr && !endpoint->is_established) abort_connection(connection);
  });
  return connection;
}

void SimulatedNetwork::send(ConnectionId connection, std::string message) {
  Endpoint* endpoint = find_endpoint(connection);
  if (endpoint == nullptr || !endpoint->is_open || !endpoint->is_established) return;
  if (const Endpoint* peer = observe_message ? find_endpoint(get_peer(connection)) : nullptr) {
    observe_message({*endpoint->host, *peer->host,
                     /*is_from_dialler=*/connection < get_peer(connection), message});
  }
  endpoint->unread_byte_count += message.size();
  transmit(connection, {Packet::Type::data, std::move(message)});
}

void SimulatedNetwork::close(ConnectionId connection) {
  Endpoint* endpoint = find_endpoint(connection);
  if (endpoint == nullptr || !endpoint->is_open) return;
  endpoint->is_open = false;
  transmit(connection, {Packet::Type::close});
}

// A crash loses a random suffix of what the process had sent.
void SimulatedNetwork::close_all(const SimulatedHost& host) {
  for (auto& [connection, endpoint] : endpoints_) {
    if ((endpoint.host != &host && endpoint.reader != &host) || !endpoint.is_open) continue;
    const std::size_t kept_count = scheduler_.draw_number() % (endpoint.packets.size() + 1);
    for (std::size_t index = kept_count; index < endpoint.packets.size(); ++index) {
      endpoint.packets[index] = {Packet::Type::close};
    }
    close(connection);
  }
}

void SimulatedNetwork::adopt_connection(ConnectionId connection, SimulatedHost& reader) {
  Endpoint& endpoint = endpoints_.at(connection);
  endpoint.reader = &reader;
  post_event(connection, [this, connection](Process& process, Endpoint&) {
    process.handle_connect(connection, endpoints_.at(get_peer(connection)).host->get_identity());
  });
  for (auto& event : std::exchange(endpoint.held_events, {})) {
    post_event(connection, std::move(event));
  }
}

std::size_t SimulatedNetwork::get_queued_byte_count(ConnectionId connection) const {
  const auto entry = endpoints_.find(connection);
  if (entry == endpoints_.end()) return 0;
  const std::size_t buffer_byte_count = entry->second.host->socket_buffer_byte_count;
  return std::max(entry->second.unread_byte_count, buffer_byte_count) - buffer_byte_count;
}

std::size_t SimulatedNetwork::get_partial_byte_count(ConnectionId connection) const {
  const auto sender = endpoints_.find(get_peer(connection));
  if (sender == endpoints_.end() || sender->second.packets.empty()) return 0;
  const Packet& packet = sender->second.packets.front();
  const double byte_count = endpoints_.at(connection).host->downlink_bytes_per_second *
                            to_seconds(scheduler_.get_time() - packet.first_byte_time);
  return std::min(static_cast<std::size_t>(std::max(byte_count, 0.0)), packet.message.size());
}

ConnectionId SimulatedNetwork::get_peer(ConnectionId connection) {
  return ConnectionId{static_cast<std::uint64_t>(connection) ^ 1U};
}

SimulatedNetwork::Endpoint* SimulatedNetwork::find_endpoint(ConnectionId connection) {
  const auto entry = endpoints_.find(connection);
  return entry == endpoints_.end() ? nullptr : &entry->second;
}

bool SimulatedNetwork::is_blocked(ConnectionId source) const {
  std::pair addresses{endpoints_.at(source).host->get_address(),
                      endpoints_.at(get_peer(source)).host->get_address()};
  if (blocked_directions_.contains(addresses)) return true;
  if (is_acceptor(source)) std::swap(addresses.first, addresses.second);
  return blocked_dials_.contains(addresses);
}

void SimulatedNetwork::transmit(ConnectionId source, Packet packet) {
  Endpoint& endpoint = endpoints_.at(source);
  const DurationRange delay = endpoint.host->network_delay;
  const Instant send_time = scheduler_.running_host == nullptr ? endpoint.host->get_local_time()
                                                               : scheduler_.get_thread_time();
  Instant arrival_time = send_time + scheduler_.draw_duration(delay.minimum, delay.maximum);
  if (const auto round_trip = round_trips_.find(
          std::minmax(endpoint.host->site, endpoints_.at(get_peer(source)).host->site));
      round_trip != round_trips_.end()) {
    arrival_time += round_trip->second / 2;
  }
  for (const SimulatedHost* host : {endpoint.host, endpoints_.at(get_peer(source)).host}) {
    if (host->loss_fraction > 0 && scheduler_.draw_fraction() < host->loss_fraction) {
      arrival_time += host->retransmission_timeout;
    }
  }
  if (const double rate = endpoints_.at(get_peer(source)).host->downlink_bytes_per_second;
      rate > 0) {
    packet.first_byte_time = std::max(endpoint.last_arrival_time, arrival_time);
    arrival_time =
        packet.first_byte_time + from_seconds(static_cast<double>(packet.message.size()) / rate);
  }
  endpoint.last_arrival_time = std::max(endpoint.last_arrival_time, arrival_time);
  endpoint.packets.push_back(std::move(packet));
  scheduler_.schedule(endpoint.last_arrival_time, [this, source] {
    Endpoint* sender = find_endpoint(source);
    if (sender != nullptr && sender->arrived_packet_count++ == 0) deliver_packets(source);
  });
}

void SimulatedNetwork::deliver_packets(ConnectionId source) {
  Endpoint* sender = find_endpoint(source);
  if (sender == nullptr) return;
  const SimulatedHost& destination = *endpoints_.at(get_peer(source)).host;
  const Instant now = scheduler_.get_time();
  if (!sender->host->has_power() || !destination.has_power() || is_blocked(source)) {
    sender->stalled_since = std::min(sender->stalled_since, now);
    if (now - sender->stalled_since > connection_timeout) return abort_connection(source);
    scheduler_.schedule(
        now + scheduler_.draw_duration(retransmission_delay.minimum, retransmission_delay.maximum),
        [this, source] { deliver_packets(source); });
    return;
  }
  sender->stalled_since = Instant::max();
  for (; sender != nullptr && sender->arrived_packet_count > 0; sender = find_endpoint(source)) {
    --sender->arrived_packet_count;
    Packet packet = std::move(sender->packets.front());
    sender->packets.pop_front();
    deliver(source, std::move(packet));
  }
}

void SimulatedNetwork::deliver(ConnectionId source, Packet packet) {
  const ConnectionId destination = get_peer(source);
  Endpoint& receiver = endpoints_.at(destination);
  switch (packet.type) {
    case Packet::Type::dial:
      if (!receiver.host->is_running()) return transmit(destination, {Packet::Type::close});
      receiver.is_open = true;
      return post_connect(destination);
    case Packet::Type::accept:
      return post_connect(destination);
    case Packet::Type::data:
      return post_event(
          destination, [this, source, destination, message = std::move(packet.message)](
                           Process& process, Endpoint& endpoint) {
            if (const Duration duration = endpoint.host->receive_duration; duration > Duration{})
              endpoint.reader->consume_cpu(duration);
            endpoints_.at(source).unread_byte_count -= message.size();
            process.handle_message(destination, message);
          });
    case Packet::Type::close:
      return post_disconnect(destination);
  }
}

void SimulatedNetwork::post_event(ConnectionId connection,
                                  std::function<void(Process&, Endpoint&)> event) {
  Endpoint& receiver = endpoints_.at(connection);
  if (!receiver.is_open) return;
  if (receiver.reader == nullptr) return receiver.held_events.push_back(std::move(event));
  receiver.reader->post([this, connection, reader = receiver.reader, event = std::move(event)] {
    Endpoint* endpoint = find_endpoint(connection);
    if (endpoint == nullptr || !endpoint->is_open) return;
    if (endpoint->reader != reader) return post_event(connection, event);
    event(*reader->get_process<Process>(), *endpoint);
  });
}

void SimulatedNetwork::post_connect(ConnectionId connection) {
  post_event(connection, [this, connection](Process& process, Endpoint& endpoint) {
    endpoint.is_established = true;
    if (is_acceptor(connection)) transmit(connection, {Packet::Type::accept});
    const SimulatedHost& peer = *endpoints_.at(get_peer(connection)).host;
    process.handle_connect(connection,
                           endpoint.is_websocket ? PeerIdentity{} : peer.get_identity());
  });
}

void SimulatedNetwork::post_disconnect(ConnectionId connection) {
  const auto erase_if_closed = [this, connection] {
    if (endpoints_.at(connection).is_open || endpoints_.at(get_peer(connection)).is_open) return;
    endpoints_.erase(connection);
    endpoints_.erase(get_peer(connection));
  };
  if (!endpoints_.at(connection).is_open) return erase_if_closed();
  post_event(connection, [connection, erase_if_closed](Process& process, Endpoint& endpoint) {
    endpoint.is_open = false;
    erase_if_closed();
    process.handle_disconnect(connection);
  });
}

// Drops everything in flight; both ends see the disconnect.
void SimulatedNetwork::abort_connection(ConnectionId connection) {
  for (const ConnectionId end : {connection, get_peer(connection)}) {
    if (Endpoint* endpoint = find_endpoint(end)) {
      std::ranges::fill(endpoint->packets, Packet{Packet::Type::close});
      post_disconnect(end);
    }
  }
}

}  // namespace nimbara
