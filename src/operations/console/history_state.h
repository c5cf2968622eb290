// Keeps the history's erasure list and webhook cursors in the console's database, and thus in the
// log.
#pragma once

#include <filesystem>
#include <map>
#include <mutex>

#include "operations/console/operation_log.h"
#include "operations/history/service/service.h"

namespace nimbara {
class ConsoleTable;
}

namespace nimbara::console {

[[nodiscard]] history::ErasureList read_erasure_rows(history::Database& database);
[[nodiscard]] history::ErasureList read_erasure_rows(const ConsoleTable& table);
// Keeps the rows that exist.
void insert_erasure_rows(history::Database& database, const history::ErasureList& list);

// Thread-safe.
class ErasureMirror {
 public:
  ErasureMirror(std::filesystem::path list_file, const history::HistoryService& history,
                OperationLog& operations)
      : list_file_(std::move(list_file)), history_(history), operations_(operations) {}

  // Gives the history the rows that its file lacks. The primary also saves the file's new lines,
  // and removes the rows of deleted ones. Throws std::runtime_error for an unusable file.
  void synchronize_list();

 private:
  // Changes with the file, the rows and the role.
  using Stamp = std::tuple<std::filesystem::file_time_type, std::uintmax_t, std::int64_t,
                           std::int64_t, std::uint64_t>;

  [[nodiscard]] Stamp read_stamp();

  std::filesystem::path list_file_;
  const history::HistoryService& history_;
  OperationLog& operations_;
  std::mutex mutex_;
  std::optional<Stamp> stamp_;
  history::ErasureList common_list_;  // What both had after the last call.
};

// Runs the webhooks while the console is the primary, and saves their cursors.
class WebhookSupervisor {
 public:
  WebhookSupervisor(const history::HistoryService& history, OperationLog& operations)
      : history_(history), operations_(operations) {}

  // Synchronize the erasure list first, so that a new term sends no erased data.
  void poll(std::uint64_t term, Instant now);
  void save_cursors();

 private:
  const history::HistoryService& history_;
  OperationLog& operations_;
  std::uint64_t term_ = 0;
  std::map<std::string, std::string> saved_states_;  // By name.
  Instant next_save_time_;
};

}  // namespace nimbara::console
