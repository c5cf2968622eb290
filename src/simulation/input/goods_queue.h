// The built-in messages with money, items or damage whose target a waiting handler has reserved.
#pragma once

#include <set>
#include <vector>

#include "simulation/scripts/job_runner.h"

namespace nimbara::simulation {

class GoodsQueue {
 public:
  GoodsQueue(SessionContext& context, JobRunner& jobs) : context_(context), jobs_(jobs) {}

  // Returns true, and keeps the message, if it is such a message.
  bool defer_message(const proto::Message& message);
  [[nodiscard]] std::vector<proto::Message> take_released_messages();
  void release_root(ObjectId id);

 private:
  struct Entry {
    proto::Message message;
    std::uint64_t job_count = 0;  // As for JobRunner::is_reserved.
  };

  [[nodiscard]] bool must_wait(const proto::Message& message);
  [[nodiscard]] bool is_reserved(const proto::Message& message, std::uint64_t job_count);

  SessionContext& context_;
  JobRunner& jobs_;
  std::vector<Entry> entries_;  // In the order of their arrival.
  std::set<MessageKey> keys_;
};

}  // namespace nimbara::simulation
