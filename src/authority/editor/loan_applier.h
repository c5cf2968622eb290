// Lends the state of a group, and uses it in a distant transaction. docs/internals/districts.md has
// the protocol. The functions throw Rejection.
#pragma once

#include "authority/editor/fenced_store.h"
#include "protocol/record.pb.h"

namespace nimbara {

void lend_group(FencedStore& store, const proto::Operation::Lend& lend);

class LoanApplier {
 public:
  // Between these two calls, the store has the borrowed roots and their contents.
  void insert_loans(FencedStore& store, std::span<const std::uint64_t> message_ids);
  void extract_loans(FencedStore& store);
  // For a rollback, which restores the messages.
  void discard_loans() { open_loans_.clear(); }
  [[nodiscard]] bool has_open_loans() const { return !open_loans_.empty(); }

 private:
  std::vector<std::shared_ptr<const proto::Message>> open_loans_;
};

}  // namespace nimbara
