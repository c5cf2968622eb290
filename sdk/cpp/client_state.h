// The values that a Client reports.
#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "core/geometry.h"
#include "protocol/game.pb.h"

namespace nimbara {

// The public part of an object that movement does not change.
struct ObjectDetails {
  proto::PublicState public_state;
  std::vector<ObjectId> links;
  std::string serialized_public_state;  // As received.
};

// The saved state of an object at `tick`.
struct ObjectState {
  ObjectId id{};
  Tick tick{};
  Vector3 position;           // In quanta; within 3 cm of the saved position.
  std::uint16_t heading = 0;  // The high 8 bits of the saved heading.
  std::uint64_t last_move_sequence = 0;
  std::uint64_t last_action_sequence = 0;
  Vector3 velocity;  // The latest step's displacement in quanta; within 4 mm on each axis.
};

struct ViewObject : ObjectState {
  proto::Kind kind = proto::KIND_UNKNOWN;
  std::shared_ptr<const ObjectDetails> details;  // Never null.
};

struct ObjectUpdate : ObjectState {
  // The gateway sent the object as new to the view. The tick may equal that of an earlier stay, or
  // of the last update before a gateway switch; the tick of any other update is higher.
  bool is_entry = false;
  bool has_new_details = false;  // Also true for an entry.
  std::uint32_t view_index = 0;  // The index of the object in Client::get_view, after this frame.
  Tick previous_tick{};          // The tick of the object before this update; 0 for an entry.
};

// Where to draw an object.
struct DisplayedPose {
  Vector3 position;
  std::uint16_t heading = 0;
  double slot = 0;  // The slot that the pose shows, with a fraction.
};

struct ShardPosition {
  ShardId shard{};
  LogIndex index{};
};

// One message of the gateway, unfiltered. Removals apply before updates. The spans are valid during
// ClientObserver::handle_frame.
struct ViewFrame {
  LogIndex index{};  // The frame shows saved state at this log index of shard 0.
  Slot slot{};       // The highest slot that the gateway has seen.
  // The first frame of a login or gateway switch: every object in view is an entry, and `removals`
  // has the objects of the previous view that are absent.
  bool is_reset = false;
  std::span<const ObjectId> removals;
  std::span<const ObjectUpdate> updates;
  // The log indexes of the other shards that the view depends on.
  std::span<const ShardPosition> positions;
  // The last states of the removed objects; with is_reset, of the whole previous view.
  std::span<const ViewObject> discarded_objects;
  bool is_view_incomplete = false;  // Until a later frame, the view may lack objects in range.
  std::string_view encoded_view;    // Frame.view as received, for a recording.
  std::span<const proto::Rectangle* const> withheld_areas;  // Likewise.
};

struct HeldItem {
  ObjectId id{};
  proto::Kind kind = proto::KIND_UNKNOWN;
  std::int64_t quantity = 0;
  proto::PublicState public_state;          // Has the price.
  proto::ControllerState controller_state;  // Empty in an inspection.
  std::uint64_t revision = 0;               // Distinct for each upsert that the client receives.
};

struct PrivateState {
  Tick tick{};  // The tick of the own character.
  Pose pose;    // Exact, at `tick`.
  std::uint64_t last_move_sequence = 0;
  std::uint64_t last_action_sequence = 0;
  std::int64_t balance = 0;
  std::vector<HeldItem> inventory;          // Ascending ids.
  proto::ControllerState controller_state;  // Has the received trade offers.
  bool is_inventory_complete = true;  // False while the rest of a large inventory is on its way.
};

struct Inspection {
  ObjectId holder{};
  // False if the holder is unknown, of another kind, locked or out of range; the inspection ends.
  bool is_accessible = false;
  LogIndex index{};
  std::vector<HeldItem> contents;  // Ascending ids. Omits the items that the inventory has.
  // False while the rest of large contents is on its way, or they are older than the inventory.
  bool is_complete = true;
};

// A saved event for this player, such as a chat message.
struct GameEvent {
  ShardId shard{};  // With index and position, the event's id.
  LogIndex index{};
  std::uint32_t position = 0;
  ObjectId actor{};
  std::string name;
  proto::Value payload;
  std::string channel;  // Empty unless it was sent to a channel.
};

// Consecutive actions without a result.
struct ActionBacklog {
  std::uint64_t first_sequence = 0;
  std::vector<proto::Action> actions;
};

enum class SessionEndReason : std::uint8_t {
  none,
  logged_out,      // By Client::logout.
  aborted,         // By Client::abort_session.
  replaced,        // Another login of the account took over the character.
  expired,         // The server logged the character out after a long disconnection.
  token_rejected,  // The token is invalid or expired.
  protocol_error,
  kicked,  // By staff; ConnectionEvent::detail has the reason, as for a ban.
  banned,
  not_allowlisted,
  refused,  // A login or a character request; ConnectionEvent::detail has the cause.
};

// Returns the enumerator's name.
[[nodiscard]] const char* get_reason_name(SessionEndReason reason);

struct ConnectionEvent {
  enum class Type : std::uint8_t {
    logged_in,
    switched,        // The session continues on the connection to `address`.
    active_closed,   // Closed by the gateway, or after a timeout; a switch follows.
    standby_closed,  // Only for a standby that was ready.
    standby_ready,
    session_ended,
    login_waiting,  // For the end of the user's other session; `detail` has the cause.
  };
  Type type = Type::logged_in;
  std::string address;  // The address of the gateway; may be empty for session_ended.
  SessionEndReason end_reason = SessionEndReason::none;
  std::string detail;
};

}  // namespace nimbara
