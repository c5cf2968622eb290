// The base of the types that apply a part of one record. Their methods throw Rejection before they
// change anything, and Authority::apply catches it.
#pragma once

#include <functional>

#include "authority/editor/store_editor.h"
#include "authority/state/apply_result.h"
#include "authority/state/authority_state.h"

namespace nimbara {

// Called before each operation of a batch is checked and applied. The batch may yet be rejected.
using OperationObserver =
    std::function<void(const proto::Transaction&, const proto::Operation&, const ObjectStore&)>;

class RecordApplier {
 public:
  RecordApplier(AuthorityState& state, ApplyResult& result) : state_(state), result_(result) {}

 protected:
  using Partition = proto::PartitionMap::Partition;

  // Unlike store_, it leaves an object in its motion block or its packed group.
  [[nodiscard]] const ObjectStore& get_store() const { return store_; }

  AuthorityState& state_;
  ApplyResult& result_;
  ShardMetadata& metadata_ = state_.metadata;
  ObjectStore& store_ = state_.store;
  KeyIndex& keys_ = state_.keys;
};

}  // namespace nimbara
