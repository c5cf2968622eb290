#include "log/directory/user_rules.h"

#include <fmt/chrono.h>

#include "protocol/codec/accounts.h"
#include "protocol/codec/player_limits.h"

namespace nimbara::shard {
namespace {

using Character = proto::UserRow::Character;
using Report = proto::CharacterReport::Entry;

// The time only keeps a version that a forced recovery has lost from being used again.
void raise_version(proto::UserRow& row, std::int64_t now_us) {
  row.set_version(std::max<std::uint64_t>(row.version() + 1, std::max<std::int64_t>(now_us, 0)));
}

std::uint32_t count_undeleted_characters(const proto::UserRow& row) {
  return std::ranges::count_if(row.characters(),
                               [](const Character& character) { return !is_deleted(character); });
}

std::uint32_t get_last_number(const proto::UserRow& row) {
  return row.characters().empty() ? 0 : row.characters().rbegin()->number();
}

// Up to 0.5.0 the first character had the user's Access, and no copy had a row_version.
void adopt_access(proto::UserRow& row, const std::vector<const Report*>& reports) {
  const Report& newest = **std::ranges::max_element(
      reports, {}, [](const Report* report) { return report->user().row_version(); });
  row.set_id(reports.front()->character());
  row.set_version(newest.user().row_version());
  *row.mutable_access() = get_user_access(newest.access());
  row.mutable_access()->set_is_service(reports.size() == 1 && newest.access().is_service());
  row.set_is_kind_decided(reports.size() > 1 || newest.has_logged_in());
}

// Keeps only the commands that decide the Access, whatever it was before them.
void add_direct_command(proto::StaffCommand command, proto::UserRow& row) {
  auto& commands = *row.mutable_direct_commands();
  const auto is_longer_ban = [&](const proto::StaffCommand& earlier) {
    return earlier.ban().expiry_wall_time_us() > command.ban().expiry_wall_time_us();
  };
  if (command.has_ban() && std::ranges::any_of(commands, is_longer_ban)) return;
  const auto is_replaced = [&](const proto::StaffCommand& earlier) {
    return earlier.type_case() == command.type_case() || (command.has_unban() && earlier.has_ban());
  };
  commands.erase(std::remove_if(commands.begin(), commands.end(), is_replaced), commands.end());
  command.clear_staff_name();
  if (!command.has_ban()) command.clear_reason();
  *commands.Add() = std::move(command);
}

}  // namespace

std::string find_creation_error(const proto::UserRow& row, const proto::PlayerLimits& limits,
                                std::int64_t now_us) {
  std::vector<std::time_t> cooldown_end_times;
  for (const Character& character : row.characters()) {
    const std::time_t end_time =
        character.deletion_wall_time_us() / 1'000'000 + limits.deletion_cooldown_s();
    if (is_deleted(character) && limits.deletion_cooldown_s() > 0 && end_time > now_us / 1'000'000)
      cooldown_end_times.push_back(end_time);
  }
  const std::uint32_t undeleted_count = count_undeleted_characters(row);
  const std::uint32_t max_count = get_max_character_count(limits);
  if (undeleted_count >= max_count)
    return fmt::format("the user has reached the world's max_character_count, {}", max_count);
  if (undeleted_count + cooldown_end_times.size() >= max_count) {
    return fmt::format("a deleted character counts toward the limit of {} until {:%F %T} UTC",
                       max_count, fmt::gmtime(std::ranges::min(cooldown_end_times)));
  }
  if (get_last_number(row) >= max_character_number)
    return fmt::format("the user has created {} characters, which is the limit",
                       max_character_number);
  return {};
}

std::string find_deletion_error(const proto::UserRow& row, ObjectId character) {
  if (find_row_character(row, character) == nullptr)
    return fmt::format("the user has no character {}", to_number(character));
  return std::ranges::count_if(row.characters(), is_playable) <= 1
             ? "a user's last character can't be deleted"
             : "";
}

std::string find_erasure_error(const proto::UserRow& row, bool ends_ban, std::int64_t now_us) {
  if (row.access().is_service()) return "a service account can't be erased";
  if (row.access().ban_expiry_wall_time_us() <= now_us || ends_ban) return {};
  return "the account is banned, and an erasure lets it log in again; set ends_ban to confirm that";
}

proto::ClaimKey add_character(proto::UserRow row, const std::string& account,
                              std::uint64_t creation_id, const proto::WorldDefinition& definition,
                              std::int64_t now_us) {
  if (!row.characters().empty() && !row.requires_tickets()) {
    row.set_requires_tickets(true);
    raise_version(row, now_us);
  }
  const std::uint32_t number = get_last_number(row) + 1;
  Character& character = *row.add_characters();
  character.set_number(number);
  character.set_creation_id(creation_id);
  character.set_saved_version(row.version());
  character.set_may_lack_slot(!row.requires_tickets());
  proto::ControllerState state;
  if (row.version() != 0) write_user_copy(make_user_copy(row, character), state);
  if (creation_id != 0) state.mutable_user()->set_creation_id(creation_id);
  if (proto::ServerState server_state;
      server_state.ParseFromString(definition.new_character().server_state()) &&
      server_state.type_revision() != 0) {
    state.mutable_user()->set_refreshed_type_revision(server_state.type_revision());
  }
  proto::ClaimKey claim;
  claim.set_key(make_account_key(account, number));
  claim.set_controller_state(state.SerializeAsString());
  *claim.mutable_user_change() = make_row_change(row);
  return claim;
}

void start_deletion(proto::UserRow& row, ObjectId character, std::uint64_t nonce,
                    const std::string& claims, std::int64_t now_us) {
  proto::UserRow::Deletion& deletion = *find_row_character(row, character)->mutable_deletion();
  deletion.Clear();
  deletion.set_nonce(nonce);
  deletion.set_is_pending(true);
  deletion.set_claims(claims);
  raise_version(row, now_us);
}

proto::ResultCode apply_user_command(proto::UserRow& row, const proto::StaffCommand& command,
                                     ObjectId target, const proto::PlayerLimits& limits,
                                     std::int64_t now_us, bool is_relayed) {
  Character* character = find_row_character(row, target);
  // The row ends with its last character, and would take the command's effect with it.
  if (character == nullptr || std::ranges::all_of(row.characters(), &Character::is_erased) ||
      (command.has_undelete() && character->is_erased())) {
    return proto::RESULT_UNKNOWN_TARGET;
  }
  if (row.access().is_service()) return proto::RESULT_WRONG_KIND;
  if (command.has_undelete() && is_deleted(*character)) {
    if (count_undeleted_characters(row) >= get_max_character_count(limits))
      return proto::RESULT_LIMIT_EXCEEDED;
    character->clear_deletion_wall_time_us();
  }
  apply_access_command(command, *row.mutable_access());
  bool is_new_ban = command.has_ban();
  if (is_relayed) {
    for (const proto::StaffCommand& later : row.direct_commands()) {
      apply_access_command(later, *row.mutable_access());
      if (later.has_unban()) is_new_ban = false;
    }
  } else if (!command.has_undelete() && !command.has_registration()) {
    add_direct_command(command, row);
  }
  raise_version(row, now_us);
  if (is_new_ban) row.set_ban_version(row.version());
  return proto::RESULT_OK;
}

proto::UserRow complete_row(const AccountState& account, const CharacterReports& reports,
                            std::int64_t now_us) {
  proto::UserRow row = account.row;
  row.clear_characters();
  std::vector<const Report*> new_reports;
  for (std::size_t index = 0; const ObjectId id : account.characters) {
    Character& character = *row.add_characters();
    if (const Character* listed = find_row_character(account.row, id)) {
      character = *listed;
    } else {
      const Report& report = *new_reports.emplace_back(&reports.at(id));
      character.set_id(to_number(id));
      character.set_creation_id(report.user().creation_id());
      character.set_deletion_wall_time_us(report.user().deletion_wall_time_us());
      character.set_may_lack_slot(!requires_ticket(report.user()) || report.has_online_ticket());
      if (requires_ticket(report.user())) row.set_requires_tickets(true);
    }
    character.set_number(account.numbers[index++]);
  }
  if (row.revision() == 0) adopt_access(row, new_reports);
  if (row.characters_size() > 1) {
    row.set_requires_tickets(true);
    row.set_is_kind_decided(true);
  }
  const auto has_current_copy = [&](const Report* report) {
    proto::Access access = get_user_access(report->access());
    access.set_is_service(row.access().is_service());
    return report->user().row_version() == row.version() &&
           requires_ticket(report->user()) == row.requires_tickets() &&
           access.SerializeAsString() == row.access().SerializeAsString();
  };
  if (account.row.revision() == 0 && std::ranges::all_of(new_reports, has_current_copy)) {
    for (Character& character : *row.mutable_characters())
      character.set_saved_version(row.version());
    return row;
  }
  raise_version(row, now_us);
  if (row.access().ban_expiry_wall_time_us() > now_us) row.set_ban_version(row.version());
  return row;
}

void apply_report(proto::UserRow& row, const Report& report, bool has_slot) {
  Character* character = find_row_character(row, ObjectId{report.character()});
  if (character == nullptr) return;
  const proto::UserState& user = report.user();
  // The character has a copy whose record a forced recovery has lost, and ignores lower versions.
  if (user.row_version() > row.version()) return row.set_version(user.row_version() + 1);
  character->set_saved_version(std::max(character->saved_version(), user.row_version()));
  if (user.row_version() < row.version()) return;
  // A forced recovery has lost the decision about a deletion, which changes no version.
  if (!character->deletion().is_pending() &&
      (user.deletion_nonce() != 0 ||
       user.deletion_wall_time_us() != character->deletion_wall_time_us())) {
    return row.set_version(row.version() + 1);
  }
  if (requires_ticket(user) && (has_slot || !report.has_online_ticket()))
    character->set_may_lack_slot(false);
  if (!character->deletion().is_pending() || user.deletion_nonce() != 0) return;
  character->set_deletion_wall_time_us(user.deletion_wall_time_us());
  proto::UserRow::Deletion& deletion = *character->mutable_deletion();
  deletion.clear_is_pending();
  deletion.clear_claims();
  if (is_deleted(*character)) return;
  deletion.set_refusal_reason(user.refused_nonce() == deletion.nonce() ? user.refusal_reason()
                                                                       : "the deletion is refused");
}

// A character without a slot logs in only after a further AccountReply, which has the row. After an
// erasure, the account's row may be that of a new user, with a lower version.
bool delays_outcome(const proto::UserRow& row, const Character& character,
                    const proto::MessagePayload::Staff& staff, bool has_slot) {
  return character.saved_version() < std::min(staff.row_version(), row.version()) &&
         (staff.command().has_undelete() ? character.id() == staff.target()
                                         : character.may_lack_slot() || has_slot);
}

proto::ChangeUser make_row_change(const proto::UserRow& row) {
  proto::ChangeUser change;
  change.set_user(row.id());
  change.set_expected_revision(row.revision());
  change.set_row(row.SerializeAsString());
  return change;
}

}  // namespace nimbara::shard
