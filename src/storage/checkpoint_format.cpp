#include "storage/checkpoint_format.h"

#include <fmt/core.h>

namespace nimbara::storage {
namespace {

constexpr std::string_view checkpoint_magic = "NIMBCHKP";

}  // namespace

std::string encode_checkpoint(const CheckpointView& checkpoint) {
  auto [bytes, trailer] = frame_checkpoint(checkpoint);
  return bytes.append(checkpoint.state).append(trailer);
}

EnvelopeFraming frame_checkpoint(const CheckpointView& checkpoint) {
  std::string body;
  append_integer(body, checkpoint.position.index);
  append_integer(body, checkpoint.position.term);
  append_integer<std::uint64_t>(body, checkpoint.metadata.size());
  body += checkpoint.metadata;
  return frame_envelope(checkpoint_magic, body, checkpoint.state);
}

CheckpointView decode_checkpoint(std::string_view bytes, std::string_view source_name) {
  std::string_view body = decode_envelope(checkpoint_magic, bytes, source_name);
  const LogPosition position{take_integer<LogIndex>(body), take_integer<Term>(body)};
  const auto metadata_byte_count = take_integer<std::uint64_t>(body);
  if (metadata_byte_count > body.size()) {
    throw DamageError(fmt::format("{} declares {} bytes of metadata but has {}", source_name,
                                  metadata_byte_count, body.size()));
  }
  return {position, body.substr(0, metadata_byte_count), body.substr(metadata_byte_count)};
}

}  // namespace nimbara::storage
