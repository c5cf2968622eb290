// Records one player's history. Not thread-safe: each bot has its own.
#pragma once

#include "core/containers.h"
#include "tools/history/history.h"
#include "tools/history/view_log.h"

namespace nimbara::bench {

class ClientRecorder {
 public:
  // `identity` has character, cohort, network_profile, impairment and is_sampled.
  explicit ClientRecorder(ClientHistory identity) : history_(std::move(identity)) {}

  // For a character that the first login creates. Call it before the first frame.
  void set_character(ObjectId character) { history_.character = character; }

  void record_move(const MoveInput& move) { history_.moves.push_back(move); }
  void record_action(ActionInput action) { history_.actions.push_back(std::move(action)); }
  void record_skipped_action() { ++history_.skipped_action_count; }
  // Record a repeated result too: it must equal the first.
  void record_result(const ReceivedResult& result) { history_.results.push_back(result); }
  void record_connection_event(ConnectionEvent event);
  void record_private_update(PrivateUpdate update);
  void record_game_event(const ReceivedEvent& event) { history_.game_events.push_back(event); }
  void record_event_gap(Instant time) { history_.event_gap_times.push_back(time); }
  void record_received_bytes(Instant time, std::size_t byte_count);

  // Report each frame of the active connection, in wire order and before any filtering. When
  // logins overlap, report the old session's frames only until the new one's first frame.
  void begin_frame(Instant time);
  void record_frame_timing(const FrameTiming& timing) { history_.frame_timings.push_back(timing); }
  // The frame replaces the whole view (login, gateway switch, resynchronization). Only after a
  // reset or a removal may an unchanged object repeat its tick.
  void record_view_reset();
  // Every object, the own character included. `state` is the client's whole copy after the update.
  // A `hint` is any small number that mostly stays with the object. It only saves a hash lookup.
  void record_view_update(const ObservedState& state, std::uint32_t hint = 0);
  // Returns the public_state_hash of the object's latest update, or 0.
  [[nodiscard]] std::uint32_t get_public_state_hash(ObjectId id, std::uint32_t hint);
  // Starts loading what the two methods above read. Unless it is inlined, GCC drops the call.
  [[gnu::always_inline]] void prefetch_object(std::uint32_t hint) const {
    if (hint >= numbers_by_hint_.size()) return;
    __builtin_prefetch(&last_updates_[numbers_by_hint_[hint]], 1);
    view_log_.prefetch_object(numbers_by_hint_[hint]);
  }
  void record_view_removal(ObjectId id);
  // Starts loading the memory to which a move and an update of the own character are written.
  void prefetch_state() const;

  // Returns whether the history keeps every state of the object.
  [[nodiscard]] bool needs_states(ObjectId id) const {
    return history_.is_sampled || id == history_.character;
  }
  [[nodiscard]] bool is_sampled() const { return history_.is_sampled; }
  // Unless needs_states, this may replace record_view_update for an object that stays in the view.
  // It makes the same check without a lookup. The caller must then call record_last_state before
  // the object's removal, and before a reset.
  void record_tick_change(ObjectId id, Tick previous_tick, Tick tick) {
    ++history_.view_update_count;
    if (tick <= previous_tick) record_violation(id, previous_tick, tick);
  }
  void record_last_state(const ObservedState& state);

  [[nodiscard]] ClientHistory take_history() &&;

 private:
  struct alignas(32) LastUpdate {
    ObjectId id{};
    Tick tick{};
    std::uint32_t fingerprint = 0;
    std::uint32_t view_generation = 0;  // 0 after a removal.
    std::uint32_t public_state_hash = 0;
    bool is_recorded = false;
  };

  void record_violation(ObjectId id, Tick previous_tick, Tick tick);
  // Returns the index into last_updates_, which gets an element for a new id.
  [[nodiscard]] std::uint32_t get_object_number(ObjectId id, std::uint32_t hint);

  ClientHistory history_;
  Instant frame_time_;
  std::uint32_t view_generation_ = 1;
  std::optional<std::uint32_t> character_number_;  // An index into last_updates_.
  std::vector<LastUpdate> last_updates_;
  HashMap<ObjectId, std::uint32_t> numbers_by_id_;
  std::vector<std::uint32_t> numbers_by_hint_;
  ViewLogWriter view_log_;
};

}  // namespace nimbara::bench
