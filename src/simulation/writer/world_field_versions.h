// Asks the leader for the versions of a session's assignments of world fields. The leader answers
// the requests up to some number at once; see log/districts/world_field_sequencer.h.
#pragma once

#include <optional>

#include "simulation/writer/outbox.h"

namespace nimbara::simulation {

class WorldFieldVersions {
 public:
  // Returns the number of a request that has not been sent yet.
  [[nodiscard]] std::uint64_t add_request() { return requested_number_ = sent_number_ + 1; }
  [[nodiscard]] std::optional<std::uint64_t> find_version(std::uint64_t request_number) const {
    if (request_number > answer_.request_number()) return std::nullopt;
    return answer_.version();
  }

  void flush_request(Outbox& outbox) {
    if (requested_number_ > sent_number_) repeat_request(outbox);
  }
  // Call it after each attachment.
  void repeat_request(Outbox& outbox) {
    if (requested_number_ <= answer_.request_number()) return;
    proto::ToReplica message;
    message.mutable_world_field_version_request()->set_request_number(requested_number_);
    outbox.send_request(message);
    sent_number_ = requested_number_;
  }
  void handle_answer(const proto::WorldFieldVersion& answer) {
    if (answer.request_number() > answer_.request_number()) answer_ = answer;
  }

 private:
  std::uint64_t requested_number_ = 0;
  std::uint64_t sent_number_ = 0;
  proto::WorldFieldVersion answer_;
};

}  // namespace nimbara::simulation
