#include "raft/codec.h"

#include <fmt/core.h>

#include <boost/endian/conversion.hpp>

#include "raft/quorum.h"

namespace nimbara::raft {
namespace {

constexpr std::size_t prefix_byte_count = sizeof(std::uint32_t);
constexpr std::uint64_t max_counter = std::uint64_t{1} << 62U;  // Keeps increments from wrapping.

std::string decode_entries(Message& message, std::string_view payloads) {
  const wire::Append& append = message.envelope.append();
  if (append.previous_index() > max_counter) {
    return fmt::format("previous_index {} exceeds {}", append.previous_index(), max_counter);
  }
  std::uint64_t index = append.previous_index();
  std::uint64_t previous_term = append.previous_term();
  message.entries.reserve(append.entries_size());
  for (const wire::Append::Entry& entry : append.entries()) {
    ++index;
    if (entry.term() < previous_term || entry.term() > message.envelope.term()) {
      return fmt::format("entry {} has term {}, outside [{}, {}]", index, entry.term(),
                         previous_term, message.envelope.term());
    }
    if (entry.type() > to_number(EntryType::membership)) {
      return fmt::format("entry {} has the unknown type {}", index, entry.type());
    }
    if (entry.payload_byte_count() > payloads.size()) {
      return fmt::format("entry {} declares {} payload bytes, but {} remain", index,
                         entry.payload_byte_count(), payloads.size());
    }
    const auto type = static_cast<EntryType>(entry.type());
    const std::string_view payload = payloads.substr(0, entry.payload_byte_count());
    if (type == EntryType::membership && !decode_membership(payload)) {
      return fmt::format("entry {} has an invalid membership", index);
    }
    message.entries.push_back(
        {LogIndex{index}, Term{entry.term()}, type, std::make_shared<const std::string>(payload)});
    payloads.remove_prefix(payload.size());
    previous_term = entry.term();
  }
  return payloads.empty() ? "" : fmt::format("{} bytes follow the last entry", payloads.size());
}

std::string decode_chunk(Message& message, std::string_view bytes) {
  const wire::SnapshotChunk& chunk = message.envelope.snapshot_chunk();
  if (chunk.index() > max_counter || chunk.term() > message.envelope.term()) {
    return fmt::format("snapshot index {} or term {} is out of range", chunk.index(), chunk.term());
  }
  if (chunk.total_byte_count() > max_snapshot_byte_count) {
    return fmt::format("a snapshot of {} bytes exceeds the limit of {}", chunk.total_byte_count(),
                       max_snapshot_byte_count);
  }
  if (chunk.offset() > chunk.total_byte_count() ||
      bytes.size() > chunk.total_byte_count() - chunk.offset()) {
    return fmt::format("{} bytes at offset {} exceed a snapshot of {} bytes", bytes.size(),
                       chunk.offset(), chunk.total_byte_count());
  }
  std::optional<Membership> membership = decode_membership(chunk.membership());
  if (!membership) return "the snapshot has an invalid membership";
  message.membership = std::move(*membership);
  message.chunk = bytes;
  return "";
}

std::string decode_fields(Message& message, std::string_view bytes) {
  if (bytes.size() < prefix_byte_count) return "the message is shorter than its length prefix";
  const std::uint32_t envelope_byte_count =
      boost::endian::load_little_u32(reinterpret_cast<const unsigned char*>(bytes.data()));
  bytes.remove_prefix(prefix_byte_count);
  wire::Envelope& envelope = message.envelope;
  if (envelope_byte_count > bytes.size() ||
      !envelope.ParseFromArray(bytes.data(), static_cast<int>(envelope_byte_count))) {
    return fmt::format("the envelope of {} bytes is truncated or malformed", envelope_byte_count);
  }
  bytes.remove_prefix(envelope_byte_count);
  if (!is_valid_address(envelope.sender_address())) return "sender_address is invalid";
  if (envelope.term() > max_counter) {
    return fmt::format("term {} exceeds {}", envelope.term(), max_counter);
  }
  if (envelope.type_case() == wire::Envelope::TYPE_NOT_SET) return "the message type is unknown";
  if (envelope.has_append()) return decode_entries(message, bytes);
  if (envelope.has_snapshot_chunk()) return decode_chunk(message, bytes);
  return bytes.empty() ? "" : fmt::format("{} bytes follow the envelope", bytes.size());
}

}  // namespace

std::string encode_message(const wire::Envelope& envelope,
                           std::span<const std::string_view> payloads) {
  const std::size_t envelope_byte_count = envelope.ByteSizeLong();
  std::size_t byte_count = prefix_byte_count + envelope_byte_count;
  for (const std::string_view payload : payloads) byte_count += payload.size();
  std::string bytes;
  bytes.reserve(byte_count);
  bytes.resize(prefix_byte_count + envelope_byte_count);
  auto* output = reinterpret_cast<unsigned char*>(bytes.data());
  boost::endian::store_little_u32(output, envelope_byte_count);
  envelope.SerializeWithCachedSizesToArray(output + prefix_byte_count);
  for (const std::string_view payload : payloads) bytes += payload;
  return bytes;
}

DecodeResult decode_message(std::string_view bytes) {
  DecodeResult result;
  result.error = decode_fields(result.message, bytes);
  return result;
}

Claim read_sender_claim(const wire::Envelope& envelope) {
  return {ReplicaId{envelope.sender_id()}, envelope.is_sender_verified(),
          envelope.is_sender_recovery_forced(), envelope.sender_incarnation()};
}

}  // namespace nimbara::raft
