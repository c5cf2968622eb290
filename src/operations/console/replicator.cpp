#include "operations/console/replicator.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include "core/check.h"
#include "net/openssl.h"
#include "operations/history/follower/city_state.h"
#include "operations/launcher/status_client.h"

namespace nimbara::console {
namespace {

constexpr Duration outbox_poll_interval = 50ms;  // For the changes of other processes.
constexpr Duration table_read_interval = 100ms;
constexpr Duration proposal_timeout = 2s;
constexpr Duration challenge_interval = 1s;
// Only the challenges that the log has answered count, so an outage of the log causes no takeover.
constexpr int takeover_challenge_count = 8;
constexpr std::size_t max_batch_byte_count = std::size_t{64} << 10U;
constexpr Duration member_change_timeout = 10s;

// The lock of the history directory excludes a second process with this name.
std::string make_console_name(const std::filesystem::path& directory) {
  std::array<char, HOST_NAME_MAX + 1> host{};
  ::gethostname(host.data(), host.size() - 1);
  return fmt::format("{}:{}", host.data(), std::filesystem::canonical(directory).string());
}

std::string describe_primary(const Head& head) {
  return fmt::format("{} ({})", head.primary_url, head.primary_name);
}

void add_write(proto::Record& record, const std::string& key, std::string value) {
  proto::ChangeConsole::Write& write = *record.mutable_change_console()->add_writes();
  write.set_key(key);
  write.set_value(std::move(value));
}

proto::Record make_change(const char* key, std::string expected_value, std::string value) {
  proto::Record record;
  record.mutable_change_console()->set_expected_value(std::move(expected_value));
  add_write(record, key, std::move(value));
  return record;
}

bool has_unsaved_rows(history::Database& database) {
  return database.query_integer("SELECT max(position) FROM outbox") != 0;
}

}  // namespace

Replicator::Replicator(const std::filesystem::path& directory, std::string url,
                       net::Credentials credentials, const history::HistoryService& history,
                       OperationLog& operations)
    : database_file_(get_database_file(directory)),
      name_(make_console_name(directory)),
      url_(std::move(url)),
      credentials_(std::move(credentials)),
      history_(history),
      operations_(operations),
      database_(open_database(directory)) {
  std::packaged_task<void(std::stop_token)> task(std::bind_front(&Replicator::run_steps, this));
  result_ = task.get_future().share();
  thread_ = std::jthread(std::move(task));
}

Replicator::~Replicator() = default;

void Replicator::check_running() const {
  if (result_.wait_for(0s) == std::future_status::ready) result_.get();
}

void Replicator::run_steps(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    role_ == Role::primary ? run_primary_step(stop) : run_standby_step(stop);
  }
}

bool Replicator::read_table() {
  next_read_time_ = Instant::clock::now() + table_read_interval;
  const history::ServiceStatus::Shard shard = history_.get_status().shards.at(0);
  bool is_current = false;
  history_.read_present_state([&](const history::CityState& state) {
    const history::CityState::Shard& directory = state.get_shards().front();
    is_current =
        !shard.is_before_start(directory.get_index()) && directory.get_index() >= min_table_index_;
    if (is_current) table_ = directory.authority.get_state().console;
  });
  return is_current;
}

void Replicator::run_standby_step(const std::stop_token& stop) {
  std::this_thread::sleep_until(next_read_time_);
  if (!read_table()) return;
  const std::string head_value = table_.get_value(head_key);
  const std::optional<Head> head = decode_head(head_value);
  if (std::exchange(challenged_head_, head_value) != head_value) {
    unanswered_challenge_count_ = 0;
    next_challenge_time_ = Instant::clock::now() + challenge_interval;
  }
  if (!head || head->primary_name.empty() || is_own_head(*head) || supersedes_table(head) ||
      unanswered_challenge_count_ >= takeover_challenge_count) {
    return take_over(head, stop);
  }
  if (read_version(database_) != head->version) load_database(*head);
  if (const std::string primary = describe_primary(*head); operations_.enter_standby(primary)) {
    spdlog::info("this console is a standby of {}", primary);
    database_.prepare("UPDATE replication SET other_primary = ?").run(primary);
  }
  role_ = Role::standby;
  if (Instant::clock::now() >= next_challenge_time_) challenge_primary(stop);
}

// A console that has lost the role does not take it back from a namesake on another machine.
bool Replicator::is_own_head(const Head& head) const {
  return role_ == Role::starting ? head.primary_name == name_ : head.nonce == head_.nonce;
}

bool Replicator::supersedes_table(const std::optional<Head>& head) {
  if (!head) return true;
  const TableVersion version = read_version(database_);
  // The database is ahead after a crash during a proposal, or after a forced recovery of the log.
  if (version.lineage == head->version.lineage) {
    return is_own_head(*head) && version.sequence > head->version.sequence;
  }
  // A console without a database may have started before the one with that of an earlier release.
  return database_.query_integer("SELECT is_migrating FROM replication") != 0 &&
         !has_members_or_idempotency_keys(table_);
}

void Replicator::load_database(const Head& head) {
  if (database_.query_integer("SELECT is_migrating FROM replication") != 0) {
    throw std::runtime_error(fmt::format(
        "{} is from an earlier release, but the log already has the members and idempotency keys "
        "of another console; move that file away to use those",
        database_file_.string()));
  }
  run_transaction([&] {
    std::set<std::string> keys = loaded_table_ ? list_changed_keys(*loaded_table_, table_)
                                               : list_different_keys(database_, table_);
    bool has_dropped_row = false;
    for (auto rows = database_.prepare("SELECT DISTINCT key FROM outbox"); rows.step();) {
      const std::string key = rows.get_bytes(0);
      if (key.empty() || read_row(database_, key) == table_.get_value(key)) continue;
      keys.insert(key);
      has_dropped_row = true;
      if (!key.starts_with('m')) continue;
      spdlog::warn("the change of member \"{}\" is dropped, because the log has changes of {}",
                   key.substr(1), head.primary_name.empty() ? "a restore" : head.primary_name);
    }
    if (has_dropped_row) database_.execute("UPDATE replication SET drop_count = drop_count + 1");
    load_rows(database_, table_, keys);
  });
  loaded_table_ = table_;
}

void Replicator::challenge_primary(const std::stop_token& stop) {
  const proto::Record record =
      make_change(challenge_key, table_.get_value(challenge_key), net::draw_random_hex(8));
  // A rejection means that another standby has just made a challenge.
  if (propose_change(record, stop, /*repeats_until_answered=*/false) != Outcome::unanswered)
    ++unanswered_challenge_count_;
  next_challenge_time_ = Instant::clock::now() + challenge_interval;
}

void Replicator::take_over(const std::optional<Head>& head, const std::stop_token& stop) {
  const bool is_equal = head && read_version(database_) == head->version;
  const bool is_superseding = !is_equal && supersedes_table(head);
  if (head && !is_equal && !is_superseding) load_database(*head);

  head_ = {head ? head->version : TableVersion(), name_, url_, net::draw_random_hex(8),
           head ? head->change_count + 1 : 1};
  if (is_superseding) {
    // The database is ahead from the first record on, so a restart continues the upload.
    run_transaction([&] {
      if (!head || read_version(database_).lineage != head->version.lineage)
        head_.version = {.lineage = net::draw_random_hex(8)};
      write_version(database_, {head_.version.lineage, head_.version.sequence + 1, head_.nonce});
      // The members and the service account precede the operations, which may be many.
      const std::set<std::string> keys = list_different_keys(database_, table_);
      history::Statement insertion = database_.prepare("INSERT INTO outbox (key) VALUES (?)");
      for (const bool is_operation : {false, true}) {
        for (const std::string& key : keys) {
          if (find_operation_id(key).has_value() == is_operation) insertion.run(key);
        }
      }
    });
  }
  const proto::Record record =
      make_change(head_key, table_.get_value(head_key), encode_head(head_));
  unanswered_challenge_count_ = 0;
  if (propose_change(record, stop, /*repeats_until_answered=*/true) != Outcome::saved) return;

  role_ = Role::primary;
  loaded_table_.reset();
  answered_challenge_ = table_.get_value(challenge_key);
  database_.execute("UPDATE replication SET other_primary = ''");
  if (is_superseding) save_batch(stop);
  while (role_ == Role::primary && has_unsaved_rows(database_)) save_batch(stop);
  if (role_ != Role::primary) return;
  database_.execute("UPDATE replication SET is_migrating = FALSE");
  operations_.begin_term();
  if (head && !head->primary_name.empty() && head->primary_name != name_)
    spdlog::warn("this console has taken over from {}", describe_primary(*head));
}

void Replicator::run_primary_step(const std::stop_token& stop) {
  bool is_renewal_due = false;
  if (Instant::clock::now() >= next_read_time_ && read_table()) {
    if (decode_head(table_.get_value(head_key)).value_or(Head()).nonce != head_.nonce)
      return step_down();
    const std::string challenge = table_.get_value(challenge_key);
    is_renewal_due = std::exchange(answered_challenge_, challenge) != challenge;
  }
  if (is_renewal_due || has_unsaved_rows(database_)) {
    save_batch(stop);
  } else {
    operations_.wait_for_change(outbox_poll_interval);
  }
}

// The database has the new version before the log can, so an older copy of it never seems current.
void Replicator::save_batch(const std::stop_token& stop) {
  NIMBARA_CHECK(role_ == Role::primary, "a standby saves a batch");
  Head head = head_;
  ++head.change_count;
  proto::Record record = make_change(head_key, encode_head(head_), {});
  std::int64_t last_position = 0;
  std::int64_t last_operation_id = 0;
  // A commit that a power failure undoes only leaves an older copy.
  database_.execute("PRAGMA synchronous = NORMAL");
  run_transaction([&] {
    std::set<std::string> keys{""};
    std::size_t byte_count = 0;
    for (auto rows = database_.prepare("SELECT position, key FROM outbox ORDER BY position");
         byte_count < max_batch_byte_count && rows.step();) {
      last_position = rows.get_integer(0);
      const std::string key = rows.get_bytes(1);
      if (!keys.insert(key).second) continue;
      std::string value = read_row(database_, key);
      byte_count += key.size() + value.size();
      add_write(record, key, std::move(value));
      last_operation_id = std::max(last_operation_id, find_operation_id(key).value_or(0));
    }
    if (keys.size() == 1 && read_version(database_) == head.version) return;
    head.version = {head.version.lineage, head.version.sequence + 1, head.nonce};
    write_version(database_, head.version);
  });
  record.mutable_change_console()->mutable_writes(0)->set_value(encode_head(head));
  const bool is_saved =
      propose_change(record, stop, /*repeats_until_answered=*/true) == Outcome::saved;
  if (is_saved) {
    head_ = head;
    run_transaction(
        [&] { database_.prepare("DELETE FROM outbox WHERE position <= ?").run(last_position); });
    operations_.mark_saved(last_position, last_operation_id);
  }
  database_.execute("PRAGMA synchronous = FULL");
  if (!is_saved) step_down();
}

// A client drops no request, so each attempt after a timeout needs a new one.
Replicator::Outcome Replicator::propose_change(const proto::Record& record,
                                               const std::stop_token& stop,
                                               bool repeats_until_answered) {
  do {
    if (!client_) {
      client_ = std::make_unique<StatusClient>(history_.get_status().shards.at(0).replica_addresses,
                                               credentials_, ShardId{});
    }
    const std::optional<proto::ProposalReply> reply = client_->propose(record, proposal_timeout);
    if (!reply) {
      client_.reset();
      continue;
    }
    const bool is_saved =
        reply->verdict() == proto::VERDICT_ACCEPTED || reply->verdict() == proto::VERDICT_DUPLICATE;
    if (!is_saved && reply->verdict() != proto::VERDICT_STALE_EPOCH) {
      throw std::runtime_error("the log has refused a change of the console's table: " +
                               reply->rejection_detail());
    }
    if (!is_saved || role_ != Role::primary) min_table_index_ = LogIndex{reply->index()};
    return is_saved ? Outcome::saved : Outcome::rejected;
  } while (repeats_until_answered && !stop.stop_requested());
  return Outcome::unanswered;
}

void Replicator::run_transaction(const std::function<void()>& run_statements) {
  const auto run = [&](history::Database&) {
    database_.execute("BEGIN IMMEDIATE");
    run_statements();
    database_.execute("COMMIT");
  };
  // SQLite only polls for the lock of another connection, so a primary queues at the log's mutex.
  role_ == Role::primary ? operations_.read_database(run) : run(database_);
}

void Replicator::step_down() {
  operations_.end_term();
  role_ = Role::standby;
  challenged_head_.clear();
}

bool change_replicated_database(const std::filesystem::path& directory,
                                const std::function<void()>& change_database) {
  history::Database database = open_database(directory);
  const auto read_drop_count = [&] {
    history::Statement row = database.prepare("SELECT drop_count, other_primary FROM replication");
    if (row.step() && row.get_bytes(1).empty()) return row.get_integer(0);
    throw std::runtime_error(
        fmt::format("this console is a standby; run the command on the machine of the primary, {}",
                    row.get_bytes(1)));
  };
  const std::int64_t drop_count = read_drop_count();
  change_database();
  const std::int64_t position = database.query_integer("SELECT max(position) FROM outbox");
  const Instant deadline = Instant::clock::now() + member_change_timeout;
  for (;; std::this_thread::sleep_for(10ms)) {
    const std::int64_t first_position = database.query_integer("SELECT min(position) FROM outbox");
    if (read_drop_count() != drop_count) {
      throw std::runtime_error(
          "the change is dropped, because the log has changes of another console; repeat it");
    }
    if (first_position == 0 || first_position > position) return true;
    if (Instant::clock::now() >= deadline ||
        !std::filesystem::exists(get_local_access_file(directory)))
      return false;
  }
}

}  // namespace nimbara::console
