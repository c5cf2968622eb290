// The state that all roles of one Node share.
#pragma once

#include <random>

#include "raft/codec.h"
#include "raft/log.h"
#include "raft/replication_lag.h"
#include "raft/sync_lag.h"
#include "raft/write_tracker.h"

namespace nimbara::raft {

struct Context {
  Context(Options node_options, StoredState stored_state);

  void append_entry(Entry entry);
  void install_snapshot(Snapshot snapshot);
  // Adds the sender's fields and the term to `envelope`.
  void send_message(const std::string& address, wire::Envelope envelope,
                    std::span<const std::string_view> payloads = {});
  // Brings Effects::deadline forward to `time`.
  void request_poll(Duration time) { poll_time = std::min(poll_time, time); }
  void mark_verified();
  // Clears is_recovery_forced once the committed membership has this id and incarnation.
  void finish_forced_recovery();
  // A verified replica that is superseded continues like a restarted one. Returns whether it was.
  [[nodiscard]] bool renew_superseded_incarnation();
  // Returns the seeds whose pre-votes an unverified sole voter needs; none for any other replica.
  [[nodiscard]] std::vector<std::string> list_required_seeds() const;
  [[nodiscard]] Claim get_claim() const {
    return {options.id, is_verified, is_recovery_forced, incarnation};
  }

  const Options options;
  std::mt19937_64 random;
  const std::uint64_t first_incarnation;  // Distinguishes this run of the process from all others.
  std::uint64_t incarnation = first_incarnation;
  Term term;
  bool is_verified = false;
  bool is_recovery_forced = false;
  Log log;
  WriteTracker writes;
  SyncLag sync_lag;

  // Time during which this process was running; a pause adds little. Never zero.
  Duration now = 1s;
  Duration poll_time{};
  ReplicationLag replication_lag{now};

  std::vector<OutgoingMessage> messages;
  std::optional<Snapshot> snapshot_to_restore;
};

}  // namespace nimbara::raft
