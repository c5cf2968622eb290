// Writes the handoffs and seals of one partition to the log.
#pragma once

#include "simulation/handoff/loan_system.h"
#include "simulation/movement/movement_system.h"

namespace nimbara::simulation {

class HandoffWriter {
 public:
  HandoffWriter(SessionContext& context, PartitionWriter& writer, InputProcessor& inputs,
                ScriptSystem& scripts, LoanSystem& loans, MovementSystem& movement,
                const StepScheduler& scheduler)
      : context_(context),
        writer_(writer),
        inputs_(inputs),
        scripts_(scripts),
        loans_(loans),
        movement_(movement),
        scheduler_(scheduler) {}

  // The caller then removes the members.
  void send_handoffs(std::span<const PlannedHandoff> handoffs);
  // Sends the current batch with the seals. The members stay in the store, locked, so that the
  // caller of their last transaction can return.
  void seal_groups(std::span<const PlannedHandoff> handoffs);
  [[nodiscard]] std::vector<ObjectId> take_sealed_ids() { return std::exchange(sealed_ids_, {}); }

 private:
  // Saves what must precede the handoffs, and returns their records by covered slot.
  [[nodiscard]] std::map<Slot, proto::Handoff> prepare_handoffs(
      std::span<const PlannedHandoff> handoffs);
  [[nodiscard]] Slot get_covered_slot(const PlannedHandoff& handoff);

  SessionContext& context_;
  PartitionWriter& writer_;
  InputProcessor& inputs_;
  ObjectStore& store_ = writer_.get_store();
  ScriptSystem& scripts_;
  LoanSystem& loans_;
  MovementSystem& movement_;
  const StepScheduler& scheduler_;
  std::vector<ObjectId> sealed_ids_;
};

}  // namespace nimbara::simulation
