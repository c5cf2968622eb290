// The world's creation, and the changes of its definition.
#pragma once

#include "authority/apply/record_applier.h"

namespace nimbara {

class WorldInstaller : RecordApplier {
 public:
  using RecordApplier::RecordApplier;

  void create_world(const proto::CreateWorld& world);
  void change_definition(const proto::ChangeDefinition& change);
  void fill_indexes(const proto::FillIndexes& fill);

  // For objects with ids of the log, which no object has. Only the first call throws.
  [[nodiscard]] ObjectStore check_new_objects(
      google::protobuf::RepeatedPtrField<proto::Object> objects) const;
  void insert_new_objects(const ObjectStore& new_objects);
  void grant_new_object(const Object& object);
};

}  // namespace nimbara
