// The messages between the parts of a check.
#pragma once

#include <fmt/core.h>

#include <span>

#include "tools/history/field_codec.h"

namespace nimbara::bench {

// Carries named messages. A name is "RECIPIENT.SENDER.TOPIC", and is used once. Thread-safe.
class Exchange {
 public:
  virtual ~Exchange() = default;

  virtual void send_message(const std::string& name, std::string_view bytes) = 0;
  // Waits for the message. Throws std::runtime_error if it can't arrive any more.
  [[nodiscard]] virtual std::string receive_message(const std::string& name) = 0;
};

[[nodiscard]] std::string make_shard_name(std::size_t index);
[[nodiscard]] std::string make_share_name(std::size_t index);

// A Zstandard frame with a checksum. decompress_bytes throws std::invalid_argument.
[[nodiscard]] std::string compress_bytes(std::string_view bytes);
[[nodiscard]] std::string decompress_bytes(std::string_view frame);

class Mailbox {
 public:
  Mailbox(Exchange& exchange, std::string own_name)
      : exchange_(exchange), own_name_(std::move(own_name)) {}

  template <typename Value>
  void send_value(const std::vector<std::string>& recipients, std::string_view topic,
                  const Value& value) const {
    FieldWriter writer;
    writer.write_value(value);
    const std::string frame = compress_bytes(writer.take_bytes());
    for (const std::string& recipient : recipients)
      exchange_.send_message(fmt::format("{}.{}.{}", recipient, own_name_, topic), frame);
  }

  // Throws std::runtime_error for a damaged message.
  template <typename Value>
  [[nodiscard]] Value receive_value(const std::string& sender, std::string_view topic) const {
    const std::string name = fmt::format("{}.{}.{}", own_name_, sender, topic);
    try {
      const std::string bytes = decompress_bytes(exchange_.receive_message(name));
      return FieldReader(bytes).read_value<Value>();
    } catch (const std::invalid_argument& error) {
      throw std::runtime_error(fmt::format("cannot read message {}: {}", name, error.what()));
    }
  }

 private:
  Exchange& exchange_;
  std::string own_name_;
};

}  // namespace nimbara::bench
