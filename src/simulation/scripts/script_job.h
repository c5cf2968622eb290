// The runs of one call of a handler: the request that it waits for, and the answers so far. None of
// this is saved. After a handoff or a failover the next owner starts the call anew.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <variant>

#include "simulation/scripts/ghost_search.h"
#include "simulation/scripts/held_inputs.h"
#include "simulation/scripts/party_index.h"
#include "simulation/scripts/query_cache.h"

namespace nimbara::simulation {

class ScriptJob final : public script::Host {
 public:
  struct Options {
    ObjectId root{};
    Duration priority_advance{};  // Its requests for objects count as older by this much.
    ReservationTable::WriterType type = ReservationTable::WriterType::player;
    bool has_remote_cause = false;        // The run reads a message.
    std::function<void()> handle_answer;  // For a query or a key lookup.
  };

  ScriptJob(SessionContext& context, PartitionWriter& writer, PartyIndex& parties, Options options);
  ~ScriptJob() override;
  ScriptJob(const ScriptJob&) = delete;
  ScriptJob& operator=(const ScriptJob&) = delete;

  [[nodiscard]] bool is_locked(const Object& root) const override {
    return writer_.is_locked(root) || writer_.get_creation_gate().blocks_access(root.id, pin_.root);
  }
  bool request_object(ObjectId id) override;
  std::optional<ObjectId> request_key_owner(const std::string& key,
                                            const script::RunPrefix& prefix) override;
  const proto::IndexPage* request_page(const proto::IndexQuery& query,
                                       const script::RunPrefix& prefix) override;
  std::optional<std::vector<Object>> request_ghosts(const script::Search& search,
                                                    std::span<const ObjectId> parties) override;
  void request_migration(ObjectId id, std::uint32_t state_version) override;
  std::optional<std::uint64_t> request_world_field_version() override;
  void request_instance_changes(std::uint64_t change_count) override;
  void request_later_definition() override {
    request_ = DefinitionRequest{context_.scripts.get_definition_version()};
  }
  [[nodiscard]] bool has_commit_failed() const override { return has_commit_failed_; }
  WallTime get_wall_time() override { return context_.environment.get_wall_time(); }
  std::uint64_t get_random_seed() override;
  script::HeldValue hold_input(std::uint64_t key, const std::function<script::HeldValue()>& read,
                               const std::optional<script::ReadScope>& scope) override {
    return held_inputs_.read_input(key, read, scope);
  }
  [[nodiscard]] std::uint64_t get_pose_version(ObjectId root) const override {
    return writer_.get_pose_version(root);
  }

  // Call it before each run, with that run's empty transaction.
  void start_run(game::Transaction& transaction);
  // Every later run waits for stopped loans of these roots, if it borrows them.
  void request_stopped_loans(std::set<ObjectId> root_ids);
  // The next run waits for the barrier indexes that start_run then gives it.
  void request_event_barrier();
  // Until its next run, younger writers of these characters wait, so that assignments of their
  // memberships keep their order. Call it before start_waiting.
  void reserve_members(const std::set<ObjectId>& characters) { next_member_ids_ = characters; }
  using Condition = std::function<bool()>;
  // The next run waits until `condition` holds.
  void request_condition(Condition condition) { request_ = std::move(condition); }
  // If an older job has reserved a part of `writes`, the next run waits for that, and it returns
  // true.
  bool await_reservations(const WriteSet& writes);
  [[nodiscard]] bool is_waiting_for_condition() const;
  // Returns 0 unless it waits for an object.
  [[nodiscard]] ObjectId get_awaited_object() const;
  // Such a job needs no poll.
  [[nodiscard]] bool is_waiting_for_query() const {
    return std::holds_alternative<QueryRequest>(request_);
  }
  [[nodiscard]] bool is_waiting_for_search() const {
    return std::holds_alternative<GhostSearch>(request_);
  }
  // The next run then fails, and records that like any failure.
  void record_failed_commit() { has_commit_failed_ = true; }
  // Call it after a run that must be repeated, outside any transaction.
  void start_waiting(std::vector<ObjectId> parties);
  // Sends the request for an object, if there is one. `poll` renews it after each reply.
  void send_request();
  [[nodiscard]] bool is_answered();
  // Returns whether a run would get further. If not, renews the request when that is due.
  [[nodiscard]] bool poll();
  [[nodiscard]] Instant get_poll_time() const { return poll_time_; }
  [[nodiscard]] bool has_timed_out() const;
  // Returns whether it has requested an object whose group is too large for a loan.
  [[nodiscard]] bool has_refused_loan() const;

  // Returns false for the answer to another request.
  bool handle_target_reply(const proto::TargetReply& reply);

  // An older job has a lower number.
  [[nodiscard]] std::uint64_t get_number() const { return number_; }
  [[nodiscard]] bool is_background() const { return type_ != ReservationTable::WriterType::player; }
  [[nodiscard]] const PartyPin& get_pin() const { return pin_; }

 private:
  struct DefinitionRequest {
    std::uint64_t outdated_version = 0;
  };

  // A later definition also ends the wait, because it may have dropped the index.
  struct QueryRequest {
    QueryCache::Key key;
    std::uint64_t definition_version = 0;
    // The encoded IndexSchema, if the query is of a type with an on_create.
    std::optional<std::string> creation_schema;
    std::string type_name;  // With creation_schema.
    bool skips_creation_wait = false;
  };

  void record_conflict(const script::RunPrefix& prefix);
  // Returns whether the run has asked for another object instead of the one that it had fetched.
  [[nodiscard]] bool has_abandoned_fetch(std::span<const ObjectId> parties) const;
  void update_parties(std::vector<ObjectId> parties);
  void submit_query();
  // Both may replace the request for a query by a condition. The second then returns true.
  void await_older_readers(Instant now);
  bool await_player_writes(Instant now);

  SessionContext& context_;
  PartitionWriter& writer_;
  PartyIndex& parties_;
  std::uint64_t number_ = ++context_.job_count;
  ReservationTable::WriterType type_;
  bool has_remote_cause_;
  std::function<void()> handle_answer_;
  Instant start_time_;
  PartyPin pin_;
  std::optional<std::uint64_t> random_seed_;
  // The answers for objects that will not arrive: missing ones, and those too large for a loan.
  std::map<ObjectId, proto::TargetReply::Status> reply_statuses_;
  std::uint64_t world_field_request_number_ = 0;
  std::uint64_t barrier_request_number_ = 0;
  bool has_commit_failed_ = false;

  QueryCache queries_;
  HeldInputs held_inputs_;
  HeldIds held_ids_{context_};
  bool are_inputs_renewed_ = false;  // For the current run.
  bool has_discarded_answers_ = false;
  int conflict_count_ = 0;     // The answers and fetches that other transactions have outdated.
  ObjectId fetched_object_{};  // By the previous run.
  ReservationTable::Reader reader_{number_, &pin_};
  std::set<ObjectId> next_member_ids_;
  PartyPin member_pin_;
  ReservationTable::Reader member_reader_{.job_number = number_, .pin = &member_pin_};
  bool has_awaited_player_writes_ = false;  // Since its last reservation.
  // The indexes of which a query has awaited on_create handlers while the job had a reservation.
  std::set<std::string> awaited_schemas_;
  std::optional<std::string> submitted_schema_;  // It joins awaited_schemas_ with the answer.
  QueryCache::Key submitted_key_;
  std::unique_ptr<QueryScheduler::Request> submitted_query_;

  std::variant<ObjectId, QueryRequest, GhostSearch, DefinitionRequest, Condition> request_;
  std::optional<TargetRequester::Request> target_request_;  // For the latest run.
  Instant request_time_;                                    // The time of the next send_request.
  Instant poll_time_;
};

}  // namespace nimbara::simulation
