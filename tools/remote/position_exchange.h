// Shares the light bots' positions among the load machines, so that a bot chooses its partners
// among all players. Each share sends its players to every other share in UDP datagrams.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/udp.hpp>
#include <span>
#include <thread>

#include "tools/bots/workload.h"

namespace nimbara::bench {

// Returns the datagrams that describe those players.
[[nodiscard]] std::vector<std::string> encode_positions(
    const Workload& workload, std::span<const std::size_t> player_indexes);

// Publishes the players of `datagram`. Ignores a malformed element, and a local player.
void apply_positions(std::string_view datagram, Workload& workload);

class PositionExchange {
 public:
  // `share_addresses` has one "HOST:PORT" per share. Throws std::runtime_error if one can't be
  // resolved, or if that of `share_index` can't be bound.
  PositionExchange(Workload& workload, const std::vector<std::string>& share_addresses,
                   std::size_t share_index);

 private:
  void exchange_periodically(const std::stop_token& stop_token);

  Workload& workload_;
  boost::asio::io_context context_;
  boost::asio::ip::udp::socket socket_{context_};
  std::vector<boost::asio::ip::udp::endpoint> peers_;
  std::jthread thread_;  // Last, so that it ends first.
};

}  // namespace nimbara::bench
