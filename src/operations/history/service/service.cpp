#include "operations/history/service/service.h"

#include <spdlog/spdlog.h>

#include <future>

#include "monitoring/metrics_server.h"
#include "operations/history/database/schema.h"
#include "operations/history/database/time_text.h"
#include "operations/history/follower/follower_process.h"
#include "operations/history/service/indexer.h"
#include "operations/history/service/present_state.h"
#include "operations/history/service/provisional_history.h"
#include "storage/posix_file_system.h"

namespace nimbara::history {
namespace {

constexpr Duration commit_interval = 250ms;
constexpr Duration idle_commit_interval = 1s;  // When only the cursors have moved.
constexpr Duration shutdown_delay = 300ms;     // Reads the last records of a city that is stopping.
constexpr Duration task_poll_interval = 10ms;
// After it a PresentState answers the queries, whose start costs a copy of the city's state.
constexpr Duration max_purge_pause = 1s;
constexpr Duration max_leader_silence = 10s;
constexpr std::uint64_t caught_up_entry_count = 256;

CityState& load_state(Indexer& indexer, CityState& state) {
  indexer.load_checkpoints();
  return state;
}

using ObjectList = google::protobuf::RepeatedPtrField<proto::Object>;

// `objects` lists each holder before its contents.
std::optional<ObjectState> find_listed_object(const ObjectList& objects, ShardId shard,
                                              ObjectId id) {
  const auto find_member = [&](std::uint64_t member) {
    return std::ranges::find(objects, member, &proto::Object::id);
  };
  const auto object = find_member(to_number(id));
  if (object == objects.end()) return std::nullopt;
  ObjectState state{.shard = shard, .object = *object};
  for (auto holder = find_member(object->holder()); holder != objects.end();
       holder = find_member(holder->holder())) {
    state.holders.push_back(*holder);
  }
  HashSet<std::uint64_t> holders{object->id()};
  for (const proto::Object& member : objects) {
    if (!holders.contains(member.holder())) continue;
    holders.insert(member.id());
    state.contents.push_back(member);
  }
  return state;
}

std::optional<ObjectState> find_lent_object(const CityState& city, ObjectId id) {
  std::optional<ObjectState> state;
  city.visit_messages([&](const proto::Message& message) {
    if (state || !message.has_loan()) return;
    ObjectList objects = message.loan().roots();
    objects.MergeFrom(message.items());
    state = find_listed_object(objects, ShardId{message.loan().lender_shard()}, id);
  });
  return state;
}

std::optional<ObjectState> find_object_state(const CityState& city, ObjectId id) {
  if (const std::optional<ShardId> shard = city.locate_object(id)) {
    const ObjectStore& store = city.get_shards()[to_number(*shard)].authority.get_store();
    const Object* object = store.find(id);
    ObjectState state{*shard, to_proto(*object)};
    // A lent root has its present pose here, and its present data and contents in the loan.
    if (auto lent = object->data->borrower() == 0 ? std::nullopt : find_lent_object(city, id)) {
      *state.object.mutable_data() = lent->object.data();
      state.contents = std::move(lent->contents);
    }
    for (ObjectId holder = object->holder; holder != ObjectId{};
         holder = ObjectId{state.holders.back().holder()}) {
      state.holders.push_back(to_proto(store.get(holder)));
    }
    for (const ObjectId content : store.collect_contents(id)) {
      state.contents.push_back(to_proto(store.get(content)));
    }
    return state;
  }
  std::vector<const proto::SealedGroup*> groups = city.list_groups_in_transit();
  std::ranges::copy(city.list_released_groups(), std::back_inserter(groups));
  for (const proto::SealedGroup* group : groups) {
    auto state = find_listed_object(group->objects(), ShardId{group->destination_shard()}, id);
    if (state &&
        !city.has_later_import(state->holders.empty() ? state->object : state->holders.back())) {
      return state;
    }
  }
  return find_lent_object(city, id);
}

}  // namespace

class HistoryService::Implementation final : public FollowerProcess {
 public:
  explicit Implementation(ServiceOptions options)
      : options_(std::move(options)),
        indexer_(file_system_, options_.directory, options_.configuration.retention, state_),
        reader_(get_database_file(options_.directory)),
        host_(loop_.add_host({.credentials = options_.credentials})),
        follower_(host_, options_.replica_addresses, load_state(indexer_, state_), indexer_,
                  StreamStart::first_entry) {
    std::filesystem::remove_all(get_provisional_directory(options_.directory));
    indexer_.enable_sequence_jumps();
    const auto first_cursor = indexer_.get_writer().find_lost_webhook_cursor();
    const bool is_disk_new =
        webhook_starts_.is_file_new() &&
        std::ranges::all_of(indexer_.get_writer().read_cursors(),
                            [](const auto& entry) { return entry.second.log_index == LogIndex{}; });
    for (const WebhookOptions& webhook : options_.configuration.webhooks) {
      // A release without starts may have sent any entry to a webhook that has a cursor.
      webhook_starts_.add_webhook(
          webhook.name,
          indexer_.get_writer().has_webhook(webhook.name) ? 0 : to_time_us(host_.get_wall_time()),
          is_disk_new);
      first_sequences_[webhook.name] =
          indexer_.get_writer().register_webhook(webhook.name, first_cursor);
    }
    indexer_.get_writer().apply_erasures(history::read_erasure_list(options_.erasure_file));
    indexer_.commit();
    erasure_progress_ = indexer_.get_writer().get_erasure_progress();
    for (const ShardProgress& progress : reader_.read_progress()) {
      initial_database_indexes_[progress.shard] = progress.log_index;
    }
    if (!options_.metrics_address.empty()) {
      metrics_server_.emplace(options_.metrics_address, loop_, [this] {
        HealthReport report = report_health();
        if (options_.extend_health_report) options_.extend_health_report(report);
        return report;
      });
    }
    host_.start(*this);
    result_ = std::async(std::launch::async, [this] { loop_.run(); }).share();
  }

  ~Implementation() override {
    loop_.request_shutdown();
    result_.wait();
  }

  // A follower ignores the connections of the other.
  void handle_connect(ConnectionId connection, const PeerIdentity& peer) override {
    FollowerProcess::handle_connect(connection, peer);
    if (present_) present_->get_follower().handle_connect(connection, peer);
  }
  void handle_message(ConnectionId connection, std::string_view bytes) override {
    const std::lock_guard lock(mutex_);
    FollowerProcess::handle_message(connection, bytes);
    if (present_) present_->get_follower().handle_message(connection, bytes);
  }
  void handle_disconnect(ConnectionId connection) override {
    FollowerProcess::handle_disconnect(connection);
    if (present_) present_->get_follower().handle_disconnect(connection);
  }

  Instant poll() override {
    if (purge_ && purge_->task.wait_for(0s) == std::future_status::ready) finish_purge();
    std::unique_lock lock(mutex_);
    const Instant follower_deadline = follower_.poll();
    update_webhook_starts();  // Before any commit of the new entries.
    const Instant deadline = std::min(follower_deadline, poll_present_state());
    if (purge_) return std::min(deadline, host_.get_time() + task_poll_interval);
    indexer_.add_opening_totals();
    lock.unlock();
    advance_checkpoints();
    if (purge_request_ && !checkpoint_task_.valid() && purge_request_->outdated_shards.empty()) {
      start_purge();
      return host_.get_time();
    }
    is_finished_ = host_.get_time() >= shutdown_time_;
    if (is_finished_ || host_.get_time() >= get_commit_time()) commit();
    return std::min(
        {deadline, get_commit_time(), shutdown_time_,
         checkpoint_task_.valid() ? host_.get_time() + task_poll_interval : Instant::max()});
  }

  void request_shutdown() override {
    shutdown_time_ = std::min(shutdown_time_, host_.get_time() + shutdown_delay);
    host_.request_poll();
  }
  [[nodiscard]] bool is_finished() const override { return is_finished_; }

 private:
  friend class HistoryService;

  struct PurgeRequest {
    std::set<ObjectId> characters;
    std::shared_ptr<std::promise<void>> result;
    std::set<ShardId> outdated_shards;  // No checkpoint of theirs has started since the request.
  };
  struct Purge {
    std::future<void> task;
    std::shared_ptr<std::promise<void>> result;
    Instant start_time;
  };

  CityFollower& get_follower() override { return follower_; }

  [[nodiscard]] CityState& get_present_state() { return present_ ? present_->get_state() : state_; }

  [[nodiscard]] Indexer* find_provisional_indexer() {
    return present_ ? present_->find_indexer() : nullptr;
  }

  [[nodiscard]] bool has_reached_present_state(std::uint64_t max_lag_entry_count) {
    for (ShardId id{}; const CityState::Shard& shard : get_present_state().get_shards()) {
      if (to_number(state_.get_shard(id).get_index()) + max_lag_entry_count <
          to_number(shard.get_index())) {
        return false;
      }
      id = get_successor(id);
    }
    return true;
  }

  [[nodiscard]] Instant poll_present_state() {
    // A copy that has run ahead during a purge has passed entries without saving them.
    if (follower_.is_stalled() && (!present_ || (!purge_ && present_->find_indexer() == nullptr))) {
      spdlog::warn("the history waits for a record of a shard that does not answer");
      if (present_) present_->get_follower().close_connections();
      present_.emplace(host_, follower_, state_);
    } else if (!present_ && purge_ && host_.get_time() >= purge_->start_time + max_purge_pause) {
      present_.emplace(host_, follower_, state_);
    } else if (present_ && !purge_ && !follower_.is_stalled() && has_reached_present_state(0)) {
      present_->get_follower().close_connections();
      present_.reset();
      indexer_.commit();
      std::filesystem::remove_all(get_provisional_directory(options_.directory));
    }
    if (present_ && !purge_ && follower_.is_stalled() && find_provisional_indexer() == nullptr) {
      indexer_.write_open_movement();
      indexer_.commit();
      present_->start_indexer(file_system_, options_.directory, options_.configuration.retention);
      find_provisional_indexer()->get_writer().apply_erasures(
          history::read_erasure_list(options_.erasure_file));
    }
    // The two followers poll at different times, so the copy pauses to be reached.
    if (!present_ ||
        (!purge_ && !follower_.is_blocked() && has_reached_present_state(caught_up_entry_count))) {
      return Instant::max();
    }
    const Instant deadline = present_->get_follower().poll();
    std::ranges::move(present_->take_staff_outcomes(), std::back_inserter(unrecorded_outcomes_));
    return deadline;
  }

  // A large shard takes seconds to serialize, so another thread does that, for one at a time.
  void advance_checkpoints() {
    if (checkpoint_task_.valid() && checkpoint_task_.wait_for(0s) == std::future_status::ready)
      finish_checkpoint();
    const std::size_t shard_count = follower_.get_shard_count();
    for (std::size_t count = 0; count < shard_count && !checkpoint_task_.valid(); ++count) {
      checkpoint_shard_ = static_cast<ShardId>((to_number(checkpoint_shard_) + 1) % shard_count);
      const bool is_requested =
          purge_request_ && purge_request_->outdated_shards.erase(checkpoint_shard_) != 0;
      if (!is_requested &&
          !indexer_.is_checkpoint_due(checkpoint_shard_,
                                      options_.configuration.checkpoint_interval_byte_count))
        continue;
      const std::lock_guard lock(mutex_);  // A reader may unpack a dormant object.
      checkpoint_task_ =
          std::async(std::launch::async, indexer_.start_checkpoint(checkpoint_shard_));
    }
    for (ShardId shard{}; to_number(shard) < shard_count; shard = get_successor(shard))
      register_cursor(shard);
  }

  // An erasure retries after a failure, such as a full disk. Any other one stops the service.
  void finish_checkpoint() try {
    const WrittenCheckpoint checkpoint = checkpoint_task_.get();
    indexer_.finish_checkpoint(checkpoint);
    registered_shards_.erase(checkpoint.shard);
  } catch (const std::exception&) {
    if (!purge_request_) throw;
    std::exchange(purge_request_, std::nullopt)->result->set_exception(std::current_exception());
  }

  // Index 0 would remove the cursor. A cursor at 1 keeps the first entry too.
  void register_cursor(ShardId shard) {
    // The first reply has shown that the log is this database's.
    if (follower_.get_replica_index(shard) == LogIndex{} ||
        !registered_shards_.insert(shard).second)
      return;
    follower_.move_cursor(shard, log_reader_name,
                          std::max(indexer_.get_checkpoint_index(shard), LogIndex{1}));
  }

  void update_webhook_starts() {
    for (ShardId shard{}; to_number(shard) < follower_.get_shard_count();
         shard = get_successor(shard)) {
      bool has_changed = webhook_starts_.record_index(
          shard, follower_.find_cursor_record(shard).value_or(LogIndex{}));
      has_changed |= webhook_starts_.lower_index(shard, indexer_.get_first_reader_index(shard));
      if (!has_changed) continue;
      for (WebhookSender& webhook : webhooks_)
        webhook.update_start(webhook_starts_.get_start(webhook.get_status().name));
    }
  }

  [[nodiscard]] Instant get_commit_time() {
    return last_commit_time_ +
           (indexer_.get_writer().has_changes() ? commit_interval : idle_commit_interval);
  }

  void commit() {
    indexer_.commit();
    if (Indexer* provisional = find_provisional_indexer()) provisional->commit();
    last_commit_time_ = host_.get_time();
    const std::lock_guard lock(mutex_);
    for (WebhookSender& webhook : webhooks_) webhook.notify_commit();
    erasure_progress_ = indexer_.get_writer().get_erasure_progress();
  }

  void request_purge(const std::set<ObjectId>& characters,
                     const std::shared_ptr<std::promise<void>>& result) {
    purge_request_ = {characters, result};
    for (std::uint32_t shard = 0; shard < follower_.get_shard_count(); ++shard)
      purge_request_->outdated_shards.insert(ShardId{shard});
    host_.request_poll();
  }

  // Only the purge's thread uses the writer until finish_purge.
  void start_purge() {
    const PurgeRequest request = *std::exchange(purge_request_, std::nullopt);
    if (find_provisional_indexer() != nullptr) {
      return request.result->set_exception(std::make_exception_ptr(
          std::runtime_error("the history waits for a shard that does not answer")));
    }
    commit();
    const auto purge_file = [this, characters = request.characters] {
      if (!indexer_.get_writer().purge_file(characters))
        throw std::runtime_error("a reader of history.sqlite keeps its write-ahead log in use");
    };
    purge_ = {std::async(std::launch::async, purge_file), request.result, host_.get_time()};
    follower_.set_paused(true);
  }

  void finish_purge() {
    Purge purge = *std::exchange(purge_, std::nullopt);
    follower_.set_paused(false);
    erase_characters(std::exchange(deferred_erasures_, {}));
    if (!deferred_lines_.empty()) apply_listed_erasures(std::exchange(deferred_lines_, {}));
    try {
      purge.task.get();
      purge.result->set_value();
    } catch (const std::exception&) {
      purge.result->set_exception(std::current_exception());
    }
  }

  void erase_characters(const ErasureList& list) {
    if (purge_) return deferred_erasures_.insert(list.begin(), list.end());
    indexer_.get_writer().add_erased_names(list);
    for (const auto& [character, time_us] : list) {
      indexer_.get_writer().erase_character(character.id);
      if (Indexer* provisional = find_provisional_indexer())
        provisional->get_writer().erase_character(character.id);
    }
    commit();
  }

  void apply_listed_erasures(const ErasureList& list) {
    if (purge_) return deferred_lines_.insert(list.begin(), list.end());
    indexer_.get_writer().apply_erasures(list);
    if (Indexer* provisional = find_provisional_indexer())
      provisional->get_writer().apply_erasures(list);
    commit();
  }

  // A webhook that is not running has no error.
  [[nodiscard]] std::vector<WebhookStatus> list_webhook_statuses() {
    const std::lock_guard lock(mutex_);
    std::vector<WebhookStatus> statuses;
    for (const WebhookOptions& webhook : options_.configuration.webhooks) {
      const std::size_t index = statuses.size();
      statuses.push_back(index < webhooks_.size() ? webhooks_[index].get_status()
                                                  : WebhookStatus{webhook.name});
    }
    return statuses;
  }

  void start_webhooks(const std::map<std::string, std::string>& states) {
    const std::lock_guard lock(mutex_);
    for (const WebhookOptions& webhook : options_.configuration.webhooks) {
      const WebhookStart& start = webhook_starts_.get_start(webhook.name);
      const auto state = states.find(webhook.name);
      webhooks_.emplace_back(
          webhook, reader_,
          state != states.end()
              ? decode_webhook_state(state->second)
              : WebhookState{reader_.advance_cursor({}, first_sequences_.at(webhook.name)), start});
      webhooks_.back().update_start(start);
    }
  }

  [[nodiscard]] HealthReport report_health() {
    constexpr std::uint64_t max_ready_lag_entry_count = 10'000;
    HealthReport report;
    for (ShardId shard{}; to_number(shard) < follower_.get_shard_count();
         shard = get_successor(shard)) {
      const std::uint64_t replica_index = to_number(follower_.get_replica_index(shard));
      const std::uint64_t lag =
          replica_index - std::min(replica_index, to_number(state_.get_shard(shard).get_index()));
      report.add_metric("history_lag_entries", "Committed entries that are not indexed yet", lag)
          .labels = {{"shard", std::to_string(to_number(shard))}};
      const Duration silence = follower_.get_leader_silence(shard);
      report
          .add_metric("history_log_silence_seconds",
                      "Time without an answer from the shard's leader", to_seconds(silence))
          .labels = {{"shard", std::to_string(to_number(shard))}};
      const Duration age =
          follower_.get_state_age(shard, state_.get_shard(shard).get_index(), host_.get_time());
      report
          .add_metric("history_lag_seconds",
                      "Time since the history last had every entry of the shard's leader",
                      to_seconds(age))
          .labels = {{"shard", std::to_string(to_number(shard))}};
      if (silence >= max_leader_silence) {
        report.unready_reason = fmt::format("shard {} has no reachable leader", to_number(shard));
      } else if (report.unready_reason.empty() &&
                 (replica_index == 0 || lag > max_ready_lag_entry_count ||
                  age >= max_ready_state_age)) {
        report.unready_reason = fmt::format("shard {} is not caught up", to_number(shard));
      }
    }
    const std::int64_t now_us = to_time_us(host_.get_wall_time());
    for (const ShardProgress& shard : reader_.read_progress()) {
      report
          .add_metric("history_age_seconds", "Age of the latest record in the database",
                      static_cast<double>(now_us - shard.time_us) / 1e6)
          .labels = {{"shard", std::to_string(to_number(shard.shard))}};
    }
    report.add_metric("history_gaps_total", "Ranges of entries that were trimmed unread",
                      reader_.read_gaps().size());
    for (const WebhookStatus& status : list_webhook_statuses()) {
      report
          .add_metric("webhook_failing", "1 if the latest delivery failed",
                      !status.last_error.empty())
          .labels = {{"webhook", status.name}};
    }
    return report;
  }

  ServiceOptions options_;
  storage::PosixFileSystem file_system_;
  std::mutex mutex_;  // Guards state_, and the follower's shards and their replica indexes.
  CityState state_;
  Indexer indexer_;
  HistoryReader reader_;
  net::EventLoop loop_;
  net::Host& host_;
  CityFollower follower_;
  std::map<ShardId, LogIndex> initial_database_indexes_;  // Guarded by mutex_, as the next three.
  std::optional<PresentState> present_;
  std::vector<Entry> unrecorded_outcomes_;
  ErasureProgress erasure_progress_;  // As of the last commit.
  std::future<WrittenCheckpoint> checkpoint_task_;
  ShardId checkpoint_shard_{};  // That of the latest task, so that the shards take turns.
  std::set<ShardId>
      registered_shards_;  // Their logs were sent the index of their latest checkpoint.
  WebhookStarts webhook_starts_{options_.webhook_start_file};
  std::deque<WebhookSender> webhooks_;  // Guarded by mutex_. Empty, or one for each configured one.
  // By name, for a webhook without a state in the log: a new one, or one of an earlier release.
  std::map<std::string, std::uint64_t> first_sequences_;
  std::optional<PurgeRequest> purge_request_;
  std::optional<Purge> purge_;
  ErasureList deferred_erasures_;  // Those that have begun during purge_.
  ErasureList deferred_lines_;     // Likewise, those of add_listed_erasures.
  Instant last_commit_time_;
  Instant shutdown_time_ = Instant::max();
  bool is_finished_ = false;
  std::optional<MetricsServer> metrics_server_;
  std::shared_future<void> result_;
};

HistoryService::HistoryService(ServiceOptions options)
    : implementation_(std::make_unique<Implementation>(std::move(options))) {}

HistoryService::~HistoryService() = default;

const HistoryReader& HistoryService::get_reader() const { return implementation_->reader_; }

std::optional<ObjectState> HistoryService::find_object(ObjectId id) const {
  const std::lock_guard lock(implementation_->mutex_);
  return find_object_state(implementation_->get_present_state(), id);
}

void HistoryService::read_state(const std::function<void(const CityState&)>& read) const {
  const std::lock_guard lock(implementation_->mutex_);
  read(implementation_->state_);
}

void HistoryService::read_present_state(const std::function<void(const CityState&)>& read) const {
  const std::lock_guard lock(implementation_->mutex_);
  read(implementation_->get_present_state());
}

std::vector<Entry> HistoryService::take_unrecorded_outcomes() const {
  const std::lock_guard lock(implementation_->mutex_);
  return std::exchange(implementation_->unrecorded_outcomes_, {});
}

ServiceStatus HistoryService::get_status() const {
  Implementation& service = *implementation_;
  ServiceStatus status;
  status.webhooks = service.list_webhook_statuses();
  const std::lock_guard lock(service.mutex_);
  for (ShardId shard{}; to_number(shard) < service.follower_.get_shard_count();
       shard = get_successor(shard)) {
    const CityFollower& follower = service.follower_;
    const Instant now = Instant::clock::now();
    ServiceStatus::Shard& added = status.shards.emplace_back();
    added.applied_index = service.state_.get_shard(shard).get_index();
    added.replica_index = follower.get_replica_index(shard);
    added.initial_replica_index = follower.get_initial_replica_index(shard);
    added.initial_database_index = service.initial_database_indexes_[shard];
    added.present_index = service.get_present_state().get_shard(shard).get_index();
    added.replica_addresses = follower.get_replica_addresses(shard);
    added.applied_age = follower.get_state_age(shard, added.applied_index, now);
    added.present_age = follower.get_state_age(shard, added.present_index, now);
    added.is_reachable =
        added.present_age < max_state_age || follower.get_leader_silence(shard) == Duration{};
  }
  status.is_stalled = service.present_.has_value();
  status.last_sequence = service.indexer_.get_writer().get_last_sequence();
  return status;
}

void HistoryService::start_erasures(const ErasureList& additions) const {
  Implementation& service = *implementation_;
  ErasureList list;
  Database database = open_for_reading(get_database_file(service.options_.directory));
  read_state([&](const CityState& state) {
    const ShardMetadata& metadata = state.get_shards().at(0).authority.get_metadata();
    const CityStart city = get_city_start(metadata.leader_starts);
    // The registration has the time of the leader's clock, which may be ahead of the local one,
    // and may have been set back since.
    for (const auto& [character, time_us] : additions) {
      const std::int64_t registration_time_us = database.query_integer(fmt::format(
          "SELECT coalesce(max(time_us), 0) FROM keys WHERE object = {}", to_number(character.id)));
      list[{character.id, character.account_checksum, city.is_exact ? city.time_us : 0,
            city.is_exact ? character.account_hash : 0}] =
          std::max({time_us, registration_time_us, metadata.lineage.last_record().wall_time_us()});
    }
  });
  extend_erasure_list(service.options_.erasure_file, list);
  service.loop_.post([&service, list] { service.erase_characters(list); });
}

void HistoryService::add_listed_erasures(const ErasureList& additions) const {
  Implementation& service = *implementation_;
  extend_erasure_list(service.options_.erasure_file, additions);
  service.loop_.post([&service, additions] { service.apply_listed_erasures(additions); });
}

// The loop's thread starts them, so that they follow the erasures that were posted before.
void HistoryService::start_webhooks(const std::map<std::string, std::string>& states) const {
  Implementation& service = *implementation_;
  const auto task = std::make_shared<std::packaged_task<void()>>(
      [&service, states] { service.start_webhooks(states); });
  std::future<void> result = task->get_future();
  service.loop_.post([task] { (*task)(); });
  while (result.wait_for(commit_interval) != std::future_status::ready) check_running();
  result.get();
}

void HistoryService::stop_webhooks() const {
  std::deque<WebhookSender> webhooks;  // Their threads are joined after the unlock.
  const std::lock_guard lock(implementation_->mutex_);
  webhooks.swap(implementation_->webhooks_);
}

std::map<std::string, std::string> HistoryService::export_webhook_states() const {
  const std::lock_guard lock(implementation_->mutex_);
  std::map<std::string, std::string> states;
  for (const WebhookSender& webhook : implementation_->webhooks_)
    states[webhook.get_status().name] = encode_webhook_state(webhook.get_state());
  return states;
}

ErasureList HistoryService::read_erasure_list() const {
  CityStart city;
  read_state([&](const CityState& state) {
    city = get_city_start(state.get_shards().at(0).authority.get_metadata().leader_starts);
  });
  return select_city_erasures(history::read_erasure_list(implementation_->options_.erasure_file),
                              city);
}

ErasureProgress HistoryService::get_erasure_progress() const {
  const std::lock_guard lock(implementation_->mutex_);
  return implementation_->erasure_progress_;
}

void HistoryService::purge_files(const std::set<ObjectId>& characters) const {
  Implementation& service = *implementation_;
  const auto promise = std::make_shared<std::promise<void>>();
  std::future<void> result = promise->get_future();
  service.loop_.post(
      [&service, characters, promise] { service.request_purge(characters, promise); });
  while (result.wait_for(commit_interval) != std::future_status::ready) check_running();
  result.get();
}

void HistoryService::check_running() const {
  const std::shared_future<void> result = implementation_->result_;
  if (result.wait_for(0s) == std::future_status::ready) result.get();
}

}  // namespace nimbara::history
