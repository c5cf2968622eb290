#include "redundant_connection.h"

#include <utility>

namespace nimbara::sdk {

void RedundantConnection::open_connection(const std::string& address,
                                          const proto::ToGateway& hello) {
  close_connection();
  id_ = environment_.dial(address);
  hello_ = hello.SerializeAsString();
}

void RedundantConnection::close_connection() {
  if (id_ != ConnectionId{}) environment_.close(std::exchange(id_, {}));
  byte_offset_.reset();
}

void RedundantConnection::handle_connect() { environment_.send(id_, std::exchange(hello_, {})); }

void RedundantConnection::send_copy(const proto::ToGateway& message) {
  if (byte_offset_ && (message.has_move() || message.has_action()))
    environment_.send(id_, message.SerializeAsString());
}

std::optional<std::uint64_t> RedundantConnection::locate_message(std::string_view bytes) {
  if (byte_offset_) return std::exchange(*byte_offset_, *byte_offset_ + bytes.size());
  proto::FromGateway message;
  if (message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) &&
      message.has_redundancy_start()) {
    byte_offset_ = message.redundancy_start().byte_offset();
  } else {
    close_connection();
  }
  return std::nullopt;
}

}  // namespace nimbara::sdk
