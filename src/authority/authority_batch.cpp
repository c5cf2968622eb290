// Batches: fencing, then all of the changes or none.
#include <algorithm>

#include "authority/authority.h"
#include "authority/fencing.h"
#include "protocol/event_limits.h"

namespace nimbara {
namespace {

void check_roots_are_fenced(const proto::Batch& batch, const StoreEditor& editor) {
  HashSet<ObjectId> fenced_ids;
  for (const proto::Fence& fence : batch.fences()) fenced_ids.insert(ObjectId{fence.object()});
  for (const StoreEditor::TouchedObject& touched : editor.get_touched_objects()) {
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

std::vector<MotionStateRow> check_motion_states(const proto::Batch& batch, const ObjectStore& store,
                                                const Writer& writer) {
  std::optional<std::vector<MotionStateRow>> rows = decode_motion_states(batch.motion_states());
  if (!rows) {
    throw_rejection(proto::VERDICT_MALFORMED, "the {} values of motion_states are not whole rows",
                    batch.motion_states_size());
  }
  for (const MotionStateRow& row : *rows) {
    // The root's movement row may have given it the batch's tick.
    check_write(get_fenced_object(store, row.id), row.epoch, writer,
                get_successor(Tick{batch.header().tick()}));
  }
  return *std::move(rows);
}

// Sending is an event of each item, so the batch that receives it must have a higher tick. Returns
// the ids of the objects in the messages that `editor` sent or returned.
HashSet<ObjectId> stamp_items_in_transit(ObjectStore& store, const StoreEditor& editor, Tick tick) {
  HashSet<ObjectId> ids;
  for (const StoreEditor::TouchedMessage& touched : editor.get_touched_messages()) {
    const auto entry = store.get_messages().find(touched.id);
    if (entry == store.get_messages().end() || entry->second->items().empty()) continue;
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
}

}  // namespace

void Authority::apply_batch(proto::Session& session, const proto::Batch& batch,
                            ApplyResult& result) {
  const Tick tick{batch.header().tick()};
  const Writer writer{ShardId{metadata_.definition->shard()},     SessionId{session.id()},
                      PartitionId{batch.header().partition()},    session.last_counter(),
                      !metadata_.definition->districts().empty(), metadata_.rules_version};
  for (const proto::Fence& fence : batch.fences()) {
    check_write(get_fenced_object(store_, ObjectId{fence.object()}), Epoch{fence.epoch()}, writer,
                tick);
  }
  if (metadata_.rules_version >= 2) check_events(batch);
  StoreEditor editor(store_, writer);
  movement_undo_log_.clear();
  std::vector<MotionStateRow> motion_rows;
  std::vector<HandoffGroups> sealed_groups;
  try {
    apply_transactions(batch, editor, store_, observer_);
    decode_slices(batch);
    move_objects(batch, writer, editor, result);
    motion_rows = check_motion_states(batch, store_, writer);
    sealed_groups = check_seals(writer.session, batch);
  } catch (const Rejection&) {
    undo_movement();
    editor.roll_back();
    throw;
  }
  session.set_last_counter(editor.get_last_counter());
  for (const MotionStateRow& row : motion_rows) store_.get(row.id).motion_state = row.state;
  commit_key_claims(editor, result);
  commit_transactions(editor, tick, result);
  for (int index = 0; const HandoffGroups& groups : sealed_groups) {
    move_groups(writer.session, batch.seals(index++), groups, result);
  }
  if (!sealed_groups.empty()) erase_repeated_changes(result);
  commit_messages(editor, result);
}

std::vector<Authority::HandoffGroups> Authority::check_seals(SessionId session,
                                                             const proto::Batch& batch) const {
  std::vector<HandoffGroups> groups;
  HashSet<ObjectId> named_ids;
  for (const proto::Handoff& seal : batch.seals()) {
    if (!std::ranges::all_of(seal.groups(), &proto::Handoff::Group::has_destination_shard)) {
      throw_rejection(proto::VERDICT_MALFORMED, "a seal of the batch has no destination_shard");
    }
    groups.push_back(check_handoff(session, seal, named_ids));
  }
  return groups;
}

void Authority::decode_slices(const proto::Batch& batch) {
  rows_.clear();
  slice_ends_.clear();
  for (const proto::MovementSlice& slice : batch.slices()) {
    if (!decode_movement(slice.rows(), rows_)) {
      throw_rejection(proto::VERDICT_MALFORMED, "the slice of cell ({}, {}) is malformed",
                      slice.cell_x(), slice.cell_y());
    }
    slice_ends_.push_back(rows_.size());
  }
  store_.locate_rows(rows_, row_indexes_);
}

// Checks and applies each row in one visit, since loading the object is most of the cost. A second
// row for one object fails the tick check.
void Authority::move_objects(const proto::Batch& batch, const Writer& writer,
                             const StoreEditor& editor, ApplyResult& result) {
  if (rows_.empty()) return;
  const std::span<Object> objects = store_.get_elements();
  touched_marks_.reset().resize(objects.size());
  for (const StoreEditor::TouchedObject& touched : editor.get_touched_objects()) {
    const Object* object = store_.find(touched.id);
    if (object != nullptr && object->session != SessionId{})
      touched_marks_.set(store_.get_index(*object));
  }
  const Tick tick{batch.header().tick()};
  std::size_t row_index = 0;
  for (std::size_t slice_index = 0; slice_index < slice_ends_.size(); ++slice_index) {
    const proto::MovementSlice& slice = batch.slices(static_cast<int>(slice_index));
    const Cell cell{InstanceId{slice.instance()}, slice.cell_x(), slice.cell_y()};
    for (const std::size_t end = slice_ends_[slice_index]; row_index < end; ++row_index) {
      store_.prefetch_ahead(row_indexes_, row_index);
      const MovementRow& row = rows_[row_index];
      const ObjectIndex index = row_indexes_[row_index];
      if (index == absent_object_index) throw_absent_object(row.id);
      Object& object = objects[index];
      check_write(object, row.epoch, writer, tick);
      if (!object.has_pose || get_cell(object.pose, fine_cell_shift) != cell) {
        throw_rejection(proto::VERDICT_INVALID_OPERATION, "object {} is not in cell ({}, {})",
                        to_number(object.id), cell.x, cell.y);
      }
      movement_undo_log_.push_back({object.tick, object.pose.heading});
      apply_movement(row, tick, object);
      if (touched_marks_[index]) continue;
      ++result.state_change_count;
      if (object.layers != proto::LAYER_FINE || get_cell(object.pose, fine_cell_shift) != cell) {
        result.changes.push_back(
            {object.id, Placement{object.layers, cell}, /*is_movement_only=*/true});
      }
    }
  }
}

void Authority::undo_movement() {
  for (std::size_t row_index = movement_undo_log_.size(); row_index-- > 0;) {
    const MovementRow& row = rows_[row_index];
    Object& object = store_.get_elements()[row_indexes_[row_index]];
    object.pose.position = object.pose.position - object.pose.velocity;
    object.pose.velocity = object.pose.velocity - row.velocity_change;
    object.pose.heading = movement_undo_log_[row_index].heading;
    object.last_move_sequence -= row.move_sequence_increase;
    object.tick = movement_undo_log_[row_index].tick;
  }
}

void Authority::commit_transactions(const StoreEditor& editor, Tick tick, ApplyResult& result) {
  const HashSet<ObjectId> ids_in_transit = stamp_items_in_transit(store_, editor, tick);
  std::vector<const StoreEditor::TouchedObject*> deletions;
  for (const StoreEditor::TouchedObject& touched : editor.get_touched_objects()) {
    Object* object = store_.find(touched.id);
    if (object != nullptr) {
      object->tick = tick;
    } else if (!ids_in_transit.contains(touched.id)) {
      deletions.push_back(&touched);
    }
    if (object == nullptr && !touched.before) continue;
    result.changes.push_back({.id = touched.id});
    if (touched.before) result.changes.back().before = get_placement(*touched.before);
    ++result.state_change_count;
  }
  // The order of the notices in the outbox must follow from the record alone.
  if (metadata_.rules_version >= 3)
    std::ranges::sort(deletions, {}, &StoreEditor::TouchedObject::id);
  for (const StoreEditor::TouchedObject* deleted : deletions) {
    const bool is_claiming_key =
        std::ranges::count(editor.get_deleted_claimants(), deleted->id) > 0;
    record_deletion(deleted->id, deleted->before, is_claiming_key, result);
  }
}

}  // namespace nimbara
