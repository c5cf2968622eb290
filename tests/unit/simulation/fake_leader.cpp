#include "tests/unit/simulation/fake_leader.h"

#include "core/check.h"

namespace nimbara::simulation {

FakeLeader::FakeLeader(Environment& environment, const proto::CreateWorld& world)
    : environment_(environment), world_origin_(environment.get_time() - 100s) {
  proto::Record record;
  *record.mutable_create_world() = world;
  apply_record(record);
}

void FakeLeader::handle_connect(ConnectionId connection, const PeerIdentity& /*peer*/) {
  peers_[connection] = {};
}

void FakeLeader::handle_message(ConnectionId connection, std::string_view bytes) {
  proto::ToReplica message;
  NIMBARA_CHECK(message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())),
                "a node sent a malformed message of {} bytes", bytes.size());
  Peer& peer = peers_.at(connection);
  if (message.has_hello()) send_leader_status(connection);
  if (message.has_attach()) handle_attach(peer, message.attach());
  if (message.has_subscribe()) {
    peer.feed_request = message.subscribe().request();
    send_doors(connection, peer);
  }
  if (message.has_chunk_request()) {
    proto::FromReplica reply;
    const std::string& hash = message.chunk_request().hash();
    reply.mutable_chunk_reply()->set_hash(hash);
    reply.mutable_chunk_reply()->set_data(
        *authority_.get_metadata().asset_chunks.at(assets::decode_hash(hash)));
    environment_.send(connection, reply.SerializeAsString());
  }
  if (peer.session == SessionId{}) return;
  if (message.has_heartbeat()) handle_heartbeat(peer, message.heartbeat());
  if (message.has_target_request()) {
    ++target_request_count;
    handle_target_request(peer.session, message.target_request());
  }
  if (message.has_index_request())
    index_requests.emplace_back().ParseFromString(message.index_request());
  for (const proto::Input& input : message.inputs().inputs()) {
    returned_inputs_.emplace_back(environment_.get_time(), input);
  }
  if (message.has_session_record()) {
    proto::Record record;
    *record.mutable_session_record() = message.session_record();
    propose(record);
  }
}

void FakeLeader::answer_index_request(SessionId session, std::uint64_t request_number) {
  proto::IndexReply reply;
  reply.set_request_number(request_number);
  proto::FromReplica message;
  message.set_index_reply(reply.SerializeAsString());
  send_to_session(session, message);
}

void FakeLeader::handle_disconnect(ConnectionId connection) { peers_.erase(connection); }

Instant FakeLeader::poll() {
  while (!proposals_.empty() &&
         proposals_.front().first + commit_delay <= environment_.get_time()) {
    const proto::Record record = std::move(proposals_.front().second);
    proposals_.pop_front();
    apply_record(record);
  }
  while (!returned_inputs_.empty() &&
         (proposals_.empty() || proposals_.front().first > returned_inputs_.front().first)) {
    route_input(returned_inputs_.front().second);
    returned_inputs_.pop_front();
  }
  return proposals_.empty() ? Instant::max() : proposals_.front().first + commit_delay;
}

void FakeLeader::propose(proto::Record record) {
  record.set_world_time_us(get_world_time_us());
  proposals_.emplace_back(environment_.get_time(), std::move(record));
}

void FakeLeader::route_input(const proto::Input& input) {
  const Object& character = authority_.get_store().get(ObjectId{input.character()});
  if (!ensure_awake(character)) return;
  proto::FromReplica message;
  *message.mutable_inputs()->add_inputs() = input;
  send_to_session(character.session, message);
}

void FakeLeader::change_term(Duration clock_regression) {
  ++term_;
  world_origin_ += clock_regression;
  proposals_.clear();
  for (auto& [connection, peer] : peers_) {
    peer = {};
    send_leader_status(connection);
  }
}

std::int64_t FakeLeader::get_world_time_us() const {
  return to_microseconds(environment_.get_time() - world_origin_);
}

void FakeLeader::send_leader_status(ConnectionId connection) {
  proto::FromReplica message;
  message.mutable_leader_status()->set_term(term_);
  message.mutable_leader_status()->set_is_leader(true);
  environment_.send(connection, message.SerializeAsString());
}

void FakeLeader::send_to_session(SessionId session, const proto::FromReplica& message) {
  for (const auto& [connection, peer] : peers_) {
    if (peer.session == session) environment_.send(connection, message.SerializeAsString());
  }
}

void FakeLeader::handle_attach(Peer& peer, const proto::Attach& attach) {
  peer.session = SessionId{attach.session()};
  peer.nonce = attach.nonce();
  if (peer.session == SessionId{}) {
    proto::Record record;
    record.mutable_open_session()->set_node_name(attach.node_name());
    record.mutable_open_session()->set_nonce(attach.nonce());
    propose(record);
  } else if (authority_.find_open_session(peer.session) == nullptr) {
    send_session_closed(peer.session);
  } else {
    send_attached(peer.session, LogIndex{attach.last_grant_index()});
  }
}

void FakeLeader::handle_heartbeat(Peer& peer, const proto::Heartbeat& heartbeat) {
  const Instant now = environment_.get_time();
  if (now > peer.last_heartbeat_time) {
    max_heartbeat_gap_ = std::max(max_heartbeat_gap_, now - peer.last_heartbeat_time);
  }
  peer.last_heartbeat_time = now;
  heartbeats_[peer.session] = heartbeat;
  proto::FromReplica message;
  message.mutable_heartbeat_reply()->set_send_time_ns(heartbeat.send_time_ns());
  message.mutable_heartbeat_reply()->set_world_time_us(get_world_time_us());
  send_to_session(peer.session, message);
}

void FakeLeader::handle_target_request(SessionId session, const proto::TargetRequest& request) {
  const ObjectStore& store = authority_.get_store();
  const Object* actor = store.find(ObjectId{request.actor()});
  const Object* target = store.find(ObjectId{request.target()});
  if (actor == nullptr || actor->session != session) return;
  proto::FromReplica message;
  proto::TargetReply& reply = *message.mutable_target_reply();
  reply.set_actor(request.borrower() != 0 ? request.borrower() : request.actor());
  reply.set_request_number(request.request_number());
  reply.set_attempt(request.attempt());
  if (target == nullptr || !target->is_root() ||
      (request.needs_colocation() && target->layers == 0)) {
    reply.set_status(proto::TargetReply::STATUS_MISSING);
  } else if (request.max_distance() != 0 &&
             get_distance(actor->pose.position, target->pose.position) > request.max_distance()) {
    reply.set_status(proto::TargetReply::STATUS_OUT_OF_RANGE);
  } else if (request.needs_colocation()) {
    if (request.has_creation_wait() ||
        is_preferred_anchor(store.get_anchor(*actor), store.get_anchor(*target))) {
      std::swap(actor, target);
    }
    proto::HandoffOrder& order = *message.mutable_handoff_order();
    order.set_object(to_number(actor->id));
    order.set_epoch(to_number(actor->epoch));
    order.set_destination(to_number(target->partition));
    order.set_priority(request.priority());
    order.set_actor(request.actor());
    if (request.has_creation_wait()) *order.mutable_creation_wait() = request.creation_wait();
    session = actor->session;
  } else {
    reply.set_kind(target->data->kind());
    reply.set_is_hidden(target->layers == 0);
  }
  if (withholds_target_replies) return withheld_target_replies.push_back(message);
  send_to_session(session, message);
}

void FakeLeader::send_attached(SessionId session, LogIndex last_grant_index) {
  proto::FromReplica message;
  proto::Attached& attached = *message.mutable_attached();
  attached.set_session(to_number(session));
  attached.set_last_sequence(authority_.find_open_session(session)->last_sequence());
  *attached.mutable_definition() = *authority_.get_metadata().definition;
  *attached.mutable_map() = authority_.get_metadata().map;
  attached.set_world_time_us(get_world_time_us());
  send_to_session(session, message);

  std::vector<ObjectId> root_ids;
  for (const Object& object : authority_.get_store().get_elements()) {
    if (object.session == session && object.grant_index > last_grant_index) {
      root_ids.push_back(object.id);
    }
  }
  send_grants(root_ids, 0);
}

// Afterwards it repeats every pending message, which a node must tolerate.
void FakeLeader::send_grants(std::span<const ObjectId> root_ids, std::uint64_t covered_slot) {
  const ObjectStore& store = authority_.get_store();
  std::map<SessionId, proto::FromReplica> messages;
  for (const ObjectId id : root_ids) {
    if (store.get(id).session == SessionId{}) continue;
    proto::Grant& grant = *messages[store.get(id).session].mutable_grant();
    grant.set_index(to_number(authority_.get_metadata().index));
    grant.set_covered_slot(covered_slot);
    *grant.add_objects() = to_proto(store.get(id));
    for (const ObjectId held_id : store.collect_contents(id)) {
      *grant.add_objects() = to_proto(store.get(held_id));
    }
  }
  for (const auto& [session, message] : messages) send_to_session(session, message);
  for (const auto& [id, message] : store.get_messages()) deliver_message(*message);
}

void FakeLeader::send_session_closed(SessionId session, bool is_drained) {
  proto::FromReplica message;
  message.mutable_session_closed()->set_session(to_number(session));
  message.mutable_session_closed()->set_is_drained(is_drained);
  send_to_session(session, message);
}

void FakeLeader::deliver_message(const proto::Message& message) {
  const Object& target = authority_.get_store().get(ObjectId{message.target()});
  if (!ensure_awake(target)) return;
  proto::FromReplica envelope;
  *envelope.mutable_message() = message;
  send_to_session(target.session, envelope);
}

// Sends every door, whatever the topics.
void FakeLeader::send_doors(ConnectionId connection, const Peer& peer) {
  proto::FromReplica message;
  proto::FeedUpdate& update = *message.mutable_feed_update();
  update.set_index(to_number(authority_.get_metadata().index));
  update.set_request(peer.feed_request);
  update.set_is_reset(true);
  for (const Object& object : authority_.get_store().get_elements()) {
    if ((object.layers & proto::LAYER_OBSTACLE) != 0) *update.add_upserts() = to_proto(object);
  }
  environment_.send(connection, message.SerializeAsString());
}

void FakeLeader::apply_record(const proto::Record& record) {
  const ApplyResult result =
      authority_.apply(get_successor(authority_.get_metadata().index), record);
  if (result.verdict > proto::VERDICT_SESSION_CLOSED)
    rejections_.push_back(result.rejection_detail);
  if (result.verdict == proto::VERDICT_ACCEPTED && record.has_session_record()) {
    saved_records_.push_back({environment_.get_time(), record.session_record()});
    proto::FromReplica message;
    message.mutable_saved()->set_sequence(record.session_record().sequence());
    send_to_session(SessionId{record.session_record().session()}, message);
  }
  publish_result(record, result);
}

void FakeLeader::publish_result(const proto::Record& record, const ApplyResult& result) {
  const bool has_door_changed = std::ranges::any_of(result.changes, [](const auto& change) {
    return change.before && (change.before->layers & proto::LAYER_OBSTACLE) != 0;
  });
  for (auto& [connection, peer] : peers_) {
    if (record.has_open_session() && record.open_session().nonce() == peer.nonce) {
      peer.session = result.opened_session;
      send_attached(peer.session, {});
    }
    if (has_door_changed) send_doors(connection, peer);
    if (record.has_change_definition()) {
      proto::FromReplica message;
      *message.mutable_definition() = *authority_.get_metadata().definition;
      environment_.send(connection, message.SerializeAsString());
    }
    if (result.has_map_changed) {
      proto::FromReplica message;
      *message.mutable_map() = authority_.get_metadata().map;
      environment_.send(connection, message.SerializeAsString());
    }
  }
  if (result.closed_session != SessionId{}) {
    send_session_closed(result.closed_session,
                        record.takeover().reason() == proto::Takeover::REASON_DRAINED);
  }
  if (!result.granted_roots.empty() || !result.deliverable_messages.empty()) {
    send_grants(result.granted_roots, record.session_record().handoff().covered_slot());
  }
}

bool FakeLeader::ensure_awake(const Object& root) {
  if (root.session != SessionId{}) return true;
  proto::Record record;
  record.mutable_wake()->set_object(to_number(root.id));
  propose(record);
  return false;
}

}  // namespace nimbara::simulation
