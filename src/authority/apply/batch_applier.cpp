#include "authority/apply/batch_applier.h"

#include <algorithm>

#include "authority/apply/departure_recorder.h"
#include "authority/apply/key_registrar.h"
#include "authority/apply/message_router.h"
#include "authority/apply/movement_applier.h"
#include "authority/editor/fencing.h"
#include "protocol/codec/event_limits.h"
#include "protocol/codec/rules.h"

namespace nimbara {
namespace {

void check_roots_are_fenced(const proto::Batch& batch, const StoreEditor& editor) {
  HashSet<ObjectId> fenced_ids;
  for (const proto::Fence& fence : batch.fences()) fenced_ids.insert(ObjectId{fence.object()});
  for (const TouchedObject& touched : editor.get_touched_objects()) {
    if (touched.before && touched.before->is_root() && !fenced_ids.contains(touched.id)) {
      throw_rejection(proto::VERDICT_STALE_EPOCH, "object {} is changed without a fence",
                      to_number(touched.id));
    }
  }
}

void check_events(const proto::Batch& batch) {
  for (const proto::Transaction& transaction : batch.transactions()) {
    if (std::ranges::all_of(transaction.events(), is_within_limits)) continue;
    throw_rejection(proto::VERDICT_LIMIT_EXCEEDED,
                    "action '{}' of object {} has an event whose name or channel exceeds {} bytes, "
                    "or whose payload exceeds {}",
                    transaction.action(), transaction.actor(), max_event_name_byte_count,
                    max_event_payload_byte_count);
  }
}

void check_world_fields(const proto::Batch& batch) {
  for (const proto::Transaction& transaction : batch.transactions()) {
    for (const proto::WorldField& field : transaction.world_fields()) {
      if (std::max(field.name().size(), field.value().size()) <= max_world_field_byte_count)
        continue;
      throw_rejection(proto::VERDICT_LIMIT_EXCEEDED,
                      "action '{}' of object {} assigns a world field of more than {} bytes",
                      transaction.action(), transaction.actor(), max_world_field_byte_count);
    }
  }
}

void apply_transactions(const proto::Batch& batch, StoreEditor& editor, const ObjectStore& store,
                        const OperationObserver& observer) {
  for (int index = 0; index < batch.transactions_size(); ++index) {
    const proto::Transaction& transaction = batch.transactions(index);
    const auto check = [&](const std::optional<Rejection>& rejection) {
      if (!rejection) return;
      throw Rejection{rejection->verdict,
                      fmt::format("action '{}' of object {}: {}", transaction.action(),
                                  transaction.actor(), rejection->detail),
                      index};
    };
    const auto& loans = transaction.loans();
    check(editor.open_loans({loans.data(), static_cast<std::size_t>(loans.size())}));
    for (const proto::Operation& operation : transaction.operations()) {
      if (observer) observer(transaction, operation, store);
      check(editor.apply(operation));
    }
    check(editor.close_loans());
  }
  check_roots_are_fenced(batch, editor);
  if (editor.get_highest_tick() >= Tick{batch.header().tick()} && !batch.transactions().empty()) {
    throw_rejection(proto::VERDICT_STALE_TICK, "tick {} does not exceed a changed object's tick {}",
                    batch.header().tick(), to_number(editor.get_highest_tick()));
  }
}

std::shared_ptr<SliceList> read_slices(const proto::SessionRecord& record,
                                       const StepHistory& steps) {
  auto slices = SliceList::read_batch(record.batch(), steps.find_previous_slices(record));
  if (slices == nullptr) {
    throw_rejection(proto::VERDICT_MALFORMED,
                    "a slice is malformed, or omits keys that the previous step lacks");
  }
  return slices;
}

std::vector<MotionStateRow> check_motion_states(const proto::Batch& batch, const ObjectStore& store,
                                                const Writer& writer) {
  std::optional<std::vector<MotionStateRow>> rows = decode_motion_states(batch.motion_states());
  if (!rows) {
    throw_rejection(proto::VERDICT_MALFORMED, "the {} values of motion_states are not whole rows",
                    batch.motion_states_size());
  }
  std::vector<ObjectId> ids(rows->size());
  std::ranges::transform(*rows, ids.begin(), &MotionStateRow::id);
  store.prefetch_objects(ids);
  for (const MotionStateRow& row : *rows) {
    // Unlike a movement row, it keeps the root's tick, which may therefore equal the batch's.
    check_write(get_fenced_object(store, row.id), row.epoch, writer,
                get_successor(Tick{batch.header().tick()}));
  }
  return *std::move(rows);
}

// Sending is an event of each item, so the batch that receives it must have a higher tick. Returns
// the ids of the objects in the messages that `editor` sent or returned.
HashSet<ObjectId> stamp_items_in_transit(ObjectStore& store, const StoreEditor& editor, Tick tick) {
  HashSet<ObjectId> ids;
  for (const TouchedMessage& touched : editor.get_touched_messages()) {
    const auto entry = store.get_messages().find(touched.id);
    if (entry == store.get_messages().end()) continue;
    // put_message moves a message to the end of its queue, so the later ones must follow.
    if (entry->second->items().empty() && ids.empty()) continue;
    auto message = std::make_shared<proto::Message>(*entry->second);
    for (proto::Object& item : *message->mutable_items()) {
      ids.insert(ObjectId{item.id()});
      if (!touched.before) item.set_tick(to_number(tick));
    }
    store.put_message(std::move(message));
  }
  return ids;
}

// Keeps the first change of each object, which has its placement before the record.
void erase_repeated_changes(ApplyResult& result) {
  HashSet<ObjectId> ids;
  std::erase_if(result.changes, [&](const auto& change) { return !ids.insert(change.id).second; });
  std::erase_if(result.steps, [&](const auto& step) { return ids.contains(step.row.id); });
}

}  // namespace

void BatchApplier::apply_batch(proto::Session& session, const proto::SessionRecord& record,
                               const OperationObserver& observer) {
  const proto::Batch& batch = record.batch();
  const Tick tick{batch.header().tick()};
  const Writer writer{ShardId{metadata_.definition->shard()},     SessionId{session.id()},
                      PartitionId{batch.header().partition()},    session.last_counter(),
                      !metadata_.definition->districts().empty(), metadata_.rules_version};
  for (const proto::Fence& fence : batch.fences()) {
    check_write(get_fenced_object(store_, ObjectId{fence.object()}), Epoch{fence.epoch()}, writer,
                tick);
  }
  if (Rules{metadata_.rules_version}.limits_events) check_events(batch);
  check_world_fields(batch);
  StoreEditor editor(store_, writer);
  std::optional<MovementApplier> movement;
  std::vector<MotionStateRow> motion_rows;
  std::vector<HandoffGroups> sealed_groups;
  try {
    apply_transactions(batch, editor, store_, observer);
    if (has_slices(batch)) {
      const std::shared_ptr<SliceList> slices = read_slices(record, metadata_.steps);
      result_.slices = slices;
      movement.emplace(store_, writer, tick, *slices).check_rows();
    }
    motion_rows = check_motion_states(batch, store_, writer);
    sealed_groups = check_seals(writer.session, batch);
  } catch (const Rejection&) {
    editor.roll_back();
    throw;
  }
  if (movement) {
    movement->move_objects(editor, result_);
    if (Rules{metadata_.rules_version}.keeps_latest_steps)
      metadata_.steps.add_step(record, result_.slices);
  }
  session.set_last_counter(editor.get_last_counter());
  for (const MotionStateRow& row : motion_rows) store_.set_motion_state(row.id, row.state);
  KeyRegistrar(state_, result_).commit_key_claims(editor);
  commit_transactions(editor, tick);
  for (const proto::Transaction& transaction : batch.transactions()) {
    for (const proto::WorldField& field : transaction.world_fields())
      metadata_.world_fields.merge_field(field);
  }
  for (int index = 0; const HandoffGroups& groups : sealed_groups) {
    GrantAssigner(state_, result_).move_groups(writer.session, batch.seals(index++), groups);
  }
  if (!sealed_groups.empty()) erase_repeated_changes(result_);
  MessageRouter(state_, result_).commit_messages(editor);
}

std::vector<HandoffGroups> BatchApplier::check_seals(SessionId session,
                                                     const proto::Batch& batch) const {
  std::vector<HandoffGroups> groups;
  HashSet<ObjectId> named_ids;
  for (const proto::Handoff& seal : batch.seals()) {
    if (!std::ranges::all_of(seal.groups(), &proto::Handoff::Group::has_destination_shard)) {
      throw_rejection(proto::VERDICT_MALFORMED, "a seal of the batch has no destination_shard");
    }
    groups.push_back(GrantAssigner(state_, result_).check_handoff(session, seal, named_ids));
  }
  return groups;
}

void BatchApplier::commit_transactions(const StoreEditor& editor, Tick tick) {
  const HashSet<ObjectId> ids_in_transit = stamp_items_in_transit(store_, editor, tick);
  std::vector<const TouchedObject*> deletions;
  for (const TouchedObject& touched : editor.get_touched_objects()) {
    Object* object = store_.find(touched.id);
    state_.indexes.update_keys(touched.before ? &*touched.before : nullptr, object);
    if (object != nullptr) {
      object->tick = tick;
    } else if (!ids_in_transit.contains(touched.id)) {
      deletions.push_back(&touched);
    }
    if (object == nullptr && !touched.before) continue;
    result_.changes.push_back({.id = touched.id});
    if (touched.before) result_.changes.back().before = get_placement(*touched.before);
    ++result_.state_change_count;
  }
  // The order of the notices in the outbox must follow from the record alone.
  if (Rules{metadata_.rules_version}.sorts_deletion_notices)
    std::ranges::sort(deletions, {}, &TouchedObject::id);
  for (const TouchedObject* deleted : deletions) {
    const bool is_claiming_key =
        std::ranges::count(editor.get_key_claims().get_deleted_claimants(), deleted->id) > 0;
    DepartureRecorder(state_, result_)
        .record_deletion(deleted->id, deleted->before, is_claiming_key);
  }
}

}  // namespace nimbara
