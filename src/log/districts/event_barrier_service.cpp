#include "log/districts/event_barrier_service.h"

#include "authority/state/event_position.h"
#include "protocol/codec/districts.h"

namespace nimbara::shard {
namespace {

// For a leader that answers pings but saves nothing.
constexpr Duration round_timeout = 3s;
// Between a round's local checks for unreachable shards.
constexpr Duration round_check_interval = 100ms;

}  // namespace

void EventBarrierService::handle_node_request(SessionId session, std::uint64_t request_number) {
  if (!sessions_.is_attached(session)) return;
  std::uint64_t& highest_number = waiting_requests_[session];
  highest_number = std::max(highest_number, request_number);
}

void EventBarrierService::handle_shard_request(ConnectionId connection, ShardId source,
                                               std::uint64_t round_id) {
  if (std::exchange(proposals_[source], {connection, round_id}).round_id == round_id) return;
  proto::Record record;
  record.mutable_read_barrier()->set_event_barrier_number(round_id);
  proposer_.propose(std::move(record));
}

void EventBarrierService::handle_answer(const proto::ShardMessage& answer) {
  const ShardId shard{answer.source_shard()};
  late_shards_.erase(shard);
  requests_.remove_request(shard);
  if (!round_) return;
  std::uint64_t& index = round_->indexes.at(to_number(shard));
  if (round_->id == answer.saved_event_barrier())
    index = to_number(get_known_index(answer.known_indexes(), shard));
  if (index == 0) requests_.add_request(shard, shard);
}

void EventBarrierService::handle_applied(const proto::Record& record) {
  const std::uint64_t round_id = record.read_barrier().event_barrier_number();
  const auto proposal = std::ranges::find(proposals_, round_id,
                                          [](const auto& entry) { return entry.second.round_id; });
  if (proposal == proposals_.end()) return;
  if (proposal->first != get_own_shard()) {
    proto::ShardMessage message;
    message.set_saved_event_barrier(round_id);
    links_.send_answer(proposal->second.connection, proposal->first, std::move(message));
  } else {
    NIMBARA_CHECK(round_ && round_->id == round_id, "round {} ended before its own barrier",
                  round_id);
    round_->indexes.at(to_number(get_own_shard())) =
        to_number(get_event_index(authority_.get_metadata()));
  }
  proposals_.erase(proposal);
}

Instant EventBarrierService::poll(Instant now) {
  if (round_ && is_round_complete(now)) {
    proto::FromReplica message;
    proto::EventBarrier& barrier = *message.mutable_event_barrier();
    barrier.mutable_indexes()->Assign(round_->indexes.begin(), round_->indexes.end());
    for (const auto& [session, request_number] : round_->requests) {
      barrier.set_request_number(request_number);
      sessions_.send(session, message);
    }
    round_.reset();
  }
  if (!round_ && !waiting_requests_.empty()) start_round(now);
  for (const auto& due : requests_.take_due_requests(now)) {
    proto::ShardMessage message;
    message.set_event_barrier_request(latest_round_id_);
    links_.send(due.destination, std::move(message));
  }
  return std::min(requests_.get_deadline(), round_ ? now + round_check_interval : Instant::max());
}

void EventBarrierService::start_round(Instant now) {
  round_ = Round{.requests = std::exchange(waiting_requests_, {}),
                 .id = std::max<std::uint64_t>(environment_.draw_random_number(), 1),
                 .deadline = now + round_timeout};
  round_->indexes.resize(get_shard_count(*authority_.get_metadata().definition));
  latest_round_id_ = round_->id;
  for (ShardId shard{}; to_number(shard) < round_->indexes.size(); shard = get_successor(shard)) {
    if (shard != get_own_shard()) requests_.add_request(shard, shard);
  }
  handle_shard_request({}, get_own_shard(), round_->id);
}

bool EventBarrierService::is_round_complete(Instant now) {
  if (round_->indexes[to_number(get_own_shard())] == 0) return false;
  for (ShardId shard{}; to_number(shard) < round_->indexes.size(); shard = get_successor(shard)) {
    if (round_->indexes[to_number(shard)] != 0 || late_shards_.contains(shard) ||
        links_.is_unreachable(shard)) {
      continue;
    }
    if (now < round_->deadline) return false;
    late_shards_.insert(shard);
  }
  return true;
}

}  // namespace nimbara::shard
