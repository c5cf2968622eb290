// The runs of one handler: the request that it waits for, and the answers so far. None of this is
// saved. After a handoff or a failover the next owner starts the handler anew.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <variant>

#include "simulation/scripts/query_cache.h"
#include "simulation/writer/partition_writer.h"
#include "simulation/writer/party_pin.h"

namespace nimbara::simulation {

class ScriptJob final : public script::Host {
 public:
  // Its requests count as older by `priority_advance`.
  ScriptJob(SessionContext& context, PartitionWriter& writer, ObjectId root,
            Duration priority_advance);

  [[nodiscard]] bool is_locked(const Object& root) const override {
    return writer_.is_locked(root) || writer_.get_creation_gate().blocks_access(root.id, pin_.root);
  }
  bool request_object(ObjectId id) override;
  std::optional<ObjectId> request_key_owner(const std::string& key) override;
  const proto::IndexPage* request_page(const std::string& handler,
                                       const proto::IndexQuery& query) override;
  const ObjectStore* request_ghosts(const Pose& center, std::int32_t radius) override;
  void request_later_definition() override {
    request_ = DefinitionRequest{context_.scripts.get_definition_version()};
  }
  [[nodiscard]] bool has_commit_failed() const override { return has_commit_failed_; }
  WallTime get_wall_time() override {
    return queries_.repeat_time(context_.environment.get_wall_time());
  }
  std::uint64_t get_random_seed() override;

  // Every later run waits for stopped loans of these roots, if it borrows them.
  void request_stopped_loans(std::set<ObjectId> root_ids);
  using Condition = std::function<bool()>;
  // The next run waits until `condition` holds.
  void request_condition(Condition condition) { request_ = std::move(condition); }
  [[nodiscard]] bool is_waiting_for_condition() const;
  [[nodiscard]] bool is_waiting_for_object() const {
    return std::holds_alternative<ObjectId>(request_);
  }
  // The next run then fails, and records that like any failure.
  void record_failed_commit() { has_commit_failed_ = true; }
  // Call it after a run that must be repeated, outside any transaction.
  void start_waiting(std::vector<ObjectId> parties);
  // Returns whether a run would get further. If not, repeats the request when that is due.
  [[nodiscard]] bool poll();
  [[nodiscard]] Instant get_poll_time() const { return poll_time_; }
  [[nodiscard]] bool has_timed_out() const;
  // Returns whether it has requested an object whose group is too large for a loan.
  [[nodiscard]] bool has_refused_loan() const;

  // These return false for the answer to another request.
  bool handle_target_reply(const proto::TargetReply& reply);
  bool handle_key_reply(const proto::KeyReply& reply);
  bool handle_index_reply(const proto::IndexReply& reply);

  [[nodiscard]] PartyPin& get_pin() { return pin_; }
  [[nodiscard]] const PartyPin& get_pin() const { return pin_; }

 private:
  using KeyRequest = std::string;
  struct GhostRequest {
    Pose center;
    std::int32_t radius = 0;
  };

  struct DefinitionRequest {
    std::uint64_t outdated_version = 0;
  };

  // A later definition also ends the wait, because it may have dropped the index.
  struct PageRequest {
    QueryCache::Key key;
    std::uint64_t definition_version = 0;
    Duration repeat_interval{};
  };

  [[nodiscard]] bool are_ghosts_ready(const GhostRequest& request);
  [[nodiscard]] bool is_answered();
  void send_request();

  SessionContext& context_;
  PartitionWriter& writer_;
  Instant start_time_;
  PartyPin pin_;
  bool has_lost_parties_ = false;  // The pin has expired during the current wait.
  std::optional<std::uint64_t> random_seed_;
  // The answers for objects that will not arrive: missing ones, and those too large for a loan.
  std::map<ObjectId, proto::TargetReply::Status> reply_statuses_;
  std::map<KeyRequest, ObjectId> key_owners_;
  QueryCache queries_;
  bool has_commit_failed_ = false;

  std::variant<ObjectId, KeyRequest, PageRequest, GhostRequest, DefinitionRequest, Condition>
      request_;
  std::uint64_t request_number_ = 0;  // As in TargetRequest.
  Instant request_time_;              // The time of the next repetition.
  Instant poll_time_;
};

}  // namespace nimbara::simulation
