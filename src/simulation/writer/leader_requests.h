// Asks the leader for a value that it determines after the request. The leader answers a session's
// requests up to some number at once.
#pragma once

#include "game/transaction/transaction.h"
#include "simulation/writer/outbox.h"

namespace nimbara::simulation {

// `Message` is both the request and its answer, and `get_request` selects it in a ToReplica.
template <typename Message, Message* (proto::ToReplica::*get_request)()>
class LeaderRequests {
 public:
  // Returns the number of a request that has not been sent yet.
  [[nodiscard]] std::uint64_t get_next_number() const { return sent_number_ + 1; }
  [[nodiscard]] std::uint64_t add_request() { return requested_number_ = get_next_number(); }
  [[nodiscard]] const Message* find_answer(std::uint64_t request_number) const {
    return request_number > answer_.request_number() ? nullptr : &answer_;
  }

  void flush_request(Outbox& outbox) {
    if (requested_number_ > sent_number_) repeat_request(outbox);
  }
  // Call it after each attachment.
  void repeat_request(Outbox& outbox) {
    if (requested_number_ <= answer_.request_number()) return;
    proto::ToReplica message;
    (message.*get_request)()->set_request_number(requested_number_);
    outbox.send_request(message);
    sent_number_ = requested_number_;
  }
  void handle_answer(const Message& answer) {
    if (answer.request_number() > answer_.request_number()) answer_ = answer;
  }

 private:
  std::uint64_t requested_number_ = 0;
  std::uint64_t sent_number_ = 0;
  Message answer_;
};

// See log/districts/world_field_sequencer.h.
using WorldFieldVersions = LeaderRequests<proto::WorldFieldVersion,
                                          &proto::ToReplica::mutable_world_field_version_request>;
// See log/districts/event_barrier_service.h.
using EventBarriers =
    LeaderRequests<proto::EventBarrier, &proto::ToReplica::mutable_event_barrier_request>;

// Does nothing unless the request with this number, which may be 0, has its answer.
inline void supply_barrier_indexes(const EventBarriers& barriers, std::uint64_t request_number,
                                   game::Transaction& transaction) {
  const proto::EventBarrier* barrier = barriers.find_answer(request_number);
  if (request_number == 0 || barrier == nullptr) return;
  transaction.set_barrier_indexes(
      {barrier->indexes().data(), static_cast<std::size_t>(barrier->indexes_size())});
}

}  // namespace nimbara::simulation
