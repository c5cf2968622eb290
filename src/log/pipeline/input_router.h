// Relays players' inputs to the current owners of their characters. Delivery is best effort.
#pragma once

#include <deque>
#include <map>
#include <optional>

#include "coordinator/coordinator.h"
#include "log/pipeline/dormant_waker.h"
#include "log/pipeline/session_table.h"
#include "protocol/codec/packed_moves.h"

namespace nimbara::shard {

inline constexpr std::uint32_t max_input_return_count = 4;
// Per session; it bounds the queue of a session that has not attached to this leader yet.
inline constexpr int max_queued_input_count = 4'096;
inline constexpr std::size_t max_queued_move_byte_count = std::size_t{128} << 10U;

class InputRouter {
 public:
  InputRouter(const Authority& authority, SessionTable& sessions, DormantWaker& waker)
      : authority_(authority), sessions_(sessions), waker_(waker) {}

  // Both move from the elements of `inputs`. The first returns the logins that lack capacity.
  [[nodiscard]] std::optional<proto::FromReplica> route_inputs(proto::Inputs& inputs);
  // They wait for the handoffs that `former_owner` has proposed.
  void route_returned_inputs(SessionId former_owner, proto::Inputs& inputs);
  void handle_handoff_proposed(SessionId session) { returned_inputs_[session].emplace_back(); }
  // Call it before SessionTable::handle_applied. It sends the characters' moves ahead of their
  // Grant, so that a step that catches up applies them.
  void handle_handoff_applied(SessionId session);
  // Call it after SessionTable::handle_applied, so that a login follows its character's Grant.
  void handle_applied(const proto::Record& record, const ApplyResult& result, Instant now);
  // The former shard of an imported character has dropped its inputs. Returns whether a member of
  // the group of `root` has had none since. Another seal would then drop the resent ones too.
  [[nodiscard]] bool is_awaiting_inputs(ObjectId root) const;
  // Sends one message to each attached owner whose queue is due, and returns when the next one is.
  // Moves take effect only at `step_time`, so until shortly before it they wait for more inputs.
  // Without it, every queue is due.
  [[nodiscard]] Instant flush_inputs(Instant now, std::optional<Instant> step_time,
                                     const coordinator::Coordinator& coordinator);

 private:
  struct Queue {
    proto::FromReplica message;
    std::optional<Instant> send_time;  // Absent until flush_inputs has seen the first move.
  };

  struct ImportedCharacter {
    Instant deadline;
    bool has_queued_input = false;
  };

  // Returns the owner if the latest record has granted `character`, and that Grant is the next one.
  [[nodiscard]] std::optional<SessionId> find_new_owner(ObjectId character) const;
  void queue_move(const PackedMove& move, SessionId owner);
  void route_input(proto::Input input);

  const Authority& authority_;
  SessionTable& sessions_;
  DormantWaker& waker_;
  std::map<SessionId, Queue> queues_;
  // One element for each handoff that is proposed and not applied; never empty.
  std::map<SessionId, std::deque<std::vector<proto::Input>>> returned_inputs_;
  std::map<ObjectId, ImportedCharacter> imported_characters_;  // Until their first relayed input.
  HashMap<ObjectId, proto::Input> waiting_logins_;  // Of characters whose Wake is in flight.
};

// Answers Inputs.send_time_ns with the deadlines for the nearest and the farthest node.
void send_move_deadlines(const ShardMetadata& metadata, const coordinator::Coordinator& coordinator,
                         std::int64_t world_time_us, const proto::Inputs& inputs, PeerTable& peers,
                         ConnectionId connection);

}  // namespace nimbara::shard
