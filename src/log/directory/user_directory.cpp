#include "log/directory/user_directory.h"

#include "authority/apply/user_applier.h"
#include "authority/state/cut_verification.h"
#include "core/check.h"
#include "protocol/codec/accounts.h"
#include "protocol/codec/districts.h"
#include "protocol/codec/player_limits.h"

namespace nimbara::shard {
namespace {

using Character = proto::UserRow::Character;
using Staff = proto::MessagePayload::Staff;

constexpr Duration min_query_interval = 50ms;
constexpr Duration max_query_interval = 1s;
constexpr Duration stored_command_timeout = 6 * stored_command_report_interval;
constexpr int max_job_count_per_poll = 256;

std::string serialize_change(const proto::Record& record) {
  return record.has_claim_key() ? record.claim_key().SerializeAsString()
                                : record.change_user().SerializeAsString();
}

void replace_message(const proto::Message& message, const Staff& staff, std::uint64_t target,
                     proto::ChangeUser& change) {
  proto::MessagePayload payload;
  *payload.mutable_staff() = staff;
  change.set_message(message.id());
  change.set_message_target(target);
  change.set_message_payload(payload.SerializeAsString());
}

// The target of an `undelete` may have executed a deletion that the row still shows as pending.
bool can_apply_command(const proto::UserRow& row, const Staff& staff) {
  const Character* target = find_row_character(row, ObjectId{staff.target()});
  return !staff.has_result() &&
         !(staff.command().has_undelete() && target != nullptr && target->deletion().is_pending());
}

// A command that a release up to 0.5.0 has sent to its target arrives after later ones.
bool is_earlier_command(const auto& command, const auto& other) {
  if (command.staff.actor() != 0 && command.staff.actor() == other.staff.actor())
    return command.staff.action_sequence() < other.staff.action_sequence();
  return command.staff.is_relayed() && !other.staff.is_relayed();
}

proto::Record make_record(proto::ChangeUser change) {
  proto::Record record;
  *record.mutable_change_user() = std::move(change);
  return record;
}

// Returns whether each character that the row lacks has reported.
bool has_all_reports(const AccountState& state, const CharacterReports& reports) {
  return std::ranges::all_of(state.characters, [&](ObjectId id) {
    return find_row_character(state.row, id) != nullptr || reports.contains(id);
  });
}

void add_query_entries(const AccountState& state, const CharacterReports& reports,
                       const std::set<ObjectId>& unverified_characters,
                       const proto::ObserveShard& position, proto::CharacterQuery& query) {
  for (const ObjectId id : state.characters) {
    const Character* character = find_row_character(state.row, id);
    if (character == nullptr
            ? reports.contains(id)
            : !needs_report(state.row, *character) && !unverified_characters.contains(id))
      continue;
    proto::CharacterQuery::Entry& entry = *query.add_entries();
    entry.set_character(to_number(id));
    if (character == nullptr) continue;
    *entry.mutable_copy() = make_user_copy(state.row, *character);
    *entry.mutable_copy()->mutable_observation() = position;
    entry.set_deletion_claims(character->deletion().claims());
  }
}

}  // namespace

bool UserDirectory::is_changing(const std::string& account) const {
  const auto entry = jobs_.find(account);
  return entry != jobs_.end() && entry->second.is_changing;
}

bool UserDirectory::is_undeleting(ObjectId character) const {
  return std::ranges::any_of(
      authority_.get_store().get_message_table().collect_queue(user_directory_id),
      [&](const auto& queued) {
        const Staff staff = read_command(queued.id).staff;
        return staff.command().has_undelete() && ObjectId{staff.target()} == character &&
               staff.row_version() != 0;
      });
}

void UserDirectory::propose_change(const std::string& account, proto::Record record) {
  const bool was_changing = std::exchange(jobs_[account].is_changing, true);
  NIMBARA_CHECK(!was_changing, "an account has two changes in flight");
  changing_accounts_[serialize_change(record)] = account;
  proposer_.propose(std::move(record));
}

void UserDirectory::request_completion(const std::string& account, bool may_wake) {
  Job& job = schedule_job(account);
  job.may_wake |= may_wake;
  if (may_wake) {
    job.completion_deadline = environment_.get_time() + account_request_retention;
  } else {
    job.awaits_reports = true;
  }
}

void UserDirectory::request_verification(const std::string& account) {
  const AccountState state = read_account(authority_.get_state(), account);
  Job& job = schedule_job(account);
  for (const Character& character : state.row.characters())
    job.unverified_characters.insert(ObjectId{character.id()});
}

void UserDirectory::handle_report(const proto::CharacterReport& report) {
  if (report.entries().empty()) return;
  const Instant now = environment_.get_time();
  std::erase_if(stored_command_deadlines_, [&](const auto& entry) { return now >= entry.second; });
  for (const proto::CharacterReport::Entry& entry : report.entries()) {
    const ObjectId id{entry.character()};
    const bool has_row = authority_.get_metadata().users.find_user(id) != ObjectId{};
    if (!entry.has_user()) {
      if (has_row) continue;
      stored_command_deadlines_[id] = now + stored_command_timeout;
    }
    const std::optional<std::string> account = find_account_name(authority_.get_state(), id);
    if (!account || !jobs_.contains(*account)) continue;
    // A later command must not apply before that one, so the row waits for a later report.
    if (!has_row && stored_command_deadlines_.contains(id)) {
      schedule_job(*account).reports.erase(id);
    } else {
      schedule_job(*account).reports[id] = entry;
    }
  }
}

void UserDirectory::handle_applied(const proto::Record& record, const ApplyResult& result) {
  if (!record.has_claim_key() && !record.has_change_user()) {
    if (!has_loaded_jobs_) return;
    for (const MessageId id : result.deliverable_messages) add_command(id);
  } else if (const auto entry = changing_accounts_.extract(serialize_change(record))) {
    const bool is_accepted = result.verdict == proto::VERDICT_ACCEPTED;
    const Instant time =
        is_accepted ? Instant::min() : environment_.get_time() + min_query_interval;
    schedule_job(entry.mapped(), time).is_changing = false;
    changed_accounts_.insert(entry.mapped());
  }
}

proto::CharacterQuery UserDirectory::advance_users(Instant now) {
  proto::CharacterQuery query;
  const ShardMetadata& metadata = authority_.get_metadata();
  if (ShardId{metadata.definition->shard()} != directory_shard) return query;
  if (!std::exchange(has_loaded_jobs_, true)) load_jobs();
  for (int count = 0; count < max_job_count_per_poll && get_due_time() <= now; ++count) {
    const auto entry = jobs_.find(due_times_.extract(due_times_.begin()).value().second);
    auto& [account, job] = *entry;
    job.due_time = Instant::max();
    if (!job.is_changing && !advance_job(account, job, query, now)) jobs_.erase(entry);
  }
  return query;
}

void UserDirectory::load_jobs() {
  const AuthorityState& state = authority_.get_state();
  for (const ObjectId user : state.metadata.users.list_unsettled_users()) {
    const proto::UserRow row = state.metadata.users.find_row(user).value_or(proto::UserRow());
    for (const Character& character : row.characters()) {
      if (const auto account = find_account_name(state, ObjectId{character.id()}))
        schedule_job(*account);
    }
  }
  for (const auto& queued : state.store.get_message_table().collect_queue(user_directory_id))
    add_command(queued.id);
}

UserDirectory::Job& UserDirectory::schedule_job(const std::string& account, Instant time) {
  Job& job = jobs_[account];
  if (time >= job.due_time) return job;
  due_times_.erase({std::exchange(job.due_time, time), account});
  due_times_.emplace(time, account);
  return job;
}

void UserDirectory::add_command(MessageId id) {
  const Command command = read_command(id);
  if (command.message == nullptr) return;
  const std::string& named_account = command.staff.command().account();
  const std::string account =
      is_valid_account(named_account)
          ? named_account
          : find_account_name(authority_.get_state(), ObjectId{command.staff.target()})
                .value_or("");
  schedule_job(account).commands.push_back(id);
}

UserDirectory::Command UserDirectory::read_command(MessageId id) const {
  const auto entry = authority_.get_store().get_messages().find(id);
  proto::MessagePayload payload;
  if (entry == authority_.get_store().get_messages().end() ||
      !awaits_user_directory(authority_.get_metadata(), *entry->second) ||
      !payload.ParseFromString(entry->second->payload())) {
    return {};
  }
  return {entry->second.get(), payload.staff()};
}

bool UserDirectory::advance_job(const std::string& account, Job& job, proto::CharacterQuery& query,
                                Instant now) {
  std::erase_if(job.commands, [&](MessageId id) { return read_command(id).message == nullptr; });
  const AccountState state = read_account(authority_.get_state(), account);
  std::optional<proto::Record> record = complete_account(account, state, job);
  if (!record) {
    std::optional<proto::ChangeUser> change = apply_next_command(state, job);
    if (!change) change = apply_reports(state.row, job, now);
    if (!change) change = finish_next_command(state.row, job);
    if (change) record = make_record(*std::move(change));
  }
  const auto is_unsettled = [&](const Character& character) {
    return needs_report(state.row, character);
  };
  std::erase_if(job.unverified_characters,
                [&](ObjectId id) { return find_row_character(state.row, id) == nullptr; });
  const bool needs_query =
      !job.unverified_characters.empty() ||
      std::ranges::any_of(state.row.characters(), is_unsettled) ||
      (!state.is_row_complete() && (!job.commands.empty() || now < job.completion_deadline ||
                                    (job.awaits_reports && !has_all_reports(state, job.reports))));
  if (job.queried_version != state.row.version()) {
    job.queried_version = state.row.version();
    job.query_time = now;
    job.query_interval = {};
  }
  if (needs_query && now >= job.query_time) {
    add_query_entries(state, job.reports, job.unverified_characters,
                      get_served_position(authority_.get_metadata()), query);
    job.query_interval = std::clamp(2 * job.query_interval, min_query_interval, max_query_interval);
    job.query_time = now + job.query_interval;
  }
  if (record) {
    propose_change(account, *std::move(record));
  } else if (needs_query) {
    schedule_job(account, job.query_time);
  }
  return job.is_changing || needs_query;
}

std::optional<proto::Record> UserDirectory::complete_account(const std::string& account,
                                                             const AccountState& state,
                                                             const Job& job) const {
  if (state.characters.empty() && !account.empty() && !job.commands.empty()) {
    const Staff staff = read_command(job.commands.front()).staff;
    if (staff.has_result() || staff.command().account() != account ||
        authority_.get_metadata().last_counter == max_object_counter) {
      return std::nullopt;
    }
    proto::Record record;
    *record.mutable_claim_key() = add_character(
        {}, account, /*creation_id=*/0, *authority_.get_metadata().definition, get_wall_time_us());
    return record;
  }
  if (state.is_row_complete() || !has_all_reports(state, job.reports)) return std::nullopt;
  proto::UserRow row = complete_row(state, job.reports, get_wall_time_us());
  // A first login can make only a console's account a service, so the others need no second change.
  if (!account.starts_with(console_account_prefix)) row.set_is_kind_decided(true);
  const auto needs_copy = [&](const Character& character) {
    return character.saved_version() < row.version();
  };
  if (!job.may_wake && job.commands.empty() && std::ranges::any_of(row.characters(), needs_copy))
    return std::nullopt;
  return make_record(make_row_change(row));
}

// The message keeps the result, so that no later leader applies the command again.
std::optional<proto::ChangeUser> UserDirectory::apply_next_command(const AccountState& state,
                                                                   const Job& job) const {
  if (!state.is_row_complete()) return std::nullopt;
  Command next;
  for (const MessageId id : job.commands) {
    Command command = read_command(id);
    if (can_apply_command(state.row, command.staff) &&
        (next.message == nullptr || is_earlier_command(command, next))) {
      next = std::move(command);
    }
  }
  if (next.message == nullptr) return std::nullopt;
  Staff& staff = next.staff;
  proto::UserRow row = state.row;
  if (!staff.command().account().empty() && !row.characters().empty())
    staff.set_target(row.characters(0).id());
  staff.mutable_command()->clear_account();
  staff.set_result(apply_user_command(row, staff.command(), ObjectId{staff.target()},
                                      authority_.get_metadata().definition->player_limits(),
                                      get_wall_time_us(), staff.is_relayed()));
  proto::ChangeUser change;
  if (staff.result() == proto::RESULT_OK) {
    staff.set_row_version(row.version());
    change = make_row_change(row);
  }
  replace_message(*next.message, staff, next.message->target(), change);
  return change;
}

std::optional<proto::ChangeUser> UserDirectory::apply_reports(proto::UserRow row, Job& job,
                                                              Instant now) {
  const std::string previous_bytes = row.SerializeAsString();
  std::erase_if(job.reports, [&](const auto& entry) {
    const auto& [id, report] = entry;
    const Character* character = find_row_character(row, id);
    if (character == nullptr) return false;
    if (report.user().row_version() >= row.version()) job.unverified_characters.erase(id);
    apply_report(row, report, has_slot(id));
    if (character->may_lack_slot() && requires_ticket(report.user()) && report.has_online_ticket())
      slots_.add_online_character(id, report.online_ticket(), now);
    return true;
  });
  if (row.SerializeAsString() == previous_bytes) return std::nullopt;
  return make_row_change(row);
}

std::optional<proto::ChangeUser> UserDirectory::finish_next_command(const proto::UserRow& row,
                                                                    const Job& job) const {
  for (const MessageId id : job.commands) {
    const Command command = read_command(id);
    const Staff& staff = command.staff;
    const auto is_awaited = [&](const Character& character) {
      return delays_outcome(row, character, staff, has_slot(ObjectId{character.id()}));
    };
    if (!staff.has_result() || std::ranges::any_of(row.characters(), is_awaited)) continue;
    // The root whose script has sent a command may be deleted by now.
    const bool is_for_target = staff.actor() == 0 && staff.result() == proto::RESULT_OK;
    proto::ChangeUser change;
    replace_message(*command.message, staff,
                    is_for_target ? staff.target() : command.message->sender(), change);
    return change;
  }
  return std::nullopt;
}

}  // namespace nimbara::shard
