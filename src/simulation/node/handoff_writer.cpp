#include "simulation/node/handoff_writer.h"

#include "core/planted_bugs.h"
#include "game/space/terrain_version.h"
#include "game/transaction/objects.h"

namespace nimbara::simulation {
namespace {

void add_group(const ObjectStore& store, const PlannedHandoff& planned, proto::Handoff& handoff) {
  proto::Handoff::Group& group = *handoff.add_groups();
  group.set_destination(to_number(planned.destination));
  if (planned.destination_shard) group.set_destination_shard(to_number(*planned.destination_shard));
  std::span<const ObjectId> members = planned.members;
  if (is_bug_planted("hand_off_half_a_group")) members = members.first((members.size() + 1) / 2);
  for (const ObjectId id : members) {
    proto::Fence& fence = *group.add_members();
    fence.set_object(to_number(id));
    fence.set_epoch(to_number(store.get(id).epoch));
  }
}

void save_recent_path(PartitionWriter& writer, ObjectId id) {
  const Object& root = writer.get_store().get(id);
  std::optional<proto::RecentPath> path = writer.get_pose_history().export_path(root);
  if (!path || writer.is_locked(root)) return;
  proto::ServerState state = game::get_server_state(*root.data);
  *state.mutable_recent_path() = std::move(*path);
  writer.run_transaction(id, "recent_path",
                         [&](game::Transaction& transaction) { transaction.set_state(id, state); });
}

void save_terrain_version(const proto::WorldDefinition& definition, PartitionWriter& writer,
                          ObjectId member) {
  const ObjectStore& store = writer.get_store();
  const Object& root = store.get(game::find_steering(store, store.get(member)).root);
  if (root.layers == 0 || !game::has_outdated_terrain_version(definition, root)) return;
  writer.run_transaction(root.id, "terrain_version", [](game::Transaction& transaction) {
    game::save_terrain_version(transaction, transaction.get_actor_id());
  });
}

}  // namespace

void HandoffWriter::send_handoffs(std::span<const PlannedHandoff> handoffs) {
  std::map<Slot, proto::Handoff> records = prepare_handoffs(handoffs);
  for (const PlannedHandoff& planned : handoffs) writer_.flush_changes(planned.members);
  for (auto& [slot, handoff] : records) {
    proto::SessionRecord record;
    *record.mutable_handoff() = std::move(handoff);
    context_.outbox.send_record(std::move(record));
  }
}

void HandoffWriter::seal_groups(std::span<const PlannedHandoff> handoffs) {
  for (auto& [slot, handoff] : prepare_handoffs(handoffs)) {
    *writer_.get_batch().add_seals() = std::move(handoff);
  }
  writer_.flush_transactions();
  for (const PlannedHandoff& planned : handoffs) {
    for (const ObjectId id : planned.members) store_.get(sealed_ids_.emplace_back(id)).session = {};
  }
}

std::map<Slot, proto::Handoff> HandoffWriter::prepare_handoffs(
    std::span<const PlannedHandoff> handoffs) {
  std::map<Slot, proto::Handoff> records;
  for (const PlannedHandoff& planned : handoffs) {
    for (const ObjectId id : planned.members) {
      scripts_.get_timers().save_timers(id);
      inputs_.save_wait(id);
      save_recent_path(writer_, id);
      loans_.return_loans(id);
    }
    if (planned.destination_shard)
      save_terrain_version(context_.definition, writer_, planned.members.front());
    const Slot slot = get_covered_slot(planned);
    records[slot].set_covered_slot(to_number(slot));
    add_group(store_, planned, records[slot]);
  }
  return records;
}

Slot HandoffWriter::get_covered_slot(const PlannedHandoff& handoff) {
  const ObjectId root = game::find_steering(store_, store_.get(handoff.members.front())).root;
  const Slot own_slot = movement_.get_covered_slot(store_.get(root));
  if (movement_.is_suspended(store_.get(root))) return own_slot;
  return std::max(scheduler_.get_covered_slot(), own_slot);
}

}  // namespace nimbara::simulation
