#include "operations/history/database/sqlite.h"

#include <fmt/core.h>
#include <sqlite3.h>

#include <chrono>

namespace nimbara::history {
namespace {

constexpr int busy_timeout_ms = 30'000;

void check_result(sqlite3* database, int result) {
  if (result == SQLITE_OK) return;
  throw DatabaseError(
      fmt::format("{}: {}", sqlite3_db_filename(database, "main"), sqlite3_errmsg(database)),
      result);
}

void copy_pages(sqlite3* source, sqlite3* destination,
                const std::function<void()>& report_progress) {
  constexpr int step_page_count = 256;
  std::unique_ptr<sqlite3_backup, int (*)(sqlite3_backup*)> backup(
      sqlite3_backup_init(destination, "main", source, "main"), sqlite3_backup_finish);
  if (!backup) check_result(destination, SQLITE_ERROR);
  int result = SQLITE_OK;
  while (result == SQLITE_OK) {
    result = sqlite3_backup_step(backup.get(), report_progress ? step_page_count : -1);
    if (report_progress) report_progress();
  }
  check_result(destination, sqlite3_backup_finish(backup.release()));
  if (result != SQLITE_DONE) check_result(destination, result);
}

// Returns false if a reader outlasts a short query. The database's only writer waits meanwhile.
bool truncate_write_ahead_log(sqlite3* database) {
  constexpr int reader_timeout_ms = 250;
  sqlite3_busy_timeout(database, reader_timeout_ms);
  const int result =
      sqlite3_wal_checkpoint_v2(database, "main", SQLITE_CHECKPOINT_TRUNCATE, nullptr, nullptr);
  sqlite3_busy_timeout(database, busy_timeout_ms);
  if (result != SQLITE_BUSY) check_result(database, result);
  return result == SQLITE_OK;
}

}  // namespace

bool DatabaseError::is_resource_error() const {
  return result_code_ == SQLITE_FULL || result_code_ == SQLITE_IOERR ||
         result_code_ == SQLITE_NOMEM || result_code_ == SQLITE_CANTOPEN;
}

Statement::Statement(sqlite3_stmt* handle) : handle_(handle, sqlite3_finalize) {}

bool Statement::step() {
  const int result = sqlite3_step(handle_.get());
  if (result != SQLITE_ROW && result != SQLITE_DONE) {
    check_result(sqlite3_db_handle(handle_.get()), result);
  }
  return result == SQLITE_ROW;
}

void Statement::reset() {
  sqlite3_reset(handle_.get());
  sqlite3_clear_bindings(handle_.get());
}

double Statement::get_real(int column) const {
  return sqlite3_column_double(handle_.get(), column);
}

std::string Statement::get_bytes(int column) const {
  const auto* data = static_cast<const char*>(sqlite3_column_blob(handle_.get(), column));
  return data == nullptr ? std::string()
                         : std::string(data, sqlite3_column_bytes(handle_.get(), column));
}

bool Statement::is_null(int column) const {
  return sqlite3_column_type(handle_.get(), column) == SQLITE_NULL;
}

bool Statement::is_integer(int column) const {
  return sqlite3_column_type(handle_.get(), column) == SQLITE_INTEGER;
}

bool Statement::is_blob(int column) const {
  return sqlite3_column_type(handle_.get(), column) == SQLITE_BLOB;
}

int Statement::get_column_count() const { return sqlite3_column_count(handle_.get()); }

std::int64_t Statement::read_integer(int column) const {
  return sqlite3_column_int64(handle_.get(), column);
}

void Statement::bind_integer(int position, std::int64_t value) {
  check_result(sqlite3_db_handle(handle_.get()),
               sqlite3_bind_int64(handle_.get(), position, value));
}

void Statement::bind_value(int position, double value) {
  check_result(sqlite3_db_handle(handle_.get()),
               sqlite3_bind_double(handle_.get(), position, value));
}

void Statement::bind_value(int position, std::string_view text) {
  check_result(sqlite3_db_handle(handle_.get()),
               sqlite3_bind_text64(handle_.get(), position, text.empty() ? "" : text.data(),
                                   text.size(), SQLITE_TRANSIENT, SQLITE_UTF8));
}

void Statement::bind_value(int position, Blob blob) {
  check_result(sqlite3_db_handle(handle_.get()),
               sqlite3_bind_blob64(handle_.get(), position, blob.bytes.data(), blob.bytes.size(),
                                   SQLITE_TRANSIENT));
}

Database::Database(const std::filesystem::path& file, Access access)
    : handle_(nullptr, sqlite3_close_v2) {
  // The statistics put every connection's allocations behind one mutex.
  [[maybe_unused]] static const int configuration_result =
      sqlite3_config(SQLITE_CONFIG_MEMSTATUS, 0);
  sqlite3* handle = nullptr;
  const int flags =
      access == Access::read ? SQLITE_OPEN_READONLY : SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE;
  const int result = sqlite3_open_v2(std::filesystem::absolute(file).c_str(), &handle,
                                     flags | SQLITE_OPEN_NOMUTEX, nullptr);
  handle_.reset(handle);
  if (result != SQLITE_OK) {
    throw DatabaseError(fmt::format("{}: {}", file.string(), sqlite3_errstr(result)), result);
  }
  sqlite3_busy_timeout(handle, busy_timeout_ms);
}

void Database::execute(const std::string& statements) {
  check_result(handle_.get(),
               sqlite3_exec(handle_.get(), statements.c_str(), nullptr, nullptr, nullptr));
}

// The first switch upgrades a read lock, and SQLite calls no busy handler for that.
void Database::enable_write_ahead_log() {
  constexpr int retry_delay_ms = 10;
  const auto switch_mode = [&] {
    return sqlite3_exec(handle_.get(), "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL",
                        nullptr, nullptr, nullptr);
  };
  const auto deadline =
      std::chrono::steady_clock::now() + std::chrono::milliseconds(busy_timeout_ms);
  int result = switch_mode();
  for (; result == SQLITE_BUSY && std::chrono::steady_clock::now() < deadline;
       result = switch_mode()) {
    sqlite3_sleep(retry_delay_ms);
  }
  check_result(handle_.get(), result);
}

Statement Database::prepare(std::string_view statement) {
  sqlite3_stmt* handle = nullptr;
  check_result(handle_.get(),
               sqlite3_prepare_v2(handle_.get(), statement.data(),
                                  static_cast<int>(statement.size()), &handle, nullptr));
  return Statement(handle);
}

std::int64_t Database::query_integer(std::string_view statement) {
  Statement query = prepare(statement);
  return query.step() ? query.get_integer(0) : 0;
}

std::int64_t Database::get_last_row_id() const { return sqlite3_last_insert_rowid(handle_.get()); }

// Even with secure_delete, a page may keep copies of the cells that a rebalancing has moved.
// A plain VACUUM would write its copy to the system's temporary directory.
bool Database::discard_deleted_bytes() {
  // While a reader uses the log, each rewrite would add the whole database to it.
  if (!truncate_write_ahead_log(handle_.get())) return false;
  const std::string copy_file = std::string(sqlite3_db_filename(handle_.get(), "main")) + "-copy";
  const auto remove_copy = [&] {
    std::filesystem::remove(copy_file);
    std::filesystem::remove(copy_file + "-journal");
  };
  remove_copy();  // A crash may have left one.
  try {
    prepare("VACUUM INTO ?").run(copy_file);
    copy_pages(Database(copy_file, Access::read).handle_.get(), handle_.get(), {});
  } catch (const DatabaseError&) {
    remove_copy();
    throw;
  }
  remove_copy();
  return truncate_write_ahead_log(handle_.get());
}

void Database::copy_to(const std::filesystem::path& file,
                       const std::function<void()>& report_progress) {
  Database copy(file, Access::create);
  copy.execute("PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF");
  copy_pages(handle_.get(), copy.handle_.get(), report_progress);
}

void Database::check_pages() {
  if (query_integer("SELECT count(*) FROM pragma_quick_check(1) WHERE quick_check != 'ok'") == 0)
    return;
  throw DatabaseError(
      fmt::format("{} fails PRAGMA quick_check", sqlite3_db_filename(handle_.get(), "main")),
      SQLITE_CORRUPT);
}

}  // namespace nimbara::history
