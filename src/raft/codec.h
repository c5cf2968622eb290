// The wire format of protocol/raft.proto.
#pragma once

#include <span>

#include "protocol/raft.pb.h"
#include "raft/quorum.h"

namespace nimbara::raft {

namespace wire = proto::raft;

struct Message {
  wire::Envelope envelope;
  std::vector<Entry> entries;  // The entries of an Append.
  std::string_view chunk;      // The chunk of a SnapshotChunk; points into the decoded bytes.
  Membership membership;       // The membership of a SnapshotChunk.
};

struct DecodeResult {
  Message message;
  std::string error;  // Empty on success.
};

[[nodiscard]] std::string encode_message(const wire::Envelope& envelope,
                                         std::span<const std::string_view> payloads = {});
// Rejects whatever would break an invariant of the log.
[[nodiscard]] DecodeResult decode_message(std::string_view bytes);

[[nodiscard]] Claim read_sender_claim(const wire::Envelope& envelope);

}  // namespace nimbara::raft
