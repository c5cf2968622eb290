// A client's network profile and the network faults of its gateways, modelled on the ordered
// message streams of its connections.
#pragma once

#include <map>

#include "tools/bots/degraded_link.h"
#include "tools/bots/player.h"
#include "tools/bots/workload.h"

namespace nimbara::bench {

// Returns the upper bounds of the delays of ImpairedNetwork and of the harness's DownlinkLimiter.
[[nodiscard]] Impairment compute_impairment(const NetworkProfile& profile);

// An Environment that delays what its client sends, and a queue for what the client receives.
// Each connection keeps its order, so loss and reordering appear as head-of-line delay.
class ImpairedNetwork final : public Environment {
 public:
  using Event = NetworkEvent;

  // `gateway_links` may be null.
  ImpairedNetwork(Environment& environment, const Workload& workload, NetworkProfile profile,
                  const RandomStream& random, ClientLinksByAddress* gateway_links);

  // Returns the event's due time.
  Instant queue_incoming(Event event);
  [[nodiscard]] Instant get_incoming_time() const { return incoming_.get_due_time(); }
  // Also tells `player` how many of its inputs to duplicate.
  void deliver_incoming(Player& player);
  // Returns the time at which the next outgoing event is due.
  [[nodiscard]] Instant send_outgoing();

  void send(ConnectionId connection, std::string message) override;
  void close(ConnectionId connection) override;
  Instant get_time() override { return environment_.get_time(); }
  WallTime get_wall_time() override { return environment_.get_wall_time(); }
  std::uint64_t draw_random_number() override { return environment_.draw_random_number(); }
  ConnectionId dial(const std::string& address) override;
  std::size_t get_queued_byte_count(ConnectionId connection) override {
    return environment_.get_queued_byte_count(connection);
  }
  void run_in_background(WorkQueue queue, std::function<void()> work,
                         std::function<void()> completion) override {
    environment_.run_in_background(queue, std::move(work), std::move(completion));
  }
  void consume_cpu(Duration duration) override { environment_.consume_cpu(duration); }

 private:
  struct Direction {
    struct Stream {
      DegradedLink* gateway_link = nullptr;
      Instant due_time;  // The time of the connection's latest event.
    };
    Instant queue_event(Event event, Instant profile_due_time);
    // Removes the first event if it is due at `now`. Its stamp gets the due time.
    [[nodiscard]] std::optional<Event> take_due_event(Instant now);
    [[nodiscard]] Instant get_due_time() const;

    std::multimap<Instant, Event> events;  // By due time.
    std::map<ConnectionId, Stream> streams;
  };

  [[nodiscard]] bool is_impairing(Instant time) const;
  [[nodiscard]] Instant draw_due_time(Instant time, double batch_interval_s);
  void unregister_connection(ConnectionId connection);

  Environment& environment_;
  const Workload& workload_;
  NetworkProfile profile_;
  RandomStream random_;
  ClientLinksByAddress* gateway_links_;
  double phase_fraction_;  // The phase of the periodic impairments.
  Direction incoming_;
  Direction outgoing_;
};

}  // namespace nimbara::bench
