// While an action waits for its distant target, requests those of the actor's following actions of
// the same type. A backlog then doesn't take one round trip between shards per action. The same
// holds for an object in the arguments.
#pragma once

#include "game/actions.h"
#include "simulation/controller.h"
#include "simulation/party_pin.h"

namespace nimbara::simulation {

// Returns the action's target, which may be 0, and then the first objects in a script's arguments.
[[nodiscard]] std::vector<ObjectId> collect_references(const proto::Action& action);

// Its requests are younger than that of the waiting action, so they can't cause a deadlock.
class TargetPrefetcher {
 public:
  TargetPrefetcher(SessionContext& context, const PartitionWriter& writer,
                   const ControllerTable& controllers)
      : context_(context), writer_(writer), controllers_(controllers) {}

  // The actor's first action, `parsed`, waits for the element `reference_index` of
  // collect_references, which may be at any distance.
  void start_prefetch(ObjectId actor, const game::ParsedAction& parsed,
                      std::size_t reference_index = 0);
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
    std::set<std::size_t> reference_indexes;  // Those that it has waited for.
    bool has_selected_targets = false;
    Instant request_time;
    Instant end_time;                                   // Of the repetitions.
    std::map<ObjectId, proto::TargetRequest> requests;  // The unanswered ones, by target.
    std::set<ObjectId> character_ids;
    PartyPin pin;
  };

  void select_targets(ObjectId actor, Prefetch& prefetch);
  void add_request(ObjectId actor, Prefetch& prefetch, ObjectId target);

  SessionContext& context_;
  const PartitionWriter& writer_;
  const ControllerTable& controllers_;
  std::map<ObjectId, Prefetch> prefetches_;  // By actor.
};

}  // namespace nimbara::simulation
