// Keeps console.sqlite and the log's ConsoleTable equal, and decides which console is the primary.
//
// The primary proposes its outbox. A standby loads the table, and challenges the primary while the
// head stays unchanged; it takes over after several unanswered challenges. Safety depends only on
// the log's comparison of the head; see table_format.h.
#pragma once

#include <future>
#include <thread>

#include "net/credentials.h"
#include "operations/console/operation_log.h"
#include "operations/console/table_format.h"
#include "operations/history/service/service.h"

namespace nimbara {
class StatusClient;
}

namespace nimbara::console {

// Runs on a thread of its own, and sets the role of `operations`.
class Replicator {
 public:
  Replicator(const std::filesystem::path& directory, std::string url, net::Credentials credentials,
             const history::HistoryService& history, OperationLog& operations);
  ~Replicator();

  // Rethrows the error that has stopped the thread, if any.
  void check_running() const;

 private:
  enum class Role : std::uint8_t { starting, standby, primary };
  enum class Outcome : std::uint8_t { saved, rejected, unanswered };

  void run_steps(const std::stop_token& stop);
  // Sets table_ to the history's copy. Returns false while that may lack a change that the database
  // has, or that has fenced this console.
  [[nodiscard]] bool read_table();
  void run_standby_step(const std::stop_token& stop);
  void run_primary_step(const std::stop_token& stop);
  [[nodiscard]] bool is_own_head(const Head& head) const;
  // Whether the database is ahead of the table, and lacks none of its changes.
  [[nodiscard]] bool supersedes_table(const std::optional<Head>& head);
  void load_database(const Head& head);
  void challenge_primary(const std::stop_token& stop);
  void take_over(const std::optional<Head>& head, const std::stop_token& stop);
  // Proposes the start of the outbox, or else only a renewal of the head. Steps down if it fails.
  void save_batch(const std::stop_token& stop);
  [[nodiscard]] Outcome propose_change(const proto::Record& record, const std::stop_token& stop,
                                       bool repeats_until_answered);
  void run_transaction(const std::function<void()>& run_statements);
  void step_down();

  std::filesystem::path database_file_;
  std::string name_;
  std::string url_;
  net::Credentials credentials_;
  const history::HistoryService& history_;
  OperationLog& operations_;
  history::Database database_;
  std::unique_ptr<StatusClient> client_;

  Role role_ = Role::starting;
  ConsoleTable table_;
  LogIndex min_table_index_{};                // That of the last answered proposal.
  std::optional<ConsoleTable> loaded_table_;  // The database equals it, apart from the outbox.
  Instant next_read_time_;
  Head head_;  // In Role::primary, the log's.
  std::string answered_challenge_;
  std::string challenged_head_;  // The value that unanswered_challenge_count_ concerns.
  int unanswered_challenge_count_ = 0;
  Instant next_challenge_time_;

  std::shared_future<void> result_;
  std::jthread thread_;
};

// For a command that changes the members: runs `change_database`, and waits until a console that
// runs in `directory` has saved the change in the log. Returns false if only the database has it
// yet. Throws std::runtime_error if that console is a standby, or has dropped the change.
[[nodiscard]] bool change_replicated_database(const std::filesystem::path& directory,
                                              const std::function<void()>& change_database);

}  // namespace nimbara::console
