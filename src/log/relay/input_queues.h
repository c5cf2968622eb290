// The relay's routes from characters to sessions, and the inputs that wait for each session.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "core/containers.h"
#include "log/relay/relay_messages.h"

namespace nimbara::shard {

// Per session; they bound the queue of a session that has not attached to this leader yet.
inline constexpr int max_queued_input_count = 4'096;
inline constexpr std::size_t max_queued_move_byte_count = std::size_t{128} << 10U;

// Lives for one leadership. It reports each input that it drops, except moves, which are periodic.
class InputQueues {
 public:
  // Inputs for a connection with more than `max_unsent_byte_count` are dropped.
  explicit InputQueues(std::size_t max_unsent_byte_count)
      : max_unsent_byte_count_(max_unsent_byte_count) {}

  void set_schedule(StepSchedule schedule) { schedule_ = std::move(schedule); }
  void set_link(OwnerLink link);
  // Queued inputs follow their characters, unless the former owner is not attached.
  void install_routes(const std::vector<std::pair<ObjectId, SessionId>>& routes);

  enum class Source : std::uint8_t { gateway, apply };
  // Removes from `inputs` those that it queues. It leaves the inputs without a route, and a
  // gateway's logins.
  void queue_inputs(proto::Inputs& inputs, Source source);
  // Sends one message to each attached owner whose queue is due, and returns when the next one is.
  // Moves take effect only at a step, so until shortly before it they wait for more inputs.
  [[nodiscard]] Instant send_due_inputs(Instant now);
  void send_all_inputs();
  // For inputs without a route that could not be passed on.
  void record_unrouted_loss(const proto::Inputs& inputs) { record_loss(SessionId{}, inputs); }
  // Returns the characters with dropped inputs whose owner can receive them by now.
  [[nodiscard]] std::vector<ObjectId> take_dropped_characters();

  // Answers Inputs.send_time_ns with the deadlines for the nearest and the farthest node.
  [[nodiscard]] std::array<proto::FromReplica, 2> make_move_deadlines(Duration send_time,
                                                                      Instant now) const;

 private:
  struct Queue {
    proto::FromReplica message;
    std::optional<Instant> send_time;  // Absent until send_due_inputs has seen the first move.
  };

  [[nodiscard]] SessionId find_owner(ObjectId character) const;
  [[nodiscard]] Duration get_step_phase(Instant now) const;
  // Returns the moves that have no route.
  [[nodiscard]] std::string queue_moves(std::string_view moves);
  void send_queue(const Queue& queue, const OwnerLink& link);
  void record_loss(SessionId owner, const proto::Inputs& inputs);

  std::size_t max_unsent_byte_count_;
  StepSchedule schedule_;
  HashMap<ObjectId, SessionId> routes_;
  HashMap<SessionId, OwnerLink> links_;  // The links of the attached sessions.
  std::map<SessionId, Queue> queues_;
  std::map<SessionId, std::set<ObjectId>> dropped_characters_;  // By the owner to wait for, or 0.
};

}  // namespace nimbara::shard
