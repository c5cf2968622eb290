#include "bench/log_benchmark/movement_writer.h"

#include <fmt/core.h>

#include <algorithm>

#include "protocol/codec/conversions.h"

namespace nimbara::bench {
namespace {

constexpr Duration heartbeat_interval = 50ms;
constexpr Duration encoding_lead_time = 5ms;
constexpr std::int32_t max_drift = 64 * quanta_per_meter;

// Returns a nonzero change of one velocity component. It reverses an object beyond max_drift.
std::int32_t draw_velocity_change(std::uint64_t random_bits, std::int32_t drift,
                                  std::int32_t velocity) {
  if (std::abs(drift) > max_drift && std::int64_t{drift} * velocity > 0) return -2 * velocity;
  return static_cast<std::int32_t>(random_bits % 16) * 2 - 15;
}

}  // namespace

MovementWriter::MovementWriter(Environment& environment,
                               const std::vector<std::string>& replica_addresses,
                               std::size_t writer_index)
    : environment_(environment),
      link_(environment, replica_addresses),
      writer_index_(writer_index),
      random_(environment.draw_random_number()) {}

MovementWriter::Stages MovementWriter::take_stages() {
  return {connected_.get_future(), granted_.get_future(), drained_.get_future()};
}

void MovementWriter::open_session() {
  proto::ToReplica message;
  message.mutable_attach()->set_node_name(fmt::format("writer-{}", writer_index_));
  message.mutable_attach()->set_nonce(random_());
  link_.send(message);
}

void MovementWriter::start_load(const LoadOptions& options, Instant start_time) {
  schedule_.emplace(options, writer_index_, start_time);
}

void MovementWriter::handle_connect(ConnectionId connection, const PeerIdentity& peer) {
  link_.handle_connect(connection, peer);
}

void MovementWriter::handle_message(ConnectionId connection, std::string_view bytes) {
  const std::optional<proto::FromReplica> message = link_.handle_message(connection, bytes);
  if (link_.take_leader_change()) {
    if (std::exchange(is_connected_, true)) throw std::runtime_error("the log leader changed");
    connected_.set_value();
  }
  if (!message) return;
  if (message->has_saved()) handle_saved(message->saved().sequence());
  if (message->has_grant()) handle_grant(message->grant());
  if (message->has_attached()) {
    session_ = message->attached().session();
    heartbeat_time_ = environment_.get_time();
  }
  if (message->has_session_closed()) {
    throw std::runtime_error(
        fmt::format("session {} was closed: {}", session_, message->session_closed().reason()));
  }
}

void MovementWriter::handle_disconnect(ConnectionId connection) {
  link_.handle_disconnect(connection);
}

Instant MovementWriter::poll() {
  const Instant now = environment_.get_time();
  if (now >= heartbeat_time_) {
    proto::ToReplica message;
    message.mutable_heartbeat()->set_send_time_ns(now.time_since_epoch().count());
    link_.send(message);
    heartbeat_time_ = now + heartbeat_interval;
  }
  return std::min({link_.poll(), heartbeat_time_, send_due_batches(now)});
}

void MovementWriter::handle_grant(const proto::Grant& grant) {
  if (has_whole_grant_) {
    throw std::runtime_error(fmt::format("session {} received a second grant", session_));
  }
  for (const proto::Object& object : grant.objects()) {
    const Pose pose = from_proto(object.pose());
    objects_.push_back({ObjectId{object.id()}, Epoch{object.epoch()}, pose, pose.position});
    partition_ = object.partition();
  }
  has_whole_grant_ = !grant.is_partial() && grant.last_root() == 0;
  if (has_whole_grant_) granted_.set_value();
}

void MovementWriter::handle_saved(std::uint64_t sequence) {
  const Instant now = environment_.get_time();
  for (; saved_count_ < sequence; ++saved_count_) commits_.at(saved_count_).commit_time = now;
}

Instant MovementWriter::send_due_batches(Instant now) {
  while (schedule_) {
    const std::size_t uncommitted_count = commits_.size() - saved_count_;
    const Instant send_time = schedule_->get_send_time(now, uncommitted_count);
    if (send_time == Instant::max() && next_batch_.empty()) {
      if (uncommitted_count > 0) break;
      schedule_.reset();
      drained_.set_value();
      break;
    }
    if (now < send_time - encoding_lead_time) return send_time - encoding_lead_time;
    if (next_batch_.empty()) next_batch_ = make_batch();
    if (now < send_time) return send_time;
    commits_.push_back({send_time, {}, objects_.size(), next_batch_.size()});
    link_.send_serialized(std::exchange(next_batch_, {}));
    schedule_->advance();
  }
  return Instant::max();
}

std::string MovementWriter::make_batch() {
  encoder_.start_step(proto::BATCH_STEP, last_sequence_);
  for (std::uint32_t index = 0; auto& [id, epoch, pose, initial_position] : objects_) {
    const std::uint64_t random_bits = random_();
    const Vector3 drift = pose.position - initial_position;
    const Vector3 change{draw_velocity_change(random_bits, drift.x, pose.velocity.x),
                         draw_velocity_change(random_bits >> 32U, drift.y, pose.velocity.y)};
    encoder_.add_row(index, {id, epoch}, pose);
    encoder_.set_steering(index++, change, std::nullopt);
    pose.velocity = pose.velocity + change;
    pose.position = pose.position + pose.velocity;
  }
  proto::ToReplica message;
  proto::SessionRecord& record = *message.mutable_session_record();
  record.set_session(session_);
  record.set_sequence(++last_sequence_);
  // Without a slot, the leader sends Saved at once instead of in its next HeartbeatReply.
  proto::BatchHeader& header = *record.mutable_batch()->mutable_header();
  header.set_partition(partition_);
  header.set_tick(last_sequence_);
  record.mutable_batch()->set_movement(encoder_.finish_step());
  return message.SerializeAsString();
}

}  // namespace nimbara::bench
