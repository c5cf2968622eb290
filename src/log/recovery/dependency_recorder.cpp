#include "log/recovery/dependency_recorder.h"

#include <algorithm>

namespace nimbara::shard {
namespace {

enum class Dependency : std::uint8_t {
  none,
  // A sequence or a version identifies the records among those of the sender's term. The sender's
  // index could be later than they are, and show a gap where there is none.
  term,
  position,
  position_at_nodes,  // The leader passes the content to a node, whose records may then use it.
};

// It has no default case, so that the compiler asks for the dependency of a new type.
Dependency classify_message(const proto::ShardMessage& message, const ShardMetadata& metadata) {
  using enum proto::ShardMessage::TypeCase;
  switch (message.type_case()) {
    case kImportEntries:
    case kImportedEntries:
    case kDefinition:
      return Dependency::term;
    case kLocationAnswer:
    case kExistenceAnswer:
    case kCharacterReport:
      return Dependency::position;
    case kSlotReport:
      return message.slot_report().offline_characters().empty() ? Dependency::none
                                                                : Dependency::position;
    case kWorldFields:
      return std::ranges::any_of(
                 message.world_fields().fields(),
                 [&](const auto& field) { return metadata.world_fields.is_newer(field); })
                 ? Dependency::position
                 : Dependency::none;
    case kTargetResolution:
      return message.target_resolution().message().has_target_reply()
                 ? Dependency::position_at_nodes
                 : Dependency::none;
    case kKeyAnswer:
    case kShardPage:
      return Dependency::position_at_nodes;
    // Requests, load reports, content that its hash identifies, and events that are only relayed:
    case kPing:
    case kPong:
    case kTargetQuery:
    case kKeyRequest:
    case kDistrictReport:
    case kPlacementRequest:
    case kPlacement:
    case kNodeMoves:
    case kEvents:
    case kEventBarrierRequest:
    case kSavedEventBarrier:
    case kDefinitionReport:
    case kRestrictions:
    case kLocationQuery:
    case kExistenceQuery:
    case kHolderSearch:
    case kHolderLocations:
    case kSlotQuery:
    case kChunkRequest:
    case kChunkReply:
    case kIndexRequest:
    case kFenceRequest:
    case kDependencies:
    // Each UserCopy has its observation, which only the character's node saves.
    case kCharacterQuery:
    // A forced recovery skips the versions that its lost records may have reserved.
    case kWorldFieldReservation:
    case kPreviousReservation:
    case TYPE_NOT_SET:
      break;
  }
  return Dependency::none;
}

}  // namespace

void record_dependency(const proto::ShardMessage& message, const ShardMetadata& metadata,
                       RecordProposer& proposer, SessionTable& sessions) {
  const Dependency dependency = classify_message(message, metadata);
  if (dependency == Dependency::none) return;
  proposer.get_observations().add_observation(
      make_observation(message.source_shard(), message.term(),
                       dependency == Dependency::term ? 0 : message.index()));
  if (dependency == Dependency::position_at_nodes) sessions.broadcast_observations();
}

}  // namespace nimbara::shard
