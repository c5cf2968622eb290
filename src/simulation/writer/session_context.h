// The state that the partitions of one session share.
#pragma once

#include "core/planted_bugs.h"
#include "game/space/terrain.h"
#include "game/transaction/content.h"
#include "protocol/codec/world_field_map.h"
#include "simulation/admission/fair_queue.h"
#include "simulation/admission/overload_detector.h"
#include "simulation/clock/world_clock.h"
#include "simulation/writer/handler_profiler.h"
#include "simulation/writer/leader_requests.h"
#include "simulation/writer/outbox.h"
#include "simulation/writer/query_scheduler.h"
#include "simulation/writer/script_library.h"
#include "simulation/writer/target_requester.h"

namespace nimbara::simulation {

class GhostFeed;
class PartitionWriter;

struct SessionContext {
  [[nodiscard]] bool is_log_late() const { return log_delay >= 250ms; }
  Environment& environment;
  const WorldClock& clock;
  const game::ObstacleGrid& saved_doors;
  GhostFeed& ghost_feed;
  SessionId session{};
  proto::WorldDefinition definition;
  Outbox outbox;
  game::Terrain terrain{definition};
  // The definition that `terrain` is from. It lags while the node loads a level's triangles.
  std::uint64_t terrain_version = 0;
  game::Content content{definition};  // That of the running scripts.
  ScriptLibrary scripts;
  FairQueue fair_queue;
  OverloadDetector overload;
  QueryScheduler queries{outbox};
  std::uint64_t job_count = 0;
  std::set<std::uint32_t> held_counters;  // As in HeldIds.
  bool are_gateways_overloaded = false;   // As in the latest HeartbeatReply.
  bool has_stopped_shard = false;         // Likewise.
  Duration log_delay{};        // StepWindow::get_log_delay of the partition that was polled last.
  int notice_batch_count = 0;  // As in SimulationNodeOptions.
  TargetRequester targets{environment, outbox};
  Duration step_duration = Duration{1s} / std::max(1U, definition.tick_hz());
  proto::PartitionMap map;
  proto::GrowthRestrictions restrictions;
  WorldFieldMap world_fields;  // The saved ones, and those of the records in `outbox`.
  WorldFieldVersions world_field_versions;
  EventBarriers event_barriers;
  HandlerProfiler profiler;
  std::uint32_t last_counter = 0;  // The last counter of object and message ids.
  // The log accepts ids only in ascending order, so at most one partition has unsent new ids.
  PartitionWriter* writer_with_unsent_ids = nullptr;
  std::uint64_t outdated_departure_count = 0;  // As in EditProgress.

  // Returns whether later records create more placements of the running scripts' edit.
  [[nodiscard]] bool has_partial_edit() const {
    return content.get_message().final_version() != 0 &&
           !is_bug_planted("on_create_sees_partial_edit");
  }
  // For an input that shard 0 has decided at `observation`. Returns false if it must be dropped,
  // because a forced recovery may have lost that decision.
  [[nodiscard]] bool observe_directory(const proto::ObserveShard& observation) const {
    return observation.index() == 0 || observation.shard() == definition.shard() ||
           outbox.get_observations()->add_observation(observation);
  }
  // Charges the time since `start_time` to the sender of `message`, or to the borrower of its loan.
  void charge_originator(const proto::Message& message, Instant start_time) {
    const bool is_target = message.has_loan() != message.is_returned();
    fair_queue.charge_player(ObjectId{is_target ? message.target() : message.sender()},
                             environment.get_time() - start_time);
  }
  [[nodiscard]] Duration get_world_time() const {
    return clock.get_world_time(environment.get_time());
  }
  [[nodiscard]] Slot get_current_slot() const {
    return Slot{static_cast<std::uint64_t>(std::max(Duration{}, get_world_time()) / step_duration)};
  }
  [[nodiscard]] Instant get_start_time(Slot slot) const {
    return clock.get_instant(step_duration * static_cast<std::int64_t>(to_number(slot)));
  }
};

}  // namespace nimbara::simulation
