#include "operations/backup/later_restrictions.h"

#include <ranges>

#include "authority/state/account_lookup.h"
#include "game/transaction/objects.h"
#include "objects/dormant_group.h"
#include "protocol/codec/accounts.h"
#include "protocol/codec/user_rows.h"

namespace nimbara::backup {
namespace {

// Returns whether it has changed the Access.
using AccessEditor = std::function<bool(const proto::Object& character, proto::Access&)>;

bool edit_character(proto::Object& object, const AccessEditor& edit) {
  const std::string& key = object.data().unique_key();
  proto::ControllerState state;
  if (!key.starts_with(account_key_prefix) ||
      !state.ParseFromString(object.data().controller_state()) ||
      !edit(object, *state.mutable_access())) {
    return false;
  }
  object.mutable_data()->set_controller_state(state.SerializeAsString());
  return true;
}

void edit_dormant_group(std::string& group, const AccessEditor& edit) {
  std::vector<Object> objects;  // Empty until a root changes.
  for (const Object& root : unpack_roots(group)) {
    proto::Object copy = to_proto(root);
    if (!edit_character(copy, edit)) continue;
    if (objects.empty()) objects = unpack_group(group);
    *std::ranges::find(objects, root.id, &Object::id) = from_proto(copy);
  }
  if (!objects.empty()) group = pack_group(std::move(objects)).value();
}

void edit_stored_characters(proto::ShardState& state, const AccessEditor& edit) {
  for (proto::Object& object : *state.mutable_objects()) edit_character(object, edit);
  for (std::string& group : *state.mutable_dormant_groups()) edit_dormant_group(group, edit);
}

void edit_messages(proto::ShardState& state, const std::function<void(proto::Message&)>& edit) {
  for (proto::Message& message : *state.mutable_messages()) edit(message);
  for (proto::ForwardedMessage& forwarded : *state.mutable_forwarded_messages()) {
    if (forwarded.has_message()) edit(*forwarded.mutable_message());
  }
}

// Visits every copy of every character: live, dormant, sealed or lent.
void edit_characters(proto::ShardState& state, const AccessEditor& edit) {
  const auto edit_list = [&](google::protobuf::RepeatedPtrField<proto::Object>* objects) {
    for (proto::Object& object : *objects) edit_character(object, edit);
  };
  edit_stored_characters(state, edit);
  for (proto::SealedGroup& group : *state.mutable_sealed_groups())
    edit_list(group.mutable_objects());
  edit_messages(state, [&](proto::Message& message) {
    if (!message.has_loan()) return;
    edit_list(message.mutable_loan()->mutable_lent_roots());
    edit_list(message.mutable_loan()->mutable_roots());
  });
}

// A user's restrictions are listed under the key of its first character.
std::string get_user_key(const std::string& character_key) {
  return make_account_key(parse_account_key(character_key).value_or(AccountKey{}).account);
}

std::string get_user_key(const Authority& directory, ObjectId character) {
  const KeyIndex& keys = directory.get_state().keys;
  return keys.has_key(character) ? get_user_key(keys.get_key(character)) : "";
}

using UserEditor = std::function<bool(const std::string& user_key, proto::Access&)>;

// Visits the Access of every row and of every copy.
void edit_users(const Authority& directory, proto::ShardState& state, const UserEditor& edit) {
  edit_user_rows(state, [&](proto::UserRow& row) {
    return edit(get_user_key(directory, ObjectId{row.characters(0).id()}), *row.mutable_access());
  });
  edit_characters(state, [&](const proto::Object& character, proto::Access& access) {
    return edit(get_user_key(character.data().unique_key()), access);
  });
}

// Returns an empty string unless `staff` has yet to change the Access of that user.
std::string find_affected_user(const Authority& directory,
                               const proto::MessagePayload::Staff& staff) {
  const proto::StaffCommand& command = staff.command();
  if (staff.has_result() || !is_user_command(command) || command.has_undelete() ||
      command.has_registration())
    return {};
  return command.account().empty() ? get_user_key(directory, ObjectId{staff.target()})
                                   : make_account_key(command.account());
}

void replace_restrictions(const AccessRestriction& restriction, proto::Access& access) {
  // A longer ban is one that a pending unban had lifted.
  if (restriction.ban_expiry_us != 0) access.clear_ban_expiry_wall_time_us();
  restriction.restrict_access(access);
}

// A message that is pending at the cut would undo the restriction that followed it. Only the
// registration of an account, and a copy of a release up to 0.5.0, are not applied by then.
void replace_pending_grant(const AccessRestrictions& restrictions, const Authority& directory,
                           proto::Message& message) {
  proto::MessagePayload payload;
  if (!payload.ParseFromString(message.payload())) return;
  const auto entry = restrictions.find(payload.has_access_copy()
                                           ? get_user_key(directory, ObjectId{message.target()})
                                           : find_affected_user(directory, payload.staff()));
  if (entry == restrictions.end()) return;
  if (payload.has_access_copy()) {
    replace_restrictions(entry->second, *payload.mutable_access_copy()->mutable_access());
  } else if (entry->second.revokes_allowlisting) {
    payload.mutable_staff()->set_result(proto::RESULT_OK);
    payload.mutable_staff()->mutable_command()->clear_account();
  }
  message.set_payload(payload.SerializeAsString());
}

void apply_commands(const PendingCommands::mapped_type& commands, proto::Access& access) {
  for (const proto::StaffCommand& command : commands) apply_access_command(command, access);
}

// The commands that a release up to 0.5.0 has stored precede all others, also the applied ones.
PendingCommands list_commands(const history::CityState& state) {
  struct UserCommands {
    ObjectId target{};  // That of a stored command.
    std::map<history::CommandId, proto::StaffCommand> stored;
    std::map<history::CommandId, proto::StaffCommand> direct;
  };
  const Authority& directory = state.get_shards().front().authority;
  std::map<std::string, UserCommands> users;
  state.visit_messages([&](const proto::Message& message) {
    proto::MessagePayload payload;
    if (!payload.ParseFromString(message.payload())) return;
    const proto::MessagePayload::Staff& staff = payload.staff();
    const std::string key = find_affected_user(directory, staff);
    if (key.empty()) return;
    const bool is_stored = staff.is_relayed() || ObjectId{message.target()} != user_directory_id;
    UserCommands& user = users[key];
    (is_stored ? user.stored : user.direct)[{ObjectId{staff.actor()}, staff.action_sequence()}] =
        staff.command();
    if (is_stored) user.target = ObjectId{staff.target()};
  });
  const UserTable& rows = directory.get_metadata().users;
  PendingCommands commands;
  for (const auto& [key, user] : users) {
    const auto output = std::back_inserter(commands[key]);
    std::ranges::copy(user.stored | std::views::values, output);
    if (const std::optional<proto::UserRow> row = rows.find_row(rows.find_user(user.target)))
      std::ranges::copy(row->direct_commands(), output);
    std::ranges::copy(user.direct | std::views::values, output);
  }
  return commands;
}

// Returns the newest Access of each user. Up to 0.5.0 the first character had it.
AccessTable read_saved_access(const history::CityState& state) {
  const Authority& directory = state.get_shards().front().authority;
  std::map<std::string, std::pair<std::uint64_t, bool>> ranks;
  AccessTable table;
  for (const auto& [id, copy] : read_user_copies(state)) {
    const std::string key = get_user_key(directory, id);
    if (key.empty()) continue;
    const UserTable& users = directory.get_metadata().users;
    const std::optional<proto::UserRow> row = users.find_row(users.find_user(id));
    const bool is_row_current = row && row->version() >= copy.user().row_version();
    const std::pair rank =
        is_row_current ? std::pair(row->version() + 1, true)
                       : std::pair(copy.user().row_version(), directory.find_key_owner(key) == id);
    const auto [entry, is_new] = ranks.try_emplace(key, rank);
    if (!is_new && rank <= entry->second) continue;
    entry->second = rank;
    table[key] = is_row_current ? row->access() : copy.access();
  }
  return table;
}

proto::Access get_access(const AccessTable& table, const std::string& key) {
  const auto entry = table.find(key);
  return entry == table.end() ? proto::Access() : entry->second;
}

}  // namespace

void AccessRestriction::restrict_access(proto::Access& access) const {
  if (revokes_allowlisting) {
    access.set_is_allowlisted(false);
    access.set_is_removed_from_allowlist(true);
    access.set_removal_cut_time_us(std::max(access.removal_cut_time_us(), removal_time_us));
  }
  if (ban_expiry_us == 0 || ban_expiry_us < access.ban_expiry_wall_time_us()) return;
  access.set_ban_cut_time_us(std::max(access.ban_cut_time_us(), ban_time_us));
  if (ban_expiry_us == access.ban_expiry_wall_time_us()) return;
  access.set_ban_expiry_wall_time_us(ban_expiry_us);
  access.set_ban_reason(ban_reason);
}

bool edit_user_rows(proto::ShardState& state, const std::function<bool(proto::UserRow&)>& edit) {
  bool has_changed = false;
  for (std::string& bytes : std::exchange(*state.mutable_users(), {})) {
    proto::UserRow row;
    const bool has_row_changed = row.ParseFromString(bytes) && edit(row);
    has_changed |= has_row_changed;
    if (!row.characters().empty())
      state.add_users(has_row_changed ? row.SerializeAsString() : std::move(bytes));
  }
  return has_changed;
}

std::map<ObjectId, proto::ControllerState> read_user_copies(const history::CityState& state) {
  std::map<ObjectId, proto::ControllerState> copies;
  const auto read_copy = [&](const proto::Object& character, const proto::Access& access) {
    proto::ControllerState& copy = copies[ObjectId{character.id()}];
    *copy.mutable_access() = access;
    *copy.mutable_user() = game::get_controller_state(character.data()).user();
    return false;
  };
  // The copies in loans, and in sealed groups that are imported, may be outdated.
  for (const history::CityState::Shard& shard : state.get_shards()) {
    proto::ShardState copy = shard.authority.take_snapshot().to_packed_proto();
    edit_stored_characters(copy, read_copy);
  }
  for (const proto::SealedGroup* group : state.list_groups_in_transit()) {
    for (proto::Object object : group->objects()) edit_character(object, read_copy);
  }
  return copies;
}

PendingCommands list_pending_commands(const history::CityState& state) {
  PendingCommands commands = list_commands(state);
  if (commands.empty()) return commands;
  const AccessTable saved = read_saved_access(state);
  std::erase_if(commands, [&](const auto& entry) {
    return !saved.contains(entry.first) || saved.at(entry.first).is_service();
  });
  return commands;
}

void apply_pending_commands(const PendingCommands& commands, const Authority& directory,
                            proto::ShardState& state) {
  edit_messages(state, [&](proto::Message& message) {
    proto::MessagePayload payload;
    if (!payload.ParseFromString(message.payload()) ||
        !commands.contains(find_affected_user(directory, payload.staff()))) {
      return;
    }
    payload.mutable_staff()->set_result(proto::RESULT_OK);
    message.set_payload(payload.SerializeAsString());
  });
  edit_users(directory, state, [&](const std::string& key, proto::Access& access) {
    const auto entry = commands.find(key);
    if (entry != commands.end()) apply_commands(entry->second, access);
    return entry != commands.end();
  });
}

AccessTable read_access_table(const history::CityState& state) {
  AccessTable table = read_saved_access(state);
  for (const auto& [key, commands] : list_commands(state)) apply_commands(commands, table[key]);
  std::erase_if(table, [](const auto& entry) {
    const proto::Access& access = entry.second;
    return access.is_service() || (access.ban_expiry_wall_time_us() == 0 &&
                                   !access.is_allowlisted() && !access.is_removed_from_allowlist());
  });
  return table;
}

AccessRestrictions find_restrictions(const AccessTable& restored, const AccessTable& later,
                                     std::int64_t now_us) {
  AccessRestrictions restrictions;
  for (const auto& [key, access] : later) {
    if (access.ban_expiry_wall_time_us() >
        std::max(now_us, get_access(restored, key).ban_expiry_wall_time_us())) {
      restrictions[key] = {.ban_expiry_us = access.ban_expiry_wall_time_us(),
                           .ban_reason = access.ban_reason(),
                           .ban_time_us = access.ban_cut_time_us()};
    }
  }
  for (const auto& [key, access] : restored) {
    if (access.is_allowlisted() && !get_access(later, key).is_allowlisted()) {
      restrictions[key].revokes_allowlisting = true;
      restrictions[key].removal_time_us = get_access(later, key).removal_cut_time_us();
    }
  }
  return restrictions;
}

void apply_restrictions(const AccessRestrictions& restrictions, const Authority& directory,
                        std::int64_t cut_time_us, proto::ShardState& state) {
  edit_messages(state, [&](proto::Message& message) {
    replace_pending_grant(restrictions, directory, message);
  });
  edit_users(directory, state, [&](const std::string& key, proto::Access& access) {
    const bool has_new_ban = access.ban_expiry_wall_time_us() != 0 && access.ban_cut_time_us() == 0;
    const bool has_new_removal =
        access.is_removed_from_allowlist() && access.removal_cut_time_us() == 0;
    if (has_new_ban) access.set_ban_cut_time_us(cut_time_us);
    if (has_new_removal) access.set_removal_cut_time_us(cut_time_us);
    const auto entry = restrictions.find(key);
    if (entry == restrictions.end()) return has_new_ban || has_new_removal;
    replace_restrictions(entry->second, access);
    return true;
  });
}

}  // namespace nimbara::backup
