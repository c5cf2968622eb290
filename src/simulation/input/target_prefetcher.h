// While an action waits for its distant target, requests those of the actor's following actions of
// the same type. A backlog then doesn't take one round trip between shards per action.
#pragma once

#include "game/actions/actions.h"
#include "simulation/clock/controller.h"
#include "simulation/writer/party_pin.h"

namespace nimbara::simulation {

// Its requests are younger than that of the waiting action, so they can't cause a deadlock.
class TargetPrefetcher {
 public:
  TargetPrefetcher(SessionContext& context, const PartitionWriter& writer,
                   const ControllerTable& controllers)
      : context_(context), writer_(writer), controllers_(controllers) {}

  // The actor's first action, `parsed`, waits for its target, which may be at any distance.
  void start_prefetch(ObjectId actor, const game::ParsedAction& parsed);
  // Call it after removing the action from the controller.
  void finish_action(ObjectId actor, const game::ParsedAction& parsed);
  void release_actor(ObjectId actor) { prefetches_.erase(actor); }

  // Returns false for the answer to another request.
  bool handle_target_reply(const proto::TargetReply& reply);
  // Characters are never deleted, so such an answer stays valid.
  [[nodiscard]] bool is_known_character(ObjectId actor, ObjectId target) const;
  void append_pins(std::vector<PartyPin*>& pins);

  void poll();
  [[nodiscard]] Instant get_poll_time() const;

 private:
  struct Prefetch {
    std::uint64_t sequence = 0;  // Of the waiting action.
    game::ParsedAction waiting_action;
    bool has_selected_targets = false;
    Instant request_time;
    Instant end_time;                                   // Of the repetitions.
    std::map<ObjectId, proto::TargetRequest> requests;  // The unanswered ones, by target.
    std::set<ObjectId> character_ids;
    PartyPin pin;
  };

  void select_targets(ObjectId actor, Prefetch& prefetch);

  SessionContext& context_;
  const PartitionWriter& writer_;
  const ControllerTable& controllers_;
  std::map<ObjectId, Prefetch> prefetches_;  // By actor.
};

}  // namespace nimbara::simulation
