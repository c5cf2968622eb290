#include "operations/backup/later_access.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "authority/state/account_lookup.h"
#include "operations/backup/chain_replay.h"
#include "operations/backup/history_copy.h"
#include "operations/history/database/time_text.h"
#include "protocol/codec/accounts.h"

namespace nimbara::backup {
namespace {

using console::Member;
using console::Scope;
using Members = std::vector<Member>;

constexpr std::uint32_t release_030_rules_version = 3;

// Both lists are oldest first.
struct ClusterFiles {
  std::uint64_t log_id = 0;  // The log id of shard 0.
  std::vector<const BackupChain*> chains;
  std::vector<const BackupReader*> files;  // Also those that continue no chain.
};

// Returns the cluster of `cut`, and then those whose first file is newer than its first.
std::vector<ClusterFiles> list_clusters(const std::vector<BackupChain>& chains,
                                        const proto::BackupManifest& cut) {
  std::vector<ClusterFiles> clusters;
  const auto get_cluster = [&](const proto::BackupManifest& manifest) {
    const std::uint64_t log_id = manifest.shards(0).log_id();
    const auto cluster = std::ranges::find(clusters, log_id, &ClusterFiles::log_id);
    return cluster != clusters.end() ? cluster : clusters.insert(cluster, ClusterFiles{log_id});
  };
  for (const BackupChain& chain : chains) {
    get_cluster(chain.files.front().get_manifest())->chains.push_back(&chain);
    for (const auto* files : {&chain.files, &chain.detached_files}) {
      for (const BackupReader& file : *files)
        get_cluster(file.get_manifest())->files.push_back(&file);
    }
  }
  const auto restored_cluster = get_cluster(cut);
  clusters.erase(clusters.begin(), restored_cluster);
  for (ClusterFiles& cluster : clusters)
    std::ranges::sort(cluster.files, {}, &BackupReader::get_path);
  return clusters;
}

// Moves the files of each console database that has replaced that of `restored_account` from the
// first cluster to one of their own. Like a restored city, it withdraws only what it has had.
void split_replaced_databases(std::vector<ClusterFiles>& clusters,
                              const std::string& restored_account) {
  std::map<std::string, ClusterFiles> replacements;
  for (const BackupReader* file : std::exchange(clusters.front().files, {})) {
    const std::string& account = file->get_manifest().console_account();
    if (account == restored_account) replacements.clear();
    (account.empty() || account == restored_account ? clusters.front() : replacements[account])
        .files.push_back(file);
  }
  std::ranges::move(replacements | std::views::values, std::back_inserter(clusters));
}

using AccessReader = std::function<AccessTable(const history::CityState&)>;

struct AccessSnapshot {
  AccessTable table;
  std::int64_t time_us = 0;  // The time of the chain's latest record.
};

// Returns the accounts' access at the end of the first readable chain, or at its full file.
template <typename Chains>
std::optional<AccessSnapshot> read_first_access(
    const Chains& chains, bool includes_increments,
    const AccessReader& read_table = read_access_table) {
  for (const BackupChain* chain : chains) {
    history::CityState state;
    ChainReplay replay(state, nullptr, {});
    std::string error = includes_increments ? chain->error : "";
    try {
      replay.replay_files({chain->files.data(), includes_increments ? chain->files.size() : 1});
    } catch (const storage::DamageError& damage) {
      error = damage.what();
    }
    if (!error.empty()) {
      spdlog::warn("{}; the bans from there on are unknown, so repeat them", error);
    }
    if (replay.has_full_file())
      return AccessSnapshot{read_table(state), chain->files.back().get_manifest().end_time_us()};
  }
  return std::nullopt;
}

using ConsoleReader = std::function<std::optional<SavedAccess>(const BackupReader&)>;

// Reads the first intact file that has the console's database.
template <typename Files>
std::optional<SavedAccess> read_first_console(const ConsoleReader& read_console,
                                              const Files& files) {
  for (const BackupReader* file : files) {
    try {
      if (std::optional<SavedAccess> access = read_console(*file)) return access;
    } catch (const storage::DamageError& error) {
      spdlog::warn("{}; its changes of staff members are unknown", error.what());
    }
  }
  return std::nullopt;
}

// Returns the members of the cluster's first file, and the staff log up to its last file.
std::optional<SavedAccess> read_staff_log(const ConsoleReader& read_console,
                                          const ClusterFiles& cluster) {
  std::optional<SavedAccess> saved = read_first_console(read_console, cluster.files);
  if (!saved) return std::nullopt;
  for (const BackupReader* file : cluster.files | std::views::drop(1) | std::views::reverse) {
    std::optional<SavedAccess> later = read_first_console(read_console, std::views::single(file));
    if (!later) continue;
    saved->revoked_member_names.merge(later->revoked_member_names);
    for (auto& [name, operations] : later->scope_operations)
      saved->scope_operations[name].merge(operations);
    for (const auto& [target, operation] : later->allowlist_operations) {
      AllowlistOperation& latest = saved->allowlist_operations[target];
      if (operation.id > latest.id) latest = operation;
    }
    saved->allowlist_removals.merge(later->allowlist_removals);
    for (auto& [target, operations] : later->ban_operations) {
      saved->ban_operations[target].merge(operations);
    }
    if (later->has_whole_staff_log) break;
  }
  return saved;
}

// The console's commands to a user name its oldest character.
ObjectId find_command_target(const Authority& directory, const std::string& user_key) {
  const std::vector<ObjectId> characters =
      read_account(directory.get_state(), user_key.substr(account_key_prefix.size())).characters;
  return characters.empty() ? ObjectId{} : characters.front();
}

// Returns whether both staff logs end the allowlisting of `target` with the same grant. Then the
// later cluster has had that grant, which matters for 0.3.0, whose removals leave no flag.
bool has_inherited_grant(const AllowlistOperations& restored, const AllowlistOperations& later,
                         ObjectId target) {
  const auto entry = later.find(target);
  return entry != later.end() && entry->second.is_confirmed_grant && restored.contains(target) &&
         restored.at(target) == entry->second;
}

bool is_allowlisted(const AccessTable& table, const std::string& key) {
  return table.contains(key) && table.at(key).is_allowlisted();
}

// Returns the targets of the allowlist commands after cut_time_us in the history of `full_file`.
std::set<ObjectId> read_allowlist_targets(storage::FileSystem& file_system,
                                          const storage::Path& temporary_directory,
                                          const BackupReader& full_file, std::int64_t cut_time_us) {
  std::set<ObjectId> targets;
  try {
    extract_history(file_system, full_file, temporary_directory);
    history::Database database(history::get_database_file(temporary_directory),
                               history::Database::Access::create);
    if (database.query_integer("PRAGMA user_version") != 0) {
      history::Statement rows = database.prepare(R"(
        SELECT payload ->> '$.target.object' FROM entries
        WHERE time_us > ? AND CASE WHEN name = 'staff_outcome'
          THEN payload ->> 'command' = 'allowlist' AND payload ->> 'result' = 0 END)");
      for (rows.bind(cut_time_us); rows.step();) targets.insert(rows.get_integer<ObjectId>(0));
    }
  } catch (const history::DatabaseError& error) {
    if (error.is_resource_error()) throw;
    spdlog::warn("the history in {} is damaged: {}", full_file.get_path().string(), error.what());
  } catch (const storage::DamageError& error) {
    spdlog::warn("{}", error.what());
  }
  std::filesystem::remove_all(temporary_directory);
  return targets;
}

// `missing_grants` has the user keys, by character, that `cluster` has not allowlisted since its
// first file. If its history has an allowlist command for one, the last such command is a removal.
std::vector<std::string> select_unflagged_removals(storage::FileSystem& file_system,
                                                   const storage::Path& temporary_directory,
                                                   const ClusterFiles& cluster,
                                                   std::int64_t cut_time_us,
                                                   std::map<ObjectId, std::string> missing_grants) {
  std::vector<std::string> keys;
  for (const BackupChain* chain : cluster.chains) {
    if (missing_grants.empty()) break;
    for (const ObjectId target : read_allowlist_targets(file_system, temporary_directory,
                                                        chain->files.front(), cut_time_us)) {
      if (const auto grant = missing_grants.extract(target)) keys.push_back(grant.mapped());
    }
  }
  for (const auto& [target, key] : missing_grants) {
    spdlog::warn(
        "a later cluster lacks the allowlisting of character {}, and release 0.3.0 has not saved "
        "whether that is a removal; repeat the removal if it is",
        to_number(target));
  }
  return keys;
}

// Returns expiry_us, unless the staff log shows that this ban precedes the cut: the restored state
// has it already, or has lifted it. Then returns the longest of the bans that follow the cut, or 0.
std::int64_t find_later_ban_expiry(const ConsoleImporter& importer, const SavedAccess& saved,
                                   ObjectId character, std::int64_t expiry_us) {
  const auto operations = saved.ban_operations.find(character);
  if (operations == saved.ban_operations.end()) return expiry_us;
  std::int64_t later_expiry_us = 0;
  for (const BanOperation& operation : operations->second | std::views::reverse) {
    if (operation.expiry_us == 0 || operation.expiry_us > expiry_us) break;
    if (!importer.has_operation(operation))
      later_expiry_us = std::max(later_expiry_us, operation.expiry_us);
    if (operation.expiry_us == expiry_us) return later_expiry_us;
  }
  return expiry_us;
}

// A restriction in `state` concerns a new user if that has the erasure, whatever the clocks say.
history::ErasureList select_unapplied_erasures(history::ErasureList erasures,
                                               const history::CityState& state) {
  const auto& keys = state.get_shards().front().authority.get_state().keys;
  std::erase_if(erasures, [&](const auto& erasure) {
    return !keys.has_key(erasure.first.id) && state.locate_object(erasure.first.id);
  });
  return erasures;
}

// The restriction of an account that was erased earlier concerns a new user of that name.
bool is_erased_later(const history::ErasureList& erasures, const std::string& user_key,
                     const AccessRestriction& restriction, std::int64_t backup_end_us) {
  const std::uint32_t checksum =
      history::compute_account_checksum(parse_account_key(user_key).value_or(AccountKey{}).account);
  const std::int64_t time_us =
      std::max(restriction.ban_expiry_us != 0 ? restriction.ban_time_us : 0,
               restriction.revokes_allowlisting ? restriction.removal_time_us : 0);
  return std::ranges::any_of(erasures, [&](const auto& erasure) {
    return erasure.first.account_checksum == checksum &&
           erasure.second > std::min(time_us, backup_end_us);
  });
}

constexpr std::array scope_lists{&Scope::actions, &Scope::events, &Scope::endpoints};

// Returns the union of the scopes that the cluster has replaced, if it has replaced any.
std::optional<Scope> unite_replaced_scopes(const ScopeOperations& operations) {
  std::optional<Scope> result;
  Scope previous{{"*"}, {"*"}, {"*"}};  // It is unknown before the first operation.
  for (const auto& [id, operation] : operations) {
    if (operation.is_later_change) {
      if (!result) result.emplace();
      for (const auto list : scope_lists)
        std::ranges::copy(previous.*list, std::back_inserter(*result.*list));
    }
    previous = operation.scope;
  }
  return result;
}

// Returns the members in the cluster's first file, plus those of `restored` that its staff log
// shows to have been changed, with every scope that they had before.
std::optional<Members> read_initial_members(const ConsoleReader& read_console,
                                            const ClusterFiles& cluster, const Members& restored) {
  std::optional<SavedAccess> saved = read_staff_log(read_console, cluster);
  if (!saved) return std::nullopt;
  for (Member member : restored) {
    if (!saved->revoked_member_names.contains(member.name)) {
      const auto scope = unite_replaced_scopes(saved->scope_operations[member.name]);
      if (!scope) continue;
      member.scope = *scope;
    }
    std::erase_if(saved->members, [&](const Member& other) { return other.name == member.name; });
    saved->members.push_back(member);
  }
  return saved->members;
}

const Member* find_member(const Members& members, const Member& expected) {
  const auto member = std::ranges::find(members, expected.name, &Member::name);
  return member != members.end() && member->role == expected.role ? &*member : nullptr;
}

// Returns `after`, plus the names of `restored` that overlap none that was withdrawn from `before`.
Scope make_scope_limit(const Scope& restored, Scope before, Scope after) {
  for (const auto list : scope_lists) {
    std::vector<std::string>& withdrawn_names = before.*list;
    std::erase_if(withdrawn_names,
                  [&](const auto& name) { return console::is_name_covered(after.*list, name); });
    for (const std::string& name : restored.*list) {
      if (console::intersect_names({name}, withdrawn_names).empty()) (after.*list).push_back(name);
    }
  }
  return after;
}

void apply_withdrawals(const Members& earlier, const Members& later, console::MemberTable& table,
                       MemberChanges& changes) {
  for (const Member& member : table.list_members()) {
    const Member* before = find_member(earlier, member);
    const Member* after = find_member(later, member);
    if (before == nullptr) continue;
    if (after == nullptr) {
      table.remove_member(member.name);
      changes.revoked_names.push_back(member.name);
    } else if (table.narrow_scope(member,
                                  make_scope_limit(member.scope, before->scope, after->scope))) {
      changes.narrowed_names.push_back(member.name);
    }
  }
}

}  // namespace

AccessRestrictions find_later_restrictions(storage::FileSystem& file_system,
                                           const storage::Path& console_directory,
                                           const std::vector<BackupChain>& chains,
                                           const proto::BackupManifest& cut,
                                           const history::CityState& restored_state,
                                           std::int64_t cut_time_us,
                                           const history::ErasureList& erasures) {
  const std::int64_t now_us = history::to_time_us(WallTime::clock::now());
  ConsoleImporter importer(file_system, console_directory);
  const ConsoleReader read_console =
      std::bind_front(&ConsoleImporter::read_access, &importer, std::cref(chains));
  const bool may_lack_removal_flags =
      restored_state.get_shards().front().authority.get_metadata().rules_version <=
      release_030_rules_version;
  const AccessTable restored = read_access_table(restored_state);
  AccessTable restricted = restored;
  // The restored state has such an inherited restriction already, unless it was lifted.
  const auto precedes_cut = [&](std::int64_t time_us) {
    return time_us != 0 && time_us <= cut_time_us;
  };
  const std::vector<ClusterFiles> clusters = list_clusters(chains, cut);
  const AllowlistOperations restored_operations = importer.read_allowlist_operations();
  for (const ClusterFiles& cluster : clusters) {
    const bool is_restored_cluster = &cluster == &clusters.front();
    const SavedAccess saved = is_restored_cluster
                                  ? SavedAccess()
                                  : read_staff_log(read_console, cluster).value_or(SavedAccess());
    std::optional<AccessSnapshot> earlier =
        is_restored_cluster ? AccessSnapshot{restored, cut_time_us}
                            : read_first_access(cluster.chains, /*includes_increments=*/false);
    if (!earlier) continue;
    history::ErasureList unapplied_erasures;
    std::map<ObjectId, std::string> missing_grants;  // Neither a flag nor the staff log tells why.
    // The staff log names characters by id, and only the final state has all of them.
    const auto read_table = [&](const history::CityState& state) {
      const Authority& directory = state.get_shards().front().authority;
      unapplied_erasures = select_unapplied_erasures(erasures, state);
      AccessTable table = read_access_table(state);
      for (const auto& [key, access] : restored) {
        const ObjectId target = find_command_target(directory, key);
        const bool has_flag = table.contains(key) && table.at(key).is_removed_from_allowlist();
        if ((target != ObjectId{} && saved.allowlist_removals.contains(target)) ||
            (!has_flag &&
             has_inherited_grant(restored_operations, saved.allowlist_operations, target))) {
          earlier->table[key].set_is_allowlisted(true);
        } else if (may_lack_removal_flags && target != ObjectId{} && access.is_allowlisted() &&
                   !has_flag && !is_allowlisted(table, key) &&
                   !is_allowlisted(earlier->table, key)) {
          missing_grants[target] = key;
        }
      }
      for (auto& [key, access] : table) {
        access.set_ban_expiry_wall_time_us(
            precedes_cut(access.ban_cut_time_us())
                ? 0
                : find_later_ban_expiry(importer, saved, find_command_target(directory, key),
                                        access.ban_expiry_wall_time_us()));
        if (access.is_removed_from_allowlist() && !precedes_cut(access.removal_cut_time_us())) {
          earlier->table[key].set_is_allowlisted(true);
        }
      }
      return table;
    };
    const auto later = read_first_access(cluster.chains | std::views::reverse,
                                         /*includes_increments=*/true, read_table);
    if (!later) continue;
    for (const std::string& key :
         select_unflagged_removals(file_system, console_directory.parent_path() / "later_history",
                                   cluster, cut_time_us, missing_grants)) {
      earlier->table[key].set_is_allowlisted(true);
    }
    // A ban is no missing grant, so it counts even if it precedes the cluster's first file.
    for (auto& [key, access] : earlier->table) access.clear_ban_expiry_wall_time_us();
    for (auto& [key, restriction] : find_restrictions(earlier->table, later->table, now_us)) {
      if (restriction.ban_time_us == 0) restriction.ban_time_us = later->time_us;
      if (restriction.removal_time_us == 0) restriction.removal_time_us = later->time_us;
      if (!is_erased_later(unapplied_erasures, key, restriction,
                           chains.back().files.back().get_manifest().end_time_us())) {
        restriction.restrict_access(restricted[key]);
      }
    }
  }
  return find_restrictions(restored, restricted, now_us);
}

MemberChanges restrict_members(storage::FileSystem& file_system,
                               const std::vector<BackupChain>& chains,
                               const proto::BackupManifest& cut,
                               const storage::Path& console_directory) {
  ConsoleImporter importer(file_system, console_directory);
  const ConsoleReader read_console =
      std::bind_front(&ConsoleImporter::read_access, &importer, std::cref(chains));
  console::MemberTable table(console_directory);
  MemberChanges changes;
  std::vector<ClusterFiles> clusters = list_clusters(chains, cut);
  split_replaced_databases(clusters, importer.read_console_account());
  for (const ClusterFiles& cluster : clusters) {
    const std::optional<Members> earlier =
        &cluster == &clusters.front()
            ? table.list_members()
            : read_initial_members(read_console, cluster, table.list_members());
    const auto later = read_first_console(read_console, cluster.files | std::views::reverse);
    if (earlier && later) apply_withdrawals(*earlier, later->members, table, changes);
  }
  return changes;
}

}  // namespace nimbara::backup
