// An operator character's share of object_churn.
#pragma once

#include <deque>

#include "tools/bots/behavior.h"

namespace nimbara::bench {

// Creates objects at random positions, and deletes the oldest that it created.
class ChurnActions final : public Behavior {
 public:
  ChurnActions(BotContext& context, std::size_t operator_count);

  [[nodiscard]] double send_due_inputs(double time_s, Instant now) override;

 private:
  struct Stream {
    const ObjectChurn* churn = nullptr;
    bool is_creation = false;
    double rate_hz = 0;
  };

  void schedule_input(const Stream& stream, double previous_time_s);
  [[nodiscard]] std::optional<proto::Action> make_input(const Stream& stream);

  BotContext& context_;
  RandomStream random_;
  std::multimap<double, Stream> streams_;  // By the scenario time of their next input.
  std::map<proto::Kind, std::deque<ObjectId>> created_objects_;
};

}  // namespace nimbara::bench
