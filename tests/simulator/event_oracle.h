// Derives the audience of each saved event from the shards' logs, for characters that move only by
// teleporting themselves. Changes in one log are ordered by that log. Changes in different logs are
// ordered only if one was saved before the other's action was sent.
#pragma once

#include <map>

#include "tests/simulator/simulated_city.h"

namespace nimbara {

class EventOracle {
 public:
  using SendTimes =
      std::map<std::pair<ObjectId, std::uint64_t>, Instant>;  // By actor and sequence.

  struct SavedTransaction {
    ShardId shard{};
    LogIndex index{};
    int transaction_index = 0;
    Instant send_time = Instant::min();
    Instant save_time = Instant::min();
  };
  struct SavedEvent {
    SavedTransaction transaction;
    std::uint32_t position = 0;
    proto::Event event;
  };

  EventOracle(const SimulatedCity& city, const proto::CreateWorld& world,
              const SendTimes& send_times);

  // The events of each shard are in log order.
  [[nodiscard]] const std::vector<SavedEvent>& get_events() const { return events_; }
  // Returns whether some order of the concurrent actions puts `character` into the audience.
  [[nodiscard]] bool is_permitted(ObjectId character, const SavedEvent& saved) const;
  // Returns whether `character` was certainly in the audience during the event's transaction.
  [[nodiscard]] bool is_required(ObjectId character, const SavedEvent& saved) const;
  // Lists the versions of `character` near `saved`, with times relative to the event's save.
  [[nodiscard]] std::string describe_versions(ObjectId character, const SavedEvent& saved) const;

 private:
  struct Version {
    [[nodiscard]] bool is_in_audience(ObjectId character, const proto::Event& event) const;

    SavedTransaction transaction;
    Vector3 position;
    proto::ControllerState state;
  };

  std::vector<SavedEvent> events_;
  std::map<ObjectId, std::vector<Version>> versions_;  // By character, oldest first.
};

}  // namespace nimbara
