// The evidence of one run, apart from the log dumps: what each client sent and received, and what
// the harness did. Every Instant is on the harness's monotonic clock.
#pragma once

#include <deque>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "core/geometry.h"
#include "core/process.h"
#include "core/time.h"
#include "protocol/peer.pb.h"
#include "tools/scenario/fault_action.h"

namespace nimbara::bench {

// ---- Clients. ClientRecorder (client_recorder.h) fills these.

// The send_duration of an input that the client library did not write to a socket at once.
inline constexpr Duration withheld_send_duration{-1};

// Its result is the first own update whose last_move_sequence covers `sequence`.
struct MoveInput {
  std::uint64_t sequence = 0;
  Instant scheduled_time;
  Instant send_time;  // When the bot passed it to the client library, before any impairment.
  Vector3 velocity_mm_per_s;
  Duration send_duration{};  // From send_time until the socket or the impairment had it.
};

// One per sequence: a resend is not a new input. The action class is the type of `action`.
struct ActionInput {
  std::uint64_t sequence = 0;
  Instant scheduled_time;
  Instant send_time;
  std::string action;  // A serialized proto::Action.
  bool is_intended_invalid = false;
  std::uint32_t burst_number = 0;  // 0, or 1 + an index into HarnessRecord::bursts.
  Duration send_duration{};
};

struct ReceivedResult {
  std::uint64_t sequence = 0;
  Instant time;
  std::uint32_t code = 0;  // proto::ResultCode.
  ObjectId created_object{};
};

enum class ConnectionEventType : std::uint8_t {
  login_scheduled,   // The workload asks for a login; `time` is the scheduled time.
  logged_in,         // `gateway_index` serves the session, which has `login_epoch`.
  close_requested,   // The workload logs out, closes abruptly or supersedes the session.
  connection_lost,   // The active or standby connection to `gateway_index` closed or timed out.
  gateway_switched,  // `gateway_index` now serves the session, which has `login_epoch`.
  session_ended,     // The current session ended, and the workload did not request that.
};

struct ConnectionEvent {
  ConnectionEventType type = ConnectionEventType::login_scheduled;
  Instant time;
  std::uint32_t gateway_index = 0;  // As in ProcessIdentity::index.
  std::uint64_t login_epoch = 0;
  std::string detail;
};

// One version of an object as a client received it.
struct ObservedState {
  ObjectId id{};
  Tick tick{};
  InstanceId instance{};
  Vector3 position;  // In quanta.
  std::uint64_t last_move_sequence = 0;
  std::uint64_t last_action_sequence = 0;
  std::uint32_t public_state_hash = 0;  // hash_public_state of the serialized proto::PublicState.
  bool operator==(const ObservedState&) const = default;
};

// Returns 0 for empty `bytes`.
[[nodiscard]] std::uint32_t hash_public_state(std::string_view bytes);

struct OwnUpdate {
  Instant time;
  ObservedState state;
};

// The whole private state after a change. The last one is the client's final inventory.
struct PrivateUpdate {
  Instant time;
  std::int64_t balance = 0;
  std::vector<ObjectId> items;  // Held directly by the character, in any order.
  Tick tick{};                  // The tick of the character.
  bool is_incomplete = false;   // Later frames have more of the items.
};

// What the load generator added to the receipt of one frame.
struct FrameTiming {
  Instant time;           // The timestamp of the frame and of its contents.
  Duration stamp_lag{};   // The frame arrived at most this long before `time`.
  Duration decode_lag{};  // From `time` until the bot's view had the frame.
  // The fingerprint of the message that completed the frame; 0 unless the client is sampled.
  std::uint64_t message_fingerprint = 0;
};

struct TickOrderViolation {
  Instant time;
  ObjectId id{};
  Tick previous_tick{};
  Tick tick{};
};

// An event of docs/guides/events.md, such as a chat message.
struct ReceivedEvent {
  Instant time;
  ShardId shard{};  // With index and position, the event's id.
  std::uint64_t index = 0;
  std::uint32_t position = 0;
  std::uint32_t content_hash = 0;  // See hash_event_content.
};

// `payload` is a parsed and reserialized proto::Value, and `channel` is empty for other audiences.
[[nodiscard]] std::uint32_t hash_event_content(ObjectId actor, std::string_view name,
                                               std::string_view payload, std::string_view channel);

// The upper bounds of what a network profile does to one message.
struct Impairment {
  Duration max_uplink_delay{};
  Duration max_downlink_delay{};                 // Without the wait for the rate limit.
  std::uint64_t downlink_limit_bytes_per_s = 0;  // 0 is unlimited.
  std::optional<Duration> duration;              // From the start of the load.
  Duration propagation_delay{};                  // Half of the profile's round trip.

  [[nodiscard]] bool has_effect() const {
    return max_uplink_delay + max_downlink_delay > Duration{} || downlink_limit_bytes_per_s > 0;
  }
};

struct ClientHistory {
  ObjectId character{};
  std::string cohort;
  std::string network_profile;  // Empty for none.
  Impairment impairment;
  bool is_sampled = false;  // view_chunks holds every view update.

  std::deque<MoveInput> moves;      // In ascending sequence order.
  std::deque<ActionInput> actions;  // In ascending sequence order.
  std::deque<ReceivedResult> results;
  std::uint64_t skipped_action_count = 0;
  std::vector<ConnectionEvent> connection_events;
  std::deque<OwnUpdate> own_updates;
  std::deque<PrivateUpdate> private_updates;
  std::deque<ReceivedEvent> game_events;  // In wire order.
  std::vector<Instant> event_gap_times;   // The times of the frames with has_event_gap.

  // Element i counts the bytes received in second i after downlink_start_time.
  Instant downlink_start_time;
  std::vector<std::uint32_t> downlink_bytes_per_second;

  std::uint64_t view_update_count = 0;
  std::uint64_t tick_order_violation_count = 0;
  std::vector<TickOrderViolation> tick_order_violations;  // The first few.
  std::vector<std::string> view_chunks;                   // See view_log.h.
  std::deque<FrameTiming> frame_timings;
};

// ---- Harness

struct ProcessIdentity {
  Role role = Role::simulation;
  std::uint32_t index = 0;  // Among the processes of the role; kept across restarts.
  std::string name;         // For a simulation node, its OpenSession.node_name.
  bool operator==(const ProcessIdentity&) const = default;
};

// One injection. A fault that repeats has several, with one name.
struct InjectedFault {
  std::string name;
  FaultAction type = FaultAction::kill;
  std::vector<ProcessIdentity> targets;
  bool includes_log_leader = false;  // A target was the log leader at start_time.
  Instant start_time;                // The signal, the notice or the start of the condition.
  // SIGCONT, the healing or the reclaim's kill deadline; start_time for an instantaneous fault.
  Instant end_time;
  std::optional<Instant> restart_time;
  // When the restarted replica first was a verified voter that had the saved state.
  std::optional<Instant> rebuilt_time;
  Duration notice{};             // The notice of a reclaim.
  Duration start_uncertainty{};  // An external fault began up to this long after start_time.
  Duration wall_clock_offset{};  // The offset of step_wall_clock.
  bool exceeds_single_failure = false;
  bool has_trigger_timed_out = false;
  bool is_skipped = false;  // The precondition was unmet, and nothing was injected.
};

// The load generator and the processes of a scenario's `operations` have Role::administrator.
inline constexpr auto generator_process_name = "generator";
inline constexpr auto history_process_name = "history";
inline constexpr auto backup_process_name = "backup";

struct ResourceSample {
  struct ProcessUsage {
    ProcessIdentity process;
    Duration cpu_time{};  // User and system time so far, earlier incarnations included.
    std::uint64_t resident_byte_count = 0;
    // The size of a replica's data directory, without the archive.
    std::uint64_t data_byte_count = 0;
  };
  Instant time;
  std::vector<ProcessUsage> processes;  // Every server process that was ever started.
};

// Simultaneous readings of both clocks. One is enough if the wall clock does not drift.
struct ClockSample {
  Instant time;
  std::int64_t wall_time_us = 0;
};

// One answer of a shard's leader, in a run on several machines.
struct LeaderSample {
  Instant request_time;
  Instant reply_time;
  std::int64_t leader_wall_time_us = 0;
  std::uint64_t term = 0;
  std::optional<std::uint32_t> leader_index;  // As in ProcessIdentity::index.
  std::vector<std::uint32_t> in_sync_replica_indexes;
  ShardId shard{};
};

struct ZoneCircle {
  Vector3 center;
  std::int32_t radius = 0;  // In quanta.
};

// One repetition of a burst.
struct BurstRecord {
  std::string name;
  std::optional<std::uint64_t> expected_success_count;
};

// Forced overload: `members` have a script cost in this period.
struct OverloadRecord {
  Instant start_time;
  Instant end_time;
  std::vector<ObjectId> members;
};

struct HarnessRecord {
  proto::CreateWorld initial_world;  // The world of the whole city.
  Instant load_start_time;
  Instant load_end_time;
  Instant drain_end_time;  // Clients have stopped recording.
  std::vector<ClockSample> clock_samples;
  std::vector<LeaderSample> leader_samples;
  std::vector<InjectedFault> faults;
  std::vector<ResourceSample> resource_samples;  // About one per second, or more.
  std::map<std::string, std::vector<ZoneCircle>> zones;
  // By the name of a coupled_groups entry: the root vehicle of each of its groups.
  std::map<std::string, std::vector<ObjectId>> groups;
  std::vector<BurstRecord> bursts;
  std::vector<OverloadRecord> overloads;
  // By shard: the answer to a StatusRequest with includes_objects after the drain, or an empty one.
  std::vector<proto::Status> final_reads;
  std::vector<ShardId> unread_shards;  // Those whose leader did not answer that request.
};

struct History {
  HarnessRecord harness;
  std::vector<ClientHistory> clients;  // One per player, across all its logins.
  // Bounds the difference of two clients' aligned clocks. A history file omits it.
  Duration client_clock_error{};
};

// These throw std::runtime_error, naming the file and the cause. A bot process on another machine
// saves a History with only clients and harness.clock_samples; append_remote_clients converts its
// times to the monotonic clock of `history` through the wall clock.
void save_history(const History& history, const std::filesystem::path& path);
[[nodiscard]] History load_history(const std::filesystem::path& path);
void append_remote_clients(History& history, History remote);
// Throws std::runtime_error unless `history` has exactly one client for each of `characters`.
void check_each_character_recorded(const History& history, const std::vector<ObjectId>& characters);

}  // namespace nimbara::bench
