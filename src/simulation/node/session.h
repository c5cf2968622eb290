// Everything that a node owns under one session id. It is discarded when the session closes.
#pragma once

#include <map>

#include "level_client/level_loader.h"
#include "simulation/feed/ghost_feed.h"
#include "simulation/node/edit_progress_tracker.h"
#include "simulation/node/grant_receiver.h"
#include "simulation/node/inbox.h"
#include "simulation/node/partition.h"

namespace nimbara::simulation {

class Session {
 public:
  Session(Environment& environment, LogLink& link, const WorldClock& clock, GhostFeed& ghost_feed,
          LevelLoader& levels, const proto::Attached& attached);

  [[nodiscard]] SessionId get_id() const { return context_.session; }
  // Sets the fields that tell a leader which grants and which definition the session has.
  void write_resume_position(proto::Attach& attach) const;
  [[nodiscard]] std::uint32_t get_allocated_id_count() const { return context_.last_counter; }
  void set_notice_batch_count(int count) { context_.notice_batch_count = count; }
  [[nodiscard]] bool is_attached() const { return context_.outbox.is_attached(); }
  // The partitions keep stepping, up to max_unsaved_step_count, until the next resume.
  void suspend();
  void resume(const proto::Attached& attached);

  // Takes the contents of `message`.
  void handle_message(proto::FromReplica& message);
  // Spends at most one slice of script time. Returns the time of the next work.
  [[nodiscard]] Instant poll();

  // The coordinator gives the node no partition meanwhile.
  [[nodiscard]] bool is_loading() const;
  void add_loads(proto::Heartbeat& heartbeat) const;
  void add_edit_progress(proto::Heartbeat& heartbeat) const;
  void add_handler_profiles(proto::Heartbeat& heartbeat) {
    context_.profiler.add_changed_profiles(heartbeat);
  }
  // Subscribes to the doors that the characters may reach soon.
  void request_doors();

 private:
  void dispatch_message(proto::FromReplica& message);
  void start_level_load();
  void install_terrain();
  void finish_level_load();
  void excuse_stalled_moves();
  void finish_script_load();
  void handle_definition(const proto::WorldDefinition& definition);
  void handle_map(const proto::PartitionMap& map);
  void handle_grant(const proto::Grant& grant);
  void handle_input(proto::Input& input);
  void handle_saved_message(const proto::Message& message);
  void handle_target_reply(const proto::TargetReply& reply);
  Partition& ensure_partition(PartitionId id);
  [[nodiscard]] Partition* find_owner(ObjectId id);
  void run_turns();
  void run_script_slice();

  SessionContext context_;
  GhostFeed& ghost_feed_;
  LevelLoader& levels_;
  bool is_awaiting_levels_ = false;  // Those of context_.definition.
  std::map<PartitionId, Partition> partitions_;
  EditProgressTracker edit_progress_{context_, partitions_};
  Inbox inbox_{context_.environment, std::bind_front(&Session::dispatch_message, this),
               std::bind_front(&Session::handle_input, this)};
  GrantReceiver grants_;
  MoveTable arriving_moves_;  // The moves of unknown characters, while a grant is incomplete.
  PartitionId last_script_partition_{};
  Instant last_message_time_ = context_.environment.get_time();
};

}  // namespace nimbara::simulation
