#include "log/districts/world_field_sequencer.h"

#include "protocol/codec/districts.h"

namespace nimbara::shard {

void WorldFieldSequencer::handle_node_request(SessionId session, std::uint64_t request_number) {
  if (!sessions_.is_attached(session)) return;
  std::uint64_t& highest_number = waiting_requests_[session];
  highest_number = std::max(highest_number, request_number);
}

void WorldFieldSequencer::handle_reservation(ConnectionId connection, ShardId source,
                                             proto::WorldFieldReservation reservation) {
  const Proposal previous = std::exchange(proposals_[source], {connection, reservation.round()});
  if (previous.round == reservation.round()) return;
  reservation.set_source_shard(to_number(source));
  propose_reservation(reservation);
}

void WorldFieldSequencer::handle_answer(ShardId shard,
                                        const proto::WorldFieldReservation& previous) {
  const bool is_other_shard = requests_.remove_request(shard);
  if (!round_) return;
  if (round_->reservation.round() != previous.round()) {
    if (is_other_shard) requests_.add_request(shard, shard);
    return;
  }
  round_->saving_shards.insert(shard);
  round_->previous_version = std::max(round_->previous_version, previous.version());
  if (!has_quorum()) return;
  Round round = *std::exchange(round_, std::nullopt);
  // What a shard has reserved since the previous round is concurrent with the requests.
  if (!round.follows_quorum && round.previous_version >= round.reservation.version())
    return start_round(std::move(round.requests), round.previous_version, /*follows_quorum=*/true);
  for (const auto& [session, request_number] : round.requests) {
    proto::FromReplica message;
    message.mutable_world_field_version()->set_request_number(request_number);
    // Concurrent assignments get different versions, so a client needs no other order. The upper
    // half of the step is for the assignments that raise a version by 1.
    message.mutable_world_field_version()->set_version(round.reservation.version() +
                                                       environment_.draw_random_number() %
                                                           (world_field_version_step / 2));
    sessions_.send(session, message);
  }
}

void WorldFieldSequencer::handle_applied(const proto::Record& record) {
  const std::uint64_t previous_version =
      std::exchange(applied_version_, authority_.get_metadata().world_fields.get_highest_version());
  if (!record.has_reserve_world_field_version()) return;
  proto::ShardMessage message;
  proto::WorldFieldReservation& previous = *message.mutable_previous_reservation() =
      record.reserve_world_field_version();
  previous.set_version(previous_version);
  const ShardId source{previous.source_shard()};
  if (source == ShardId{get_definition().shard()}) return handle_answer(source, previous);
  const auto proposal = proposals_.find(source);
  if (proposal == proposals_.end() || proposal->second.round != previous.round()) return;
  links_.send_answer(proposal->second.connection, source, std::move(message));
  proposals_.erase(proposal);
}

Instant WorldFieldSequencer::poll(Instant now) {
  if (!round_ && !waiting_requests_.empty())
    start_round(std::exchange(waiting_requests_, {}), applied_version_, /*follows_quorum=*/false);
  for (const auto& due : requests_.take_due_requests(now)) {
    if (!round_) {
      requests_.remove_request(due.key);
      continue;
    }
    proto::ShardMessage message;
    *message.mutable_world_field_reservation() = round_->reservation;
    links_.send(due.destination, std::move(message));
  }
  return requests_.get_deadline();
}

void WorldFieldSequencer::start_round(Requests requests, std::uint64_t previous_version,
                                      bool follows_quorum) {
  proto::WorldFieldReservation reservation;
  previous_version = std::max(previous_version, min_world_field_reservation);
  reservation.set_version((previous_version / world_field_version_step + 1) *
                          world_field_version_step);
  reservation.set_source_shard(get_definition().shard());
  reservation.set_round(std::max<std::uint64_t>(environment_.draw_random_number(), 1));
  round_ = Round{std::move(requests), reservation, follows_quorum};
  propose_reservation(reservation);
  for (std::uint32_t shard = 0; shard < get_shard_count(get_definition()); ++shard) {
    if (shard != get_definition().shard()) requests_.add_request(ShardId{shard}, ShardId{shard});
  }
}

void WorldFieldSequencer::propose_reservation(const proto::WorldFieldReservation& reservation) {
  proto::Record record;
  *record.mutable_reserve_world_field_version() = reservation;
  proposer_.propose(std::move(record));
}

bool WorldFieldSequencer::has_quorum() const {
  const std::set<ShardId>& shards = round_->saving_shards;
  return 2 * shards.size() + shards.count(directory_shard) > get_shard_count(get_definition());
}

}  // namespace nimbara::shard
