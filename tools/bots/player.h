// One account across its logins: its current Client, its pending actions and its history.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <utility>

#include "client.h"
#include "tools/bots/session_recorder.h"
#include "tools/scenario/points.h"
#include "tools/scenario/random_stream.h"

namespace nimbara::bench {

struct ActionLabels {
  bool is_intended_invalid = false;
  std::uint32_t burst_number = 0;
};

class Player {
 public:
  // Records nothing if `identity` is absent. `yield_thread` is as in SessionRecorder.
  Player(Environment& environment, ClientOptions options, std::optional<ClientHistory> identity,
         std::function<void()> yield_thread = {});
  ~Player();

  // Starts a session at `time`. A session that is still open then is superseded.
  void schedule_login(Instant time);
  [[nodiscard]] bool is_login_scheduled() const { return login_time_ != Instant::max(); }
  // Both require is_active.
  void log_out();
  void abort_session();
  // True from the start of a login until the session ends or is asked to.
  [[nodiscard]] bool has_session() const;
  [[nodiscard]] bool is_logging_out() const;
  [[nodiscard]] bool is_logged_in() const { return has_session() && get_client().is_logged_in(); }
  // Returns whether the player is logged in and knows its position. The methods of the next
  // paragraph require that.
  [[nodiscard]] bool is_active() const { return character_.is_active; }

  [[nodiscard]] Client& get_client() const { return *client_; }
  [[nodiscard]] Point get_position() const { return character_.position; }
  [[nodiscard]] InstanceId get_instance() const { return character_.instance; }
  // The vehicle or grappler that carries the character, or 0.
  [[nodiscard]] ObjectId get_parent() const { return character_.parent; }
  [[nodiscard]] bool is_mounted() const { return character_.is_mounted; }
  [[nodiscard]] bool is_coupled() const { return character_.is_coupled; }
  // Returns the index in ClientOptions::gateway_addresses of the session's gateway, or their count.
  [[nodiscard]] std::size_t get_gateway_index() const { return gateway_index_; }
  // Returns whether the private state has changed since the last call.
  [[nodiscard]] bool take_private_change() { return std::exchange(has_private_change_, false); }
  // Returns the held items that no pending action and no recent trade offer names.
  [[nodiscard]] std::vector<const HeldItem*> list_available_items() const;
  void send_move(Point velocity_mps, Instant scheduled_time);
  std::uint64_t send_action(const proto::Action& action, Instant scheduled_time,
                            ActionLabels labels = {});

  [[nodiscard]] bool is_pending(std::uint64_t action_sequence) const;
  [[nodiscard]] bool has_pending_actions() const { return !pending_actions_.empty(); }
  // Returns the objects that this player's actions have created since the last call.
  [[nodiscard]] std::vector<std::pair<proto::Kind, ObjectId>> take_created_objects();
  // Resends `fraction` of the inputs after a delay drawn from `delay_ms`.
  void set_duplication(double fraction, Range delay_ms, RandomStream& random);

  void record_skipped_action();

  void handle_event(const NetworkEvent& event);
  [[nodiscard]] Instant poll(Instant now);
  // Starts loading what a move or a frame needs outside of this object.
  void prefetch_state() const;

  // Requires an `identity`.
  [[nodiscard]] ClientHistory take_history() &&;

 private:
  class Session;
  // A copy from the view, which each move would otherwise load with several cache misses.
  struct CharacterState {
    bool is_active = false;
    bool is_mounted = false;
    bool is_coupled = false;
    InstanceId instance{};
    Point position;
    ObjectId parent{};
    std::shared_ptr<const ObjectDetails> details;  // The source of is_coupled and parent.
  };
  struct Duplication {
    double fraction = 0;
    Range delay_ms;
    RandomStream* random = nullptr;
  };
  struct DuplicateInput {
    std::uint64_t action_sequence = 0;  // 0 for the latest move.
    proto::Action action;
  };

  void start_session();
  void begin_closing();
  void copy_character_state();
  void handle_connection_event(const nimbara::ConnectionEvent& event);
  void handle_result(const proto::ActionResult& result);
  void plan_duplicate(DuplicateInput input);
  [[nodiscard]] Instant send_duplicates();
  [[nodiscard]] Client* find_client(ConnectionId connection) const;

  Environment& environment_;
  std::vector<std::unique_ptr<Session>> sessions_;  // The last is current; others are superseded.
  Client* client_ = nullptr;                        // Belongs to the current session.
  CharacterState character_;
  Instant login_time_ = Instant::max();
  Instant poll_time_;  // poll has no work before this time.
  std::size_t gateway_index_;
  std::uint16_t heading_ = 0;
  bool has_private_change_ = false;
  Duplication duplication_;
  std::multimap<Instant, DuplicateInput> duplicates_;
  std::optional<SessionRecorder> recorder_;
  ClientOptions options_;
  std::map<std::uint64_t, proto::Action> pending_actions_;
  std::map<ObjectId, Instant> offer_expiry_times_;
  std::vector<std::pair<proto::Kind, ObjectId>> created_objects_;
};

}  // namespace nimbara::bench
