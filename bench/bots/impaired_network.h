// A client's network profile, modelled on the ordered message stream of its connections.
#pragma once

#include <deque>

#include "bench/bots/player.h"
#include "bench/bots/workload.h"

namespace nimbara::bench {

// Returns the upper bounds of the delays of ImpairedNetwork and of the harness's DownlinkLimiter.
[[nodiscard]] Impairment compute_impairment(const NetworkProfile& profile);

// An Environment that delays what its client sends, and a queue for what the client receives.
// Messages keep their order, so loss and reordering appear as head-of-line delay.
class ImpairedNetwork final : public Environment {
 public:
  struct Event {
    enum class Type : std::uint8_t { connect, message, disconnect };
    Type type = Type::message;
    ConnectionId connection{};
    std::string message;
    Instant due_time;
  };

  ImpairedNetwork(Environment& environment, const Workload& workload, const NetworkProfile& profile,
                  const RandomStream& random);

  void queue_incoming(Event event);
  // Also tells `player` how many of its inputs to duplicate.
  void deliver_incoming(Player& player);
  // Returns the time at which the next event of either direction is due.
  [[nodiscard]] Instant send_outgoing();

  void send(ConnectionId connection, std::string message) override;
  void close(ConnectionId connection) override;
  Instant get_time() override { return environment_.get_time(); }
  WallTime get_wall_time() override { return environment_.get_wall_time(); }
  std::uint64_t draw_random_number() override { return environment_.draw_random_number(); }
  ConnectionId dial(const std::string& address) override { return environment_.dial(address); }
  std::size_t get_queued_byte_count(ConnectionId connection) override {
    return environment_.get_queued_byte_count(connection);
  }
  void run_in_background(WorkQueue queue, std::function<void()> work,
                         std::function<void()> completion) override {
    environment_.run_in_background(queue, std::move(work), std::move(completion));
  }
  void consume_cpu(Duration duration) override { environment_.consume_cpu(duration); }

 private:
  [[nodiscard]] bool is_impairing() const;
  [[nodiscard]] Instant draw_due_time(double batch_interval_s);

  Environment& environment_;
  const Workload& workload_;
  const NetworkProfile& profile_;
  RandomStream random_;
  double phase_fraction_;  // Of the periodic impairments.
  std::deque<Event> incoming_;
  std::deque<Event> outgoing_;
};

}  // namespace nimbara::bench
