// Keeps the personal data of erased characters out of the history database.
#pragma once

#include <optional>
#include <set>

#include "operations/history/database/entry.h"
#include "operations/history/database/sqlite.h"
#include "operations/history/service/erasure_list.h"

namespace nimbara::history {

struct ErasureProgress {
  std::set<ObjectId> erased_characters;
  // Those of them whose data may remain in the city, the console or unused parts of the files.
  std::set<ObjectId> unpurged_characters;
};

// Changes belong to the caller's transaction.
class HistoryEraser {
 public:
  explicit HistoryEraser(Database& database);

  // Erases the city's listed characters that the database has, and later those that it gets. Before
  // the first call of set_city_start, it only keeps the list.
  void apply_list(const ErasureList& list);
  void set_city_start(CityStart city);
  // For the characters that the caller erases itself: purge_file removes their names from free
  // text.
  void add_names(const ErasureList& list) { list_.insert(list.begin(), list.end()); }
  void erase_character(ObjectId character);
  // An erasure has taken the key of `owner`: an erased character, or an object with a personal key.
  // `may_be_character` decides if the history lacks that key.
  void release_key(ObjectId owner, bool may_be_character);
  // Returns whether the key may be stored, and erases its owner if that is listed. `time_us` is not
  // after the owner's registration. An empty key stands for a character that has lost its own.
  [[nodiscard]] bool admit_key(ObjectId owner, const std::string& key, std::int64_t time_us);
  // Call it after the insertion of `entry`.
  void redact_new_entry(const Entry& entry, std::uint64_t sequence);
  // Rewrites the database and empties its write-ahead log, outside any transaction. Returns false
  // if a reader has prevented that.
  [[nodiscard]] bool purge_file(const std::set<ObjectId>& characters);

  [[nodiscard]] const ErasureProgress& get_progress() const { return progress_; }

 private:
  [[nodiscard]] bool is_listed(ObjectId character, std::string_view key,
                               std::int64_t time_us) const;

  Database* database_;
  Statement redact_entry_;
  ErasureList list_;
  std::optional<CityStart> city_;
  std::set<ObjectId> keyless_characters_;
  std::set<ObjectId> scanned_characters_;  // A retry of purge_file need not scan for them again.
  ErasureProgress progress_;
};

}  // namespace nimbara::history
