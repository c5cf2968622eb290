// A player's connection to the city. docs/guides/cpp-client.md is the manual.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "client_state.h"
#include "core/process.h"
#include "protocol/client.pb.h"

namespace nimbara {

struct ClientOptions {
  std::vector<std::string> gateway_addresses;  // "ws://HOST:PORT"; the first one used is random.
  std::string token;
  // From Client::export_actions of an earlier session of the character. They are resent with the
  // same sequences, so each applies at most once and its result is reported.
  ActionBacklog backlog;
  // A connection without a message for this long, and for twice its longest recent gap, becomes the
  // standby. Gateways send heartbeats. The default outlasts a slot and one TCP retransmission
  // timeout.
  Duration silence_timeout = 290ms;
  // With it, the view has only the character and its coupled group. The gateway still sends all.
  bool decodes_only_own_group = false;
  ObjectId character{};  // By default the user's oldest one, which is created if there is none.
  // Called inside poll if `token` is empty, and when a gateway rejects the token, as after a long
  // queue. While it returns nothing, it is called again every 50 ms.
  std::function<std::optional<std::string>()> get_token{};
  // The client sends this request instead of a login, and then ends its session.
  std::optional<proto::CharacterRequest> character_request{};
};

// The methods run inside Client::handle_message, handle_disconnect and poll, after the client's
// state has changed. They may call every method of the client but those of Process.
class ClientObserver {
 public:
  virtual ~ClientObserver() = default;
  virtual void handle_frame(const ViewFrame& /*frame*/) {}
  // At the login, and when the world's files have changed. It precedes that frame's handle_frame.
  virtual void handle_definition(const proto::WorldDefinition& /*definition*/) {}
  // Likewise for the world fields, if the world has any.
  virtual void handle_world_fields(const proto::Value::Table& /*fields*/) {}
  // The server has not followed report_pose. The game must move its body to the saved `pose`.
  // It precedes that frame's handle_frame.
  virtual void handle_correction(const Pose& /*pose*/) {}
  // Once for each action of this client or its backlog, in sequence order.
  virtual void handle_result(const proto::ActionResult& /*result*/) {}
  // The balance, inventory or trade offers changed. The own pose changes with handle_frame.
  virtual void handle_private_state(const PrivateState& /*state*/) {}
  virtual void handle_inspection(const Inspection& /*inspection*/) {}
  // Once for each event, in the order of its shard's log.
  virtual void handle_game_event(const GameEvent& /*event*/) {}
  // Events may have been lost, because they were too old when the client could receive them.
  virtual void handle_event_gap() {}
  // On each change while the login waits for a slot in a full city. `position` starts at 1.
  virtual void handle_queue_position(std::uint32_t /*position*/, std::uint32_t /*length*/) {}
  // The answer to ClientOptions::character_request.
  virtual void handle_characters(const proto::CharacterList& /*list*/) {}
  virtual void handle_connection_event(const ConnectionEvent& /*event*/) {}
};

// Logs in at its first poll. A Process that wraps it forwards every event, and polls it after each
// event and after logout.
class Client final : public Process {
 public:
  Client(Environment& environment, ClientOptions options, ClientObserver& observer);
  ~Client() override;

  // The next five require is_logged_in.
  // Sets the velocity until the next move, and returns the move's sequence.
  std::uint64_t send_move(Vector3 velocity_mm_per_s, std::uint16_t heading);
  // A move for a game with its own physics: the server takes the character toward `pose`, as far as
  // speed and collision allow. pose.velocity is ignored.
  std::uint64_t report_pose(const Pose& pose);
  // Returns the action's sequence. Actions beyond max_action_window wait in a queue. If that is
  // full, it returns 0 and drops the action. Throws std::runtime_error above 16,384 bytes.
  std::uint64_t send_action(const proto::Action& action);
  // Return whether the latest move, or any action, still waits for a connection or for its pacer.
  [[nodiscard]] bool has_unsent_move() const;
  [[nodiscard]] bool has_unsent_action() const;
  // Sends the latest move, or an earlier action, again with its original sequence.
  void repeat_move();
  void repeat_action(std::uint64_t sequence, const proto::Action& action);
  // Follows the contents of a shop, container or vehicle in range; replaces the previous holder.
  // ObjectId{} stops. The answer and each later change go to handle_inspection.
  void inspect(ObjectId holder);
  // Jumps on a level, with a copy of the latest move. Returns its sequence. Requires is_logged_in.
  std::uint64_t send_jump();
  // Each later move and pose report carries `posture`. Throws std::runtime_error if its
  // animation_state exceeds 16 bytes.
  void set_posture(const proto::Posture& posture);
  // Ends the session once the logout is saved, or after a timeout.
  void logout();
  // Closes the connections without a logout, as a crash of the player's machine would.
  void abort_session();
  // Tells the client that it gets its events only once per `interval`, which slows a gateway
  // switch. SocketClient::poll calls it.
  void set_poll_interval(Duration interval);
  // Returns the actions without a result, for ClientOptions::backlog of the next session.
  [[nodiscard]] ActionBacklog export_actions() const;

  // True from ConnectionEvent::Type::logged_in to session_ended, also while switching gateways.
  [[nodiscard]] bool is_logged_in() const;
  [[nodiscard]] ObjectId get_character() const;
  [[nodiscard]] std::uint64_t get_login_epoch() const;
  // Proves this session to a voice server. It is a secret.
  [[nodiscard]] std::uint64_t get_login_nonce() const;
  // Without spawn points and new_character. Valid after the login.
  [[nodiscard]] const proto::WorldDefinition& get_definition() const;
  // Returns every world field, ascending by name.
  [[nodiscard]] const proto::Value::Table& get_world_fields() const;
  // Empty while there is no such connection.
  [[nodiscard]] std::string get_active_address() const;
  [[nodiscard]] std::string get_standby_address() const;

  // The objects in view, in no order, the own character included. Valid until the next message.
  [[nodiscard]] std::span<const ViewObject> get_view() const;
  [[nodiscard]] const ViewObject* find_object(ObjectId id) const;
  // Interpolates or extrapolates an object to the present; empty unless it is in view. The first
  // call for an object returns its saved pose.
  [[nodiscard]] std::optional<DisplayedPose> get_displayed_pose(ObjectId id) const;
  // Returns the posture of a character in view, from when it was last in the near set. Otherwise
  // all fields are 0.
  [[nodiscard]] proto::Posture get_posture(ObjectId id) const;
  [[nodiscard]] const PrivateState& get_private_state() const;
  [[nodiscard]] const Inspection& get_inspection() const;
  // Steps per slot of the character's partition: 1 unless it is overloaded.
  [[nodiscard]] double get_clock_rate() const;
  // Message bytes on all connections, without WebSocket framing.
  [[nodiscard]] std::uint64_t get_received_byte_count() const;

  // Starts loading the client's state into the CPU's cache. It speeds up the next move or message
  // on a thread that runs hundreds of clients, and has no other effect.
  void prefetch_state() const;
  [[nodiscard]] bool owns_connection(ConnectionId connection) const;
  void handle_connect(ConnectionId connection, const PeerIdentity& peer) override;
  void handle_message(ConnectionId connection, std::string_view message) override;
  void handle_disconnect(ConnectionId connection) override;
  [[nodiscard]] Instant poll() override;
  void request_shutdown() override { logout(); }
  // True after ConnectionEvent::Type::session_ended.
  [[nodiscard]] bool is_finished() const override;

 private:
  class Session;
  std::unique_ptr<Session> session_;
};

}  // namespace nimbara
