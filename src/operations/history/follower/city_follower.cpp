#include "operations/history/follower/city_follower.h"

#include <spdlog/spdlog.h>

#include "log_store/replica_storage.h"
#include "protocol/codec/rules_version.h"
#include "protocol/codec/version_refusal.h"
#include "protocol/log_stream.pb.h"

namespace nimbara::history {
namespace {

constexpr Duration proposal_retry_interval = 2s;
constexpr std::size_t max_poll_byte_count = std::size_t{256} << 10U;
constexpr Duration leader_request_interval = 1s;
constexpr int stall_request_count = 2;
// Outlasts a failover beside one upgraded replica, and the default interval of a continuous backup.
constexpr int upgrade_request_count = 12;

using LeaderStart = std::pair<LogIndex, std::int64_t>;

// Returns the last start up to `index`; zeros if the log has none, and no value if it is evicted.
std::optional<LeaderStart> find_leader_start(const std::map<LogIndex, std::int64_t>& starts,
                                             LogIndex index) {
  const auto next = starts.upper_bound(index);
  if (next != starts.upper_bound(LogIndex{})) return *std::prev(next);
  return starts.size() < max_leader_start_count ? std::optional(LeaderStart()) : std::nullopt;
}

}  // namespace

CityFollower::CityFollower(Environment& environment,
                           const std::vector<std::string>& replica_addresses, CityState& state,
                           LogConsumer& consumer, StreamStart start)
    : environment_(environment), state_(state), consumer_(consumer), start_(start) {
  add_link(replica_addresses);
}

void CityFollower::close_connections() {
  for (ShardLink& link : links_) {
    link.stream.close_connection();
    link.leader.close();
  }
}

void CityFollower::handle_connect(ConnectionId connection, const PeerIdentity& peer) {
  for (ShardLink& link : links_) {
    if (link.stream.owns_connection(connection)) return link.stream.handle_connect(peer);
    if (link.leader.owns_connection(connection)) {
      return link.leader.handle_connect(connection, peer);
    }
  }
}

void CityFollower::handle_message(ConnectionId connection, std::string_view bytes) {
  for (ShardLink& link : links_) {
    if (link.stream.owns_connection(connection)) return link.stream.handle_message(bytes);
    if (!link.leader.owns_connection(connection)) continue;
    const auto message = link.leader.handle_message(connection, bytes);
    if (proto::FromReplica refused;
        !message && refused.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
      const std::uint32_t version = parse_version_refusal(refused.refusal().reason()).value_or(0);
      if (version > peer_protocol_version) link.newer_version = version;
    }
    if (link.leader.take_leader_change()) {
      if (link.proposal_time != Instant::max()) link.proposal_time = environment_.get_time();
      link.request_times.clear();
      request_leader_index(link);
    }
    if (message && message->has_proposal_reply()) {
      handle_proposal_reply(link, message->proposal_reply());
    }
    if (proto::StreamReply reply;
        message && message->has_stream_reply() && reply.ParseFromString(message->stream_reply())) {
      handle_leader_reply(link, reply);
    }
    return;
  }
}

void CityFollower::handle_disconnect(ConnectionId connection) {
  for (ShardLink& link : links_) {
    if (link.stream.owns_connection(connection)) return link.stream.handle_disconnect();
    if (link.leader.owns_connection(connection)) return link.leader.handle_disconnect(connection);
  }
}

Instant CityFollower::poll() {
  if (const ShardLink& link = links_.front();
      link.stream.get_log_id() == 0 && link.leader.has_only_other_shards()) {
    throw std::runtime_error(
        "the replica addresses are those of another shard; expected shard 0's");
  }
  check_leader_starts();
  check_release();
  Instant deadline = !is_paused_ && consume_elements() ? environment_.get_time() : Instant::max();
  const proto::WorldDefinition* definition = state_.find_definition();
  while (definition != nullptr && std::ssize(links_) < definition->districts_size()) {
    const auto& addresses =
        definition->districts(static_cast<int>(links_.size())).replica_addresses();
    add_link({addresses.begin(), addresses.end()});
  }
  const Instant now = environment_.get_time();
  if (now >= next_leader_request_time_) request_leader_indexes();
  deadline = std::min(deadline, next_leader_request_time_);
  for (ShardLink& link : links_) {
    if (now >= link.proposal_time) {
      link.leader.send(link.cursor_proposal);
      link.proposal_time = now + proposal_retry_interval;
    }
    deadline = std::min({deadline, link.proposal_time, link.stream.poll(), link.leader.poll()});
  }
  return deadline;
}

LogIndex CityFollower::get_replica_index(ShardId shard) const {
  return links_.at(to_number(shard)).stream.get_replica_index();
}

LogIndex CityFollower::get_initial_replica_index(ShardId shard) const {
  return links_.at(to_number(shard)).stream.get_initial_replica_index();
}

std::vector<std::string> CityFollower::get_replica_addresses(ShardId shard) const {
  return links_.at(to_number(shard)).leader.list_addresses();
}

Duration CityFollower::get_state_age(ShardId shard, LogIndex index, Instant now) const {
  return links_.at(to_number(shard)).state_age.get_age(index, now);
}

Duration CityFollower::get_leader_silence(ShardId shard) const {
  return std::max(links_.at(to_number(shard)).unanswered_request_count - 1, 0) *
         leader_request_interval;
}

bool CityFollower::is_blocked() const {
  return std::ranges::any_of(links_, [](const ShardLink& link) {
    return link.blocked_request_count > 0 || link.unanswered_request_count >= stall_request_count;
  });
}

bool CityFollower::is_stalled() const {
  const auto is_long = [](int request_count) { return request_count >= stall_request_count; };
  return std::ranges::any_of(links_, is_long, &ShardLink::blocked_request_count) &&
         !list_silent_shards().empty();
}

void CityFollower::move_cursor(ShardId shard, const std::string& reader, LogIndex index) {
  ShardLink& link = links_.at(to_number(shard));
  proto::Proposal& proposal = *link.cursor_proposal.mutable_proposal();
  proposal.set_request(proposal.request() + 1);
  proto::LogCursor& cursor = *proposal.mutable_record()->mutable_move_cursor();
  cursor.set_reader(reader);
  cursor.set_index(to_number(index));
  link.cursor_record_index.reset();
  link.leader.send(link.cursor_proposal);
  link.proposal_time = environment_.get_time() + proposal_retry_interval;
}

std::optional<LogIndex> CityFollower::find_cursor_record(ShardId shard) const {
  return links_.at(to_number(shard)).cursor_record_index;
}

void CityFollower::add_link(const std::vector<std::string>& replica_addresses) {
  const ShardId shard_id{static_cast<std::uint32_t>(links_.size())};
  const CityState::Shard& shard = state_.get_shard(shard_id);
  std::optional<LogIndex> last_index = shard.get_index();
  if (last_index == LogIndex{} && start_ == StreamStart::current_state) last_index.reset();
  links_.emplace_back(environment_, replica_addresses, shard_id, last_index, shard.log_id);
}

void CityFollower::handle_proposal_reply(ShardLink& link, const proto::ProposalReply& reply) {
  if (reply.request() != link.cursor_proposal.proposal().request() || link.cursor_record_index) {
    return;
  }
  if (reply.verdict() != proto::VERDICT_ACCEPTED) {
    spdlog::warn("the log refused this reader's cursor: {}", reply.rejection_detail());
    return;
  }
  link.cursor_record_index = LogIndex{reply.index()};
  link.proposal_time = Instant::max();
}

// The reply to a request beyond the log's end has only the applied index.
void CityFollower::request_leader_index(ShardLink& link) {
  if (!link.leader.has_leader()) return;
  proto::StreamRequest request;
  request.set_first_index(std::numeric_limits<std::uint64_t>::max());
  proto::ToReplica message;
  message.set_stream_request(request.SerializeAsString());
  link.leader.send(message);
  link.request_times.push_back(environment_.get_time());
}

void CityFollower::request_leader_indexes() {
  const Instant previous_time = next_leader_request_time_ - leader_request_interval;
  next_leader_request_time_ = environment_.get_time() + leader_request_interval;
  for (ShardId shard{}; ShardLink & link : links_) {
    const LogIndex replica_index = link.stream.get_replica_index();
    if (std::exchange(link.requested_replica_index, replica_index) != replica_index) {
      link.unanswered_request_count = 0;
      if (!link.leader.has_leader() || !link.request_times.empty()) {
        link.state_age.record_log_end(replica_index, previous_time);
      }
    }
    link.state_age.trim_samples(state_.get_shard(shard).get_index());
    request_leader_index(link);
    ++link.unanswered_request_count;
    if (link.next_record && !state_.has_dependencies_applied(shard, *link.next_record)) {
      ++link.blocked_request_count;
    }
    shard = get_successor(shard);
  }
}

// The state's own definition may be so old that every replica of a shard has moved since.
void CityFollower::handle_leader_reply(ShardLink& link, const proto::StreamReply& reply) {
  link.unanswered_request_count = 0;
  link.newer_version = 0;
  link.stream.handle_leader_index(LogIndex{reply.applied_index()});
  if (!link.request_times.empty()) {
    link.state_age.record_log_end(LogIndex{reply.applied_index()}, link.request_times.front());
    link.request_times.pop_front();
  }
  for (int shard = 0; shard < reply.shard_addresses_size() && shard < std::ssize(links_); ++shard) {
    ShardLink& other = links_[shard];
    if (other.leader.has_leader() && std::ssize(other.request_times) < stall_request_count)
      continue;
    for (const std::string& address : reply.shard_addresses(shard).replica_addresses()) {
      other.leader.add_address(address);
    }
  }
}

void CityFollower::check_release() const {
  const std::uint32_t version =
      std::ranges::max_element(links_, {}, &ShardLink::newer_version)->newer_version;
  if (version == 0 || std::ranges::any_of(links_, [](const ShardLink& link) {
        return link.unanswered_request_count < upgrade_request_count;
      }))
    return;
  throw std::runtime_error(fmt::format(
      "the replicas have peer protocol {}, but this program has {}; start the new release", version,
      peer_protocol_version));
}

void CityFollower::check_leader_starts() {
  for (ShardId shard{}; to_number(shard) < links_.size(); shard = get_successor(shard)) {
    const std::optional<LeaderStarts> starts = links_[to_number(shard)].stream.take_leader_starts();
    if (!starts) continue;
    const ShardMetadata& metadata = state_.get_shard(shard).authority.get_metadata();
    const LogIndex index = std::min(metadata.index, starts->index);
    const auto expected = find_leader_start(metadata.leader_starts, index);
    const auto actual = find_leader_start(starts->wall_times_us, index);
    if (expected && actual && expected != actual) throw_lost_entry(index);
  }
}

std::set<ShardId> CityFollower::list_silent_shards() const {
  std::set<ShardId> shards;
  for (ShardId shard{}; const ShardLink& link : links_) {
    // A fenced shard answers, but may have lost the awaited record.
    if (link.unanswered_request_count >= stall_request_count ||
        state_.get_shard(shard).authority.get_metadata().transfers.is_fenced) {
      shards.insert(shard);
    }
    shard = get_successor(shard);
  }
  return shards;
}

// A shard may answer without the next entry, if only a stopped replica has it.
bool CityFollower::can_apply_next_record(ShardId shard) const {
  const ShardLink& link = links_[to_number(shard)];
  if (silence_observer_ == nullptr)
    return state_.has_dependencies_applied(shard, *link.next_record);
  return link.blocked_request_count > stall_request_count ||
         state_.has_dependencies_applied(shard, *link.next_record,
                                         silence_observer_->list_silent_shards());
}

// Takes the earliest record that may be applied. It does not wait for a shard that has none.
std::optional<ShardId> CityFollower::select_next_shard() {
  std::optional<ShardId> next_shard;
  std::int64_t earliest_time_us = 0;
  for (ShardId shard{}; to_number(shard) < links_.size(); shard = get_successor(shard)) {
    ShardLink& link = links_[to_number(shard)];
    const StreamElement* element = link.stream.find_next_element();
    if (element == nullptr) continue;
    if (element->is_state) return shard;
    if (!link.next_record) parse_record(element->bytes, link.next_record.emplace());
    if ((!next_shard || link.next_record->wall_time_us() < earliest_time_us) &&
        can_apply_next_record(shard)) {
      next_shard = shard;
      earliest_time_us = link.next_record->wall_time_us();
    }
  }
  return next_shard;
}

bool CityFollower::consume_elements() {
  for (std::size_t byte_count = 0; byte_count < max_poll_byte_count;) {
    const std::optional<ShardId> shard = select_next_shard();
    if (!shard) return false;
    ShardLink& link = links_[to_number(*shard)];
    const StreamElement& element = *link.stream.find_next_element();
    state_.get_shard(*shard).log_id = link.stream.get_log_id();
    if (link.next_record) {
      consumer_.consume_entry(*shard, element, *link.next_record);
    } else {
      consumer_.consume_state(*shard, element);
    }
    byte_count += sizeof element + element.bytes.size();
    link.next_record.reset();
    link.blocked_request_count = 0;
    link.stream.drop_next_element();
  }
  return true;
}

}  // namespace nimbara::history
