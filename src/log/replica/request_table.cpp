#include "log/replica/request_table.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include <variant>

#include "core/check.h"
#include "core/limits.h"
#include "log/replica/leader_service.h"
#include "protocol/codec/rules_version.h"
#include "protocol/codec/varint.h"
#include "protocol/codec/version_refusal.h"

namespace nimbara::shard {
namespace {

// Bounds the memory that parsing takes; a session record is the largest request.
constexpr std::size_t max_request_byte_count = max_session_record_byte_count + 16;

using RoleSet = unsigned;

constexpr RoleSet make_role_set(Role role) { return 1U << to_number(role); }

constexpr RoleSet replicas = make_role_set(Role::replica);
constexpr RoleSet nodes = make_role_set(Role::simulation);
constexpr RoleSet gateways = make_role_set(Role::gateway);
constexpr RoleSet administrators = make_role_set(Role::administrator);
constexpr RoleSet voice_servers = make_role_set(Role::voice);
constexpr RoleSet readers = nodes | gateways | administrators;

using ReplicaHandler = void (ReplicaHandlers::*)(const Request&);
using LeaderHandler = void (LeaderService::*)(const Request&);
using DistrictHandler = void (DistrictService::*)(const Request&);

enum class Admission : std::uint8_t {
  always,
  as_proposal,  // Refused while too many proposed bytes are unapplied.
};

struct RequestType {
  proto::ToReplica::TypeCase type;
  RoleSet roles;
  std::variant<std::monostate, ReplicaHandler, LeaderHandler, DistrictHandler> handler;
  Admission admission = Admission::always;
};

using enum proto::ToReplica::TypeCase;

constexpr RequestType request_types[]{
    {kSessionRecord, nodes, &LeaderService::handle_session_record},
    {kInputs, nodes | gateways, &LeaderService::handle_inputs},
    {kHeartbeat, nodes, &LeaderService::handle_heartbeat},
    {kBusyNotice, nodes, &LeaderService::handle_busy_notice},
    {kGrantReceipt, nodes, &LeaderService::handle_grant_receipt},
    {kMessageRequest, nodes, &LeaderService::handle_message_request},
    {kAccountRequest, gateways, &LeaderService::handle_account_request, Admission::as_proposal},
    {kGatewayReport, gateways, &LeaderService::handle_gateway_report},
    {kStageReport, gateways, &LeaderService::handle_stage_report},
    {kRosterRequest, voice_servers, &LeaderService::handle_roster_request},
    {kProposal, administrators, &LeaderService::handle_proposal, Admission::as_proposal},
    {kErasureRequest, administrators, &LeaderService::handle_erasure_request,
     Admission::as_proposal},
    {kRowRequest, administrators, &LeaderService::handle_row_request},
    {kDrainNode, administrators | nodes, &LeaderService::handle_drain_node},
    {kTokenSecretFingerprint, administrators | gateways,
     &LeaderService::handle_token_secret_fingerprint},

    {kAttach, nodes, &DistrictService::handle_attach, Admission::as_proposal},
    {kTargetRequest, nodes, &DistrictService::handle_target_request},
    {kHolderSearch, gateways, &DistrictService::handle_holder_search},
    {kIndexRequest, nodes, &DistrictService::handle_index_request},
    {kWorldFieldVersionRequest, nodes, &DistrictService::handle_world_field_version_request},
    {kEventBarrierRequest, nodes, &DistrictService::handle_event_barrier_request},
    {kKeyRequest, readers, &DistrictService::handle_key_request, Admission::as_proposal},

    {kHello, replicas | readers | voice_servers, &ReplicaHandlers::handle_hello},
    {kSubscribe, readers, &ReplicaHandlers::handle_subscribe},
    {kLocateRequest, readers, &ReplicaHandlers::handle_locate_request},
    {kFeedReceipt, gateways, {}},  // It only counts as contact.
    {kTrailRequest, gateways, &ReplicaHandlers::handle_trail_request},
    {kChunkRequest, readers, &ReplicaHandlers::handle_chunk_request},
    {kPresenceReply, nodes | gateways, &ReplicaHandlers::handle_presence_reply},
    {kProbeRequest, replicas, &ReplicaHandlers::handle_probe_request},
    {kShardMessage, replicas, &ReplicaHandlers::handle_shard_message},
    {kStatusRequest, administrators, &ReplicaHandlers::handle_status_request},
    {kStreamRequest, administrators, &ReplicaHandlers::handle_stream_request},
    {kRemoveReplica, administrators, &ReplicaHandlers::handle_removal_request},
};

const RequestType* find_request_type(const proto::ToReplica& message) {
  const RequestType* entry =
      std::ranges::find(request_types, message.type_case(), &RequestType::type);
  return entry == std::end(request_types) ? nullptr : entry;
}

// The other messages between leaders replicate state or answer a query, so their rate follows the
// sender's commits, and their order matters.
bool is_shard_query(std::string_view bytes) {
  using proto::ShardMessage;
  constexpr int query_fields[]{
      ShardMessage::kTargetQueryFieldNumber,    ShardMessage::kKeyRequestFieldNumber,
      ShardMessage::kLocationQueryFieldNumber,  ShardMessage::kExistenceQueryFieldNumber,
      ShardMessage::kChunkRequestFieldNumber,   ShardMessage::kIndexRequestFieldNumber,
      ShardMessage::kCharacterQueryFieldNumber, ShardMessage::kSlotQueryFieldNumber};
  google::protobuf::io::CodedInputStream stream(reinterpret_cast<const std::uint8_t*>(bytes.data()),
                                                static_cast<int>(bytes.size()));
  using google::protobuf::internal::WireFormatLite;
  for (std::uint32_t tag = stream.ReadTag(); tag != 0; tag = stream.ReadTag()) {
    if (std::ranges::count(query_fields, WireFormatLite::GetTagFieldNumber(tag)) > 0) return true;
    if (!WireFormatLite::SkipField(&stream, tag)) break;
  }
  return false;
}

}  // namespace

MessageClass classify_message(const Peer& peer, std::string_view bytes) {
  if (!peer.has_sent_hello) return MessageClass::immediate;
  VarintReader reader(bytes);
  switch (reader.read_varint() >> 3U) {
    case kSessionRecord:
    case kHeartbeat:
    case kBusyNotice:
    case kGrantReceipt:
    case kMessageRequest:
    case kPresenceReply:
    case kProbeRequest:
      return MessageClass::immediate;
    // A node's returned inputs and its acknowledgement keep their order with its records.
    case kInputs:
    case kDrainNode:
      return peer.identity.role == Role::simulation ? MessageClass::immediate
                                                    : MessageClass::queued;
    // The earlier requests belong to the former session.
    case kAttach:
      return MessageClass::barrier;
    case kShardMessage:
      return is_shard_query(reader.read_bytes(reader.read_varint())) ? MessageClass::queued
                                                                     : MessageClass::immediate;
    default:
      return MessageClass::queued;
  }
}

std::optional<std::string> parse_request(const Peer& peer, std::string_view bytes,
                                         proto::ToReplica& message) {
  // An import has whole groups, which only the transport's limit bounds, as it does a Grant.
  if (bytes.size() > max_request_byte_count && peer.identity.role != Role::replica) {
    return fmt::format("a message has {} bytes; the limit is {}", bytes.size(),
                       max_request_byte_count);
  }
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return fmt::format("a message of {} bytes is not a valid ToReplica", bytes.size());
  }
  if (const RequestType* type = find_request_type(message);
      type == nullptr || (type->roles & make_role_set(peer.identity.role)) == 0) {
    const auto* field = proto::ToReplica::descriptor()->FindFieldByNumber(message.type_case());
    return fmt::format("this credential's role may not send '{}'",
                       field != nullptr ? field->name() : "an unknown message");
  }
  if (message.has_hello() == peer.has_sent_hello) {
    return "the first message, and no other, must be a PeerHello";
  }
  if (message.has_hello() && message.hello().protocol_version() != peer_protocol_version) {
    return format_version_refusal(message.hello().protocol_version(), peer_protocol_version);
  }
  return std::nullopt;
}

void dispatch_request(const Request& request, ReplicaHandlers& replica, LeaderService* leader) {
  const RequestType* type = find_request_type(request.message);
  NIMBARA_CHECK(type != nullptr, "parse_request has accepted the unknown type {}",
                static_cast<int>(request.message.type_case()));
  if (const auto* handler = std::get_if<ReplicaHandler>(&type->handler)) {
    return std::invoke(*handler, replica, request);
  }
  if (leader == nullptr) return;
  if (type->admission == Admission::as_proposal && !leader->admit_proposal(request.connection)) {
    return;
  }
  if (const auto* handler = std::get_if<LeaderHandler>(&type->handler)) {
    return std::invoke(*handler, *leader, request);
  }
  if (const auto* handler = std::get_if<DistrictHandler>(&type->handler)) {
    std::invoke(*handler, leader->get_districts(), request);
  }
}

}  // namespace nimbara::shard
