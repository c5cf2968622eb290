#include "simulation/node/simulation_node.h"

#include <spdlog/spdlog.h>

#include "protocol/codec/heartbeat.h"
#include "simulation/node/session.h"

namespace nimbara {
namespace {

// A node that can send but not receive must fall silent, so that the leader takes its objects over.
constexpr int max_unanswered_heartbeat_count = 8;
// After a reply this late, heartbeats resume only when all are answered. The leader therefore sees
// for how long its messages are queued, and replaces a node that stays far behind.
constexpr Duration stale_reply_age = 500ms;
// Longer stalls would make the tails of equally lossy nodes differ widely.
constexpr Duration max_stall_sample = 50ms;
// The replicas announce a new leader, so this only covers a connection that is silently broken.
constexpr Duration leader_silence_timeout = 3s;
// A draining node waits this long for a successor: most of a reclaim's two-minute notice.
constexpr Duration drain_timeout = 100s;
// After it, a node stays where it can't drain, or gives up an assigned shard that does not answer.
constexpr Duration assignment_timeout = 10s;

std::string make_busy_notice(proto::BusyNotice::Activity activity, Duration cpu_wait = {}) {
  proto::ToReplica message;
  message.mutable_busy_notice()->set_activity(activity);
  message.mutable_busy_notice()->set_cpu_wait_us(saturate_microseconds(cpu_wait));
  return message.SerializeAsString();
}

}  // namespace

SimulationNode::SimulationNode(Environment& environment, SimulationNodeOptions options)
    : environment_(environment),
      options_(std::move(options)),
      shard_(std::make_unique<ShardAccess>(environment, options_.replica_addresses)) {
  shard_->link.start_search(options_.other_shards);
}

SimulationNode::~SimulationNode() = default;

void SimulationNode::handle_connect(ConnectionId connection, const PeerIdentity& peer) {
  if (ChunkFetcher& fetcher = levels_.get_fetcher(); fetcher.owns_connection(connection))
    return fetcher.handle_connect();
  if (!shard_->link.owns_connection(connection))
    return shard_->ghost_feed.handle_connect(connection, peer);
  shard_->link.handle_connect(connection, peer);
}

void SimulationNode::handle_message(ConnectionId connection, std::string_view message) {
  if (is_finished_) return;
  if (ChunkFetcher& fetcher = levels_.get_fetcher(); fetcher.owns_connection(connection))
    return fetcher.handle_message(message);
  if (!shard_->link.owns_connection(connection))
    return shard_->ghost_feed.handle_message(connection, message);
  std::optional<proto::FromReplica> parsed = shard_->link.handle_message(connection, message);
  if (shard_->link.take_leader_change()) handle_leader_change(connection);
  if (parsed) dispatch_message(*parsed);
}

void SimulationNode::handle_disconnect(ConnectionId connection) {
  shard_->link.handle_disconnect(connection);
  shard_->ghost_feed.handle_disconnect(connection);
  levels_.get_fetcher().handle_disconnect(connection);
}

Instant SimulationNode::poll() {
  if (is_finished_) return Instant::max();
  const Instant sample_time = lateness_.poll();
  const Instant now = environment_.get_time();
  if (now >= drain_deadline_) {
    spdlog::warn("node {} exits without a drain: no node has taken over for {} s",
                 options_.node_name, to_seconds(drain_timeout));
    is_finished_ = true;
    return Instant::max();
  }
  replace_exhausted_session();
  if (now >= next_heartbeat_time_) {
    if (shard_->link.take_partial_receipt()) last_receive_time_ = now;
    check_assignment(now);
    check_leader_silence(now);
    schedule_busy_notices(now);
    send_heartbeat(now);
  }
  const Instant deadline = std::min({shard_->link.poll(), levels_.poll(), next_heartbeat_time_});
  const Instant session_deadline = session_ ? session_->poll() : Instant::max();
  return std::min({deadline, sample_time, session_deadline, shard_->ghost_feed.poll()});
}

void SimulationNode::request_shutdown() {
  is_finished_ = is_finished_ || is_draining_ || !session_;
  is_draining_ = true;
  drain_deadline_ = environment_.get_time() + drain_timeout;
  next_heartbeat_time_ = {};
}

void SimulationNode::handle_assignment(const std::string& bytes) {
  proto::Assignment assignment;
  if (!assignment.ParseFromString(bytes) || next_assignment_) return;
  spdlog::info("node {} is assigned to shard {}", options_.node_name, assignment.shard());
  next_assignment_ = std::move(assignment);
  assignment_deadline_ = environment_.get_time() + assignment_timeout;
  next_heartbeat_time_ = {};
  if (!session_) join_assigned_shard();
}

void SimulationNode::join_shard(const std::vector<std::string>& replica_addresses,
                                std::uint64_t nonce) {
  shard_->ghost_feed.close_links();
  shard_->link.close();
  shard_ = std::make_unique<ShardAccess>(environment_, replica_addresses);
  nonce_ = nonce;
}

void SimulationNode::join_assigned_shard() {
  const auto& addresses = next_assignment_->replica_addresses();
  former_addresses_ = shard_->link.list_addresses();
  join_shard({addresses.begin(), addresses.end()}, next_assignment_->nonce());
  shard_->link.set_expected_shard(ShardId{next_assignment_->shard()});
  shard_->link.start_search(/*other_shards=*/{});
  next_assignment_.reset();
  is_assigned_ = true;
  assignment_deadline_ = environment_.get_time() + assignment_timeout;
}

void SimulationNode::check_assignment(Instant now) {
  if (now < assignment_deadline_ || (!session_ && is_receiving(now))) return;
  assignment_deadline_ = Instant::max();
  next_assignment_.reset();
  if (session_) return;
  spdlog::warn("the shard assigned to node {} has not answered for {} s; asking the pool again",
               options_.node_name, to_seconds(assignment_timeout));
  is_assigned_ = false;
  join_shard(options_.replica_addresses, /*nonce=*/0);
  // The configured replicas may have moved.
  for (const std::string& address : former_addresses_) shard_->link.add_address(address);
  shard_->link.start_search(options_.other_shards);
}

HealthReport SimulationNode::report_health() const {
  HealthReport report;
  if (is_draining_) report.unready_reason = "the node is draining";
  if (!session_ || !session_->is_attached() || !shard_->link.has_leader()) {
    report.unready_reason = "the node has no session with a log leader";
  }
  proto::Heartbeat heartbeat;
  if (session_) session_->add_loads(heartbeat);
  double step_cost_s = 0;
  for (const proto::PartitionLoad& load : heartbeat.loads())
    step_cost_s += load.step_cost_us() / 1e6;
  report.add_metric("node_partitions", "Partitions that the node steps", heartbeat.loads_size());
  report.add_metric("node_step_seconds", "Smoothed cost of one step of all of them", step_cost_s);
  report.add_metric("node_round_trip_seconds", "To the log leader",
                    to_seconds(clock_.get_round_trip()));
  return report;
}

void SimulationNode::handle_leader_change(ConnectionId connection) {
  std::erase_if(shard_->unanswered_attach_connections,
                [&](ConnectionId id) { return !shard_->link.owns_connection(id); });
  // An Attach of an earlier term may still be in transit on `connection`. Its last_grant_index may
  // be outdated, so the reply would repeat grants of objects that have since changed or left.
  if (shard_->unanswered_attach_connections.contains(connection))
    return shard_->link.reset_leader_connection();
  shard_->leader_connection = connection;
  send_attach();
  shard_->ghost_feed.resubscribe();
}

void SimulationNode::send_attach() {
  // The same nonce finds the session that an earlier leader may have opened.
  if (nonce_ == 0) nonce_ = environment_.draw_random_number() | 1U;
  proto::ToReplica message;
  proto::Attach& attach = *message.mutable_attach();
  attach.set_node_name(options_.node_name);
  attach.set_nonce(nonce_);
  attach.set_is_unassigned(!is_assigned_);
  attach.set_is_first_session(!has_opened_session_);
  if (options_.pinned_shard) attach.set_pinned_shard(to_number(*options_.pinned_shard));
  if (session_) {
    session_->suspend();
    attach.set_session(to_number(session_->get_id()));
    session_->write_resume_position(attach);
  }
  shard_->link.send(message);
  shard_->unanswered_attach_connections.insert(shard_->leader_connection);
  last_reply_time_ = environment_.get_time();
}

void SimulationNode::dispatch_message(proto::FromReplica& message) {
  // The feed outlasts the session, so it does not show that the leader gets this node's messages.
  if (!message.has_feed_update()) last_receive_time_ = environment_.get_time();
  if (message.has_feed_update()) {
    shard_->ghost_feed.apply_update(message.feed_update());
  } else if (message.grant().receipt_number() != 0) {
    proto::ToReplica receipt;
    receipt.set_grant_receipt(message.grant().receipt_number());
    shard_->link.send(receipt);
  } else if (message.has_attached()) {
    handle_attached(message.attached());
  } else if (message.has_session_closed()) {
    handle_session_closed(message.session_closed());
  } else if (message.has_moved_district()) {
    shard_->ghost_feed.install_addresses(message.moved_district());
  } else if (message.has_assignment()) {
    handle_assignment(message.assignment());
  } else if (message.has_drain_node()) {
    // Unlike a signal, it sets no deadline: if the successor fails, this node serves on.
    is_finished_ = is_finished_ || !session_;
    is_draining_ = true;
    // Heartbeat.is_draining is no acknowledgement, since a move to another shard sets it too.
    proto::ToReplica acknowledgement;
    acknowledgement.mutable_drain_node();
    shard_->link.send(acknowledgement);
    next_heartbeat_time_ = {};
  } else if (message.has_heartbeat_reply()) {
    const proto::HeartbeatReply& reply = message.heartbeat_reply();
    last_reply_time_ = environment_.get_time();
    const Instant send_time{Duration{reply.send_time_ns()}};
    if (last_reply_time_ - send_time < stale_reply_age || send_time == heartbeat_send_time_)
      unanswered_heartbeat_count_ = 0;
    const Duration round_trip = last_reply_time_ - send_time - lateness_.get_recent_work();
    round_trips_.add_sample(last_reply_time_,
                            std::min(round_trip, clock_.get_round_trip() + max_stall_sample));
    clock_.add_sample(send_time, last_reply_time_,
                      std::chrono::microseconds{reply.world_time_us()});
  }
  if (session_ && session_->is_attached()) session_->handle_message(message);
}

void SimulationNode::handle_attached(const proto::Attached& attached) {
  shard_->unanswered_attach_connections.erase(shard_->leader_connection);
  const SessionId id{attached.session()};
  if (id <= shard_->last_closed_session || (session_ && session_->get_id() != id)) return;
  last_reply_time_ = environment_.get_time();
  unanswered_heartbeat_count_ = 0;
  clock_.reset(last_reply_time_, std::chrono::microseconds{attached.world_time_us()});
  if (!session_) {
    spdlog::info("node {} opened session {}", options_.node_name, attached.session());
    is_assigned_ = true;
    has_opened_session_ = true;
    assignment_deadline_ = Instant::max();
    session_ = std::make_unique<simulation::Session>(environment_, shard_->link, clock_,
                                                     shard_->ghost_feed, levels_, attached);
    session_->set_notice_batch_count(options_.notice_batch_count);
  }
  session_->resume(attached);
  next_heartbeat_time_ = {};
}

void SimulationNode::handle_session_closed(const proto::SessionClosed& closed) {
  const SessionId id{closed.session()};
  if (id <= shard_->last_closed_session || (session_ && session_->get_id() != id)) return;
  spdlog::info("session {} of node {} is closed: {}", closed.session(), options_.node_name,
               closed.reason());
  discard_session(id);
  // After any other closure, the shard may have no node but draining ones.
  is_finished_ = is_draining_ && closed.is_drained();
  if (is_draining_) next_assignment_.reset();
  if (!is_finished_) next_assignment_ ? join_assigned_shard() : send_attach();
}

void SimulationNode::discard_session(SessionId id) {
  shard_->last_closed_session = id;
  session_.reset();
  nonce_ = 0;
}

// The reset causes an immediate takeover, as a crash does, and the next connection opens a session.
void SimulationNode::replace_exhausted_session() {
  if (!session_ || session_->get_allocated_id_count() < options_.max_session_id_count) return;
  spdlog::info("node {} ends session {}, which has allocated {} ids", options_.node_name,
               to_number(session_->get_id()), session_->get_allocated_id_count());
  discard_session(session_->get_id());
  shard_->link.reset_leader_connection();
}

bool SimulationNode::is_receiving(Instant now) const {
  return now - last_receive_time_ < max_unanswered_heartbeat_count * node_heartbeat_interval;
}

void SimulationNode::check_leader_silence(Instant now) {
  // After a pause or a long call of this process, the leader has had no heartbeat to answer.
  const bool was_paused =
      now - std::exchange(last_silence_check_time_, now) > leader_silence_timeout / 2;
  if (was_paused) last_reply_time_ = now;
  if (now - std::max(last_reply_time_, last_receive_time_) < leader_silence_timeout) return;
  shard_->link.reset_leader_connection();
}

// They start when the next heartbeat is one interval late.
void SimulationNode::schedule_busy_notices(Instant now) {
  if (busy_reporter_ == nullptr) return;
  busy_reporter_->schedule_busy_report({shard_->leader_connection},
                                       {.make_message =
                                            [](Duration cpu_wait) {
                                              return make_busy_notice(
                                                  proto::BusyNotice::ACTIVITY_COMPUTING, cpu_wait);
                                            },
                                        .start_time = now + 2 * node_heartbeat_interval,
                                        .interval = node_heartbeat_interval});
}

void SimulationNode::send_heartbeat(Instant now) {
  // Between two slot boundaries no batch delays the heartbeat, so its clock sample is accurate.
  const Duration phase =
      std::chrono::abs(clock_.get_world_time(now) + node_heartbeat_interval / 2) %
      node_heartbeat_interval;
  next_heartbeat_time_ = now + node_heartbeat_interval - phase;
  const bool is_attached = session_ && session_->is_attached();
  if (is_attached) session_->request_doors();
  if (!is_attached || unanswered_heartbeat_count_ == max_unanswered_heartbeat_count) {
    if (is_receiving(now))
      shard_->link.send_serialized(make_busy_notice(proto::BusyNotice::ACTIVITY_RECEIVING));
    return;
  }
  ++unanswered_heartbeat_count_;

  proto::ToReplica message;
  proto::Heartbeat& heartbeat = *message.mutable_heartbeat();
  heartbeat_send_time_ = environment_.get_time();
  heartbeat.set_send_time_ns(Duration{heartbeat_send_time_.time_since_epoch()}.count());
  heartbeat.set_round_trip_us(saturate_microseconds(clock_.get_round_trip()));
  const Duration loss_delay = loss_meter_.measure_delay(shard_->leader_connection, now);
  if (const std::optional<Duration> tail = round_trips_.get_tail(now)) {
    heartbeat.set_round_trip_tail_us(std::max(1U, saturate_microseconds(*tail + loss_delay)));
  }
  heartbeat.set_lateness_us(saturate_microseconds(lateness_.get_lateness()));
  heartbeat.set_is_draining(is_draining_ || next_assignment_);
  heartbeat.set_is_changing_shard(!is_draining_ && next_assignment_);
  heartbeat.set_is_loading(session_->is_loading());
  session_->add_loads(heartbeat);
  session_->add_edit_progress(heartbeat);
  session_->add_handler_profiles(heartbeat);
  shard_->ghost_feed.add_silent_shards(heartbeat);
  shard_->link.send(message);
}

}  // namespace nimbara
