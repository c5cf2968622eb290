#include "operations/console/table_format.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "core/containers.h"
#include "net/openssl.h"
#include "operations/console/database.h"

namespace nimbara::console {
namespace {

using history::Database;
using history::Statement;
using nlohmann::json;

const ReplicatedTable* find_replicated_table(std::string_view key) {
  const auto* table = std::ranges::find(replicated_tables, key.front(), &ReplicatedTable::prefix);
  return table == replicated_tables.end() ? nullptr : table;
}

// `verb` is the statement up to FROM.
Statement prepare_row_statement(Database& database, std::string_view verb, const std::string& key) {
  const ReplicatedTable& table = *find_replicated_table(key);
  return database.prepare(
      fmt::format("{} FROM {} WHERE {} = ?", verb, table.name, table.key_column));
}

Statement& bind_key(Statement& statement, const std::string& key) {
  const std::optional<std::int64_t> id = find_operation_id(key);
  return id ? statement.bind(*id) : statement.bind(std::string_view(key).substr(1));
}

std::string encode_row(const Statement& row, int first_column) {
  json columns = json::array();
  for (int column = first_column; column < row.get_column_count(); ++column) {
    if (row.is_null(column)) {
      columns.push_back(nullptr);
    } else if (row.is_integer(column)) {
      columns.push_back(row.get_integer(column));
    } else if (row.is_blob(column)) {
      const std::string bytes = row.get_bytes(column);
      columns.push_back(json::binary({bytes.begin(), bytes.end()}));
    } else {
      columns.push_back(row.get_bytes(column));
    }
  }
  std::string value;
  json::to_cbor(columns, value);
  return value;
}

void insert_row(Statement& insertion, const json& columns) {
  insertion.reset();
  for (int position = 1; const json& column : columns) {
    if (column.is_null()) {
      insertion.bind_at(position, std::optional<std::int64_t>());
    } else if (column.is_number()) {
      insertion.bind_at(position, column.get<std::int64_t>());
    } else if (column.is_binary()) {
      const std::string bytes(column.get_binary().begin(), column.get_binary().end());
      insertion.bind_at(position, history::Blob{bytes});
    } else {
      insertion.bind_at(position, std::string_view(column.get_ref<const std::string&>()));
    }
    ++position;
  }
  std::ignore = insertion.step();
}

// Visits the rows by ascending key.
void visit_rows(Database& database,
                const std::function<void(const std::string&, const std::string&)>& visitor) {
  for (const ReplicatedTable& table : replicated_tables) {
    for (Statement rows = database.prepare(fmt::format("SELECT {}, * FROM {} ORDER BY {}",
                                                       table.make_key_expression(table.name),
                                                       table.name, table.key_column));
         rows.step();) {
      visitor(rows.get_bytes(0), encode_row(rows, 1));
    }
  }
}

void add_unshared_keys(const ConsoleTable& table, const ConsoleTable& other,
                       std::set<std::string>& keys) {
  HashSet<const MapPage*> other_pages;
  other.get_pages().visit_pages([&](const MapPage& page) { other_pages.insert(&page); });
  table.get_pages().visit_pages([&](const MapPage& page) {
    if (other_pages.contains(&page)) return;
    for (MapPage::Cursor cursor(page); cursor.is_valid(); cursor.advance())
      keys.insert(cursor.get_key());
  });
}

}  // namespace

std::string encode_head(const Head& head) {
  return json{{"lineage", head.version.lineage}, {"sequence", head.version.sequence},
              {"writer", head.version.writer},   {"name", head.primary_name},
              {"url", head.primary_url},         {"nonce", head.nonce},
              {"changes", head.change_count}}
      .dump(-1, ' ', false, json::error_handler_t::replace);
}

std::optional<Head> decode_head(const std::string& value) {
  if (value.empty()) return std::nullopt;
  const json head = json::parse(value);
  return Head{{head.at("lineage"), head.at("sequence"), head.at("writer")},
              head.at("name"),
              head.at("url"),
              head.at("nonce"),
              head.at("changes")};
}

std::string make_operation_key(std::int64_t id) { return fmt::format("o{:016x}", id); }

std::optional<std::int64_t> find_operation_id(const std::string& key) {
  if (!key.starts_with('o')) return std::nullopt;
  return std::stoll(key.substr(1), nullptr, 16);
}

std::string read_service_account(const ConsoleTable& table) {
  const std::string row = table.get_value("s");
  return row.empty() ? "" : json::from_cbor(row).at(0).get<std::string>();
}

bool has_members_or_idempotency_keys(const ConsoleTable& table) {
  constexpr std::size_t idempotency_key_column = 5;
  bool has_row = false;
  table.visit_entries("m", [&](std::string_view, std::string_view) { has_row = true; });
  table.visit_entries("o", [&](std::string_view, std::string_view value) {
    has_row = has_row || !json::from_cbor(value).at(idempotency_key_column).is_null();
  });
  return has_row;
}

std::string read_row(Database& database, const std::string& key) {
  Statement row = prepare_row_statement(database, "SELECT *", key);
  return bind_key(row, key).step() ? encode_row(row, 0) : "";
}

std::set<std::string> list_different_keys(Database& database, const ConsoleTable& table) {
  std::set<std::string> keys;
  HashSet<std::string> local_keys;
  visit_rows(database, [&](const std::string& key, const std::string& value) {
    if (table.get_pages().find_value(key) != value) keys.insert(key);
    local_keys.insert(key);
  });
  table.visit_entries("", [&](std::string_view key, std::string_view) {
    if (find_replicated_table(key) != nullptr && !local_keys.contains(std::string(key)))
      keys.emplace(key);
  });
  return keys;
}

std::set<std::string> list_changed_keys(const ConsoleTable& earlier, const ConsoleTable& later) {
  std::set<std::string> keys;
  add_unshared_keys(earlier, later, keys);
  add_unshared_keys(later, earlier, keys);
  std::erase_if(keys, [&](const std::string& key) {
    return find_replicated_table(key) == nullptr ||
           earlier.get_pages().find_value(key) == later.get_pages().find_value(key);
  });
  return keys;
}

// The deletions come first, because a unique column's value may have moved to another row.
void load_rows(Database& database, const ConsoleTable& table, const std::set<std::string>& keys) {
  std::map<char, Statement> deletions;  // By prefix.
  for (const std::string& key : keys) {
    if (!deletions.contains(key.front()))
      deletions.emplace(key.front(), prepare_row_statement(database, "DELETE", key));
    std::ignore = bind_key(deletions.at(key.front()), key).step();
  }
  std::map<char, Statement> insertions;  // By prefix.
  for (const std::string& key : keys) {
    const std::optional<std::string_view> value = table.get_pages().find_value(key);
    if (!value) continue;
    const json columns = json::from_cbor(*value);
    if (!insertions.contains(key.front())) {
      insertions.emplace(key.front(),
                         database.prepare(fmt::format(
                             "INSERT INTO {} VALUES ({})", find_replicated_table(key)->name,
                             fmt::join(std::vector(columns.size(), '?'), ","))));
    }
    insert_row(insertions.at(key.front()), columns);
  }
  write_version(database, decode_head(table.get_value(head_key)).value_or(Head()).version);
  database.execute("DELETE FROM outbox; UPDATE replication SET is_migrating = FALSE");
}

void load_table(Database& database, const ConsoleTable& table) {
  database.execute("BEGIN IMMEDIATE");
  load_rows(database, table, list_different_keys(database, table));
  database.execute("COMMIT");
}

ConsoleTable export_table(Database& database) {
  constexpr int max_write_count = 1'024;
  ConsoleTable table;
  proto::ChangeConsole change;
  const auto add_write = [&](const std::string& key, const std::string& value) {
    proto::ChangeConsole::Write& write = *change.add_writes();
    write.set_key(key);
    write.set_value(value);
    if (change.writes_size() == max_write_count) table.apply_writes(std::exchange(change, {}));
  };
  visit_rows(database, add_write);
  add_write(head_key, encode_head({{.lineage = net::draw_random_hex(8)}}));
  table.apply_writes(change);
  database.execute("BEGIN IMMEDIATE; UPDATE replication SET other_primary = ''");
  load_rows(database, table, {});
  database.execute("COMMIT");
  return table;
}

TableVersion read_version(Database& database) {
  Statement row = database.prepare("SELECT lineage, sequence, writer FROM replication");
  if (!row.step()) throw std::runtime_error("the console's database has no row in `replication`");
  return {row.get_bytes(0), row.get_integer(1), row.get_bytes(2)};
}

void write_version(Database& database, const TableVersion& version) {
  database.prepare("UPDATE replication SET lineage = ?, sequence = ?, writer = ?")
      .run(version.lineage, version.sequence, version.writer);
}

}  // namespace nimbara::console
