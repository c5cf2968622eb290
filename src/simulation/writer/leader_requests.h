// Asks the leader for a value that it determines after the request. The leader answers a session's
// requests up to some number at once.
#pragma once

#include "simulation/writer/outbox.h"

namespace nimbara::simulation {

// `Message` is both the request and its answer, and `get_request` selects it in a ToReplica.
template <typename Message, Message* (proto::ToReplica::*get_request)()>
class LeaderRequests {
 public:
  // Returns the number of a request that has not been sent yet.
  [[nodiscard]] std::uint64_t add_request() { return requested_number_ = sent_number_ + 1; }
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

}  // namespace nimbara::simulation
