#include "log/relay/input_relay.h"

#include <spdlog/spdlog.h>

#include "core/limits.h"

namespace nimbara::shard {
namespace {

constexpr char inputs_tag = proto::ToReplica::kInputsFieldNumber << 3U | 2U;

}  // namespace

// The apply thread validates whatever is not a well-formed Inputs of an admitted gateway.
void InputRelay::handle_message(ConnectionId connection, std::string_view bytes) {
  receive_messages();
  proto::ToReplica message;
  if (!bytes.starts_with(inputs_tag) || bytes.size() > max_session_record_byte_count ||
      !message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) ||
      !message.has_inputs()) {
    return forward_request(connection, std::string(bytes));
  }
  proto::Inputs& inputs = *message.mutable_inputs();
  if (inputs.feed_request() != 0) {
    proto::ToReplica request;
    request.mutable_subscribe()->set_request(inputs.feed_request());
    forward_request(connection, request.SerializeAsString());
  }
  if (!queues_ || !admitted_connections_.contains(connection))
    return forward_request(connection, std::string(bytes));
  if (inputs.has_send_time_ns() &&
      environment_.get_queued_byte_count(connection) <= max_peer_queue_byte_count_) {
    for (const proto::FromReplica& reply :
         queues_->make_move_deadlines(Duration{inputs.send_time_ns()}, environment_.get_time())) {
      environment_.send(connection, reply.SerializeAsString());
    }
  }
  queues_->queue_inputs(inputs, InputQueues::Source::gateway);
  if (inputs.moves().empty() && inputs.inputs().empty()) return;
  if (mailboxes_.outbox.is_full()) return queues_->record_unrouted_loss(inputs);
  forward_request(connection, message.SerializeAsString());
}

void InputRelay::handle_disconnect(ConnectionId connection) {
  admitted_connections_.erase(connection);
  mailboxes_.send_to_apply(GatewayClosure{connection});
}

Instant InputRelay::poll() {
  receive_messages();
  if (!queues_) return Instant::max();
  const Instant deadline = queues_->send_due_inputs(environment_.get_time());
  if (!mailboxes_.outbox.is_full()) report_dropped_inputs();
  return deadline;
}

// Each gateway sends a message in every slot, so a poll follows soon after a backlog has ended.
void InputRelay::report_dropped_inputs() {
  const std::vector<ObjectId> characters = queues_->take_dropped_characters();
  if (characters.empty()) return;
  proto::FromReplica message;
  for (const ObjectId id : characters)
    message.mutable_dropped_inputs()->add_characters(to_number(id));
  const std::string bytes = message.SerializeAsString();
  for (const ConnectionId connection : admitted_connections_) environment_.send(connection, bytes);
}

void InputRelay::receive_messages() {
  for (ToRelay& message : mailboxes_.inbox.take_messages()) {
    std::visit([this](auto& event) { handle_event(event); }, message);
  }
}

void InputRelay::handle_event(StagePing& /*ping*/) { mailboxes_.answer_ping(environment_); }

void InputRelay::handle_event(StageStop& /*stop*/) {
  get_queues().send_all_inputs();
  queues_.reset();
  mailboxes_.send_to_apply(StageStopped{});
}

void InputRelay::handle_event(GatewayTransfer& transfer) {
  get_stage_host(environment_).adopt_connection(std::move(transfer.transfer));
}

void InputRelay::handle_event(GatewayAdmission& admission) {
  admitted_connections_.insert(admission.connection);
}

void InputRelay::handle_event(GatewayClosure& closure) {
  admitted_connections_.erase(closure.connection);
  environment_.close(closure.connection);
}

void InputRelay::handle_event(StepSchedule& schedule) {
  if (!queues_) queues_.emplace(max_peer_queue_byte_count_);
  get_queues().set_schedule(std::move(schedule));
}

void InputRelay::handle_event(OwnerLink& link) { get_queues().set_link(std::move(link)); }

void InputRelay::handle_event(RouteUpdate& update) {
  get_queues().install_routes(update.routes);
  get_queues().queue_inputs(update.inputs, InputQueues::Source::apply);
}

InputQueues& InputRelay::get_queues() {
  NIMBARA_CHECK(queues_, "a leader's message has reached the relay before a StepSchedule");
  return *queues_;
}

void InputRelay::forward_request(ConnectionId connection, std::string bytes) {
  if (mailboxes_.outbox.is_full()) {
    spdlog::warn("closing a gateway's connection: {} bytes of requests wait for the apply thread",
                 max_mailbox_byte_count);
    environment_.close(connection);
    return handle_disconnect(connection);
  }
  const std::size_t byte_count = bytes.size();
  mailboxes_.send_to_apply(GatewayRequest{connection, std::move(bytes)}, byte_count);
}

}  // namespace nimbara::shard
