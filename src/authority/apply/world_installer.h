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
  // Grants each visible group, or seals it for the district of its position. The result has one
  // change for each object, in their order.
  void create_objects(const ObjectStore& new_objects);

 private:
  void place_group(const Object& member);
};

}  // namespace nimbara
