#include "simulation/partition_writer.h"

#include "game/custom_fields.h"
#include "game/messages.h"

namespace nimbara::simulation {
namespace {

// Leaves most of max_session_record_byte_count for the last transaction and the movement.
constexpr std::size_t max_unsent_transaction_byte_count = std::size_t{1} << 20U;

}  // namespace

void PartitionWriter::adopt_object(Object object) {
  highest_tick_ = std::max(highest_tick_, object.tick);
  store_.put(std::move(object));
}

void PartitionWriter::receive_message(const proto::Message& message) {
  const MessageKey key{MessageId{message.id()}, message.is_returned()};
  if (context_.outbox.is_consumed(key)) return;
  const auto rule = [&](game::Transaction& transaction) {
    game::receive_message(transaction, key.first);
  };
  if (!consume_message(message, rule)) refuse_message(message);
}

void PartitionWriter::refuse_message(const proto::Message& message) {
  consume_message(message, [&](game::Transaction& transaction) {
    transaction.get_record().set_result(proto::RESULT_LIMIT_EXCEEDED);
    transaction.consume_message(MessageId{message.id()}, /*is_refused=*/true);
  });
}

bool PartitionWriter::consume_message(const proto::Message& message, const Rule& rule) {
  const MessageKey key{MessageId{message.id()}, message.is_returned()};
  store_.put_message(std::make_shared<const proto::Message>(message));
  const bool is_consumed =
      run_transaction(ObjectId{message.target()}, "message", [&](game::Transaction& transaction) {
        rule(transaction);
        context_.outbox.mark_consumed(key);
        consumed_messages_.push_back(key);
      });
  if (!is_consumed) store_.erase_message(key.first);
  return is_consumed;
}

Sequence PartitionWriter::send_batch(proto::BatchType type, Slot slot) {
  highest_tick_ = std::max({Tick{to_number(slot)}, get_successor(highest_tick_), early_tick_});
  if (context_.writer_with_unsent_ids == this) context_.writer_with_unsent_ids = nullptr;
  return context_.outbox.send_record(take_record(type, slot, highest_tick_),
                                     std::exchange(consumed_messages_, {}));
}

void PartitionWriter::send_early_batch(Slot slot, const std::function<void(Tick)>& add_changes) {
  proto::Batch deferred_batch;
  deferred_batch.Swap(&batch_);
  deferred_roots_.swap(unsent_roots_);
  const std::size_t deferred_byte_count = std::exchange(transaction_byte_count_, 0);

  early_tick_ = std::max(Tick{to_number(slot)}, get_successor(highest_tick_));
  add_changes(early_tick_);
  if (!batch_.slices().empty() || has_unsent_changes()) {
    context_.outbox.send_record(take_record(proto::BATCH_EARLY_STEP, slot, early_tick_));
  }

  deferred_batch.Swap(&batch_);
  deferred_roots_.swap(unsent_roots_);
  transaction_byte_count_ = deferred_byte_count;
}

// The size stays below the one at which commit_transaction would flush the batch.
bool PartitionWriter::can_change_early(ObjectId root) const {
  return !deferred_roots_.contains(root) &&
         transaction_byte_count_ < max_unsent_transaction_byte_count / 2;
}

proto::SessionRecord PartitionWriter::take_record(proto::BatchType type, Slot slot, Tick tick) {
  proto::BatchHeader& header = *batch_.mutable_header();
  header.set_partition(to_number(partition_));
  header.set_tick(to_number(tick));
  header.set_slot(to_number(slot));
  header.set_type(type);
  header.set_clock_rate_permille(clock_rate_permille_);

  proto::SessionRecord record;
  record.mutable_batch()->Swap(&batch_);
  transaction_byte_count_ = 0;
  unsent_roots_.clear();
  return record;
}

void PartitionWriter::flush_transactions() {
  if (has_unsent_changes()) send_batch(proto::BATCH_ACTIONS, context_.get_current_slot());
}

game::Transaction PartitionWriter::begin_transaction(ObjectId actor, const char* name) {
  const Writer writer{ShardId{context_.definition.shard()}, context_.session, partition_,
                      context_.last_counter, !context_.definition.districts().empty()};
  game::Transaction transaction(store_, writer, context_.definition, context_.content,
                                to_microseconds(context_.get_world_time()), actor);
  transaction.get_record().set_action(name);
  transaction.set_restrictions(context_.restrictions);
  return transaction;
}

void PartitionWriter::update_moved_items(game::Transaction& transaction) {
  std::ranges::copy(game::relocate_fields_of_moved_items(transaction),
                    std::back_inserter(outdated_items_));
}

void PartitionWriter::commit_transaction(game::Transaction& transaction) {
  const StoreEditor& editor = transaction.get_editor();
  claim_ids(editor.get_last_counter());
  highest_tick_ = std::max(highest_tick_, editor.get_highest_tick());
  for (const StoreEditor::TouchedObject& touched : editor.get_touched_objects()) {
    note_changed_root(touched);
  }
  for (const StoreEditor::TouchedMessage& touched : editor.get_touched_messages()) {
    store_.erase_message(touched.id);
  }
  transaction_byte_count_ += transaction.get_record().ByteSizeLong();
  *batch_.add_transactions() = std::move(transaction.get_record());
  if (transaction_byte_count_ > max_unsent_transaction_byte_count) flush_transactions();
}

void PartitionWriter::claim_ids(std::uint32_t last_counter) {
  if (last_counter == context_.last_counter) return;
  PartitionWriter* previous_writer = context_.writer_with_unsent_ids;
  if (previous_writer != nullptr && previous_writer != this) previous_writer->flush_transactions();
  context_.writer_with_unsent_ids = this;
  context_.last_counter = last_counter;
}

void PartitionWriter::note_changed_root(const StoreEditor::TouchedObject& touched) {
  const Object* after = store_.find(touched.id);
  const Object* object = touched.before ? &*touched.before : after;
  if (object == nullptr || !object->is_root()) return;
  changed_roots_.push_back(
      {touched.id, after != nullptr && (after->pose.position != object->pose.position ||
                                        after->pose.instance != object->pose.instance)});
  if (unsent_roots_.insert(touched.id).second && touched.before) {
    proto::Fence& fence = *batch_.add_fences();
    fence.set_object(to_number(touched.id));
    fence.set_epoch(to_number(object->epoch));
  }
}

}  // namespace nimbara::simulation
