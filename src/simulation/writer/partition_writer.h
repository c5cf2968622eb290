// The objects of one partition, and the batch that collects their changes.
#pragma once

#include <set>

#include "game/space/obstacle_map.h"
#include "game/transaction/transaction.h"
#include "protocol/codec/districts.h"
#include "simulation/writer/creation_gate.h"
#include "simulation/writer/departure_list.h"
#include "simulation/writer/key_claim_tracker.h"
#include "simulation/writer/loan_change_table.h"
#include "simulation/writer/loan_table.h"
#include "simulation/writer/pose_history.h"
#include "simulation/writer/session_context.h"

namespace nimbara::simulation {

// Objects keep the tick of their grant: the writer tracks only the highest tick of the partition.
class PartitionWriter {
 public:
  struct ChangedRoot {
    ObjectId id{};  // No longer in the store if it was deleted.
    bool is_repositioned = false;
    bool is_created = false;
  };

  // Called after a transaction has put these visible roots beyond eviction_margin, or a door
  // outside the district. It must seal them in the same batch.
  using SealHandler = std::function<void(std::span<const ObjectId>)>;

  PartitionWriter(SessionContext& context, PartitionId partition, SealHandler seal_roots)
      : context_(context), partition_(partition), seal_roots_(std::move(seal_roots)) {}
  PartitionWriter(const PartitionWriter&) = delete;
  PartitionWriter& operator=(const PartitionWriter&) = delete;

  [[nodiscard]] ObjectStore& get_store() { return store_; }
  [[nodiscard]] const ObjectStore& get_store() const { return store_; }
  [[nodiscard]] KeyClaimTracker& get_key_claims() { return key_claims_; }
  [[nodiscard]] game::ObstacleMap& get_obstacles() { return obstacles_; }
  [[nodiscard]] PoseHistory& get_pose_history() { return pose_history_; }
  [[nodiscard]] CreationGate& get_creation_gate() { return creation_gate_; }
  [[nodiscard]] const CreationGate& get_creation_gate() const { return creation_gate_; }
  void adopt_object(Object object);

  // No transaction may read a root that is lent or sealed, or whose group has a pending link.
  [[nodiscard]] bool is_locked(const Object& root) const;
  // Returns whether the object is borrowed, or in the store and not locked.
  [[nodiscard]] bool is_available(ObjectId id) const;
  [[nodiscard]] LoanTable& get_loans() { return loans_; }
  // The roots with pending links.
  [[nodiscard]] const std::set<ObjectId>& get_joining_ids() const { return joining_ids_; }
  void index_pending_links(ObjectId id);
  // Returns the result of `commit`, whose one transaction finds the borrowed `parties` in the
  // store.
  bool run_with_loans(std::span<const ObjectId> parties, const std::function<bool()>& commit);
  // Call it at the end of that transaction's rule. Returns the roots of each loan on whose stale
  // poses it depends. If there are any, discard it, and repeat it with stopped loans of them.
  [[nodiscard]] std::set<ObjectId> collect_roots_to_stop(const game::Transaction& transaction);

  using Rule = std::function<void(game::Transaction&)>;
  // Runs `rule(game::Transaction&)` and adds the transaction to the batch. Returns false, with
  // nothing changed, if the rule throws game::Refusal.
  template <typename Callable>
  bool run_transaction(ObjectId actor, const char* name, const Callable& rule) {
    game::Transaction transaction = begin_transaction(actor, name);
    const auto run_rule = [&] {
      rule(transaction);
      add_derived_changes(transaction);
      if (loan_editor_) defer_links(transaction);
    };
    if (transaction.try_apply_rule(run_rule) != proto::RESULT_OK || !close_loans(transaction))
      return false;
    commit_transaction(transaction);
    return true;
  }
  // Consumes or refuses a message to a root of this partition, unless it is a repetition.
  void receive_message(const proto::Message& message,
                       std::span<const std::uint64_t> barrier_indexes = {});
  // For a message whose transaction exceeds a limit.
  void refuse_message(const proto::Message& message);
  // Like run_transaction, for a rule that consumes or refuses `message`.
  bool consume_message(const proto::Message& message, const Rule& rule);
  // Returns the roots that transactions have changed since the last call.
  [[nodiscard]] std::vector<ChangedRoot> take_changed_roots() {
    return std::exchange(changed_roots_, {});
  }
  // Returns a number that changes when a transaction moves the root, or a loan brings a new copy.
  [[nodiscard]] std::uint64_t get_pose_version(ObjectId root) const;
  [[nodiscard]] DepartureList& get_departures() { return departures_; }
  [[nodiscard]] LoanChangeTable& get_loan_changes() { return loan_changes_; }
  // Call it after the handoff or the seal of a root, while the store still has it.
  void record_departure(const Object& root);
  // Returns when the root, or its loan, has come to the partition; the minimum if it was created
  // here.
  [[nodiscard]] Instant get_arrival_time(ObjectId root);
  // For a root that has come back from its borrower.
  void record_arrival(ObjectId root) { arrival_times_[root] = context_.environment.get_time(); }
  void release_root(ObjectId id) {
    reposition_counts_.erase(id);
    arrival_times_.erase(id);
  }
  // Returns the items that transactions have moved since the last call, and that had outdated
  // fields.
  [[nodiscard]] std::vector<ObjectId> take_outdated_items() {
    return std::exchange(outdated_items_, {});
  }
  [[nodiscard]] bool has_outdated_items() const { return !outdated_items_.empty(); }

  [[nodiscard]] bool has_unsent_changes() const { return !batch_.transactions().empty(); }
  // Returns whether it has sent the changes that it had when `sequence` was the session's latest.
  [[nodiscard]] bool has_flushed_since(Sequence sequence) const {
    return !has_unsent_changes() || last_batch_sequence_ > sequence;
  }
  [[nodiscard]] proto::Batch& get_batch() { return batch_; }
  void set_clock_rate(std::uint32_t permille) { clock_rate_permille_ = permille; }
  Sequence send_batch(proto::BatchType type, Slot slot);
  // Sends what `add_changes(tick)` adds as BATCH_EARLY_STEP; the collected transactions stay,
  // unless the step would overtake one that has only read an NPC. `add_changes` must set `tick` on
  // each object that it moves, so that a later change gets a higher one.
  void send_early_batch(Slot slot, const std::function<void(Tick)>& add_changes);
  // Returns whether `add_changes` may move `root` and run one transaction on it.
  [[nodiscard]] bool can_change_early(ObjectId root) const;
  // Sends the collected transactions, if any, as BATCH_ACTIONS.
  void flush_transactions();
  // The batch has an action that missed its step. Flush it at get_flush_time, unless the log is
  // late: further records would bypass the StepWindow, and lengthen its queue.
  void mark_overdue();
  // The batch has a player's action. If the log can afford another record, flush it at
  // get_flush_time.
  void request_notice();
  [[nodiscard]] Instant get_flush_time() const { return flush_time_; }
  // Like flush_transactions, if an unsent transaction has changed or read one of `roots`. A refusal
  // is then saved before the state that caused it can change.
  void flush_changes(std::span<const ObjectId> roots);

 private:
  [[nodiscard]] Writer make_writer() const;
  [[nodiscard]] game::Transaction begin_transaction(ObjectId actor, const char* name);
  [[nodiscard]] proto::SessionRecord take_record(proto::BatchType type, Slot slot, Tick tick);
  [[nodiscard]] bool can_count_teleports(const game::Transaction& transaction) const;
  void add_derived_changes(game::Transaction& transaction);
  void commit_transaction(game::Transaction& transaction);
  // Returns 0 unless `root` is a copy of the running transaction.
  [[nodiscard]] MessageId find_open_loan(ObjectId root) const;
  void defer_links(game::Transaction& transaction) const;
  // Returns false, with the transaction undone, if it has left a loan invalid.
  [[nodiscard]] bool close_loans(game::Transaction& transaction);
  void commit_loans(const proto::Transaction& record);
  void report_invalid_loan(const Rejection& rejection, proto::Transaction record);
  [[nodiscard]] bool needs_seal(const TouchedObject& touched) const;
  void claim_ids(std::uint32_t last_counter);
  void note_changed_loan(const TouchedObject& touched, MessageId loan, bool is_teleported);
  void note_changed_root(const TouchedObject& touched, bool is_pull = false);
  [[nodiscard]] bool load_doors(const Pose& pose, Vector3 end);

  SessionContext& context_;
  PartitionId partition_;
  SealHandler seal_roots_;
  Rectangle district_area_ = get_own_area(context_.definition);
  ObjectStore store_;
  game::ObstacleMap obstacles_{context_.terrain, context_.saved_doors, store_,
                               std::bind_front(&PartitionWriter::load_doors, this)};
  KeyClaimTracker key_claims_{store_, to_number(context_.session)};
  PoseHistory pose_history_{context_, store_};
  Tick highest_tick_{};
  Tick early_tick_{};  // The tick of the latest BATCH_EARLY_STEP. The next batch may share it.
  std::uint32_t clock_rate_permille_ = 1000;
  std::vector<ChangedRoot> changed_roots_;
  std::vector<ObjectId> outdated_items_;
  // It has each root of which a transaction has changed what a search shows.
  HashMap<ObjectId, std::uint32_t> reposition_counts_;
  HashMap<ObjectId, Instant> arrival_times_;
  DepartureList departures_;
  LoanChangeTable loan_changes_;

  LoanTable loans_;
  CreationGate creation_gate_{context_, loans_};
  std::set<ObjectId> joining_ids_;
  // From run_with_loans until the commit.
  std::optional<StoreEditor> loan_editor_;
  std::vector<std::uint64_t> open_loan_ids_;

  proto::Batch batch_;
  Sequence last_batch_sequence_{};  // The latest sequence of send_batch.
  Instant flush_time_ = Instant::max();
  bool is_overdue_ = false;
  Instant action_batch_time_;  // The time of the latest BATCH_ACTIONS.
  std::size_t transaction_byte_count_ = 0;
  HashSet<ObjectId> unsent_roots_;  // Fenced or created by batch_.
  HashSet<ObjectId> read_roots_;    // The parties of its transactions.
  std::vector<MessageKey> consumed_messages_;
  HashSet<ObjectId> deferred_roots_;  // unsent_roots_, while batch_ is the early batch.
};

}  // namespace nimbara::simulation
