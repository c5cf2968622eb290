#include "authority/reshard/handled_fields.h"

#include <fmt/core.h>

#include <map>
#include <set>

#include "protocol/record.pb.h"

namespace nimbara {
namespace {

using google::protobuf::FieldDescriptor;
using FieldNames = std::map<const google::protobuf::Descriptor*, std::set<std::string_view>>;

// Add a name only together with its rule in city_merger.cpp or resharding.cpp.
const FieldNames& get_handled_fields() {
  static const FieldNames names{
      {proto::ShardState::descriptor(),
       {// Divided among the new shards:
        "objects", "dormant_groups", "record_pages", "messages", "sealed_groups",
        "forwarded_messages", "recovery_accounts",
        // Equal in all new shards:
        "rules_version", "definition", "asset_chunks", "world_time_us", "world_fields",
        // Kept by shard 0:
        "remote_keys", "open_key_claims", "contested_key_claims", "player_slots", "row_pages",
        "users", "console_pages",
        // Kept by the shard with the same number:
        "index", "last_session", "last_counter", "leader_starts", "lineage",
        // Rebuilt:
        "tombstones", "index_parts",
        // Obsolete with the former nodes, outboxes, readers and credentials:
        "sessions", "map", "latest_steps", "shard_sequences", "recovery_ids", "cursors",
        "revoked_credentials",
        // Refused:
        "is_fenced", "surviving_index", "surviving_term"}},
      {proto::SealedGroup::descriptor(),
       {"destination_shard", "destination_partition", "covered_slot", "objects", "sequence",
        "is_recovery_account"}},
      {proto::ForwardedMessage::descriptor(),
       {"destination_shard", "sequence", "message", "deleted_key_owner", "deleted_object",
        "key_claim"}}};
  return names;
}

bool is_handled(const FieldDescriptor& field) {
  const auto names = get_handled_fields().find(field.containing_type());
  return names != get_handled_fields().end() && names->second.contains(field.name());
}

}  // namespace

std::vector<std::string> list_unhandled_fields() {
  std::vector<std::string> unhandled_names;
  for (const auto& [type, names] : get_handled_fields()) {
    for (int index = 0; index < type->field_count(); ++index) {
      const FieldDescriptor& field = *type->field(index);
      if (!is_handled(field)) unhandled_names.push_back(field.full_name());
    }
  }
  return unhandled_names;
}

void check_fields_are_handled(const google::protobuf::Message& message) {
  std::vector<const FieldDescriptor*> fields;
  message.GetReflection()->ListFields(message, &fields);
  for (const FieldDescriptor* field : fields) {
    if (is_handled(*field)) continue;
    throw std::runtime_error(
        fmt::format("the shard count can't change, because this release would lose the field {}",
                    field->full_name()));
  }
}

}  // namespace nimbara
