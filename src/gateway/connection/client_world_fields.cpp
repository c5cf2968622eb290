#include "gateway/connection/client_world_fields.h"

#include <algorithm>

namespace nimbara::gateway {

void ClientWorldFields::install_definition(const proto::WorldDefinition& definition) {
  proto::Content content;
  content.ParseFromString(definition.content());
  if (!std::ranges::equal(definitions_, content.world_fields(), {}, &proto::FieldDefinition::name,
                          &proto::FieldDefinition::name)) {
    reset_change_count_ = ++change_count_;
  }
  definitions_ = content.world_fields();
  entries_.resize(definitions_.size());
  update_entries();
}

void ClientWorldFields::install_fields(ShardId shard, const proto::WorldFields& fields) {
  shard_fields_[shard] = fields;
  update_entries();
}

void ClientWorldFields::write_fields(std::uint64_t change_count, proto::Frame& frame) const {
  const bool is_partial = change_count >= reset_change_count_;
  frame.set_are_world_fields_partial(is_partial);
  frame.set_world_field_epoch(epoch_);
  std::string& table = *frame.mutable_world_fields();
  for (const Entry& entry : entries_) {
    if (is_partial && entry.change_count <= change_count) continue;
    table += entry.encoding;
    frame.add_world_field_versions(entry.version);
  }
}

void ClientWorldFields::update_entries() {
  WorldFieldMap fields;
  for (const auto& [shard, shard_fields] : shard_fields_) fields.merge_fields(shard_fields);
  if (std::exchange(epoch_, fields.get_epoch()) != fields.get_epoch() && !entries_.empty())
    reset_change_count_ = ++change_count_;
  for (std::size_t index = 0; const proto::FieldDefinition& definition : definitions_) {
    const proto::WorldField* assignment = fields.find_field(definition.name());
    proto::Value::Table table;
    proto::Field& field = *table.add_fields();
    field.set_name(definition.name());
    *field.mutable_value() = read_world_field(definition, assignment);
    Entry entry{table.SerializeAsString(), assignment == nullptr ? 0 : assignment->version()};
    Entry& current = entries_[index++];
    if (entry.encoding == current.encoding && entry.version == current.version) continue;
    entry.change_count = ++change_count_;
    current = std::move(entry);
  }
}

}  // namespace nimbara::gateway
