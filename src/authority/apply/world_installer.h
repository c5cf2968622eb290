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
};

}  // namespace nimbara
