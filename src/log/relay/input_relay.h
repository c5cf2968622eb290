// The stage that reads the gateways' connections. It sends the inputs for which it has a route
// straight to their owners, and leaves every other message to the apply thread.
//
// Inputs carry no authority. A stale route reaches a former owner, which returns the input.
#pragma once

#include "log/relay/input_queues.h"

namespace nimbara::shard {

class InputRelay final : public Process {
 public:
  InputRelay(Environment& environment, RelayLink::Mailboxes& mailboxes,
             std::size_t max_peer_queue_byte_count)
      : environment_(environment),
        mailboxes_(mailboxes),
        max_peer_queue_byte_count_(max_peer_queue_byte_count) {}

  void handle_connect(ConnectionId /*connection*/, const PeerIdentity& /*peer*/) override {}
  void handle_message(ConnectionId connection, std::string_view bytes) override;
  void handle_disconnect(ConnectionId connection) override;
  [[nodiscard]] Instant poll() override;
  // The stage ends with its replica.
  void request_shutdown() override {}
  [[nodiscard]] bool is_finished() const override { return false; }

 private:
  void receive_messages();
  void report_dropped_inputs();
  void handle_event(StagePing& ping);
  void handle_event(StageStop& stop);
  void handle_event(GatewayTransfer& transfer);
  void handle_event(GatewayAdmission& admission);
  void handle_event(GatewayClosure& closure);
  void handle_event(StepSchedule& schedule);
  void handle_event(OwnerLink& link);
  void handle_event(RouteUpdate& update);

  [[nodiscard]] InputQueues& get_queues();
  void forward_request(ConnectionId connection, std::string bytes);

  Environment& environment_;
  RelayLink::Mailboxes& mailboxes_;
  std::size_t max_peer_queue_byte_count_;
  HashSet<ConnectionId> admitted_connections_;
  std::optional<InputQueues> queues_;  // During a leadership.
};

}  // namespace nimbara::shard
