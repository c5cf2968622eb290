#include "operations/backup/later_restrictions.h"

#include "game/actions/staff.h"
#include "objects/dormant_group.h"
#include "protocol/codec/accounts.h"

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
  std::vector<Object> objects = unpack_group(group);
  bool has_changed = false;
  for (Object& object : objects) {
    if (!object.is_root()) continue;
    proto::Object copy = to_proto(object);
    if (!edit_character(copy, edit)) continue;
    object = from_proto(copy);
    has_changed = true;
  }
  if (has_changed) group = pack_group(std::move(objects)).value();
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

// By user, in the order in which they were issued.
using PendingCommands = std::map<std::string, std::map<history::CommandId, proto::StaffCommand>>;

PendingCommands list_pending_commands(const history::CityState& state) {
  PendingCommands commands;
  state.visit_messages([&](const proto::Message& message) {
    proto::MessagePayload payload;
    if (!payload.ParseFromString(message.payload()) || !payload.has_staff()) return;
    const proto::MessagePayload::Staff& staff = payload.staff();
    commands[get_user_key(state.get_shards().front().authority, ObjectId{message.target()})]
            [{ObjectId{staff.actor()}, staff.action_sequence()}] = staff.command();
  });
  return commands;
}

void replace_restrictions(const AccessRestriction& restriction, proto::Access& access) {
  // A longer ban is one that a pending unban had lifted.
  if (restriction.ban_expiry_us != 0) access.clear_ban_expiry_wall_time_us();
  restriction.restrict_access(access);
}

// A command that is pending at the cut would run after the restriction that followed it. Its
// message stays, so that its operation gets an outcome, but repeats the restriction.
void replace_pending_command(const AccessRestriction& restriction, proto::Message& message) {
  proto::MessagePayload payload;
  if (!payload.ParseFromString(message.payload())) return;
  if (payload.has_access_copy()) {
    replace_restrictions(restriction, *payload.mutable_access_copy()->mutable_access());
    return message.set_payload(payload.SerializeAsString());
  }
  proto::StaffCommand& command = *payload.mutable_staff()->mutable_command();
  if (command.has_allowlist() && restriction.revokes_allowlisting) {
    command.mutable_allowlist()->set_is_enabled(false);
  } else if ((command.has_unban() || command.has_ban()) && restriction.ban_expiry_us != 0) {
    command.mutable_ban()->set_expiry_wall_time_us(restriction.ban_expiry_us);
    command.set_reason(restriction.ban_reason);
  } else {
    return;
  }
  message.set_payload(payload.SerializeAsString());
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

AccessTable read_access_table(const history::CityState& state) {
  const PendingCommands pending_commands = list_pending_commands(state);
  AccessTable table;
  const auto read_access = [&](const proto::Object& character, proto::Access access) {
    const std::string& key = character.data().unique_key();
    if (key != get_user_key(key)) return false;
    if (const auto entry = pending_commands.find(key); entry != pending_commands.end()) {
      for (const auto& [id, command] : entry->second) game::apply_access_command(command, access);
    }
    if (access.ban_expiry_wall_time_us() != 0 || access.is_allowlisted() ||
        access.is_removed_from_allowlist())
      table[key] = std::move(access);
    return false;
  };
  // The copies in loans, and in sealed groups that are imported, may be outdated.
  for (const history::CityState::Shard& shard : state.get_shards()) {
    proto::ShardState copy = shard.authority.take_snapshot().to_packed_proto();
    edit_stored_characters(copy, read_access);
  }
  for (const proto::SealedGroup* group : state.list_groups_in_transit()) {
    for (proto::Object object : group->objects()) edit_character(object, read_access);
  }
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
    const auto entry = restrictions.find(get_user_key(directory, ObjectId{message.target()}));
    if (entry != restrictions.end()) replace_pending_command(entry->second, message);
  });
  edit_characters(state, [&](const proto::Object& character, proto::Access& access) {
    const bool has_new_ban = access.ban_expiry_wall_time_us() != 0 && access.ban_cut_time_us() == 0;
    const bool has_new_removal =
        access.is_removed_from_allowlist() && access.removal_cut_time_us() == 0;
    if (has_new_ban) access.set_ban_cut_time_us(cut_time_us);
    if (has_new_removal) access.set_removal_cut_time_us(cut_time_us);
    const auto entry = restrictions.find(get_user_key(character.data().unique_key()));
    if (entry == restrictions.end()) return has_new_ban || has_new_removal;
    replace_restrictions(entry->second, access);
    return true;
  });
}

}  // namespace nimbara::backup
