// Frame.world_fields, from the fields of all linked shards.
#pragma once

#include "protocol/codec/world_field_map.h"

namespace nimbara::gateway {

class ClientWorldFields {
 public:
  void install_definition(const proto::WorldDefinition& definition);
  void merge_fields(const proto::WorldFields& fields);

  [[nodiscard]] const std::string& get_encoding() const { return encoding_; }
  // It stays 0 in a world that has never had a field.
  [[nodiscard]] std::uint64_t get_change_count() const { return change_count_; }

 private:
  void update_encoding();

  std::uint64_t change_count_ = 0;
  google::protobuf::RepeatedPtrField<proto::FieldDefinition> definitions_;
  WorldFieldMap fields_;
  std::string encoding_;
};

}  // namespace nimbara::gateway
