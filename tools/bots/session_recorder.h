// Translates the events of a Client into a ClientHistory.
#pragma once

#include "client.h"
#include "tools/bots/stamped_process.h"
#include "tools/history/client_recorder.h"

namespace nimbara::bench {

// What a network event causes gets the time of its arrival, and everything else the current time.
class SessionRecorder {
 public:
  // A gateway's index in the history is its index in `gateway_addresses`. Unless it is empty,
  // `yield_thread` runs between the parts of a large frame, so that other bots can send. If the
  // client `decodes_only_own_group`, a sampled one's frames are stored, and take_history decodes
  // them.
  SessionRecorder(Environment& environment, ClientHistory identity,
                  std::vector<std::string> gateway_addresses, std::function<void()> yield_thread,
                  bool decodes_only_own_group = false);

  void record_login(Instant scheduled_time);
  void record_close_request();
  void record_client_event(const nimbara::ConnectionEvent& event, const Client& client);
  void record_move(const MoveInput& move) { recorder_.record_move(move); }
  void record_action(ActionInput action) { recorder_.record_action(std::move(action)); }
  void record_skipped_action() { recorder_.record_skipped_action(); }
  void record_result(const proto::ActionResult& result);
  void record_private_state(const PrivateState& state);
  void record_frame(const ViewFrame& frame, const Client& client);
  void record_game_event(const GameEvent& event);
  void record_event_gap() { recorder_.record_event_gap(stamp_event()); }
  // For the view of a session that is replaced, which no frame discards.
  void record_discarded_objects(std::span<const ViewObject> objects);
  // These two enclose what the client reports for one network event.
  void begin_event(const NetworkEvent& event);
  void end_event() { stamp_lag_.reset(); }
  void prefetch_state() const { recorder_.prefetch_state(); }

  // Throws std::runtime_error if a stored frame is malformed.
  [[nodiscard]] ClientHistory take_history() &&;

 private:
  struct StoredFrame {
    Instant time;
    InstanceId instance{};
    bool is_reset = false;
    std::string encoded_view;
    std::vector<proto::Rectangle> withheld_areas;
  };

  // `objects` is the view after the frame.
  void record_view(Instant time, const ViewFrame& frame, std::span<const ViewObject> objects);
  void decode_stored_frames();
  // Counts one lookup of an object in the recorder, and yields after every few hundred.
  void count_lookup();
  [[nodiscard]] Instant stamp_event();
  [[nodiscard]] ObservedState make_state(const ObjectState& object,
                                         std::uint32_t public_state_hash) const;

  Environment& environment_;
  ClientRecorder recorder_;
  bool stores_frames_;
  std::deque<StoredFrame> stored_frames_;
  std::vector<std::string> gateway_addresses_;
  std::function<void()> yield_thread_;
  std::size_t lookup_count_ = 0;
  Instant event_time_;                 // The time of the latest event; it never decreases.
  std::optional<Duration> stamp_lag_;  // The lag of the current network event.
  std::uint64_t message_fingerprint_ = 0;
  InstanceId instance_{};  // The instance of the latest frame.
};

}  // namespace nimbara::bench
