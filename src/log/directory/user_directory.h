// Saves the rows of the users, on the leader of shard 0. It applies the staff commands that wait
// for it, adds the characters that a row lacks, and queries each character until it has saved the
// row's copy. docs/internals/users.md has the protocol.
#pragma once

#include <deque>
#include <set>

#include "log/directory/slot_allocator.h"
#include "log/directory/user_rules.h"

namespace nimbara::shard {

inline constexpr Duration stored_command_report_interval = 500ms;

class UserDirectory {
 public:
  UserDirectory(Environment& environment, const Authority& authority, RecordProposer& proposer,
                SlotAllocator& slots)
      : environment_(environment), authority_(authority), proposer_(proposer), slots_(slots) {}

  // Returns whether a change of the account is in flight, so that another one would be rejected.
  [[nodiscard]] bool is_changing(const std::string& account) const;
  // Returns whether the row has an `undelete` of `character` that has no outcome yet.
  [[nodiscard]] bool is_undeleting(ObjectId character) const;
  // `record` is a ClaimKey or a ChangeUser of `account`, which is not changing.
  void propose_change(const std::string& account, proto::Record record);
  // Starts to add the characters that the account's row lacks. Repeat it until the row is complete.
  // Without `may_wake`, one call suffices however long a district is down, and it saves no row
  // whose characters would need new copies.
  void request_completion(const std::string& account, bool may_wake);
  // Queries the characters of the account's row, although they have reported its version.
  void request_verification(const std::string& account);
  [[nodiscard]] std::size_t get_job_count() const { return jobs_.size(); }
  // Returns the accounts whose changes were applied or rejected since the last call.
  [[nodiscard]] std::set<std::string> take_changed_accounts() {
    return std::exchange(changed_accounts_, {});
  }
  [[nodiscard]] std::int64_t get_wall_time_us() const {
    return to_microseconds(environment_.get_wall_time().time_since_epoch());
  }

  void handle_report(const proto::CharacterReport& report);
  void handle_applied(const proto::Record& record, const ApplyResult& result);
  // Proposes the due changes, and returns what every shard must be asked now.
  [[nodiscard]] proto::CharacterQuery advance_users(Instant now);
  [[nodiscard]] Instant get_due_time() const {
    return due_times_.empty() ? Instant::max() : due_times_.begin()->first;
  }

 private:
  // It exists while the account has work.
  struct Job {
    std::deque<MessageId> commands;  // In the order of their arrival.
    CharacterReports reports;        // Those that the row does not reflect yet.
    std::set<ObjectId> unverified_characters;
    bool is_changing = false;
    bool may_wake = false;
    bool awaits_reports = false;  // Of the characters that the row lacks, without a deadline.
    Instant completion_deadline;  // The row's completion is abandoned at this time.
    Instant query_time;
    Duration query_interval{};
    std::uint64_t queried_version = 0;
    Instant due_time = Instant::max();
  };
  struct Command {
    const proto::Message* message = nullptr;  // Null if it no longer waits.
    proto::MessagePayload::Staff staff;
  };

  void load_jobs();
  Job& schedule_job(const std::string& account, Instant time = Instant::min());
  void add_command(MessageId id);
  [[nodiscard]] Command read_command(MessageId id) const;
  // Returns false if the account has no more work.
  bool advance_job(const std::string& account, Job& job, proto::CharacterQuery& query, Instant now);
  // These return the next change of the account, if it has one.
  [[nodiscard]] std::optional<proto::Record> complete_account(const std::string& account,
                                                              const AccountState& state,
                                                              const Job& job) const;
  [[nodiscard]] std::optional<proto::ChangeUser> apply_next_command(const AccountState& state,
                                                                    const Job& job) const;
  [[nodiscard]] std::optional<proto::ChangeUser> apply_reports(proto::UserRow row, Job& job,
                                                               Instant now);
  [[nodiscard]] std::optional<proto::ChangeUser> finish_next_command(const proto::UserRow& row,
                                                                     const Job& job) const;
  [[nodiscard]] bool has_slot(ObjectId character) const {
    return authority_.get_metadata().player_slots.find(character) != nullptr;
  }

  Environment& environment_;
  const Authority& authority_;
  RecordProposer& proposer_;
  SlotAllocator& slots_;
  bool has_loaded_jobs_ = false;
  // By account. The empty name has the commands whose targets belong to no account.
  std::map<std::string, Job> jobs_;
  std::set<std::pair<Instant, std::string>> due_times_;
  std::map<std::string, std::string> changing_accounts_;  // By the change, without its times.
  std::set<std::string> changed_accounts_;
  // By character: until then, a third shard may have a stored command for it.
  std::map<ObjectId, Instant> stored_command_deadlines_;
};

}  // namespace nimbara::shard
