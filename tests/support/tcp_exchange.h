// One request and its response on a TCP connection of its own.
#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <string>

#include "net/address.h"

namespace nimbara {

// Sends `request` to "IP_ADDRESS:PORT", and returns all that arrives until the server closes.
inline std::string exchange_bytes(const std::string& server_address, const std::string& request) {
  namespace asio = boost::asio;
  const net::Address address = net::parse_address(server_address);
  asio::io_context context;
  asio::ip::tcp::socket socket(context);
  socket.connect({asio::ip::make_address(address.host), address.port});
  asio::write(socket, asio::buffer(request));
  std::string response;
  boost::system::error_code end_of_stream;
  asio::read(socket, asio::dynamic_buffer(response), end_of_stream);
  return response;
}

// Sends `prefix`, and then repeats `block`. Returns whether the server closed the connection before
// 64 MiB, which exceeds the buffers of both sockets.
inline bool is_endless_input_refused(const std::string& server_address, const std::string& prefix,
                                     const std::string& block) {
  namespace asio = boost::asio;
  const net::Address address = net::parse_address(server_address);
  asio::io_context context;
  asio::ip::tcp::socket socket(context);
  socket.connect({asio::ip::make_address(address.host), address.port});
  boost::system::error_code error;
  std::size_t byte_count = asio::write(socket, asio::buffer(prefix), error);
  while (!error && byte_count < (std::size_t{64} << 20U))
    byte_count += asio::write(socket, asio::buffer(block), error);
  return error.failed();
}

}  // namespace nimbara
