// Starts, stops and watches a replica's input relay and feed stages, from its apply thread.
#pragma once

#include "log/feed/feed_publisher.h"
#include "log/relay/relay_messages.h"

namespace nimbara::shard {

class StageSupervisor {
 public:
  using RequestHandler = std::function<void(ConnectionId, std::string_view)>;
  using ClosureHandler = std::function<void(ConnectionId)>;

  StageSupervisor(Environment& environment, const Authority& authority, RecentEvents& events,
                  PeerTable& peers, std::size_t max_peer_queue_byte_count,
                  std::size_t max_feed_queue_byte_count);

  // Call it in the handle_connect of a gateway that the PeerTable has.
  void transfer_gateway(ConnectionId connection);
  // `handle_request` gets the gateways' messages that the relay has not consumed.
  void receive_messages(const RequestHandler& handle_request, const ClosureHandler& handle_closure);
  [[nodiscard]] Instant poll(Instant now);
  // Wakes the stages that have new messages.
  void flush_messages();

  void start_serving();
  void stop_serving();
  // StageState::stopping lasts until both stages have stopped.
  [[nodiscard]] StageState get_state() const;

  // Returns the name of a stage that hangs, if any does.
  [[nodiscard]] std::optional<std::string_view> find_stalled_stage() const;
  // Returns whether a lagging stage's mailbox is full, so that the leader must stop to bound it.
  [[nodiscard]] bool has_overflow() const;
  // Returns the longer of the stages' waits for a CPU.
  [[nodiscard]] Duration get_lateness(Instant now) const;

  [[nodiscard]] RelayLink& get_relay() { return relay_; }
  [[nodiscard]] FeedPublisher& get_feed() { return feed_; }

 private:
  Environment& environment_;
  PeerTable& peers_;
  RelayLink relay_;
  FeedPublisher feed_;  // Its stage ends first, because it writes to the relay's connections.
  FeedLink& feed_link_ = feed_.get_link();
};

}  // namespace nimbara::shard
