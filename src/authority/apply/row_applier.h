// The records of `nimbara import`.
#pragma once

#include "authority/apply/record_applier.h"

namespace nimbara {

class RowApplier : RecordApplier {
 public:
  using RecordApplier::RecordApplier;

  void reserve_rows(const proto::ReserveRows& record);
  void create_rows(const proto::CreateRows& record);

 private:
  [[nodiscard]] ObjectId make_id(std::size_t counter) const;
  void check_rows(const proto::CreateRows& record) const;
};

}  // namespace nimbara
