// RAII for the SQLite C API. Every failure is a DatabaseError that names the file.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>

#include "core/ids.h"

struct sqlite3;
struct sqlite3_stmt;

namespace nimbara::history {

class DatabaseError : public std::runtime_error {
 public:
  DatabaseError(const std::string& message, int result_code)
      : std::runtime_error(message), result_code_(result_code) {}

  // Returns whether the disk or the memory has failed, so that the file's contents may be valid.
  [[nodiscard]] bool is_resource_error() const;

 private:
  int result_code_;
};

struct Blob {
  std::string_view bytes;
};

class Statement {
 public:
  explicit Statement(sqlite3_stmt* handle);

  // Restarts the statement with `values` as its parameters. An empty optional is NULL, and an
  // unsigned integer keeps its bits.
  template <typename... Values>
  Statement& bind(const Values&... values) {
    reset();
    int position = 0;
    (bind_value(++position, values), ...);
    return *this;
  }
  // Sets a further parameter after bind. The first one has position 1.
  template <typename Value>
  void bind_at(int position, const Value& value) {
    bind_value(position, value);
  }
  // Runs a statement that returns no rows.
  template <typename... Values>
  void run(const Values&... values) {
    bind(values...);
    while (step()) {
    }
  }
  // Returns whether there is another row.
  [[nodiscard]] bool step();
  void reset();

  // NULL reads as 0 or as an empty string.
  template <typename Integer = std::int64_t>
  [[nodiscard]] Integer get_integer(int column) const {
    return static_cast<Integer>(read_integer(column));
  }
  [[nodiscard]] double get_real(int column) const;
  [[nodiscard]] std::string get_bytes(int column) const;
  [[nodiscard]] bool is_null(int column) const;
  [[nodiscard]] bool is_integer(int column) const;
  [[nodiscard]] bool is_blob(int column) const;
  [[nodiscard]] int get_column_count() const;

 private:
  [[nodiscard]] std::int64_t read_integer(int column) const;
  void bind_integer(int position, std::int64_t value);
  void bind_value(int position, double value);
  void bind_value(int position, std::string_view text);
  void bind_value(int position, Blob blob);
  template <typename Integer>
  requires std::is_integral_v<Integer> || std::is_enum_v<Integer>
  void bind_value(int position, Integer value) {
    bind_integer(position, static_cast<std::int64_t>(value));
  }
  template <typename Value>
  void bind_value(int position, const std::optional<Value>& value) {
    if (value) bind_value(position, *value);
  }

  std::unique_ptr<sqlite3_stmt, int (*)(sqlite3_stmt*)> handle_;
};

// One connection, for one thread at a time.
class Database {
 public:
  enum class Access : std::uint8_t { read, create };

  Database(const std::filesystem::path& file, Access access);

  void execute(const std::string& statements);
  // Selects the write-ahead log, with a sync in each commit.
  void enable_write_ahead_log();
  [[nodiscard]] Statement prepare(std::string_view statement);
  // Returns the first column of the first row, or 0 if there is none.
  [[nodiscard]] std::int64_t query_integer(std::string_view statement);
  [[nodiscard]] std::int64_t get_last_row_id() const;
  // Rewrites the file and empties the write-ahead log, so that neither has deleted values. Returns
  // false if a reader still uses that log.
  [[nodiscard]] bool discard_deleted_bytes();
  // Copies the snapshot of the current read transaction to the new database `file`. It does not
  // parse the pages. `report_progress`, if set, is called after every few of them.
  void copy_to(const std::filesystem::path& file,
               const std::function<void()>& report_progress = {});
  // Reads every page, and throws if one is damaged.
  void check_pages();

 private:
  std::unique_ptr<sqlite3, int (*)(sqlite3*)> handle_;
};

}  // namespace nimbara::history
