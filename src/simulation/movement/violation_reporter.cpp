#include "simulation/movement/violation_reporter.h"

#include "game/transaction/events.h"
#include "protocol/codec/conversions.h"

namespace nimbara::simulation {

void report_violation(const SessionContext& context, PartitionWriter& writer, ObjectId character,
                      physics::Violation violation, const proto::Input::Move& report) {
  constexpr std::array reasons{"none", "too_fast", "obstructed", "too_high"};
  if (writer.is_locked(writer.get_store().get(character))) return;
  const proto::Value description = game::make_table_value(
      {{"position",
        game::make_position_value({InstanceId{report.instance()}, from_proto(report.position())})},
       {"reason", game::make_text_value(reasons.at(to_number(violation)))}});
  writer.run_transaction(character, "movement_violation", [&](game::Transaction& transaction) {
    proto::Event event;
    event.set_name("movement_violation");
    event.set_payload(description.SerializeAsString());
    event.set_character(to_number(character));
    transaction.emit_event(std::move(event));
    if (const script::Runtime* runtime = context.scripts.get_runtime())
      runtime->queue_violation(transaction, character, description);
  });
}

}  // namespace nimbara::simulation
