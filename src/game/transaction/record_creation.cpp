#include "game/transaction/record_creation.h"

#include "protocol/game.pb.h"

namespace nimbara::game {
namespace {

// Returns false, with nothing changed, unless `creation` can include `update`.
bool merge_update(const proto::Operation::Update& update, proto::Operation& creation) {
  const proto::Object& created = creation.create().object();
  if (created.data().kind() != proto::KIND_RECORD || update.object() != created.id() ||
      update.has_state_version()) {
    return false;
  }
  // A record has no pose and no layers.
  proto::ObjectData& data = *creation.mutable_create()->mutable_object()->mutable_data();
  if (update.has_public_state()) data.set_public_state(update.public_state());
  if (update.has_controller_state()) data.set_controller_state(update.controller_state());
  if (update.has_server_state()) data.set_server_state(update.server_state());
  return true;
}

}  // namespace

void merge_record_creations(proto::Transaction& transaction) {
  auto& operations = *transaction.mutable_operations();
  int kept_count = 0;
  for (int index = 0; index < operations.size(); ++index) {
    if (kept_count == 0 || !merge_update(operations[index].update(), operations[kept_count - 1]))
      operations.SwapElements(kept_count++, index);
  }
  operations.DeleteSubrange(kept_count, operations.size() - kept_count);
}

}  // namespace nimbara::game
