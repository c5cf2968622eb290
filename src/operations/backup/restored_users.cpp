#include "operations/backup/restored_users.h"

#include "authority/state/account_lookup.h"
#include "game/transaction/objects.h"
#include "operations/backup/later_restrictions.h"
#include "operations/backup/state_erasure.h"
#include "protocol/codec/accounts.h"
#include "protocol/codec/user_rows.h"

namespace nimbara::backup {
namespace {

void edit_shard(history::CityState::Shard& shard,
                const std::function<void(proto::ShardState&)>& edit) {
  proto::ShardState state = shard.authority.take_snapshot().to_packed_proto();
  edit(state);
  shard.authority = Authority(state, GroupCheck::summary);
}

void edit_shards(history::CityState& city, const std::function<void(proto::ShardState&)>& edit) {
  for (std::uint32_t shard = 0; shard < city.get_shards().size(); ++shard)
    edit_shard(city.get_shard(ShardId{shard}), edit);
}

// Returns whether the row has changed.
bool reconcile_row(const std::map<ObjectId, proto::ControllerState>& copies, proto::UserRow& row) {
  const std::uint64_t saved_version = row.version();
  bool has_mismatch = false;
  for (proto::UserRow::Character& character : *row.mutable_characters()) {
    const auto entry = copies.find(ObjectId{character.id()});
    if (entry == copies.end()) continue;
    const proto::UserState& user = entry->second.user();
    if (user.row_version() > row.version()) {
      const bool is_service = row.access().is_service();
      *row.mutable_access() = get_user_access(entry->second.access());
      row.mutable_access()->set_is_service(is_service);
      row.set_version(user.row_version());
      if (requires_ticket(user)) row.set_requires_tickets(true);
    }
    if (user.row_version() > saved_version)
      character.set_deletion_wall_time_us(user.deletion_wall_time_us());
    // A decided deletion changes no version.
    has_mismatch |= user.row_version() < character.saved_version() ||
                    (user.deletion_nonce() != 0 && !character.deletion().is_pending());
    if (user.row_version() < character.saved_version()) character.set_may_lack_slot(true);
  }
  if (!has_mismatch && row.version() == saved_version) return false;
  row.set_version(row.version() + 1);
  return true;
}

}  // namespace

// A character that is created during an erasure stays, and shard 0 has marked the others by then.
history::ErasureList list_further_erasures(const history::ErasureList& erasures,
                                           const std::set<ObjectId>& erased_characters,
                                           const history::CityState& state,
                                           std::int64_t cut_time_us) {
  const AuthorityState& directory = state.get_shards().front().authority.get_state();
  history::ErasureList further_erasures;
  const auto add_account = [&](const std::string& account, const auto& erasure) {
    for (const ObjectId id : read_account(directory, account).characters) {
      if (erased_characters.contains(id)) continue;
      history::ErasedCharacter character = erasure.first;
      character.id = id;
      further_erasures[character] = std::max(erasure.second, cut_time_us);
    }
  };
  std::map<std::uint64_t, const history::ErasureList::value_type*> later_erasures;  // By hash.
  for (const auto& erasure : erasures) {
    const auto& [character, time_us] = erasure;
    if (!erased_characters.contains(character.id)) {
      if (character.account_hash != 0 && time_us > cut_time_us)
        later_erasures[character.account_hash] = &erasure;
    } else if (has_user(directory, character.id)) {
      add_account(find_account_name(directory, character.id).value_or(""), erasure);
    }
  }
  if (later_erasures.empty()) return further_erasures;
  // The account may have registered both here and, with another id, in the restored city.
  for (const ObjectId id : directory.keys.sample_owners(account_key_prefix, SIZE_MAX, SIZE_MAX)) {
    const std::string account = find_account_name(directory, id).value_or("");
    const auto erasure = later_erasures.find(history::compute_account_hash(account));
    if (erasure != later_erasures.end()) add_account(account, *erasure->second);
  }
  return further_erasures;
}

void reconcile_users(const std::set<ObjectId>& erased_characters, history::CityState& state) {
  const auto get_directory = [&]() -> const AuthorityState& {
    return state.get_shards().front().authority.get_state();
  };
  if (std::ranges::any_of(erased_characters,
                          [&](ObjectId id) { return get_directory().keys.has_key(id); })) {
    const std::set<ObjectId> key_owners = list_personal_key_owners(erased_characters, state);
    edit_shards(state, [&](proto::ShardState& shard) {
      erase_personal_data(erased_characters, shard, key_owners);
    });
  }
  proto::ShardState rows;
  get_directory().metadata.users.save_rows(rows);
  const std::map<ObjectId, proto::ControllerState> copies =
      rows.users().empty() ? std::map<ObjectId, proto::ControllerState>() : read_user_copies(state);
  const bool has_changed = edit_user_rows(rows, [&](proto::UserRow& row) {
    auto& characters = *row.mutable_characters();
    const auto lost_characters = std::ranges::remove_if(characters, [&](const auto& character) {
      return !get_directory().keys.has_key(ObjectId{character.id()});
    });
    const bool has_loss = !lost_characters.empty();
    characters.erase(lost_characters.begin(), lost_characters.end());
    return reconcile_row(copies, row) || has_loss;
  });
  if (has_changed) {
    edit_shard(state.get_shard({}), [&](proto::ShardState& shard) {
      shard.mutable_users()->Swap(rows.mutable_users());
    });
  }
  const PendingCommands commands = list_pending_commands(state);
  if (commands.empty()) return;
  edit_shards(state, [&](proto::ShardState& shard) {
    apply_pending_commands(commands, state.get_shards().front().authority, shard);
  });
}

void remove_from_rows(const std::set<ObjectId>& characters, proto::ShardState& state) {
  edit_user_rows(state, [&](proto::UserRow& row) {
    auto& listed = *row.mutable_characters();
    const auto removed = std::ranges::remove_if(listed, [&](const auto& character) {
      return characters.contains(ObjectId{character.id()});
    });
    const bool has_changed = !removed.empty();
    listed.erase(removed.begin(), removed.end());
    return has_changed;
  });
}

}  // namespace nimbara::backup
