// A small correct run, whose log comes from the production state machine.
//
// Step n is saved n * 50 ms after the start of the load. The walker sends a move 20 ms before each
// step, and each client gets its frame 5 ms after it.
#pragma once

#include <functional>

#include "tools/checker/driver/checker.h"
#include "tools/scenario/scenario.h"

namespace nimbara::bench {

inline constexpr ObjectId walker_id{1};   // Walks at 1 m/s, and offers a trade.
inline constexpr ObjectId partner_id{2};  // Sampled; accepts the trade.
inline constexpr ObjectId vehicle_id{3};
inline constexpr ObjectId rider_id{4};
inline constexpr ObjectId npc_id{5};  // 60 m from the partner.
inline constexpr ObjectId door_id{6};
inline constexpr ObjectId offered_item_id{7};
inline constexpr ObjectId requested_item_id{8};

inline constexpr int offer_step = 10;
inline constexpr int trade_step = 11;
inline constexpr int handoff_step = 40;  // The vehicle and its rider go to the second node.
inline constexpr int checkpoint_step = 60;
inline constexpr int kill_step = 120;      // The first node's last step; it is killed 10 ms later.
inline constexpr int takeover_step = 127;  // The second node's first step of all objects.
inline constexpr int last_step = 340;

// May change an update of the partner's view. Returns false to drop it.
using ViewFilter = std::function<bool(int step, ObservedState& state)>;

struct ExampleRun {
  History history;
  std::vector<proto::DumpEntry> log;
  Scenario scenario;

  // Returns the first node's batch of `step`, or after the takeover the second node's.
  [[nodiscard]] proto::DumpEntry& find_step_entry(int step);
  [[nodiscard]] proto::Batch& find_batch(int step);
  [[nodiscard]] proto::DumpEntry& find_handoff_entry();
  [[nodiscard]] proto::ShardState& find_checkpoint();

  // Each of three replicas has `log`.
  [[nodiscard]] std::vector<DumpStream> make_dumps() const;
  // Also expects the same report from the distributed check.
  [[nodiscard]] Report check_all() const;
};

[[nodiscard]] ExampleRun make_example_run(const ViewFilter& filter_view = {});
[[nodiscard]] Instant get_step_time(int step);

// Returns the numbers of the violated promises.
[[nodiscard]] std::vector<int> list_violated_promises(const Report& report);

}  // namespace nimbara::bench
