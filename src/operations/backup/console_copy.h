// Creates the console's database of a restored city, from the console's table at the cut. Files of
// release 0.6.0 and earlier have a copy of the database instead, which was taken after their cut.
#pragma once

#include <map>
#include <set>

#include "authority/repair/kept_effects.h"
#include "operations/backup/backup_set.h"
#include "operations/console/members.h"
#include "operations/history/database/sqlite.h"
#include "operations/history/follower/city_state.h"

namespace nimbara::backup {

struct BanOperation {
  std::int64_t id = 0;
  std::int64_t time_us = 0;
  std::int64_t expiry_us = 0;  // 0 for an unban.
  auto operator<=>(const BanOperation&) const = default;
};

struct ScopeOperation {
  console::Scope scope;
  bool is_later_change =
      false;  // It replaced a scope after the log diverged from the restored one.
};
using ScopeOperations = std::map<std::int64_t, ScopeOperation>;  // By id.

struct AllowlistOperation {
  std::int64_t id = 0;
  std::int64_t time_us = 0;
  bool is_confirmed_grant = false;
  bool operator==(const AllowlistOperation&) const = default;
};
using AllowlistOperations = std::map<ObjectId, AllowlistOperation>;  // The latest of each target.

struct SavedAccess {
  std::vector<console::Member> members;
  // The targets of the staff log's withdrawals since it diverged from the restored log. Some may
  // have access again.
  std::set<std::string> revoked_member_names;
  std::set<ObjectId> allowlist_removals;
  std::map<ObjectId, std::set<BanOperation>> ban_operations;  // By target; also inherited ones.
  std::map<std::string, ScopeOperations> scope_operations;    // Likewise.
  AllowlistOperations allowlist_operations;                   // Likewise.
  bool has_whole_staff_log = false;
};

// Creates the database, unless the backup has none.
class ConsoleImporter {
 public:
  ConsoleImporter(storage::FileSystem& file_system, const storage::Path& console_directory);

  // Call these two for each file of a chain, in order. They skip a damaged database.
  void add_block(const proto::BackupBlock& block);
  void finish_file(const BackupReader& file);
  // Replaces the imported database.
  void import_table(const ConsoleTable& table);
  // If the last finished file lacks the database, imports its first later copy in `chains`, or else
  // its last earlier one. Warns if that is outdated, or has replaced another database.
  void import_nearest_copy(const std::vector<BackupChain>& chains);
  // Returns the account of the imported database, as BackupManifest.console_account.
  [[nodiscard]] std::string read_console_account() const;

  // For the operations whose actions `state` lacks, and whose effects may be among `effects`. They
  // keep their keys, and give up their sequences, which the service character will use again. The
  // result becomes UNKNOWN unless the effect is certain.
  void detach_kept_commands(const history::CityState& state, const KeptEffects& effects);
  // Gives each operation whose action is not in `state` the result ROLLED_BACK, and frees its key.
  // A command that `state` has yet to execute becomes pending, since its outcome may now differ.
  void roll_back_operations(const history::CityState& state);
  // Logs the restore with an id above all that the original console can have assigned.
  void skip_operation_ids();
  // Returns no value unless `file` has the database. Changes nothing.
  [[nodiscard]] std::optional<SavedAccess> read_access(const std::vector<BackupChain>& chains,
                                                       const BackupReader& file);
  // Returns whether the restored staff log has `operation`, and has not rolled it back.
  [[nodiscard]] bool has_operation(const BanOperation& operation) const;
  // Returns those of the restored staff log.
  [[nodiscard]] AllowlistOperations read_allowlist_operations() const;

 private:
  void read_saved_access(history::Database& copy, SavedAccess& access) const;
  // Returns false if the added blocks are damaged, or continue a damaged copy.
  [[nodiscard]] bool try_merge_copy(const BackupReader& file);
  void merge_changes();
  void discard_copy();
  // Unless the database exists, imports the last copy that `chains` have before `last_file`.
  void import_earlier_copy(const std::vector<BackupChain>& chains, const BackupReader& last_file);
  // Returns false unless `file` has a whole copy that continues the imported database, if any.
  [[nodiscard]] bool import_later_copy(const BackupReader& file);
  // Adds no block if it throws storage::DamageError.
  void add_blocks(const BackupReader& file);
  // Returns the database, with the blocks that were added attached as the schema `copy`.
  [[nodiscard]] history::Database attach_copy();
  // Returns the id of the restore that created the restored cluster, or 0. Call it after
  // skip_operation_ids.
  [[nodiscard]] std::int64_t read_previous_restore_id() const;

  storage::FileSystem& file_system_;
  storage::Path database_file_;
  storage::Path copy_path_;
  std::unique_ptr<storage::File> copy_;
  bool has_skipped_copy_ = false;               // Since the last whole copy.
  std::optional<BackupReader> last_file_;       // Passed to finish_file.
  std::optional<BackupReader> last_copy_file_;  // The last of those that has the database.
};

}  // namespace nimbara::backup
