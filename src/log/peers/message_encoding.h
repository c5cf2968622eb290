// Serializes the messages that carry many objects, without building them as Protobuf objects.
#pragma once

#include <string>
#include <string_view>

#include "core/time.h"
#include "objects/object.h"
#include "protocol/peer.pb.h"

namespace nimbara::shard {

// Grants and feed snapshots are sent in messages of this size, plus at most one object.
inline constexpr std::size_t chunk_byte_count = std::size_t{256} << 10U;
// Work that is done in chunks continues after this time, or after any earlier event.
inline constexpr Duration chunk_interval = 1ms;

// What a peer may see of an object; each value includes the previous one.
enum class Access : std::uint8_t { none, public_sections, controller_sections, owner };

class ObjectEncoder {
 public:
  // Replaces `bytes` with the serialized proto::Object, without the fields that `access` excludes.
  void encode_object(const Object& object, Access access, std::string& bytes);

 private:
  proto::Object message_;  // Reused, because its allocations would dominate the cost.
};

// Appends a field of type bytes or message to the serialized message `output`.
void append_bytes_field(std::uint64_t field_number, std::string_view bytes, std::string& output);

// Collects the repeated fields of one message in their wire format.
class MessageBuilder {
 public:
  void add_bytes(int field_number, std::string_view bytes);
  void add_number(int field_number, std::uint64_t number);
  // Returns a serialized FromReplica whose field `envelope_field_number` has the added fields and
  // those of `header`, and empties the builder.
  [[nodiscard]] std::string take_envelope(int envelope_field_number,
                                          const google::protobuf::MessageLite& header);
  [[nodiscard]] bool is_empty() const { return fields_.empty(); }

 private:
  std::string fields_;
};

}  // namespace nimbara::shard
