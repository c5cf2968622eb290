// A full file starts with the reader's own copy of each shard's state, and continues with the
// merged entries. The states were first read at different moments, so they need not form a
// consistent cut. But everything that they depend on precedes a record that is proposed afterwards,
// the barrier, and the merge applies no entry before its dependencies. So the cut is consistent
// once every shard has reached its barrier, and at every later entry.
#include "backup/backup.h"

#include <spdlog/spdlog.h>

#include "backup/backup_set.h"
#include "backup/console_copy.h"
#include "backup/history_copy.h"
#include "history/follower_process.h"
#include "history/time_text.h"
#include "net/event_loop.h"
#include "protocol/districts.h"
#include "storage/files.h"
#include "storage/posix_file_system.h"

namespace nimbara::backup {
namespace {

constexpr Duration step_interval = 50ms;
constexpr Duration console_result_timeout = 10s;  // A running console needs less than 1 s.
// The removal of a cursor that does not exist is a record without an effect.
constexpr auto barrier_reader_name = "backup barrier";

class BackupProcess final : public history::FollowerProcess, private history::LogConsumer {
 public:
  BackupProcess(Environment& environment, const BackupOptions& options)
      : environment_(environment),
        options_(options),
        output_(std::filesystem::absolute(options.output)),
        follower_(environment, options.replica_addresses, state_, *this,
                  history::StreamStart::current_state),
        console_(file_system_, options.console_database, make_temporary_path("console")) {
    if (options_.continuous) {
      file_system_.create_directory(output_);
      lock_ = file_system_.lock_directory(output_);
    } else if (std::filesystem::exists(output_)) {
      throw std::runtime_error(output_.string() + " exists already; nothing was changed");
    } else {
      file_system_.create_directory(output_.parent_path());
    }
    enter_phase(Phase::reading_states);
  }

  Instant poll() override {
    const Instant deadline = follower_.poll();
    const Instant step_time = advance_full_file();
    if (increment_ && environment_.get_time() >= next_increment_time_) rotate_increment();
    return std::min(deadline, step_time);
  }

  void request_shutdown() override {
    if (increment_) rotate_increment();
    is_finished_ = true;
  }
  [[nodiscard]] bool is_finished() const override { return is_finished_; }

  [[nodiscard]] proto::BackupManifest get_last_manifest() const {
    if (!last_manifest_)
      throw std::runtime_error("the backup was interrupted; no file was written");
    return *last_manifest_;
  }

 private:
  enum class Phase : std::uint8_t { reading_states, copying_history, awaiting_barrier, idle };
  struct OpenFile {
    OpenFile(storage::FileSystem& file_system, const storage::Path& path,
             proto::BackupManifest start)
        : writer(file_system, path), manifest(std::move(start)) {}
    BackupWriter writer;
    proto::BackupManifest manifest;
  };

  history::CityFollower& get_follower() override { return follower_; }

  void consume_state(ShardId shard, const history::StreamElement& element) override {
    if (phase_ != Phase::reading_states) {
      spdlog::error("the backup fell behind the trimming of shard {}; starting a new full file",
                    to_number(shard));
      if (increment_) rotate_increment();
      increment_.reset();
      history_.reset();
      full_.reset();
      enter_phase(Phase::reading_states);
    }
    state_.get_shard(shard).install_state(element.index, element.bytes);
  }

  void consume_entry(ShardId shard, const history::StreamElement& element,
                     const proto::Record& record) override {
    state_.get_shard(shard).authority.apply(element.index, record);
    latest_time_us_ = std::max(latest_time_us_, record.wall_time_us());
    has_new_entries_ = true;
    if (full_) full_->writer.add_entry(shard, element.bytes);
    if (increment_) increment_->writer.add_entry(shard, element.bytes);
  }

  [[nodiscard]] std::vector<ShardId> list_shards() const {
    const proto::WorldDefinition* definition = state_.find_definition();
    std::vector<ShardId> shards(definition == nullptr ? 1 : get_shard_count(*definition));
    for (std::uint32_t index = 0; index < shards.size(); ++index) shards[index] = ShardId{index};
    return shards;
  }

  // Returns when to call it again.
  Instant advance_full_file() {
    const Instant now = environment_.get_time();
    switch (phase_) {
      case Phase::reading_states:
        if (has_every_shard(
                "no replica of shard {} sent its state within {} s",
                [&](ShardId shard) { return state_.get_shard(shard).get_index() != LogIndex{}; })) {
          start_full_file();
        }
        break;
      case Phase::copying_history:
        if (history_ && !history_->is_copied()) break;
        if (history_ && history_->write_next_block(full_->writer)) return now;
        history_.reset();
        if (is_awaiting_console(now)) break;
        // The barrier also follows everything that the copied history has.
        for (const ShardId shard : list_shards()) {
          follower_.move_cursor(shard, barrier_reader_name, {});
        }
        enter_phase(Phase::awaiting_barrier);
        break;
      case Phase::awaiting_barrier:
        if (has_every_shard("shard {} saved no record within {} s; has it a leader?",
                            [&](ShardId shard) {
                              const auto index = follower_.find_cursor_record(shard);
                              return index && state_.get_shard(shard).get_index() >= *index;
                            })) {
          finish_full_file();
        }
        break;
      case Phase::idle:
        if (now >= phase_time_ + options_.continuous->full_interval) start_full_file();
        break;
    }
    return now + step_interval;
  }

  // An outcome that precedes the file's states can't be recomputed from it, so the console must
  // have saved it.
  [[nodiscard]] bool is_awaiting_console(Instant now) const {
    return now < phase_time_ + console_result_timeout &&
           console_.has_pending_operation(last_operation_id_);
  }

  // After the timeout it throws `timeout_message`, or logs it in a continuous backup.
  bool has_every_shard(fmt::format_string<std::uint32_t, double> timeout_message,
                       const std::function<bool(ShardId)>& is_ready) {
    const std::vector<ShardId> shards = list_shards();
    const auto shard = std::ranges::find_if_not(shards, is_ready);
    if (shard == shards.end()) return true;
    if (environment_.get_time() < phase_time_ + options_.timeout) return false;
    const std::string message =
        fmt::format(timeout_message, to_number(*shard), to_seconds(options_.timeout));
    if (!options_.continuous) throw std::runtime_error(message);
    spdlog::error("{}", message);
    enter_phase(phase_);
    return false;
  }

  void enter_phase(Phase phase) {
    phase_ = phase;
    phase_time_ = environment_.get_time();
  }

  [[nodiscard]] storage::Path make_temporary_path(const std::string& name) const {
    return storage::make_temporary_path(
        options_.continuous
            ? output_ / name
            : storage::Path(fmt::format("{}.{}.{}", output_.string(), ::getpid(), name)));
  }

  [[nodiscard]] proto::BackupManifest describe_start() const {
    proto::BackupManifest manifest;
    for (const history::CityState::Shard& state : state_.get_shards()) {
      proto::BackupManifest::Shard& shard = *manifest.add_shards();
      shard.set_log_id(state.log_id);
      shard.set_start_index(to_number(state.get_index()));
    }
    return manifest;
  }

  void start_full_file() {
    full_.emplace(file_system_, make_temporary_path("full"), describe_start());
    full_->manifest.set_is_full(true);
    for (const ShardId shard : list_shards()) {
      full_->writer.add_state(shard, state_.get_shard(shard).serialize());
    }
    if (std::filesystem::exists(options_.history_database)) {
      history_.emplace(file_system_, options_.history_database, make_temporary_path("history"),
                       full_->manifest);
    }
    last_operation_id_ = console_.read_last_operation_id();
    enter_phase(Phase::copying_history);
  }

  // The previous chain ends at the same cut, so every time can be restored.
  void finish_full_file() {
    if (increment_) rotate_increment();
    commit_file(*full_);
    full_.reset();
    enter_phase(Phase::idle);
    is_finished_ = !options_.continuous;
    if (is_finished_) return;
    spdlog::info("wrote a full backup up to {}", history::format_time(latest_time_us_));
    prune_backups(file_system_, output_,
                  latest_time_us_ - to_microseconds(options_.continuous->retention));
    has_new_entries_ = false;
    rotate_increment();
  }

  void rotate_increment() {
    if (std::exchange(has_new_entries_, false)) commit_file(*increment_);
    increment_.emplace(file_system_, make_temporary_path("increment"), describe_start());
    next_increment_time_ = environment_.get_time() + options_.continuous->increment_interval;
  }

  void commit_file(OpenFile& file) {
    for (const ShardId shard : list_shards()) {
      file.manifest.mutable_shards(static_cast<int>(shard))
          ->set_end_index(to_number(state_.get_shard(shard).get_index()));
    }
    file.manifest.set_end_time_us(latest_time_us_);
    console_.export_database(file.writer, file.manifest.is_full());
    file.writer.commit(file.manifest, options_.continuous ? make_next_path() : output_);
    last_manifest_ = file.manifest;
  }

  [[nodiscard]] storage::Path make_next_path() {
    if (last_number_ == 0) {
      const auto numbers = storage::list_numbered_files(file_system_, output_, backup_extension);
      if (!numbers.empty()) last_number_ = numbers.back();
    }
    return storage::make_numbered_path(output_, ++last_number_, backup_extension);
  }

  Environment& environment_;
  const BackupOptions& options_;
  storage::Path output_;
  storage::PosixFileSystem file_system_;
  std::unique_ptr<storage::DirectoryLock> lock_;
  history::CityState state_;
  history::CityFollower follower_;
  ConsoleExporter console_;
  std::int64_t last_operation_id_ = 0;  // Of the console, when full_ got its states.
  Phase phase_{};
  Instant phase_time_;
  std::optional<OpenFile> full_;
  std::optional<HistoryCopy> history_;
  std::optional<OpenFile> increment_;
  bool has_new_entries_ = false;  // Since the start of increment_.
  Instant next_increment_time_;
  std::int64_t latest_time_us_ = 0;
  std::uint64_t last_number_ = 0;
  std::optional<proto::BackupManifest> last_manifest_;
  bool is_finished_ = false;
};

}  // namespace

proto::BackupManifest run_backup(const BackupOptions& options) {
  net::EventLoop loop;
  loop.handle_termination_signals();
  net::Host& host = loop.add_host({.credentials = options.credentials});
  BackupProcess process(host, options);
  host.start(process);
  loop.run();
  return process.get_last_manifest();
}

}  // namespace nimbara::backup
