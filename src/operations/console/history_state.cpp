#include "operations/console/history_state.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "authority/state/console_table.h"

namespace nimbara::console {
namespace {

constexpr Duration cursor_save_interval = 1s;

std::string make_erasure_key(const history::ErasedCharacter& character) {
  return fmt::format("{} {:x} {:x} {:x}", to_number(character.id), character.account_checksum,
                     character.city_start_us, character.account_hash);
}

}  // namespace

history::ErasureList read_erasure_rows(history::Database& database) {
  history::ErasureList list;
  for (history::Statement rows = database.prepare("SELECT * FROM erasures"); rows.step();) {
    list[{rows.get_integer<ObjectId>(1), rows.get_integer<std::uint32_t>(2), rows.get_integer(3),
          rows.get_integer<std::uint64_t>(4)}] = rows.get_integer(5);
  }
  return list;
}

history::ErasureList read_erasure_rows(const ConsoleTable& table) {
  history::ErasureList list;
  table.visit_entries("e", [&](std::string_view, std::string_view value) {
    const nlohmann::json row = nlohmann::json::from_cbor(value);
    list[{ObjectId{row.at(1).get<std::uint64_t>()}, row.at(2), row.at(3), row.at(4)}] = row.at(5);
  });
  return list;
}

void insert_erasure_rows(history::Database& database, const history::ErasureList& list) {
  history::Statement insertion =
      database.prepare("INSERT INTO erasures VALUES (?, ?, ?, ?, ?, ?) ON CONFLICT DO NOTHING");
  for (const auto& [character, time_us] : list) {
    insertion.run(make_erasure_key(character), character.id, character.account_checksum,
                  character.city_start_us, character.account_hash, time_us);
  }
}

ErasureMirror::Stamp ErasureMirror::read_stamp() {
  std::error_code ignored_error;  // A missing file has a stamp too.
  Stamp stamp{std::filesystem::last_write_time(list_file_, ignored_error),
              std::filesystem::file_size(list_file_, ignored_error), 0, 0, operations_.get_term()};
  operations_.read_database([&](history::Database& database) {
    std::get<2>(stamp) = database.query_integer("SELECT count(*) FROM erasures");
    std::get<3>(stamp) = database.query_integer("SELECT max(rowid) FROM erasures");
  });
  return stamp;
}

void ErasureMirror::synchronize_list() {
  const std::lock_guard lock(mutex_);
  const Stamp stamp = read_stamp();
  if (stamp == stamp_) return;
  if (!std::filesystem::exists(list_file_)) common_list_.clear();
  history::ErasureList lines = history::read_erasure_list(list_file_);
  history::ErasureList rows;
  operations_.read_database(
      [&](history::Database& database) { rows = read_erasure_rows(database); });
  operations_.write_as_primary([&](history::Database& database) {
    for (const auto& [character, time_us] : common_list_) {
      if (lines.contains(character) || rows.erase(character) == 0) continue;
      spdlog::info("{} no longer lists character {}", list_file_.string(), to_number(character.id));
      database.prepare("DELETE FROM erasures WHERE character = ?").run(make_erasure_key(character));
    }
    insert_erasure_rows(database, lines);
  });
  std::erase_if(rows, [&](const auto& row) { return lines.contains(row.first); });
  if (!rows.empty()) history_.add_listed_erasures(rows);
  lines.merge(rows);
  common_list_ = std::move(lines);
  stamp_ = stamp;
}

void WebhookSupervisor::poll(std::uint64_t term, Instant now) {
  if (std::exchange(term_, term) != term) {
    history_.stop_webhooks();
    if (term == 0) return;
    saved_states_.clear();
    operations_.read_database([&](history::Database& database) {
      for (history::Statement rows = database.prepare("SELECT * FROM webhooks"); rows.step();)
        saved_states_[rows.get_bytes(0)] = rows.get_bytes(1);
    });
    history_.start_webhooks(saved_states_);
  }
  if (now < next_save_time_) return;
  next_save_time_ = now + cursor_save_interval;
  save_cursors();
}

void WebhookSupervisor::save_cursors() {
  std::map<std::string, std::string> states = history_.export_webhook_states();
  std::erase_if(states,
                [&](const auto& state) { return saved_states_[state.first] == state.second; });
  if (states.empty() || term_ != operations_.get_term()) return;
  operations_.write_as_primary([&](history::Database& database) {
    for (const auto& [name, state] : states) {
      database.prepare("INSERT OR REPLACE INTO webhooks VALUES (?, ?)").run(name, state);
      saved_states_[name] = state;
    }
  });
}

}  // namespace nimbara::console
