#include "log/replica/stage_supervisor.h"

#include "log/relay/input_relay.h"

namespace nimbara::shard {
namespace {

// Counted for each connection in the relay's mailbox, which bounds their file descriptors.
constexpr std::size_t transfer_byte_count = std::size_t{128} << 10U;

}  // namespace

StageSupervisor::StageSupervisor(Environment& environment, const Authority& authority,
                                 RecentEvents& events, PeerTable& peers,
                                 std::size_t max_peer_queue_byte_count,
                                 std::size_t max_feed_queue_byte_count)
    : environment_(environment),
      peers_(peers),
      relay_(environment, "relay",
             [&](Environment& stage_environment, RelayLink::Mailboxes& mailboxes) {
               return std::make_unique<InputRelay>(stage_environment, mailboxes,
                                                   max_peer_queue_byte_count);
             }),
      feed_(environment, authority, events, peers, max_feed_queue_byte_count) {}

void StageSupervisor::transfer_gateway(ConnectionId connection) {
  if (relay_.is_full()) return peers_.refuse(connection, "the replica's input relay is overloaded");
  peers_.find_peer(connection)->close_in_stage = [this, connection] {
    relay_.send_message(GatewayClosure{connection});
  };
  relay_.send_message(GatewayTransfer{get_stage_host(environment_).release_connection(connection)},
                      transfer_byte_count);
}

void StageSupervisor::receive_messages(const RequestHandler& handle_request,
                                       const ClosureHandler& handle_closure) {
  relay_.receive_messages([&]<typename Message>(const Message& message) {
    if constexpr (std::is_same_v<Message, GatewayClosure>) {
      handle_closure(message.connection);
      relay_.send_without_wakeup(message);  // It follows any GatewayAdmission in flight.
    } else {
      handle_request(message.connection, message.bytes);
    }
  });
  feed_.receive_stage_messages();
}

Instant StageSupervisor::poll(Instant now) {
  return std::min({feed_.poll(now), feed_link_.poll(now), relay_.poll(now)});
}

void StageSupervisor::flush_messages() {
  relay_.flush_messages();
  feed_link_.flush_messages();
}

void StageSupervisor::start_serving() {
  relay_.start_serving();
  feed_.start_serving();
}

void StageSupervisor::stop_serving() {
  relay_.stop_serving();
  feed_.stop_serving();
}

StageState StageSupervisor::get_state() const {
  return relay_.get_state() == feed_link_.get_state() ? relay_.get_state() : StageState::stopping;
}

std::optional<std::string_view> StageSupervisor::find_stalled_stage() const {
  if (relay_.get_monitor().is_stalled()) return "input relay";
  if (feed_link_.get_monitor().is_stalled()) return "feed";
  return std::nullopt;
}

bool StageSupervisor::has_overflow() const {
  return (relay_.get_monitor().is_lagging() && relay_.is_full()) ||
         (feed_link_.get_monitor().is_lagging() && feed_link_.is_full());
}

Duration StageSupervisor::get_lateness(Instant now) const {
  return std::max(relay_.get_monitor().get_lateness(now),
                  feed_link_.get_monitor().get_lateness(now));
}

}  // namespace nimbara::shard
