#include "simulation/writer/partition_writer.h"

#include <spdlog/spdlog.h>

#include <boost/container_hash/hash.hpp>

#include "core/planted_bugs.h"
#include "game/actions/coupling.h"
#include "game/actions/loans.h"
#include "game/actions/messages.h"
#include "game/space/motion.h"
#include "game/transaction/custom_fields.h"
#include "game/transaction/objects.h"
#include "game/transaction/recent_transfers.h"
#include "game/transaction/record_creation.h"
#include "game/transaction/world_fields.h"
#include "index/query_pages.h"
#include "objects/group_extent.h"
#include "protocol/codec/districts.h"
#include "simulation/feed/ghost_feed.h"

namespace nimbara::simulation {
namespace {

// Leaves most of max_session_record_byte_count for the last transaction and the movement.
constexpr std::size_t max_unsent_transaction_byte_count = std::size_t{1} << 20U;
// All partitions flush overdue actions at the same phases, so that they share a commit and a round.
constexpr int flush_phase_count = 5;

// A script may teleport the console's character, such as the actor of a "go to" command. It has
// that pose only until the end of the transaction.
void restore_console_poses(game::Transaction& transaction) {
  std::vector<std::pair<ObjectId, Pose>> poses;
  for (const TouchedObject& touched : transaction.get_editor().get_touched_objects()) {
    if (!transaction.has_teleported(touched.id)) continue;
    const Object* root = transaction.get_store().find(touched.id);
    if (root == nullptr || !root->data->links().empty()) continue;
    if (const auto pose = find_console_pose(transaction.get_definition(), root->data->unique_key()))
      poses.emplace_back(touched.id, *pose);
  }
  for (const auto& [id, pose] : poses) game::reposition_root(transaction, id, pose);
}

}  // namespace

void PartitionWriter::adopt_object(Object object) {
  highest_tick_ = std::max(highest_tick_, object.tick);
  const Object& adopted = store_.put(std::move(object));
  key_claims_.track_object(adopted);
  pose_history_.detect_weapon(adopted);
  pose_history_.adopt_root(adopted);
  if (adopted.is_root()) record_arrival(adopted.id);
  if (!adopted.is_lent()) loan_changes_.mark_restored(adopted.id, context_.environment.get_time());
  if (adopted.has_pose) obstacles_.refresh_root(adopted.id);
  // Only a loan defers a link, but a restore may have merged the shards since.
  const bool has_had_districts =
      !context_.definition.districts().empty() || !context_.definition.retired_shards().empty();
  if (adopted.layers != 0 && has_had_districts) index_pending_links(adopted.id);
}

bool PartitionWriter::is_locked(const Object& root) const {
  const auto is_joining = [&](ObjectId id) { return joining_ids_.contains(id); };
  return root.is_lent() || root.session == SessionId{} ||
         (!joining_ids_.empty() && std::ranges::any_of(store_.collect_group(root), is_joining));
}

bool PartitionWriter::is_available(ObjectId id) const {
  const Object* object = store_.find(id);
  return (object != nullptr && !is_locked(store_.get_root(*object))) ||
         loans_.find_loan(id) != MessageId{};
}

std::uint64_t PartitionWriter::get_pose_version(ObjectId root) const {
  if (const MessageId loan = loans_.find_loan(root); loan != MessageId{})
    return boost::hash_value(
        std::pair(to_number(loan), loans_.get_entries().at(loan).reposition_count));
  const auto count = reposition_counts_.find(root);
  const Object* object = store_.find(root);
  return (object == nullptr ? 0 : to_number(object->epoch) << 32U) +
         (count == reposition_counts_.end() ? 0 : count->second);
}

Instant PartitionWriter::get_arrival_time(ObjectId root) {
  if (const MessageId loan = loans_.find_loan(root); loan != MessageId{})
    return loans_.get_entries().at(loan).arrival_time;
  const auto entry = arrival_times_.find(root);
  return entry == arrival_times_.end() ? Instant::min() : entry->second;
}

void PartitionWriter::record_departure(const Object& root) {
  if (!reposition_counts_.contains(root.id)) return;
  departures_.add_entry(
      {root, /*is_deleted=*/false, context_.environment.get_time(),
       has_unsent_changes() ? std::nullopt : std::optional(context_.outbox.get_last_sequence())});
}

void PartitionWriter::index_pending_links(ObjectId id) {
  const Object* root = store_.find(id);
  if (root != nullptr && game::has_pending_links(*root->data)) {
    joining_ids_.insert(id);
  } else {
    joining_ids_.erase(id);
  }
}

bool PartitionWriter::run_with_loans(std::span<const ObjectId> parties,
                                     const std::function<bool()>& commit) {
  read_roots_.insert(parties.begin(), parties.end());
  for (const ObjectId party : parties) {
    const MessageId id = loans_.find_loan(party);
    if (id == MessageId{} || find_open_loan(party) == id) continue;
    open_loan_ids_.push_back(to_number(id));
    store_.put_message(loans_.get_entries().at(id).message);
  }
  if (open_loan_ids_.empty()) return commit();
  const std::optional<Rejection> rejection =
      loan_editor_.emplace(store_, make_writer()).open_loans(open_loan_ids_);
  if (rejection) report_invalid_loan(*rejection, {});
  const bool is_committed = !rejection && commit();
  if (loan_editor_) loan_editor_->roll_back();
  loan_editor_.reset();
  for (const std::uint64_t id : std::exchange(open_loan_ids_, {}))
    store_.erase_message(MessageId{id});
  return is_committed;
}

std::set<ObjectId> PartitionWriter::collect_roots_to_stop(const game::Transaction& transaction) {
  std::set<ObjectId> root_ids;
  const bool can_count = can_count_teleports(transaction);
  for (const std::uint64_t id : open_loan_ids_) {
    const LoanTable::Entry& entry = loans_.get_entries().at(MessageId{id});
    if (!entry.is_stopped &&
        game::depends_on_lent_poses(transaction, entry.message->loan(), can_count)) {
      root_ids.insert(entry.usable_root_ids.begin(), entry.usable_root_ids.end());
    }
  }
  return root_ids;
}

bool PartitionWriter::can_count_teleports(const game::Transaction& transaction) const {
  std::vector<const proto::Loan*> open_loans;
  open_loans.reserve(open_loan_ids_.size());
  for (const std::uint64_t id : open_loan_ids_)
    open_loans.push_back(&loans_.get_entries().at(MessageId{id}).message->loan());
  return game::can_count_teleports(transaction, open_loans);
}

void PartitionWriter::receive_message(const proto::Message& message,
                                      std::span<const std::uint64_t> barrier_indexes) {
  const MessageKey key{MessageId{message.id()}, message.is_returned()};
  if (context_.outbox.is_consumed(key)) return;
  const auto rule = [&](game::Transaction& transaction) {
    transaction.set_barrier_indexes(barrier_indexes);
    game::receive_message(transaction, key.first,
                          pose_history_.get_path(store_.get(transaction.get_actor_id())));
    if (const script::Runtime* runtime = context_.scripts.get_runtime())
      runtime->queue_staff_return(transaction, message);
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
  read_roots_.clear();
  flush_time_ = Instant::max();
  if (type == proto::BATCH_ACTIONS) action_batch_time_ = context_.environment.get_time();
  const bool is_overdue = std::exchange(is_overdue_, false);
  batch_.mutable_header()->set_has_overdue_action(is_overdue && type == proto::BATCH_ACTIONS);
  last_batch_sequence_ = context_.outbox.send_record(take_record(type, slot, highest_tick_),
                                                     std::exchange(consumed_messages_, {}));
  departures_.handle_batch(last_batch_sequence_, context_.outbox.get_saved_sequence(),
                           context_.environment.get_time());
  return last_batch_sequence_;
}

void PartitionWriter::send_early_batch(Slot slot, const std::function<void(Tick)>& add_changes) {
  const auto is_unchanged_npc = [&](ObjectId id) {
    const Object* root = store_.find(id);
    return root != nullptr && game::is_npc(game::get_kind(*root)) && !unsent_roots_.contains(id);
  };
  if (std::ranges::any_of(read_roots_, is_unchanged_npc)) flush_transactions();

  proto::Batch deferred_batch;
  deferred_batch.Swap(&batch_);
  deferred_roots_.swap(unsent_roots_);
  const std::size_t deferred_byte_count = std::exchange(transaction_byte_count_, 0);

  early_tick_ = std::max(Tick{to_number(slot)}, get_successor(highest_tick_));
  add_changes(early_tick_);
  if (!batch_.movement().empty() || has_unsent_changes()) {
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

void PartitionWriter::mark_overdue() {
  if (!has_unsent_changes() || context_.is_log_late()) return;
  const Duration interval = context_.step_duration / flush_phase_count;
  const Duration next_phase_time = (context_.get_world_time() / interval + 1) * interval;
  flush_time_ = std::min(flush_time_, context_.clock.get_instant(next_phase_time));
  is_overdue_ = true;
}

void PartitionWriter::request_notice() {
  const int batch_count = context_.notice_batch_count / std::max(1, context_.map.partitions_size());
  if (batch_count == 0 || clock_rate_permille_ < 1'000 || !has_unsent_changes()) return;
  // Further records would lengthen the log's queue until it slows the clock.
  if (context_.is_log_late()) return;
  flush_time_ = std::min(flush_time_, action_batch_time_ + context_.step_duration / batch_count);
}

void PartitionWriter::flush_changes(std::span<const ObjectId> roots) {
  if (std::ranges::any_of(roots, [&](ObjectId id) {
        return unsent_roots_.contains(id) || read_roots_.contains(id);
      })) {
    flush_transactions();
  }
}

Writer PartitionWriter::make_writer() const {
  return {ShardId{context_.definition.shard()}, context_.session, partition_, context_.last_counter,
          !context_.definition.districts().empty()};
}

game::Transaction PartitionWriter::begin_transaction(ObjectId actor, const char* name) {
  game::Transaction transaction(store_, make_writer(), context_.definition, context_.content,
                                to_microseconds(context_.get_world_time()), actor);
  transaction.get_record().set_action(name);
  transaction.set_restrictions(context_.restrictions);
  transaction.set_world_fields(context_.world_fields);
  transaction.set_obstacles(obstacles_);
  transaction.set_observations(*context_.outbox.get_observations());
  return transaction;
}

void PartitionWriter::add_derived_changes(game::Transaction& transaction) {
  if (const script::Runtime* runtime = context_.scripts.get_runtime())
    runtime->queue_incapacitations(transaction);
  if (!context_.definition.districts().empty()) restore_console_poses(transaction);
  // Otherwise the loans with such teleports are stopped ones.
  const bool can_count = can_count_teleports(transaction);
  for (const std::uint64_t id : open_loan_ids_) {
    if (!can_count) break;
    game::count_teleports_to_lent_locations(transaction,
                                            loans_.get_entries().at(MessageId{id}).message->loan());
  }
  if (context_.content.has_recent_transfers()) {
    game::record_recent_transfers(
        transaction, to_microseconds(context_.environment.get_wall_time().time_since_epoch()));
  }
  std::ranges::copy(game::relocate_fields_of_moved_items(transaction),
                    std::back_inserter(outdated_items_));
  game::merge_record_creations(transaction.get_record());
}

void PartitionWriter::commit_transaction(game::Transaction& transaction) {
  const StoreEditor& editor = transaction.get_editor();
  claim_ids(transaction.get_last_counter());
  highest_tick_ = std::max(highest_tick_, editor.get_highest_tick());
  std::vector<ObjectId> distant_ids;
  for (const TouchedObject& touched : editor.get_touched_objects()) {
    if (const MessageId loan = loan_editor_ ? find_open_loan(touched.id) : MessageId{};
        loan != MessageId{}) {
      note_changed_loan(touched, loan, transaction.has_teleported(touched.id));
      continue;
    }
    note_changed_root(touched, game::is_pull(transaction, touched.id));
    if (const Object* object = store_.find(touched.id)) key_claims_.track_object(*object);
    if (needs_seal(touched)) distant_ids.push_back(touched.id);
  }
  transaction.get_record().mutable_loans()->Add(open_loan_ids_.begin(), open_loan_ids_.end());
  commit_loans(transaction.get_record());
  // The log returns the loans of a deleted root.
  if (!loans_.get_entries().empty()) loans_.erase_loans_without_borrower(store_);
  for (const TouchedMessage& touched : editor.get_touched_messages()) {
    store_.erase_message(touched.id);
  }
  game::order_world_fields(transaction, (std::uint64_t{context_.definition.shard()} << 32U) +
                                            to_number(context_.session));
  transaction_byte_count_ += transaction.get_record().ByteSizeLong();
  // The session's other partitions read them at once, so their later records must follow this one.
  const bool has_world_fields = !transaction.get_record().world_fields().empty();
  for (const proto::WorldField& field : transaction.get_record().world_fields())
    context_.world_fields.merge_field(field);
  *batch_.add_transactions() = std::move(transaction.get_record());
  if (!distant_ids.empty() && !is_bug_planted("teleport_without_seal")) {
    transaction_byte_count_ = 0;  // So that the transactions that prepare the seal join this batch.
    seal_roots_(distant_ids);
  }
  if (has_world_fields || transaction_byte_count_ > max_unsent_transaction_byte_count)
    flush_transactions();
}

MessageId PartitionWriter::find_open_loan(ObjectId root) const {
  const MessageId id = loans_.find_loan(root);
  return std::ranges::count(open_loan_ids_, to_number(id)) > 0 ? id : MessageId{};
}

void PartitionWriter::defer_links(game::Transaction& transaction) const {
  game::defer_links(transaction, std::bind_front(&PartitionWriter::find_open_loan, this));
}

bool PartitionWriter::close_loans(game::Transaction& transaction) {
  if (!loan_editor_) return true;
  const std::optional<Rejection> rejection = loan_editor_->close_loans();
  if (!rejection) return true;
  transaction.roll_back({});
  report_invalid_loan(*rejection, std::move(transaction.get_record()));
  return false;
}

// The store differs from the recorded operations, which the log might accept. It rejects loan 0, so
// it closes the session, which discards the store, and the leader quarantines record.handler.
void PartitionWriter::report_invalid_loan(const Rejection& rejection, proto::Transaction record) {
  spdlog::error("a loan of partition {} is invalid: {}", to_number(partition_), rejection.detail);
  record.add_loans(0);
  *batch_.add_transactions() = std::move(record);
  flush_transactions();
}

void PartitionWriter::commit_loans(const proto::Transaction& record) {
  if (!loan_editor_) return;
  highest_tick_ = std::max(highest_tick_, loan_editor_->get_highest_tick());
  for (const TouchedObject& touched : loan_editor_->get_touched_objects()) {
    note_changed_root(touched);
    // The contents of a taken item stay here too, although no operation names them.
    if (const Object* object = store_.find(touched.id)) key_claims_.track_object(*object);
  }
  loan_editor_.reset();
  for (const std::uint64_t id : std::exchange(open_loan_ids_, {})) {
    loans_.put_loan(store_.get_messages().at(MessageId{id}));
    store_.erase_message(MessageId{id});
  }
  for (const proto::Operation& operation : record.operations()) {
    if (operation.has_delete_object())
      context_.scripts.remember_deletion(ObjectId{operation.delete_object().object()});
    if (!operation.has_link()) continue;
    index_pending_links(ObjectId{operation.link().first()});
    index_pending_links(ObjectId{operation.link().second()});
  }
}

// A root that movement or an earlier release has put there leaves after the step.
bool PartitionWriter::needs_seal(const TouchedObject& touched) const {
  const Object* root = store_.find(touched.id);
  return root != nullptr && root->layers != 0 &&
         !district_area_.contains(root->pose.position, is_obstacle(*root) ? 0 : eviction_margin) &&
         (!touched.before || touched.before->layers == 0 ||
          touched.before->pose.position != root->pose.position);
}

bool PartitionWriter::load_doors(const Pose& pose, Vector3 end) {
  return context_.ghost_feed.load_doors(pose, end);
}

void PartitionWriter::claim_ids(std::uint32_t last_counter) {
  if (last_counter == context_.last_counter) return;
  PartitionWriter* previous_writer = context_.writer_with_unsent_ids;
  if (previous_writer != nullptr && previous_writer != this) previous_writer->flush_transactions();
  context_.writer_with_unsent_ids = this;
  context_.last_counter = last_counter;
}

void PartitionWriter::note_changed_loan(const TouchedObject& touched, MessageId loan,
                                        bool is_teleported) {
  LoanTable::Entry& entry = loans_.get_entries().at(loan);
  if (is_teleported) ++entry.reposition_count;
  // The store no longer has the copies.
  const auto& copies = store_.get_messages().at(loan)->loan().roots();
  const auto copy = std::ranges::find(copies, to_number(touched.id), &proto::Object::id);
  if (!touched.before || touched.before->layers == 0 || copy == copies.end()) return;
  const Object after = from_proto(*copy);
  if (!has_visible_change(&*touched.before, &after)) return;
  loan_changes_.add_change({*touched.before, after, is_teleported, loan,
                            ObjectId{entry.message->target()}, entry.arrival_time});
}

void PartitionWriter::note_changed_root(const TouchedObject& touched, bool is_pull) {
  const Object* after = store_.find(touched.id);
  const Object* object = touched.before ? &*touched.before : after;
  if (after != nullptr && !touched.before) pose_history_.detect_weapon(*after);
  if (object == nullptr || !object->is_root()) return;
  obstacles_.refresh_root(touched.id);
  if (after == nullptr || !after->is_lent())
    loan_changes_.mark_restored(touched.id, context_.environment.get_time());
  // The next transaction may run before the partition takes changed_roots_.
  if (!touched.before) creation_gate_.refresh_root(*object, CreationGate::Cause::creation);
  changed_roots_.push_back({touched.id,
                            after != nullptr && (after->pose.position != object->pose.position ||
                                                 after->pose.instance != object->pose.instance),
                            !touched.before});
  const bool is_repositioned = changed_roots_.back().is_repositioned;
  if (is_repositioned) {
    is_pull ? pose_history_.record_pull(*after, object->pose.position)
            : pose_history_.restart_root(*after);
  }
  if (is_repositioned || (after != nullptr && after->pose.heading != object->pose.heading))
    ++reposition_counts_[touched.id];
  if (has_visible_change(touched.before ? &*touched.before : nullptr, after))
    reposition_counts_.emplace(touched.id, 0);
  if (after == nullptr && reposition_counts_.contains(touched.id))
    departures_.add_entry({*object, /*is_deleted=*/true, context_.environment.get_time()});
  if (unsent_roots_.insert(touched.id).second && touched.before) {
    proto::Fence& fence = *batch_.add_fences();
    fence.set_object(to_number(touched.id));
    fence.set_epoch(to_number(object->epoch));
  }
}

}  // namespace nimbara::simulation
