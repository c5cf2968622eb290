// The history service: follows every shard's log, fills the database and delivers the webhooks.
#pragma once

#include <functional>
#include <memory>

#include "core/health_report.h"
#include "net/credentials.h"
#include "operations/history/follower/state_age.h"
#include "operations/history/service/history_eraser.h"
#include "operations/history/service/webhook_sender.h"
#include "protocol/object.pb.h"

namespace nimbara::history {

class CityState;

struct ServiceOptions {
  // The directory of the database and the saved shard states.
  std::filesystem::path directory;
  std::vector<std::string> replica_addresses;  // The replicas of shard 0.
  net::Credentials credentials;                // An administrator's.
  Configuration configuration;
  std::string metrics_address;  // Empty: no health and metrics endpoints.
  // Extends the report of those endpoints. It runs on a thread of the service.
  std::function<void(HealthReport&)> extend_health_report;
  std::filesystem::path erasure_file;        // See erasure_list.h.
  std::filesystem::path webhook_start_file;  // See webhook_starts.h.
};

struct ObjectState {
  ShardId shard{};
  proto::Object object;
  std::vector<proto::Object> holders;   // From the direct holder to the root.
  std::vector<proto::Object> contents;  // Holders first.
};

struct ServiceStatus {
  struct Shard {
    LogIndex applied_index{};
    LogIndex replica_index{};                    // The highest that a replica has reported.
    LogIndex initial_replica_index{};            // The first since the service started.
    LogIndex initial_database_index{};           // Higher than that if the replica is behind.
    LogIndex present_index{};                    // As applied_index, for read_present_state.
    bool is_reachable = true;                    // Its leader has answered lately.
    std::vector<std::string> replica_addresses;  // The configured ones too.
    Duration applied_age = max_state_age;        // StateAge::get_age of applied_index.
    Duration present_age = max_state_age;        // The same of present_index.

    // After a restart, a state below either initial index may lack what was already answered. The
    // shards' checkpoints are no consistent cut, but the database's indexes are one.
    [[nodiscard]] bool is_before_start(LogIndex index) const {
      return replica_index == LogIndex{} ||
             index < std::max(initial_replica_index, initial_database_index);
    }
    [[nodiscard]] bool is_starting() const { return is_before_start(applied_index); }
  };
  std::vector<Shard> shards;
  // The database awaits a record of an unreachable shard, or has not caught up since.
  bool is_stalled = false;
  std::uint64_t last_sequence = 0;  // The database has this entry after its next commit.
  std::vector<WebhookStatus> webhooks;
};

// Runs on threads of its own. Every method is thread-safe.
class HistoryService {
 public:
  // Throws std::runtime_error if another service uses the directory, or its database is unreadable.
  explicit HistoryService(ServiceOptions options);
  ~HistoryService();

  [[nodiscard]] const HistoryReader& get_reader() const;
  // Returns the present state; no value for an object that is deleted or in a message. One between
  // two shards has its destination as `shard`.
  [[nodiscard]] std::optional<ObjectState> find_object(ObjectId id) const;
  // Calls `read` with a consistent cut of the saved state. The service waits meanwhile.
  void read_state(const std::function<void(const CityState&)>& read) const;
  // The same, but with a PresentState while the database is stalled.
  void read_present_state(const std::function<void(const CityState&)>& read) const;
  // Returns the `staff_outcome` events that a PresentState has read since the last call.
  [[nodiscard]] std::vector<Entry> take_unrecorded_outcomes() const;
  [[nodiscard]] ServiceStatus get_status() const;

  // Saves the additions to the erasure list. The database loses their characters' data soon after.
  void start_erasures(const ErasureList& additions) const;
  // The same for lines of another console, which erase only the characters that they match.
  void add_listed_erasures(const ErasureList& additions) const;
  [[nodiscard]] ErasureList read_erasure_list() const;
  [[nodiscard]] ErasureProgress get_erasure_progress() const;
  // Rewrites the saved states and the database, which is stalled meanwhile. Call it once the city
  // has no personal data of `characters`. Calls must not overlap. Throws std::runtime_error.
  void purge_files(const std::set<ObjectId>& characters) const;

  // No webhook is delivered before this call. `states` has results of export_webhook_states, of
  // any console. Calls of these three must not overlap.
  void start_webhooks(const std::map<std::string, std::string>& states) const;
  void stop_webhooks() const;
  // Returns the cursor and the start of each running webhook, by name.
  [[nodiscard]] std::map<std::string, std::string> export_webhook_states() const;

  // Rethrows the error that has stopped the service, if any. The host should then exit.
  void check_running() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace nimbara::history
