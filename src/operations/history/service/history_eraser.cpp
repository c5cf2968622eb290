#include "operations/history/service/history_eraser.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <nlohmann/json.hpp>

#include "game/actions/presence_queue.h"
#include "operations/history/database/time_text.h"
#include "operations/history/service/erased_names.h"
#include "protocol/codec/accounts.h"

namespace nimbara::history {
namespace {

// The console's clock dates an erasure, and a leader's clock an entry.
constexpr std::int64_t max_clock_lead_us = 60'000'000;
constexpr std::array staff_event_names{"staff_action", "staff_outcome", "announcement"};

using Sequences = std::vector<std::int64_t>;

void append_sequences(Statement& rows, Sequences& sequences) {
  while (rows.step()) sequences.push_back(rows.get_integer(0));
}

// Returns whether `text` has `prefix` and then the id of one of `characters`.
bool has_id_after(std::string_view text, std::string_view prefix,
                  const std::set<ObjectId>& characters) {
  for (std::size_t index = text.find(prefix); index != std::string_view::npos;
       index = text.find(prefix, index + 1)) {
    std::uint64_t id = 0;
    const auto [end, error] =
        std::from_chars(text.data() + index + prefix.size(), text.data() + text.size(), id);
    if (error == std::errc() && end != text.data() + text.size() &&
        characters.contains(ObjectId{id}))
      return true;
  }
  return false;
}

// An action's target, the objects in its arguments and a return's recipient are no participants.
bool names_character(const std::string& arguments, const std::set<ObjectId>& characters) {
  if (!has_id_after(arguments, "\"", characters)) return false;  // Spares most entries the parser.
  const auto action = nlohmann::json::parse(arguments, nullptr, /*allow_exceptions=*/false);
  const auto get_text = [&](const char* path) -> std::string {
    const nlohmann::json::json_pointer pointer(path);
    return action.contains(pointer) && action[pointer].is_string()
               ? action[pointer].get<std::string>()
               : "";
  };
  const auto is_character = [&](const std::string& id) {
    return has_id_after('"' + id + '"', "\"", characters);
  };
  constexpr std::string_view reference = R"({"object":")";
  return is_character(get_text("/target")) || is_character(get_text("/staff/restore/recipient")) ||
         has_id_after(arguments, reference, characters) ||
         has_id_after(get_text("/truncated"), reference, characters);
}

// Only some entries of a transaction list every object of its truncated arguments.
void append_transaction_entries(std::int64_t sequence, Database& database, Sequences& sequences) {
  Statement rows = database.prepare(
      "SELECT other.sequence FROM entries JOIN entries AS other USING (time_us, shard, log_index, "
      "transaction_index) WHERE entries.sequence = ? AND entries.arguments ->> '$.truncated' = ''");
  sequences.push_back(sequence);
  append_sequences(rows.bind(sequence), sequences);
}

// No index has those entries, so one scan serves all `characters`.
void append_actions_on(const std::set<ObjectId>& characters, Database& database,
                       Sequences& sequences) {
  Statement rows =
      database.prepare("SELECT sequence, arguments FROM entries WHERE arguments NOTNULL");
  while (rows.step()) {
    if (names_character(rows.get_bytes(1), characters))
      append_transaction_entries(rows.get_integer(0), database, sequences);
  }
}

void redact_staff_event(std::int64_t sequence, const ErasedNames& names, Database& database) {
  Statement row = database.prepare(
      "SELECT time_us, coalesce(arguments, 'null'), coalesce(payload, 'null') FROM entries "
      "WHERE sequence = ?");
  if (!row.bind(sequence).step()) return;
  const std::int64_t time_us = row.get_integer(0) - max_clock_lead_us;
  auto arguments = nlohmann::json::parse(row.get_bytes(1));
  auto payload = nlohmann::json::parse(row.get_bytes(2));
  row.reset();
  const bool has_name_in_arguments = names.redact_members(arguments, time_us);
  if (!names.redact_members(payload, time_us) && !has_name_in_arguments) return;
  database
      .prepare(
          "UPDATE entries SET arguments = nullif(?, 'null'), payload = nullif(?, 'null') "
          "WHERE sequence = ?")
      .run(format_json(arguments), format_json(payload), sequence);
}

// The second part selects what the character has caused through messages; see EventBudget.
void append_indexed_entries(ObjectId character, Database& database, Sequences& sequences) {
  Statement rows = database.prepare(
      "SELECT sequence FROM participants WHERE object = ?1 UNION "
      "SELECT sequence FROM event_costs WHERE source IN "
      "(SELECT id FROM event_sources WHERE player = ?1 OR name LIKE ?2)");
  append_sequences(rows.bind(character, "%\n" + std::to_string(to_number(character))), sequences);
}

// Releases up to 0.5.0 saved no cause of an on_create or a timer. This selects the on_create of
// each root that the character has created under them, and the first timer that emits each name
// there. A later timer may be a routine, or another player's, and so is one with a saved cause.
void append_unattributed_entries(ObjectId character, Database& database, Sequences& sequences) {
  Statement rows = database.prepare(R"(
    WITH RECURSIVE roots (id) AS (
      SELECT ?1 UNION
      SELECT item FROM roots CROSS JOIN participants ON object = id CROSS JOIN entries USING (sequence)
      WHERE actor = id AND name = 'transfer.create' AND destination IS NULL AND (id = ?1 OR action = ?2)
        AND participants.sequence <= (SELECT sequence FROM last_migrated_sequence)),
    runs AS (
      SELECT sequence, action, dense_rank() OVER (
        PARTITION BY actor, action, name ORDER BY time_us, log_index, transaction_index) AS number
      FROM roots CROSS JOIN participants ON object = id CROSS JOIN (
        SELECT sequence, actor, action, name, log_index, transaction_index FROM entries) USING (sequence)
      WHERE actor = id AND action IN (?2, 'script_timer'))
    SELECT sequence FROM runs WHERE (action = ?2 OR number = 1) AND (
      sequence <= (SELECT sequence FROM last_migrated_sequence) OR NOT EXISTS (
        SELECT 1 FROM event_sources CROSS JOIN event_costs ON source = id
        WHERE event_costs.sequence = runs.sequence AND player != 0)))");
  append_sequences(rows.bind(character, std::string_view(game::create_transaction_name)),
                   sequences);
}

// It repeats the work of erase_character, which may have been that of an earlier release.
void redact_remaining_entries(const std::set<ObjectId>& characters, const ErasedNames& names,
                              Database& database, Statement& redact_entry) {
  Sequences sequences;
  append_actions_on(characters, database, sequences);
  for (const ObjectId character : characters) {
    append_indexed_entries(character, database, sequences);
    append_unattributed_entries(character, database, sequences);
  }
  Sequences staff_sequences;
  Statement staff_events = database.prepare("SELECT sequence FROM entries WHERE name IN (?, ?, ?)");
  append_sequences(
      staff_events.bind(staff_event_names[0], staff_event_names[1], staff_event_names[2]),
      staff_sequences);
  if (sequences.empty() && staff_sequences.empty()) return;
  database.execute("BEGIN IMMEDIATE");
  try {
    for (const std::int64_t sequence : sequences) redact_entry.run(sequence);
    for (const std::int64_t sequence : staff_sequences)
      redact_staff_event(sequence, names, database);
    database.execute("COMMIT");
  } catch (const DatabaseError&) {
    database.execute("ROLLBACK");
    throw;
  }
}

void report_unattributed_timers(Database& database) {
  const std::int64_t count = database.query_integer(
      "SELECT count(*) FROM entries WHERE sequence <= (SELECT sequence FROM "
      "last_migrated_sequence) "
      "AND action = 'script_timer' AND NOT is_transfer AND payload NOTNULL");
  if (count == 0) return;
  spdlog::warn(
      "the erasure keeps {} events of timers from before the upgrade, because release 0.5.0 has "
      "not "
      "saved who set them",
      count);
}

}  // namespace

// The payload of a transfer marks a staff return, and the console reads the outcomes of its
// commands from the staff events. The creation of a character has it as `item`.
HistoryEraser::HistoryEraser(Database& database)
    : database_(&database),
      redact_entry_(database.prepare(
          "UPDATE entries SET arguments = NULL, payload = CASE WHEN is_transfer THEN payload "
          "WHEN name IN ('staff_action', 'staff_outcome') "
          "THEN json_replace(payload, '$.reason', 'erased') END, "
          "item_name = iif(item IN (SELECT object FROM erased_characters), NULL, item_name) "
          "WHERE sequence = ?")) {
  Statement rows = database.prepare("SELECT object, is_purged FROM erased_characters");
  while (rows.step()) {
    progress_.erased_characters.insert(rows.get_integer<ObjectId>(0));
    if (!rows.get_integer<bool>(1))
      progress_.unpurged_characters.insert(rows.get_integer<ObjectId>(0));
  }
}

void HistoryEraser::apply_list(const ErasureList& list) {
  list_.insert(list.begin(), list.end());
  if (!city_) return;
  list_ = select_city_erasures(std::move(list_), *city_);
  for (const auto& [character, time_us] : list_) {
    Statement row = database_->prepare("SELECT key, time_us FROM keys WHERE object = ?");
    if (row.bind(character.id).step()
            ? is_listed(character.id, row.get_bytes(0), row.get_integer(1))
            : keyless_characters_.contains(character.id)) {
      erase_character(character.id);
    }
  }
}

void HistoryEraser::set_city_start(CityStart city) {
  if (std::exchange(city_, city) != city) apply_list({});
}

// A character that was registered after the erasure is a new user. The list has milliseconds.
bool HistoryEraser::is_listed(ObjectId character, std::string_view key,
                              std::int64_t time_us) const {
  if (!city_) return false;
  const std::optional<AccountKey> account = parse_account_key(key);
  for (auto entry = list_.lower_bound({character, 0, INT64_MIN});
       entry != list_.end() && entry->first.id == character; ++entry) {
    if (key.empty()) return true;
    if (!account || entry->first.account_checksum != compute_account_checksum(account->account) ||
        time_us / 1'000 > entry->second / 1'000) {
      continue;
    }
    // Nothing shows that the city existed at the erasure, and the character has kept its key for
    // max_leader_start_count leaders since. Staff can repeat an erasure, but can't undo one.
    if (city_->is_exact || time_us != 0 || entry->second >= city_->time_us) return true;
    spdlog::warn(
        "the erasure of character {} at {} may be of an earlier world, and is not applied; repeat "
        "`erase` if it is of this one",
        to_number(character), format_time(entry->second));
  }
  return false;
}

void HistoryEraser::erase_character(ObjectId character) {
  if (!progress_.erased_characters.insert(character).second) return;
  progress_.unpurged_characters.insert(character);
  database_->prepare("INSERT INTO erased_characters VALUES (?, FALSE)").run(character);
  database_->prepare("DELETE FROM keys WHERE object = ?").run(character);
  Sequences sequences;
  append_indexed_entries(character, *database_, sequences);
  for (const std::int64_t sequence : sequences) redact_entry_.run(sequence);
}

bool HistoryEraser::admit_key(ObjectId owner, const std::string& key, std::int64_t time_us) {
  if (key.empty()) keyless_characters_.insert(owner);
  if (is_listed(owner, key, time_us)) erase_character(owner);
  return !key.empty() && !progress_.erased_characters.contains(owner);
}

void HistoryEraser::redact_new_entry(const Entry& entry, std::uint64_t sequence) {
  if (progress_.erased_characters.empty()) return;
  const auto is_erased = [&](ObjectId id) { return progress_.erased_characters.contains(id); };
  const std::array parties{entry.actor.id, entry.item.id, entry.source_root.id,
                           entry.destination_root.id, entry.causing_player};
  if (names_character(entry.arguments, progress_.erased_characters)) {
    Sequences sequences;
    append_transaction_entries(static_cast<std::int64_t>(sequence), *database_, sequences);
    for (const std::int64_t other_sequence : sequences) redact_entry_.run(other_sequence);
  } else if (std::ranges::any_of(parties, is_erased) ||
             std::ranges::any_of(entry.related_ids, is_erased)) {
    redact_entry_.run(sequence);
  } else if (std::ranges::count(staff_event_names, entry.name) > 0) {
    redact_staff_event(static_cast<std::int64_t>(sequence), ErasedNames(list_), *database_);
  }
}

void HistoryEraser::release_key(ObjectId owner, bool may_be_character) {
  Statement row = database_->prepare("SELECT key FROM keys WHERE object = ?");
  const bool is_character =
      row.bind(owner).step() ? row.get_bytes(0).starts_with(account_key_prefix) : may_be_character;
  row.reset();
  if (is_character) return erase_character(owner);
  database_->prepare("DELETE FROM keys WHERE object = ?").run(owner);
}

bool HistoryEraser::purge_file(const std::set<ObjectId>& characters) {
  if (scanned_characters_ != characters) {
    redact_remaining_entries(characters, ErasedNames(list_), *database_, redact_entry_);
    report_unattributed_timers(*database_);
  }
  scanned_characters_ = characters;
  if (!database_->discard_deleted_bytes()) return false;
  for (const ObjectId character : characters) {
    database_->prepare("UPDATE erased_characters SET is_purged = TRUE WHERE object = ?")
        .run(character);
  }
  std::erase_if(progress_.unpurged_characters,
                [&](ObjectId id) { return characters.contains(id); });
  return true;
}

}  // namespace nimbara::history
