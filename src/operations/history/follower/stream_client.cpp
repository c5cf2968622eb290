#include "operations/history/follower/stream_client.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "log_client/log_link.h"
#include "protocol/codec/rules_version.h"
#include "protocol/log_stream.pb.h"

namespace nimbara::history {
namespace {

constexpr Duration request_interval = 100ms;  // While the reader is caught up.
constexpr Duration redial_delay = 100ms;
constexpr Duration refused_redial_delay = 2s;
constexpr Duration connect_timeout = 5s;
// A disk read may queue behind a checkpoint, and a state capture behind other captures.
constexpr Duration entries_timeout = 15s;
constexpr Duration state_timeout = 120s;
// A replica that is cut off from the leader still answers, with no new entries.
constexpr Duration progress_timeout = 3s;
constexpr Duration max_replica_lag = 2s;  // Behind the leader.
constexpr Duration warning_interval = 10s;
constexpr Duration leader_exit_interval = 10s;
// For a reader with can_restart_from_state_: how long it awaits an unreachable replica.
constexpr Duration missing_entry_timeout = 60s;
constexpr std::size_t max_buffered_byte_count = std::size_t{4} << 20U;

std::size_t get_byte_count(const StreamElement& element) {
  return sizeof element + element.bytes.size();
}

}  // namespace

void throw_lost_entry(LogIndex index) {
  throw std::runtime_error(fmt::format(
      "entry {} of the log is not the one that was read before, so a recovery has lost records; "
      "move the history directory away, or start a new backup",
      to_number(index)));
}

StreamClient::StreamClient(Environment& environment, LogLink& link,
                           std::optional<LogIndex> last_index, std::uint64_t log_id,
                           std::optional<ShardId> expected_shard)
    : environment_(environment),
      shard_filter_(expected_shard),
      link_(link),
      log_id_(log_id),
      last_index_(last_index.value_or(LogIndex{})),
      needs_state_(!last_index),
      can_restart_from_state_(!last_index) {
  if (link.list_addresses().empty()) throw std::runtime_error("a shard has no replica address");
}

void StreamClient::handle_connect(const PeerIdentity& peer) {
  if (peer.role != Role::replica) {
    spdlog::error("{} has the credential '{}', which is not a replica's", address_,
                  peer.credential_name);
    return switch_replica(refused_redial_delay);
  }
  proto::ToReplica message;
  message.mutable_hello()->set_protocol_version(peer_protocol_version);
  environment_.send(connection_, message.SerializeAsString());
}

void StreamClient::handle_message(std::string_view bytes) {
  proto::FromReplica message;
  proto::StreamReply reply;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) ||
      !reply.ParseFromString(message.stream_reply()) || message.has_refusal()) {
    spdlog::error("{} refused the log stream or sent a malformed reply: {}", address_,
                  message.refusal().reason());
    switch_replica(refused_redial_delay);
  } else if (message.has_leader_status()) {
    handle_leader_status(message.leader_status());
  } else if (message.has_stream_reply()) {
    handle_reply(reply);
  }
}

void StreamClient::handle_disconnect() {
  connection_ = {};
  switch_replica(redial_delay);
}

void StreamClient::handle_leader_index(LogIndex index) {
  if (last_index_ < leader_index_) return;
  leader_index_ = index;
  leader_index_time_ = environment_.get_time();
}

Instant StreamClient::poll() {
  const Instant now = environment_.get_time();
  const bool has_timed_out = is_awaiting_reply_ && now >= next_action_time_;
  if (has_timed_out || is_replica_lagging(now)) {
    // A hung follower is not dialled again until it has answered the link.
    if (is_awaiting_reply_) link_.reset_follower_connection(address_);
    switch_replica(redial_delay);
  }
  if (now < next_action_time_) return next_action_time_;
  if (connection_ == ConnectionId{}) {
    if (!dial_next_member(now)) return Instant::max();  // A replica's answer causes the next poll.
  } else if (should_leave_leader(now)) {
    switch_replica(0s);
  } else if (buffered_byte_count_ < max_buffered_byte_count) {
    send_request();
  } else {
    return Instant::max();  // The owner polls again after it has dropped elements.
  }
  return next_action_time_;
}

void StreamClient::close_connection() {
  if (connection_ != ConnectionId{}) environment_.close(std::exchange(connection_, {}));
}

const StreamElement* StreamClient::find_next_element() const {
  return elements_.empty() ? nullptr : &elements_.front();
}

void StreamClient::drop_next_element() {
  buffered_byte_count_ -= get_byte_count(elements_.front());
  elements_.pop_front();
}

std::optional<LeaderStarts> StreamClient::take_leader_starts() {
  return std::exchange(leader_starts_, std::nullopt);
}

void StreamClient::handle_leader_status(const proto::LeaderStatus& status) {
  if (!shard_filter_.accept_status(address_, status)) return switch_replica(redial_delay);
  if (status.replica_addresses().empty()) return switch_replica(redial_delay);  // It is joining.
  if (member_addresses_.empty()) {
    is_awaiting_reply_ = false;
    next_action_time_ = progress_time_ = environment_.get_time();
  }
  is_on_leader_ = status.is_leader();
  member_addresses_.assign(status.replica_addresses().begin(), status.replica_addresses().end());
}

void StreamClient::handle_reply(const proto::StreamReply& reply) {
  is_awaiting_reply_ = false;
  next_action_time_ = environment_.get_time();
  if (reply.applied_index() == 0) return switch_replica(redial_delay);
  if (log_id_ != 0 && reply.log_id() != log_id_) {
    throw std::runtime_error(fmt::format(
        "{} serves the log {:016x}, but this reader's files belong to the log {:016x} of another "
        "cluster; move its history directory away",
        address_, reply.log_id(), log_id_));
  }
  log_id_ = reply.log_id();
  replica_index_ = std::max(replica_index_, LogIndex{reply.applied_index()});
  if (initial_replica_index_ == LogIndex{}) initial_replica_index_ = replica_index_;
  connection_index_ = LogIndex{reply.applied_index()};
  leader_starts_ = LeaderStarts{*connection_index_};
  for (const auto& [index, time_us] : reply.leader_starts()) {
    leader_starts_->wall_times_us[LogIndex{index}] = time_us;
  }
  if (reply.has_entries()) return handle_entries(reply.entries(), LogIndex{reply.applied_index()});
  if (reply.has_chunk()) return handle_chunk(reply.chunk());
  // The replica may have trimmed only the entry that was to be checked.
  if (std::exchange(is_checking_last_entry_, false)) return;
  if (!needs_state_) handle_missing_entry();
  switch_replica(redial_delay);
}

void StreamClient::handle_entries(const proto::EntryBlock& block, LogIndex applied_index) {
  const Instant now = environment_.get_time();
  if (std::exchange(is_checking_last_entry_, false)) {
    if (block.records().empty()) return switch_replica(redial_delay);  // It is behind.
    if (std::hash<std::string>()(block.records(0)) != last_entry_hash_)
      throw_lost_entry(last_index_);
    return;
  }
  if (LogIndex{block.first_index()} != get_successor(last_index_) ||
      (block.records().empty() && now - progress_time_ > progress_timeout)) {
    return switch_replica(redial_delay);
  }
  for (const std::string& record : block.records()) {
    add_element({get_successor(last_index_), record});
  }
  if (block.records().empty() || last_index_ >= applied_index) {
    next_action_time_ = now + request_interval;
  }
}

void StreamClient::handle_chunk(const proto::StateChunk& chunk) {
  if (chunk.offset() != partial_state_.size() || LogIndex{chunk.index()} <= last_index_) {
    return switch_replica(redial_delay);
  }
  partial_state_.reserve(chunk.total_byte_count());
  partial_state_ += chunk.data();
  if (partial_state_.size() < chunk.total_byte_count()) return;
  needs_state_ = false;
  add_element({LogIndex{chunk.index()}, std::exchange(partial_state_, {}), /*is_state=*/true});
}

void StreamClient::handle_missing_entry() {
  const Instant now = environment_.get_time();
  if (addresses_without_entry_.empty()) missing_entry_time_ = now;
  addresses_without_entry_.insert(address_);
  std::vector<std::string> awaited_addresses = member_addresses_;
  std::erase_if(awaited_addresses, [&](const std::string& address) {
    return addresses_without_entry_.contains(address);
  });
  const Duration duration = now - missing_entry_time_;
  needs_state_ =
      awaited_addresses.empty() || (can_restart_from_state_ && duration > missing_entry_timeout);
  if (needs_state_ || duration < warning_interval || now < next_warning_time_) return;
  next_warning_time_ = now + warning_interval;
  spdlog::error(
      "waiting for log entry {}, which only {} may still have; start that replica, or remove it "
      "with `nimbara remove-replica` to accept a gap",
      to_number(last_index_) + 1, fmt::join(awaited_addresses, " or "));
}

// A reader that is behind its replica would gain nothing from another.
bool StreamClient::is_replica_lagging(Instant now) const {
  return !needs_state_ && connection_index_ && *connection_index_ <= last_index_ &&
         last_index_ < leader_index_ && now - leader_index_time_ > max_replica_lag;
}

bool StreamClient::should_leave_leader(Instant now) const {
  return is_on_leader_ && now >= leader_exit_time_ && partial_state_.empty() &&
         link_.list_connected_members().size() > 1;
}

// It takes the member that it has not dialled for longest, so repeated failures reach each one.
bool StreamClient::dial_next_member(Instant now) {
  const std::vector<std::string> addresses = link_.list_connected_members();
  if (addresses.empty()) return false;
  // Only the first dial reaches the leader without a failure of each follower.
  if (!address_.empty()) leader_exit_time_ = now + leader_exit_interval;
  address_ = std::ranges::min(addresses, {},
                              [&](const std::string& address) { return dial_times_[address]; });
  dial_times_[address_] = now;
  connection_ = environment_.dial(address_);
  member_addresses_.clear();
  is_checking_last_entry_ = last_entry_hash_.has_value();
  is_awaiting_reply_ = true;
  next_action_time_ = now + connect_timeout;
  return true;
}

void StreamClient::add_element(StreamElement element) {
  last_index_ = element.index;
  last_entry_hash_ =
      element.is_state ? std::nullopt : std::optional(std::hash<std::string>()(element.bytes));
  is_checking_last_entry_ = false;
  progress_time_ = environment_.get_time();
  addresses_without_entry_.clear();
  buffered_byte_count_ += get_byte_count(element);
  elements_.push_back(std::move(element));
}

void StreamClient::send_request() {
  proto::StreamRequest request;
  if (needs_state_) {
    request.set_state_offset(partial_state_.size());
  } else {
    request.set_first_index(to_number(last_index_) + (is_checking_last_entry_ ? 0 : 1));
  }
  proto::ToReplica message;
  message.set_stream_request(request.SerializeAsString());
  environment_.send(connection_, message.SerializeAsString());
  is_awaiting_reply_ = true;
  next_action_time_ = environment_.get_time() + (needs_state_ ? state_timeout : entries_timeout);
}

void StreamClient::switch_replica(Duration delay) {
  close_connection();
  is_awaiting_reply_ = false;
  connection_index_.reset();
  partial_state_.clear();
  next_action_time_ = environment_.get_time() + delay;
}

}  // namespace nimbara::history
