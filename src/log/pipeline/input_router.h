// The apply thread's part of the input relay. It resolves the inputs that InputRelay can't route:
// logins, returned inputs, and a character's first inputs in this leadership. It then keeps the
// routes of those characters current.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>

#include "coordinator/coordinator.h"
#include "log/pipeline/dormant_waker.h"
#include "log/pipeline/session_table.h"
#include "log/relay/input_queues.h"
#include "protocol/codec/packed_moves.h"

namespace nimbara::shard {

inline constexpr std::uint32_t max_input_return_count = 4;

class InputRouter {
 public:
  InputRouter(const Authority& authority, SessionTable& sessions, DormantWaker& waker,
              const coordinator::Coordinator& coordinator, const LeaderClock& clock,
              RelayLink& relay);

  // Both move from the elements of `inputs`. The first returns the logins that lack capacity.
  [[nodiscard]] std::optional<proto::FromReplica> route_inputs(proto::Inputs& inputs);
  // A login or a revocation wakes its character.
  void route_input(proto::Input input);
  // They wait for the handoffs that `former_owner` has proposed.
  void route_returned_inputs(SessionId former_owner, proto::Inputs& inputs);
  void handle_handoff_proposed(SessionId session) { returned_inputs_[session].emplace_back(); }
  // Call it before SessionTable::handle_applied. It sends the characters' returned moves ahead of
  // their Grant, so that a step that catches up applies them.
  void handle_handoff_applied(SessionId session);
  // Call it after SessionTable::handle_applied, so that inputs follow their character's Grant.
  void handle_applied(const proto::Record& record, const ApplyResult& result, Instant now);
  // The former shard of an imported character has dropped its inputs. Returns whether a member of
  // the group of `root` has had none since. Another seal would then drop the resent ones too.
  [[nodiscard]] bool is_awaiting_inputs(ObjectId root) const;
  // Tells the relay the present connection and round trip of `session`.
  void publish_link(SessionId session);
  // Passes the resolved inputs to the relay.
  void flush_inputs(Instant now);
  // Returns the message for all gateways, if inputs were dropped since the last call.
  [[nodiscard]] std::optional<proto::FromReplica> take_drop_notice();

 private:
  struct ImportedCharacter {
    Instant deadline;
    bool has_queued_input = false;
  };

  // Returns the owner if the latest record has granted `character`, and that Grant is the next one.
  [[nodiscard]] std::optional<SessionId> find_new_owner(ObjectId character) const;
  // Call it for each input that is added to resolved_inputs_.
  void note_input(ObjectId character);
  // Adds the present owner of `character` to `update`, unless the relay has that route.
  void set_route(ObjectId character, RouteUpdate& update);
  void update_routes(const ApplyResult& result);
  void publish_schedule();
  void record_attachment(SessionId session);

  const Authority& authority_;
  SessionTable& sessions_;
  DormantWaker& waker_;
  const coordinator::Coordinator& coordinator_;
  const LeaderClock& clock_;
  RelayLink& relay_;
  Duration published_clock_offset_{};
  HashMap<ObjectId, SessionId> routes_;  // As the relay has them.
  proto::Inputs resolved_inputs_;
  std::vector<ObjectId> unrouted_characters_;  // Those of resolved_inputs_ without a route.
  // One element for each handoff that is proposed and not applied; never empty.
  std::map<SessionId, std::deque<std::vector<proto::Input>>> returned_inputs_;
  std::map<ObjectId, ImportedCharacter> imported_characters_;  // Until their first relayed input.
  // The logins of characters whose Wake is in flight.
  HashMap<ObjectId, proto::Input> waiting_logins_;
  std::set<SessionId> attached_sessions_;  // The open ones that have attached in this leadership.
  std::set<ObjectId> characters_with_dropped_inputs_;
};

}  // namespace nimbara::shard
