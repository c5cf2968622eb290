// A second connection to the active gateway, which carries the same inputs and messages.
#pragma once

#include <optional>
#include <string>

#include "core/process.h"
#include "protocol/client.pb.h"

namespace nimbara::sdk {

class RedundantConnection {
 public:
  explicit RedundantConnection(Environment& environment) : environment_(environment) {}

  [[nodiscard]] bool has_id(ConnectionId id) const { return id_ == id; }

  // Replaces any earlier connection. `hello` has the gateway's redundancy_key.
  void open_connection(const std::string& address, const proto::ToGateway& hello);
  void close_connection();
  void handle_connect();
  // Sends `message` if it is an input, and the gateway has accepted the connection.
  void send_copy(const proto::ToGateway& message);
  // Returns the offset among the active connection's bytes of the message that `bytes` copies.
  [[nodiscard]] std::optional<std::uint64_t> locate_message(std::string_view bytes);

 private:
  Environment& environment_;
  ConnectionId id_{};  // 0 while closed.
  std::string hello_;
  std::optional<std::uint64_t> byte_offset_;  // The offset of the next message.
};

}  // namespace nimbara::sdk
