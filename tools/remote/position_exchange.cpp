#include "tools/remote/position_exchange.h"

#include <fmt/core.h>

#include <cmath>
#include <cstring>

#include "net/address.h"

namespace nimbara::bench {
namespace {

using boost::asio::ip::udp;

constexpr Duration exchange_interval = 100ms;
// The receive buffer holds only a few datagrams, so the thread empties it more often than it sends.
constexpr int reads_per_exchange = 20;
constexpr std::size_t max_datagram_player_count = 1'000;

// A datagram is an array of these, in the byte order of the machines.
struct PlayerPosition {
  ObjectId vehicle{};
  std::uint32_t player_index = 0;
  std::uint32_t status = 0;  // A PlayerStatus.
  std::uint64_t instance = 0;
  float x_m = 0;
  float y_m = 0;
};

}  // namespace

std::vector<std::string> encode_positions(const Workload& workload,
                                          std::span<const std::size_t> player_indexes) {
  std::vector<std::string> datagrams;
  for (std::size_t offset = 0; offset < player_indexes.size(); ++offset) {
    if (offset % max_datagram_player_count == 0) datagrams.emplace_back();
    const std::size_t index = player_indexes[offset];
    const Point point = workload.get_position(index);
    const PlayerPosition position{
        workload.get_vehicle(index),           static_cast<std::uint32_t>(index),
        to_number(workload.get_status(index)), to_number(workload.get_instance(index)),
        static_cast<float>(point.x),           static_cast<float>(point.y)};
    const auto bytes = std::bit_cast<std::array<char, sizeof position>>(position);
    datagrams.back().append(bytes.data(), bytes.size());
  }
  return datagrams;
}

void apply_positions(std::string_view datagram, Workload& workload) {
  for (; datagram.size() >= sizeof(PlayerPosition);
       datagram.remove_prefix(sizeof(PlayerPosition))) {
    PlayerPosition position;
    std::memcpy(&position, datagram.data(), sizeof position);
    const std::size_t index = position.player_index;
    if (index >= workload.get_world().players.size() ||
        std::ranges::binary_search(workload.get_local_players(), index) ||
        position.status > to_number(PlayerStatus::coupled) || !std::isfinite(position.x_m) ||
        !std::isfinite(position.y_m)) {
      continue;
    }
    workload.publish_position(index, {position.x_m, position.y_m});
    workload.publish_instance(index, static_cast<InstanceId>(position.instance));
    workload.publish_status(index, static_cast<PlayerStatus>(position.status));
    workload.publish_vehicle(index, position.vehicle);
    if (position.vehicle == ObjectId{}) continue;
    workload.get_targets().publish_position(position.vehicle, {position.x_m, position.y_m});
  }
}

PositionExchange::PositionExchange(Workload& workload,
                                   const std::vector<std::string>& share_addresses,
                                   std::size_t share_index)
    : workload_(workload) {
  udp::resolver resolver(context_);
  for (std::size_t index = 0; index < share_addresses.size(); ++index) {
    const net::Address address = net::parse_address(share_addresses[index]);
    try {
      const udp::endpoint endpoint =
          *resolver.resolve(address.host, std::to_string(address.port)).begin();
      if (index == share_index) {
        socket_ = udp::socket(context_, endpoint);
      } else {
        peers_.push_back(endpoint);
      }
    } catch (const boost::system::system_error& error) {
      throw std::runtime_error(
          fmt::format("--share-addresses has \"{}\": {}", share_addresses[index], error.what()));
    }
  }
  socket_.non_blocking(true);
  socket_.set_option(udp::socket::receive_buffer_size(8 << 20));
  thread_ = std::jthread(std::bind_front(&PositionExchange::exchange_periodically, this));
}

// The next datagram replaces a lost one, so errors are ignored. The sends are spread over the
// interval, and each share starts with another peer.
void PositionExchange::exchange_periodically(const std::stop_token& stop_token) {
  std::string buffer(max_datagram_player_count * sizeof(PlayerPosition), '\0');
  const std::size_t first_phase = workload_.get_local_players().front();
  Instant time = Instant::clock::now();
  for (std::size_t phase = first_phase; !stop_token.stop_requested(); ++phase) {
    boost::system::error_code error;
    if (phase % reads_per_exchange < peers_.size()) {
      for (const std::string& datagram :
           encode_positions(workload_, workload_.get_local_players())) {
        for (std::size_t peer = phase % reads_per_exchange; peer < peers_.size();
             peer += reads_per_exchange) {
          socket_.send_to(boost::asio::buffer(datagram), peers_[peer], 0, error);
        }
      }
    }
    while (const std::size_t size = socket_.receive(boost::asio::buffer(buffer), 0, error)) {
      apply_positions({buffer.data(), size}, workload_);
    }
    time = std::max(time + exchange_interval / reads_per_exchange, Instant::clock::now());
    std::this_thread::sleep_until(time);
  }
}

}  // namespace nimbara::bench
