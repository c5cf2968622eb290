#include "backup/later_restrictions.h"

#include "authority/dormant_group.h"
#include "protocol/accounts.h"

namespace nimbara::backup {
namespace {

// Returns whether it has changed the Access.
using AccessEditor = std::function<bool(const std::string& key, proto::Access&)>;

bool edit_character(proto::Object& object, const AccessEditor& edit) {
  const std::string& key = object.data().unique_key();
  proto::ControllerState state;
  if (!key.starts_with(account_key_prefix) ||
      !state.ParseFromString(object.data().controller_state()) ||
      !edit(key, *state.mutable_access())) {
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

// Visits every copy of every character: live, dormant, sealed or lent.
void edit_characters(proto::ShardState& state, const AccessEditor& edit) {
  const auto edit_list = [&](google::protobuf::RepeatedPtrField<proto::Object>* objects) {
    for (proto::Object& object : *objects) edit_character(object, edit);
  };
  const auto edit_loan = [&](proto::Message& message) {
    if (!message.has_loan()) return;
    edit_list(message.mutable_loan()->mutable_lent_roots());
    edit_list(message.mutable_loan()->mutable_roots());
  };
  edit_list(state.mutable_objects());
  for (std::string& group : *state.mutable_dormant_groups()) edit_dormant_group(group, edit);
  for (proto::SealedGroup& group : *state.mutable_sealed_groups())
    edit_list(group.mutable_objects());
  for (proto::Message& message : *state.mutable_messages()) edit_loan(message);
  for (proto::ForwardedMessage& forwarded : *state.mutable_forwarded_messages()) {
    if (forwarded.has_message()) edit_loan(*forwarded.mutable_message());
  }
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
  AccessTable table;
  for (const history::CityState::Shard& shard : state.get_shards()) {
    proto::ShardState copy = shard.authority.take_snapshot().to_packed_proto();
    edit_characters(copy, [&](const std::string& key, const proto::Access& access) {
      if (access.ban_expiry_wall_time_us() != 0 || access.is_allowlisted() ||
          access.is_removed_from_allowlist())
        table[key] = access;
      return false;
    });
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

void apply_restrictions(const AccessRestrictions& restrictions, std::int64_t cut_time_us,
                        proto::ShardState& state) {
  edit_characters(state, [&](const std::string& key, proto::Access& access) {
    const bool has_new_ban = access.ban_expiry_wall_time_us() != 0 && access.ban_cut_time_us() == 0;
    const bool has_new_removal =
        access.is_removed_from_allowlist() && access.removal_cut_time_us() == 0;
    if (has_new_ban) access.set_ban_cut_time_us(cut_time_us);
    if (has_new_removal) access.set_removal_cut_time_us(cut_time_us);
    const auto entry = restrictions.find(key);
    if (entry == restrictions.end()) return has_new_ban || has_new_removal;
    entry->second.restrict_access(access);
    return true;
  });
}

}  // namespace nimbara::backup
