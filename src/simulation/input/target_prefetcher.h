// Once an action has waited for a party, fetches the parties of the actor's queued actions in
// parallel. A backlog then doesn't take one round trip for each object.
#pragma once

#include "game/actions/actions.h"
#include "simulation/clock/controller.h"
#include "simulation/scripts/script_action_runner.h"

namespace nimbara::simulation {

// What it fetches is a cache: any waiting action or handler may take an object away, so it causes
// no deadlock, and a wrong prediction costs only time.
class TargetPrefetcher {
 public:
  TargetPrefetcher(SessionContext& context, PartitionWriter& writer, ScriptActionRunner& scripts,
                   const ControllerTable& controllers)
      : context_(context), writer_(writer), scripts_(scripts), controllers_(controllers) {}

  // The actor's first action waits for a party that may be at any distance.
  void start_prefetch(ObjectId actor);
  // Call it after removing the first action from the controller.
  void finish_action(ObjectId actor);
  void release_actor(ObjectId actor) { backlogs_.erase(actor); }

  // Returns false for the answer to another request.
  bool handle_target_reply(const proto::TargetReply& reply);
  // Characters are never deleted, so such an answer stays valid. With `must_be_online`, the
  // target also was online when it was given.
  [[nodiscard]] bool is_known_character(ObjectId actor, ObjectId target, bool must_be_online) const;
  // Returns whether `loan` stays for a queued action of its borrower.
  [[nodiscard]] bool keeps_loan(const LoanTable::Entry& loan, Instant now) const;

  void poll();
  [[nodiscard]] Instant get_poll_time() const;

 private:
  struct Prediction {
    game::ParsedAction parsed;
    bool is_privileged = false;
    std::vector<ObjectId> parties;
    bool is_final = true;  // Otherwise a run with all of `parties` may find a further one.
  };
  struct Request {
    proto::TargetRequest contents;
    std::unique_ptr<TargetRequester::Request> sender;
  };
  using RequestKey = std::pair<ObjectId, bool>;  // The target, and needs_colocation.
  struct Backlog {
    Instant progress_time;  // The time of the start, or of the latest result.
    Instant poll_time;
    bool has_started = false;
    std::map<std::uint64_t, Prediction> predictions;  // By sequence.
    std::map<RequestKey, Request> requests;
    // These are repeated only after an action of the actor has used their target.
    std::set<RequestKey> finished_requests;
    std::map<ObjectId, bool> characters;  // The value is TargetReply.is_hidden.
  };

  void predict_parties(ObjectId actor, Backlog& backlog);
  void request_party(ObjectId actor, Backlog& backlog, const Prediction& prediction,
                     ObjectId party);

  SessionContext& context_;
  PartitionWriter& writer_;
  ScriptActionRunner& scripts_;
  const ControllerTable& controllers_;
  std::map<ObjectId, Backlog> backlogs_;  // By actor.
};

}  // namespace nimbara::simulation
