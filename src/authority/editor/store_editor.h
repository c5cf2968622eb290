// The rules of proto::Operation. The log and simulation nodes run this same code, so a node learns
// that an operation is invalid before it can reach a batch.
#pragma once

#include "authority/editor/key_claim_applier.h"
#include "authority/editor/loan_applier.h"
#include "authority/editor/object_checks.h"

namespace nimbara {

// Applies operations to a store and can undo all of them. Destruction keeps the changes. It never
// sets ticks: the caller sets the batch's tick on every touched object that still exists.
class StoreEditor {
 public:
  StoreEditor(ObjectStore& store, const Writer& writer) : store_(store, writer) {}

  // After a rejection the store may be partly changed: call roll_back.
  [[nodiscard]] std::optional<Rejection> apply(const proto::Operation& operation);
  // These two surround the operations of a transaction with loans, and reject like apply. In
  // between the store has the borrowed roots, which never count as touched.
  [[nodiscard]] std::optional<Rejection> open_loans(std::span<const std::uint64_t> message_ids);
  [[nodiscard]] std::optional<Rejection> close_loans();
  void roll_back();

  // Every changed object and its root. Each with a `before` that is a root needs a Fence.
  [[nodiscard]] const std::vector<TouchedObject>& get_touched_objects() const {
    return store_.get_undo_log().get_objects();
  }
  [[nodiscard]] const KeyClaimApplier& get_key_claims() const { return key_claims_; }
  // Sent and refused messages stay in the store; a simulation node erases them, as the log
  // delivers them.
  [[nodiscard]] const std::vector<TouchedMessage>& get_touched_messages() const {
    return store_.get_undo_log().get_messages();
  }
  // The highest earlier tick of a touched object, items from messages included.
  [[nodiscard]] Tick get_highest_tick() const { return store_.get_undo_log().get_highest_tick(); }
  [[nodiscard]] std::uint32_t get_last_counter() const { return store_.get_writer().last_counter; }

 private:
  // Throws Rejection, which apply catches.
  void dispatch(const proto::Operation& operation);

  FencedStore store_;
  KeyClaimApplier key_claims_;
  LoanApplier loans_;
};

}  // namespace nimbara
