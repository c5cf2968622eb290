// A session of the node protocol that only moves the objects that it is granted.
#pragma once

#include <future>
#include <optional>
#include <random>

#include "bench/log_benchmark/load.h"
#include "log_client/log_link.h"
#include "protocol/codec/step_encoder.h"

namespace nimbara::bench {

// Stops its event loop with std::runtime_error if its session closes or the leader changes.
class MovementWriter final : public Process {
 public:
  struct MovingObject {
    ObjectId id{};
    Epoch epoch{};
    Pose pose;
    Vector3 initial_position;
  };

  // Each becomes ready when the writer reaches that stage.
  struct Stages {
    std::future<void> connected;
    std::future<void> granted;
    std::future<void> drained;  // The load has ended, and every batch is saved.
  };

  MovementWriter(Environment& environment, const std::vector<std::string>& replica_addresses,
                 std::size_t writer_index);

  [[nodiscard]] Stages take_stages();
  void open_session();
  void start_load(const LoadOptions& options, Instant start_time);
  [[nodiscard]] const std::vector<MovingObject>& get_objects() const { return objects_; }
  [[nodiscard]] const std::vector<Commit>& get_commits() const { return commits_; }

  void handle_connect(ConnectionId connection, const PeerIdentity& peer) override;
  void handle_message(ConnectionId connection, std::string_view bytes) override;
  void handle_disconnect(ConnectionId connection) override;
  [[nodiscard]] Instant poll() override;
  void request_shutdown() override {}
  [[nodiscard]] bool is_finished() const override { return false; }

 private:
  void handle_grant(const proto::Grant& grant);
  void handle_saved(std::uint64_t sequence);
  [[nodiscard]] Instant send_due_batches(Instant now);
  [[nodiscard]] std::string make_batch();

  Environment& environment_;
  LogLink link_;
  std::size_t writer_index_;
  std::promise<void> connected_;
  bool has_whole_grant_ = false;
  std::promise<void> granted_;
  std::promise<void> drained_;
  bool is_connected_ = false;
  std::uint32_t session_ = 0;
  std::uint32_t partition_ = 0;
  std::uint64_t last_sequence_ = 0;
  Instant heartbeat_time_ = Instant::max();
  std::vector<MovingObject> objects_;
  std::mt19937_64 random_;
  StepEncoder encoder_;
  std::optional<SendSchedule> schedule_;
  std::string next_batch_;  // Encoded ahead of its send time, which the latency starts at.
  std::vector<Commit> commits_;
  std::size_t saved_count_ = 0;
};

}  // namespace nimbara::bench
