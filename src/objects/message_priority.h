// Orders a target's pending messages. A node can leave a whole delivery window of one type
// unconsumed while another shard is down, which must not block the types that need less.
#pragma once

#include <cstdint>
#include <string>

#include "protocol/game.pb.h"
#include "protocol/object.pb.h"

namespace nimbara {

// In the order of delivery. Value 0 is reserved for urgent messages, whatever their payload.
enum class PayloadPriority : std::uint8_t { staff = 1, goods, health_change, script };

// The last index is that of returned script messages, which stay pending behind failed calls.
inline constexpr std::size_t message_priority_count = 6;

// `payload` is a serialized MessagePayload. Only a staff command is parsed past its first tag.
[[nodiscard]] inline PayloadPriority get_payload_priority(const std::string& payload) {
  constexpr unsigned wire_type_bit_count = 3;
  switch (payload.empty() ? 0 : static_cast<std::uint8_t>(payload.front()) >> wire_type_bit_count) {
    case proto::MessagePayload::kStaffFieldNumber: {
      // A revive must not overtake earlier damage.
      proto::MessagePayload parsed;
      const bool is_revive =
          parsed.ParseFromString(payload) && parsed.staff().command().has_revive();
      return is_revive ? PayloadPriority::health_change : PayloadPriority::staff;
    }
    case proto::MessagePayload::kAccessSubscriptionFieldNumber:
    case proto::MessagePayload::kAccessCopyFieldNumber:
      return PayloadPriority::staff;
    case proto::MessagePayload::kHealthChangeFieldNumber:
      return PayloadPriority::health_change;
    case proto::MessagePayload::kScriptFieldNumber:
      return PayloadPriority::script;
    default:
      return PayloadPriority::goods;
  }
}

// Returns a value below message_priority_count. Lower values are delivered first.
[[nodiscard]] inline std::size_t get_priority_index(const proto::Message& message, bool is_urgent) {
  if (is_urgent) return 0;
  const PayloadPriority priority = get_payload_priority(message.payload());
  return priority == PayloadPriority::script && message.is_returned()
             ? message_priority_count - 1
             : static_cast<std::size_t>(priority);
}

}  // namespace nimbara
