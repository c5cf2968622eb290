// One account across its logins: its current Client, its pending actions and its history.
#pragma once

#include <map>
#include <memory>
#include <optional>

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
  void schedule_login(Instant time) { login_time_ = time; }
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
  [[nodiscard]] bool is_active() const;

  [[nodiscard]] Client& get_client() const;
  [[nodiscard]] Point get_position() const;
  // The vehicle or grappler that carries the character, or 0.
  [[nodiscard]] ObjectId get_parent() const;
  [[nodiscard]] bool is_mounted() const;
  [[nodiscard]] bool is_coupled() const;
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
  [[nodiscard]] Instant poll();

  // Requires an `identity`.
  [[nodiscard]] ClientHistory take_history() &&;

 private:
  class Session;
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
  void handle_result(const proto::ActionResult& result);
  void plan_duplicate(DuplicateInput input);
  [[nodiscard]] Instant send_duplicates();
  [[nodiscard]] const ObjectDetails& get_own_details() const;
  [[nodiscard]] Client* find_client(ConnectionId connection) const;

  Environment& environment_;
  ClientOptions options_;
  std::optional<SessionRecorder> recorder_;
  std::vector<std::unique_ptr<Session>> sessions_;  // The last is current; others are superseded.
  Instant login_time_ = Instant::max();
  std::uint16_t heading_ = 0;
  std::map<std::uint64_t, proto::Action> pending_actions_;
  std::map<ObjectId, Instant> offer_expiry_times_;
  std::vector<std::pair<proto::Kind, ObjectId>> created_objects_;
  Duplication duplication_;
  std::multimap<Instant, DuplicateInput> duplicates_;
};

}  // namespace nimbara::bench
