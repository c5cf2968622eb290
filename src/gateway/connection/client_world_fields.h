// Frame.world_fields, from the fields of all linked shards.
#pragma once

#include "core/ids.h"
#include "protocol/client.pb.h"
#include "protocol/codec/world_field_map.h"

namespace nimbara::gateway {

class ClientWorldFields {
 public:
  void install_definition(const proto::WorldDefinition& definition);
  // Replaces the earlier fields of `shard`, which a forced recovery may have lost.
  void install_fields(ShardId shard, const proto::WorldFields& fields);

  // Writes what has changed since get_change_count returned `change_count`.
  void write_fields(std::uint64_t change_count, proto::Frame& frame) const;
  // It stays 0 in a world that has never had a field.
  [[nodiscard]] std::uint64_t get_change_count() const { return change_count_; }

 private:
  struct Entry {
    std::string encoding;  // A serialized Value.Table with this field.
    std::uint64_t version = 0;
    std::uint64_t change_count = 0;  // At its latest change.
  };

  void update_entries();

  std::uint64_t change_count_ = 0;
  std::uint64_t reset_change_count_ = 0;  // At the latest change of the names or of the epoch.
  std::uint64_t epoch_ = 0;
  google::protobuf::RepeatedPtrField<proto::FieldDefinition> definitions_;
  std::map<ShardId, proto::WorldFields> shard_fields_;
  std::vector<Entry> entries_;  // Parallel to definitions_.
};

}  // namespace nimbara::gateway
