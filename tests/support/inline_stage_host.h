// A StageHost for scripted environments. Its stages run on the caller's thread, in run_stages.
#pragma once

#include <algorithm>
#include <map>
#include <utility>

#include "core/stage.h"

namespace nimbara {

// The stages share this Environment, which a derived class implements.
class InlineStageHost : public Environment, public StageHost {
 public:
  // Alternates `poll_parent` with the polls of the stages until none of them has work at the
  // present time. Returns the earliest time at which one has.
  Instant run_stages(const std::function<Instant()>& poll_parent) {
    constexpr int max_round_count = 10'000;
    for (int round = 0;; ++round) {
      NIMBARA_CHECK(round < max_round_count, "a process asks for polls without an end");
      is_parent_woken_ = false;
      Instant deadline = poll_parent();
      for (auto& [name, stage] : stages_) {
        if (!stage.is_paused) deadline = std::min(deadline, poll_stage(name));
      }
      if (!is_parent_woken_ && deadline > get_time()) return deadline;
    }
  }
  // Polls the stage if it is due, and returns when it is due next.
  Instant poll_stage(const std::string& name) {
    StageEntry& stage = stages_.at(name);
    running_stage_ = &stage;
    if (stage.poll_time <= get_time()) stage.poll_time = stage.process->poll();
    return stage.poll_time;
  }
  // run_stages skips a paused stage.
  void set_stage_paused(const std::string& name, bool is_paused) {
    stages_.at(name).is_paused = is_paused;
  }
  // Returns false unless a stage has adopted `connection`.
  bool deliver_to_stage(ConnectionId connection, std::string_view message) {
    if (!adopted_connections_.contains(connection)) return false;
    StageEntry& stage = *adopted_connections_.at(connection);
    running_stage_ = &stage;
    stage.process->handle_message(connection, message);
    stage.poll_time = Instant::min();
    return true;
  }

  std::unique_ptr<Stage> start_stage(const std::string& name,
                                     const ProcessFactory& make_process) override {
    starting_stage_ = &stages_[name];
    starting_stage_->process = make_process(*this);
    starting_stage_ = nullptr;
    return std::make_unique<InlineStage>(*this, name);
  }
  std::function<void()> make_waker() override {
    if (starting_stage_ == nullptr) return [this] { is_parent_woken_ = true; };
    return [stage = starting_stage_] { stage->poll_time = Instant::min(); };
  }
  std::shared_ptr<SharedConnection> share_connection(ConnectionId connection) override {
    return std::make_shared<InlineConnection>(*this, connection);
  }
  std::unique_ptr<ConnectionTransfer> release_connection(ConnectionId connection) override {
    return std::make_unique<InlineConnection>(*this, connection);
  }
  void adopt_connection(std::unique_ptr<ConnectionTransfer> transfer) override {
    adopted_connections_[static_cast<InlineConnection&>(*transfer).id] = running_stage_;
  }

 private:
  struct StageEntry {
    std::unique_ptr<Process> process;
    Instant poll_time = Instant::min();
    bool is_paused = false;
  };

  struct InlineStage final : Stage {
    InlineStage(InlineStageHost& stage_host, std::string stage_name)
        : host(stage_host), name(std::move(stage_name)) {}
    ~InlineStage() override { host.stages_.erase(name); }
    void request_shutdown() override { host.stages_.at(name).process->request_shutdown(); }
    [[nodiscard]] bool is_finished() const override {
      return host.stages_.at(name).process->is_finished();
    }
    [[nodiscard]] Duration get_cpu_time() const override { return {}; }

    InlineStageHost& host;
    std::string name;
  };

  struct InlineConnection final : SharedConnection, ConnectionTransfer {
    InlineConnection(Environment& host, ConnectionId connection)
        : environment(host), id(connection) {}
    void send(std::string message) override { environment.send(id, std::move(message)); }
    void flush_messages() override {}
    std::size_t get_queued_byte_count() override { return environment.get_queued_byte_count(id); }

    Environment& environment;
    ConnectionId id;
  };

  std::map<std::string, StageEntry> stages_;
  std::map<ConnectionId, StageEntry*> adopted_connections_;
  StageEntry* starting_stage_ = nullptr;
  StageEntry* running_stage_ = nullptr;  // The one that was called last.
  bool is_parent_woken_ = false;
};

}  // namespace nimbara
