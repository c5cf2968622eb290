// A full file starts with the reader's own copy of each shard's state, and continues with the
// merged entries. The states were first read at different moments, so they need not form a
// consistent cut. But everything that they depend on precedes a record that is proposed afterwards,
// the barrier, and the merge applies no entry before its dependencies. So the cut is consistent
// once every shard has reached its barrier, and at every later entry.
#include "operations/backup/backup.h"

#include <spdlog/spdlog.h>

#include <random>

#include "net/event_loop.h"
#include "operations/backup/backup_monitor.h"
#include "operations/backup/backup_pruning.h"
#include "operations/backup/city_files.h"
#include "operations/backup/history_copy.h"
#include "operations/backup/history_order.h"
#include "operations/console/history_state.h"
#include "operations/console/table_format.h"
#include "operations/history/database/time_text.h"
#include "operations/history/follower/follower_process.h"
#include "operations/history/service/erasure_list.h"
#include "protocol/codec/districts.h"
#include "storage/encoding.h"
#include "storage/files.h"
#include "storage/posix_file_system.h"

namespace nimbara::backup {
namespace {

constexpr Duration step_interval = 50ms;
constexpr Duration history_order_timeout = 2s;  // A running console commits every second.
constexpr Duration history_read_timeout = 10s;
constexpr Duration erasure_read_timeout = 4s;
constexpr Duration cursor_removal_timeout = 2s;
// Limits the silence of a shard, beyond the increment interval.
constexpr Duration max_silent_duration = 10s;
constexpr int first_retry_interval_count = 6;  // Increment intervals after a failed history copy.
// A paused backup waits for this much further space, so that it does not pause again at once.
constexpr std::uint64_t resumption_margin_byte_count = std::uint64_t{16} << 20U;
// The removal of a cursor that does not exist is a record without an effect.
constexpr auto barrier_reader_name = "backup barrier";

std::uint64_t draw_run_id() {
  std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>()(device);
}

class BackupProcess final : public history::FollowerProcess, private history::LogConsumer {
 public:
  BackupProcess(Environment& environment, const BackupOptions& options)
      : environment_(environment),
        options_(options),
        output_(std::filesystem::absolute(options.output)),
        reader_name_(fmt::format(
            "backup {:08x}",
            storage::compute_checksum((std::filesystem::weakly_canonical(output_) / "").string()))),
        follower_(environment, options.replica_addresses, state_, *this,
                  history::StreamStart::current_state) {
    if (options_.continuous) {
      file_system_.create_directory(output_);
      lock_ = file_system_.lock_directory(output_);
      space_.emplace(file_system_, output_, options_.continuous->space);
      monitor_.emplace(options_, reader_name_);
    } else if (std::filesystem::exists(output_)) {
      throw std::runtime_error(output_.string() + " exists already; nothing was changed");
    } else {
      file_system_.create_directory(output_.parent_path());
    }
    enter_phase(Phase::reading_states);
  }

  Instant poll() override {
    const Instant deadline = follower_.poll();
    const Instant now = environment_.get_time();
    if (space_ && (full_ || increment_) && now >= next_space_check_time_) {
      next_space_check_time_ = now + step_interval;
      if (!space_->make_room()) pause_for_space();
    }
    if (!closed_files_.empty() && now >= next_commit_check_time_) {
      next_commit_check_time_ = now + step_interval;
      if (!is_awaiting_history(now)) commit_closed_files();
    }
    if (!closed_files_.empty()) return std::min(deadline, next_commit_check_time_);
    if (increment_ && now >= next_increment_time_) {
      report_silent_shards(now);
      close_increment();
      open_increment();
      return now;
    }
    return std::min(deadline, advance_phase());
  }

  void request_shutdown() override {
    if (phase_ < Phase::stopping) end_chain(Phase::stopping);
  }
  [[nodiscard]] bool is_finished() const override { return phase_ == Phase::finished; }

  void finish_uploads() {
    if (monitor_) monitor_->finish_uploads();
  }

  [[nodiscard]] std::int64_t get_saved_time_us() const {
    if (!saved_time_us_)
      throw std::runtime_error("the backup was interrupted; no file was written");
    return *saved_time_us_;
  }

 private:
  enum class Phase : std::uint8_t {
    reading_states,
    awaiting_leader_time,  // Only before the first file of a continuous backup.
    copying_history,
    checking_history,  // Awaits a barrier that follows the copy.
    writing_history,
    awaiting_barrier,
    idle,
    awaiting_space,
    stopping,
    removing_cursors,
    finished
  };
  struct OpenFile {
    OpenFile(storage::FileSystem& file_system, const storage::Path& path,
             proto::BackupManifest start)
        : writer(file_system, path), manifest(std::move(start)) {}
    BackupWriter writer;
    proto::BackupManifest manifest;
  };
  struct ShardProgress {
    std::int64_t latest_time_us = 0;
    Instant receipt_time;  // The arrival of that record.
  };

  history::CityFollower& get_follower() override { return follower_; }

  void consume_state(ShardId shard, const history::StreamElement& element) override {
    if (phase_ != Phase::reading_states && phase_ < Phase::stopping) {
      spdlog::error("the backup fell behind the trimming of shard {}; starting a new full file",
                    to_number(shard));
      end_chain(Phase::reading_states);
    }
    state_.get_shard(shard).install_state(element.index, element.bytes);
  }

  void consume_entry(ShardId shard, const history::StreamElement& element,
                     const proto::Record& record) override {
    state_.get_shard(shard).authority.apply(element.index, record);
    if (record.wall_time_us() != 0)
      progress_[shard] = {record.wall_time_us(), environment_.get_time()};
    has_new_entries_ = true;
    if (full_) full_->writer.add_entry(shard, element.bytes);
    if (history_) history_->add_record_time(shard, record.wall_time_us());
    if (increment_) increment_->writer.add_entry(shard, element.bytes);
  }

  [[nodiscard]] std::vector<ShardId> list_shards() const {
    const proto::WorldDefinition* definition = state_.find_definition();
    std::vector<ShardId> shards(definition == nullptr ? 1 : get_shard_count(*definition));
    for (std::uint32_t index = 0; index < shards.size(); ++index) shards[index] = ShardId{index};
    return shards;
  }

  // Returns when to call it again.
  Instant advance_phase() {
    const Instant now = environment_.get_time();
    switch (phase_) {
      case Phase::reading_states:
        if (has_every_shard(
                "no replica of shard {} sent its state within {} s",
                [&](ShardId shard) { return state_.get_shard(shard).get_index() != LogIndex{}; })) {
          options_.continuous && !saved_time_us_ ? propose_barriers(Phase::awaiting_leader_time)
                                                 : start_full_file();
        }
        break;
      case Phase::awaiting_leader_time:
        if (!has_reached_barriers()) break;
        remove_obsolete_files();
        start_full_file();
        break;
      case Phase::copying_history:
        if (is_copying_history()) break;
        history_ ? propose_barriers(Phase::checking_history) : enter_phase(Phase::writing_history);
        return now;
      case Phase::checking_history:
        if (!has_reached_barriers()) break;
        check_history();
        enter_phase(Phase::writing_history);
        return now;
      case Phase::writing_history:
        if (history_ && history_->write_next_block(full_->writer)) return now;
        if (history_) full_->manifest.set_is_history_behind(history_->is_behind());
        history_.reset();
        propose_barriers(Phase::awaiting_barrier);
        break;
      case Phase::awaiting_barrier:
        if (has_reached_barriers()) finish_full_file();
        break;
      case Phase::idle:
        if (needs_new_history_ || space_->needs_full_file() ||
            now >=
                phase_time_ + history_retry_delay_.value_or(options_.continuous->full_interval)) {
          start_full_file();
        }
        break;
      case Phase::awaiting_space:
        if (space_->make_room(resumption_byte_count_)) start_full_file();
        break;
      case Phase::stopping:
        if (!options_.continuous || !saved_time_us_) {
          enter_phase(Phase::finished);
          break;
        }
        for (const ShardId shard : list_shards()) follower_.move_cursor(shard, reader_name_, {});
        enter_phase(Phase::removing_cursors);
        break;
      case Phase::removing_cursors:
        if (now >= phase_time_ + cursor_removal_timeout ||
            std::ranges::all_of(list_shards(), [&](ShardId shard) {
              return follower_.find_cursor_record(shard).has_value();
            })) {
          enter_phase(Phase::finished);
        }
        break;
      case Phase::finished:
        break;
    }
    return now + step_interval;
  }

  void propose_barriers(Phase next_phase) {
    for (const ShardId shard : list_shards()) follower_.move_cursor(shard, barrier_reader_name, {});
    enter_phase(next_phase);
  }

  [[nodiscard]] bool has_reached_barriers() {
    return has_every_shard("shard {} saved no record within {} s; has it a leader?",
                           [&](ShardId shard) {
                             const auto index = follower_.find_cursor_record(shard);
                             return index && state_.get_shard(shard).get_index() >= *index;
                           });
  }

  // The previous run may have ended on a full volume, so this precedes the first write.
  void remove_obsolete_files() {
    for (const char* name : {"full", "history", "console", "increment-0", "increment-1"}) {
      std::filesystem::remove(make_temporary_path(name));
    }
    prune_backups(file_system_, output_, progress_[ShardId{}].latest_time_us,
                  options_.continuous->retention, /*has_console_copy=*/false);
    space_->read_directory();
  }

  // The cursors go too, because they would fill the replicas' volumes instead.
  void pause_for_space() {
    resumption_byte_count_ =
        std::max(space_->get_full_byte_count(), full_ ? full_->writer.get_byte_count() : 0) +
        resumption_margin_byte_count;
    end_chain(Phase::awaiting_space);
    for (const ShardId shard : list_shards()) follower_.move_cursor(shard, reader_name_, {});
    monitor_->set_error("space", "paused: " + space_->describe_shortage(resumption_byte_count_));
  }

  // The copy is a temporary file, and then a compressed part of the full file.
  void make_room_for_history() {
    std::error_code error;
    const std::uint64_t byte_count = std::filesystem::file_size(options_.history_database, error);
    if (error || space_->make_room(space_->get_full_byte_count(), byte_count * 3 / 2)) return;
    throw std::runtime_error(
        space_->describe_shortage(space_->get_full_byte_count() + byte_count * 3 / 2));
  }

  void start_history_copy() try {
    if (options_.omits_history || options_.history_database.empty()) return;
    if (space_) make_room_for_history();
    history_.emplace(file_system_, history_thread_, options_.history_database,
                     make_temporary_path("history"), full_->manifest);
  } catch (const std::runtime_error& error) {
    omit_history(error);
  }

  [[nodiscard]] bool is_copying_history() try {
    if (!history_) return false;
    if (!history_->is_copied()) return true;
    if (history_->has_database()) return false;
    history_.reset();
    end_history_retries();
    return false;
  } catch (const std::runtime_error& error) {
    omit_history(error);
    return false;
  }

  void check_history() try {
    history_->check_cursors(state_);
    end_history_retries();
  } catch (const std::runtime_error& error) {
    full_order_->ignore_database();
    omit_history(error);
  }

  void end_history_retries() {
    history_retry_delay_.reset();
    if (monitor_) monitor_->set_error("history", "");
  }

  // The loss of the history must not prevent the backup of the world.
  void omit_history(const std::runtime_error& error) {
    spdlog::error("{}; the next full file has no history", error.what());
    history_.reset();
    if (!options_.continuous) return;
    monitor_->set_error("history", "the backup lacks the history; its log has the cause");
    // Each retry writes a full file, so the backoff is exponential.
    history_retry_delay_ = std::min(options_.continuous->full_interval,
                                    history_retry_delay_ ? *history_retry_delay_ * 2
                                                         : options_.continuous->increment_interval *
                                                               first_retry_interval_count);
  }

  // A file should have the sequences of all its entries. With one shard, a copy of the history
  // implies them.
  [[nodiscard]] bool is_awaiting_history(Instant now) const {
    const proto::BackupManifest& manifest = closed_files_.back()->manifest;
    return (manifest.shards_size() > 1 || options_.omits_history) &&
           now < close_time_ + history_order_timeout && full_order_->is_history_behind(manifest);
  }

  // Each file moves the cursors, so even an idle shard has a record in each interval.
  void report_silent_shards(Instant now) const {
    for (const auto& [shard, progress] : progress_) {
      if (now - progress.receipt_time >
          options_.continuous->increment_interval + max_silent_duration) {
        spdlog::error(
            "the backup has no record of shard {} after {}, so later times can't be restored",
            to_number(shard), history::format_time(progress.latest_time_us));
      }
    }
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
    manifest.set_run_id(run_id_);
    for (const history::CityState::Shard& state : state_.get_shards()) {
      proto::BackupManifest::Shard& shard = *manifest.add_shards();
      shard.set_log_id(state.log_id);
      shard.set_start_index(to_number(state.get_index()));
    }
    return manifest;
  }

  void start_full_file() {
    if (space_ && !space_->make_room(space_->get_full_byte_count())) return pause_for_space();
    full_ = std::make_unique<OpenFile>(file_system_, make_temporary_path("full"), describe_start());
    full_->manifest.set_is_full(true);
    for (const ShardId shard : list_shards()) {
      full_->writer.add_state(shard, state_.get_shard(shard).serialize());
    }
    full_order_.emplace(options_.history_database, state_.get_shard({}).log_id);
    needs_new_history_ = false;
    start_history_copy();
    enter_phase(Phase::copying_history);
  }

  // The previous chain ends at the same cut, so every time can be restored.
  void finish_full_file() {
    close_increment();
    close_file(std::move(full_));
    enter_phase(options_.continuous ? Phase::idle : Phase::stopping);
    if (options_.continuous) open_increment();
  }

  void end_chain(Phase next_phase) {
    close_increment();
    history_.reset();
    full_.reset();
    enter_phase(next_phase);
  }

  // The previous increment may still be a temporary file.
  void open_increment() {
    increment_ = std::make_unique<OpenFile>(
        file_system_, make_temporary_path(fmt::format("increment-{}", ++increment_count_ % 2)),
        describe_start());
    has_new_entries_ = false;
    next_increment_time_ = environment_.get_time() + options_.continuous->increment_interval;
  }

  // Before a full file even an empty one is kept, so that the increments alone have every change.
  void close_increment() {
    std::unique_ptr<OpenFile> file = std::move(increment_);
    if (file && (has_new_entries_ || phase_ == Phase::awaiting_barrier))
      close_file(std::move(file));
  }

  void close_file(std::unique_ptr<OpenFile> file) {
    std::vector<std::int64_t> times_us;
    for (const ShardId shard : list_shards()) {
      file->manifest.mutable_shards(static_cast<int>(shard))
          ->set_end_index(to_number(state_.get_shard(shard).get_index()));
      times_us.push_back(progress_[shard].latest_time_us);
    }
    file->manifest.set_end_time_us(std::ranges::max(times_us));
    file->manifest.set_complete_time_us(std::ranges::min(times_us));
    file->writer.set_console_account(console::read_service_account(get_console_table()));
    closed_files_.push_back(std::move(file));
    close_time_ = environment_.get_time();
  }

  void commit_closed_files() {
    const auto files = std::exchange(closed_files_, {});
    for (const std::unique_ptr<OpenFile>& file : files) {
      commit_file(*file);
      // Any other full file may be skipped by a restore, so the increments continue each other.
      if (file->manifest.is_full() &&
          (file == files.front() || increment_order_->is_database_ignored())) {
        increment_order_ = full_order_;
      }
    }
    if (!increment_) return;
    next_increment_time_ =
        std::max(next_increment_time_,
                 environment_.get_time() + options_.continuous->increment_interval / 2);
    // A barrier and a cursor share the follower's one proposal.
    if (phase_ == Phase::checking_history || phase_ == Phase::awaiting_barrier) return;
    for (const ShardId shard : list_shards()) {
      const auto& position = increment_->manifest.shards(static_cast<int>(shard));
      follower_.move_cursor(shard, reader_name_, LogIndex{position.start_index()});
    }
  }

  [[nodiscard]] const ConsoleTable& get_console_table() {
    return state_.get_shard({}).authority.get_state().console;
  }

  // A damaged erasure list must not prevent the backup of the world.
  void copy_erasures() try {
    const storage::Path copy =
        history::get_erasure_file(options_.continuous ? output_ : output_.parent_path());
    if (options_.is_for_restore && console::has_head(get_console_table()))
      history::extend_erasure_list(copy, console::read_erasure_rows(get_console_table()));
    if (options_.erasure_file.empty()) return;
    history::extend_erasure_list(
        copy, erasure_thread_.run_task([file = options_.erasure_file](Heartbeat&) {
          return history::read_erasure_list(file);
        }));
  } catch (const std::runtime_error& error) {
    if (!options_.continuous) throw;
    spdlog::error("{}; the backup's erasure list is outdated", error.what());
  }

  void commit_file(OpenFile& file) {
    const bool is_full = file.manifest.is_full();
    const bool is_order_continued =
        (is_full ? full_order_ : increment_order_)->export_order(file.writer);
    needs_new_history_ = !is_order_continued || (needs_new_history_ && !is_full);
    copy_erasures();
    export_city_files(file);
    file.writer.commit(file.manifest, options_.continuous ? make_next_path() : output_);
    saved_time_us_ = file.manifest.complete_time_us();
    if (is_full && options_.is_for_restore && !console::has_head(get_console_table())) {
      spdlog::warn(
          "no console of this release has run in the city, so the backup has no staff members or "
          "idempotency keys");
    }
    if (!options_.continuous) return;
    if (is_full) {
      spdlog::info("wrote a full backup up to {}", history::format_time(*saved_time_us_));
      prune_backups(file_system_, output_, file.manifest.end_time_us(),
                    options_.continuous->retention, console::has_head(get_console_table()));
      space_->read_directory();
      monitor_->set_error("space", "");
    } else {
      space_->add_increment(last_number_);
    }
    std::ignore = space_->make_room();  // The next poll acts on a shortage.
    monitor_->report_file(*saved_time_us_);
  }

  void export_city_files(OpenFile& file) {
    const std::string error = city_files_.export_files(file.writer, file.manifest);
    if (monitor_) {
      monitor_->set_error("world files", error);
    } else if (!error.empty()) {
      spdlog::error("{}", error);
    }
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
  std::string reader_name_;  // The name of the cursor that keeps the entries after the last file.
  storage::PosixFileSystem file_system_;
  std::unique_ptr<storage::DirectoryLock> lock_;
  history::CityState state_;
  history::CityFollower follower_;
  WatchedThread history_thread_{options_.history_database.string(), history_read_timeout};
  WatchedThread erasure_thread_{options_.erasure_file.string(), erasure_read_timeout};

  Phase phase_{};
  Instant phase_time_;
  std::unique_ptr<OpenFile> full_;
  std::optional<HistoryCopy> history_;
  std::optional<Duration> history_retry_delay_;  // Set if the last copy has failed.
  std::optional<OrderExporter> full_order_;
  std::optional<OrderExporter> increment_order_;
  bool needs_new_history_ = false;  // The database no longer continues the last full file's copy.
  std::unique_ptr<OpenFile> increment_;
  std::uint64_t increment_count_ = 0;
  bool has_new_entries_ = false;  // Since the start of increment_.
  Instant next_increment_time_;
  std::vector<std::unique_ptr<OpenFile>> closed_files_;  // They await the history.
  Instant close_time_;
  Instant next_commit_check_time_;
  std::map<ShardId, ShardProgress> progress_;
  std::uint64_t last_number_ = 0;
  std::optional<std::int64_t> saved_time_us_;
  std::uint64_t run_id_ = draw_run_id();
  CityFileExporter city_files_{options_.cluster_directory};
  std::optional<SpaceLimiter> space_;  // In a continuous backup, as is monitor_.
  Instant next_space_check_time_;
  std::uint64_t resumption_byte_count_ = 0;  // What Phase::awaiting_space awaits.
  std::optional<BackupMonitor> monitor_;
};

}  // namespace

std::int64_t run_backup(const BackupOptions& options) {
  net::EventLoop loop;
  loop.handle_termination_signals();
  net::Host& host = loop.add_host({.credentials = options.credentials});
  BackupProcess process(host, options);
  host.start(process);
  loop.run();
  process.finish_uploads();
  return process.get_saved_time_us();
}

}  // namespace nimbara::backup
