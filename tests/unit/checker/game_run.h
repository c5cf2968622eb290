// A run on one partition, whose transactions come from the production game rules.
#pragma once

#include "game/actions/actions.h"
#include "level/geometry.h"
#include "tests/unit/checker/example_run.h"

namespace nimbara::bench {

// Characters, each with a client. Only the distant one is outside the interaction radius.
inline constexpr ObjectId actor_id{1};     // A member of the channel "radio".
inline constexpr ObjectId neighbor_id{2};  // Has damage, and a stack of bread.
inline constexpr ObjectId distant_id{3};   // A member of "radio".
inline constexpr ObjectId incapacitated_id{4};
inline constexpr ObjectId portal_id{5};  // An open door with a lock and a destination.
inline constexpr ObjectId shop_id{6};
inline constexpr ObjectId locked_container_id{7};
// The actor holds 8 and 9 (five units of bread each), 10 (a pistol) and 11 (the key of both locks).
// The neighbor holds bread 12, and the shop bread 13.
inline constexpr ObjectId walled_container_id{14};  // Behind a building.
inline constexpr ObjectId inner_container_id{15};   // Behind the portal.

class GameRun {
 public:
  // Unless `portal_instance` is 0, it is a copy of template 1.
  explicit GameRun(const std::vector<level::Triangle>& level_triangles = {},
                   InstanceId portal_instance = {});

  // Saves the action in the next slot. Its client sends it 20 ms earlier, and has the result 5 ms
  // later. With `refusal` the node answers with that code. The result stays valid.
  proto::Transaction& run_action(ObjectId actor, ObjectId target, const std::string& text,
                                 proto::ResultCode refusal = proto::RESULT_OK);
  [[nodiscard]] proto::Batch& get_last_batch() {
    return *log_.back().mutable_record()->mutable_session_record()->mutable_batch();
  }
  // Hands `root` off to its own partition, at its next epoch.
  void repeat_grant(ObjectId root);
  // Later batches come from a new partition of the same session and area.
  void replace_partition();
  // The next action runs now, and its batch is `step_count` slots later than otherwise. An early
  // step of that slot overtakes it.
  void dilate_next_step(int step_count) { dilation_step_count_ = step_count; }
  // The next action has a new term, and is `step_count` slots later than otherwise.
  void change_leader(int step_count) {
    ++term_;
    step_ += step_count;
  }
  // Returns the first event of the last action, as a client receives it 5 ms after the save.
  [[nodiscard]] ReceivedEvent make_received_event() const;

  [[nodiscard]] ClientHistory& get_client(ObjectId id) {
    return history.clients[to_number(id) - 1];
  }
  [[nodiscard]] std::vector<std::string> list_safety_violations() const;
  [[nodiscard]] std::vector<std::string> list_timed_violations() const;

  History history;  // The load lasts 20 s from step 0.

 private:
  proto::DumpEntry& add_entry();
  proto::Batch& add_batch();
  [[nodiscard]] std::vector<DumpStream> make_dumps() const;

  std::deque<proto::DumpEntry> log_;
  ObjectStore store_;
  Writer writer_{ShardId{}, SessionId{2}, PartitionId{1}, 0};
  int step_ = 0;
  int dilation_step_count_ = 0;
  std::uint32_t map_version_ = 1;  // Also the id of its one partition.
  std::uint64_t term_ = 0;
  std::uint64_t sequence_ = 0;
  std::map<ObjectId, std::uint64_t> handoff_counts_;
};

}  // namespace nimbara::bench
