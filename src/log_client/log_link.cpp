#include "log_client/log_link.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "core/recovery_term.h"
#include "protocol/codec/rules_version.h"

namespace nimbara {
namespace {

constexpr Duration redial_delay = 100ms;
constexpr Duration refused_redial_delay = 2s;
// The leader may be the replacement of a process that still holds a connection to its address.
// The redial is a second entry of replicas_, so the established connection stays if it fails.
constexpr Duration leaderless_redial_interval = 3s;
constexpr Duration search_interval = 3s;  // It outlasts an election and a handshake on a slow link.
constexpr Duration silence_warning_delay = 5s;
constexpr Duration silence_warning_interval = 60s;

}  // namespace

std::string make_peer_hello() {
  proto::ToReplica message;
  message.mutable_hello()->set_protocol_version(peer_protocol_version);
  return message.SerializeAsString();
}

LogLink::LogLink(Environment& environment, const std::vector<std::string>& replica_addresses,
                 std::optional<ShardId> expected_shard)
    : environment_(environment), shard_filter_(expected_shard) {
  for (const std::string& address : replica_addresses) {
    replicas_.push_back({.address = address, .is_configured = true});
  }
}

void LogLink::start_search(std::vector<std::vector<std::string>> other_shards) {
  other_shards_ = std::move(other_shards);
  search_time_ = environment_.get_time() + search_interval;
  silence_warning_time_ = environment_.get_time() + silence_warning_delay;
}

bool LogLink::owns_connection(ConnectionId connection) const {
  return std::ranges::find(replicas_, connection, &Replica::connection) != replicas_.end();
}

void LogLink::handle_connect(ConnectionId connection, const PeerIdentity& peer) {
  if (peer.role != Role::replica) {
    spdlog::error("credential '{}' answered at a replica address but is not a replica's",
                  peer.credential_name);
    close_connection(connection, refused_redial_delay);
    return;
  }
  environment_.send(connection, make_peer_hello());
}

std::optional<proto::FromReplica> LogLink::handle_message(ConnectionId connection,
                                                          std::string_view bytes) {
  proto::FromReplica message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    spdlog::error("a replica sent a malformed message of {} bytes", bytes.size());
    close_connection(connection, refused_redial_delay);
  } else if (message.has_refusal()) {
    spdlog::error("a replica refused the connection: {}", message.refusal().reason());
    is_revoked_ = is_revoked_ || message.refusal().is_revoked();
    close_connection(connection, refused_redial_delay);
  } else if (message.has_leader_status()) {
    handle_leader_status(connection, message.leader_status());
  } else if (message.has_presence_request()) {
    proto::ToReplica reply;
    reply.mutable_presence_reply()->set_send_time_us(message.presence_request().send_time_us());
    if (is_presence_reported_) environment_.send(connection, reply.SerializeAsString());
  } else if (connection == leader_connection_) {
    if (message.has_feed_update()) join_feed_update(message);
    return message;
  }
  return std::nullopt;
}

void LogLink::handle_disconnect(ConnectionId connection) {
  unregister_connection(connection, redial_delay);
}

Instant LogLink::poll() {
  const Instant now = environment_.get_time();
  Instant deadline = std::min(advance_search(now), report_silence(now));
  std::vector<Replica> redials;
  for (Replica& replica : replicas_) {
    if (has_leader() || !replica.has_answered) {
      replica.expiry_time = Instant::max();
    } else if (now >= replica.expiry_time) {
      if (std::ranges::count(replicas_, replica.address, &Replica::address) == 1) {
        redials.push_back({.address = replica.address, .is_configured = replica.is_configured});
      }
    } else {
      replica.expiry_time = std::min(replica.expiry_time, now + leaderless_redial_interval);
      deadline = std::min(deadline, replica.expiry_time);
    }
  }
  std::ranges::move(redials, std::back_inserter(replicas_));
  for (Replica& replica : replicas_) {
    if (replica.connection != ConnectionId{}) continue;
    if (now >= replica.next_dial_time) {
      replica.connection = environment_.dial(replica.address);
    } else {
      deadline = std::min(deadline, replica.next_dial_time);
    }
  }
  return deadline;
}

bool LogLink::has_leader() const { return leader_connection_ != ConnectionId{}; }

bool LogLink::take_leader_change() {
  return std::exchange(has_leader_changed_, false) && has_leader();
}

void LogLink::send(const proto::ToReplica& message) {
  if (has_leader()) send_serialized(message.SerializeAsString());
}

void LogLink::send_serialized(std::string message) {
  if (has_leader()) environment_.send(leader_connection_, std::move(message));
}

std::size_t LogLink::get_queued_byte_count() const {
  return has_leader() ? environment_.get_queued_byte_count(leader_connection_) : 0;
}

bool LogLink::take_partial_receipt() {
  const std::size_t byte_count =
      has_leader() ? environment_.get_partial_byte_count(leader_connection_) : 0;
  return std::exchange(partial_byte_count_, byte_count) != byte_count;
}

void LogLink::reset_leader_connection() {
  if (has_leader()) close_connection(leader_connection_, 0s);
}

void LogLink::reset_follower_connection(const std::string& address) {
  for (const Replica& replica : replicas_) {
    if (replica.address == address && replica.has_answered &&
        replica.connection != leader_connection_) {
      close_connection(replica.connection, redial_delay);
    }
  }
}

void LogLink::add_address(const std::string& address) {
  if (std::ranges::find(replicas_, address, &Replica::address) == replicas_.end()) {
    replicas_.push_back({.address = address});
  }
}

std::vector<std::string> LogLink::list_addresses() const {
  std::vector<std::string> addresses;
  for (const Replica& replica : replicas_) {
    if (std::ranges::count(addresses, replica.address) == 0) addresses.push_back(replica.address);
  }
  return addresses;
}

std::vector<std::string> LogLink::list_connected_members() const {
  std::vector<std::string> addresses;
  std::optional<std::string> leader_address;
  for (const Replica& replica : replicas_) {
    if (!replica.has_answered) continue;
    if (replica.connection == leader_connection_) {
      leader_address = replica.address;
    } else if (!has_leader() || std::ranges::count(member_addresses_, replica.address) != 0) {
      addresses.push_back(replica.address);
    }
  }
  if (leader_address) addresses.push_back(*leader_address);
  return addresses;
}

bool LogLink::has_only_other_shards() const {
  return std::ranges::all_of(replicas_, [&](const Replica& replica) {
    return !replica.has_answered && shard_filter_.has_rejected(replica.address);
  });
}

void LogLink::configure_addresses(const std::vector<std::string>& replica_addresses) {
  const auto is_listed = [&](const Replica& replica) {
    return std::ranges::count(replica_addresses, replica.address) > 0;
  };
  remove_replicas(
      [&](const Replica& replica) { return replica.is_configured && !is_listed(replica); });
  for (const std::string& address : replica_addresses) add_address(address);
  for (Replica& replica : replicas_) replica.is_configured = is_listed(replica);
}

void LogLink::close() {
  for (const Replica& replica : std::exchange(replicas_, {})) {
    if (replica.connection != ConnectionId{}) environment_.close(replica.connection);
  }
  leader_connection_ = {};
}

Instant LogLink::advance_search(Instant now) {
  if (other_shards_.empty() || leader_term_ != Term{}) return Instant::max();
  if (now < search_time_) return search_time_;
  other_shards_.push_back(list_addresses());
  close();
  configure_addresses(other_shards_.front());
  other_shards_.erase(other_shards_.begin());
  shard_filter_ = ShardFilter(std::nullopt);
  return search_time_ = now + search_interval;
}

Instant LogLink::report_silence(Instant now) {
  if (!silence_warning_time_) return Instant::max();
  if (std::ranges::any_of(replicas_, &Replica::has_answered)) {
    silence_warning_time_ = Instant::max();
  } else if (now >= *silence_warning_time_) {
    spdlog::warn(
        "no replica answers at {}; if the replicas have moved, pass their addresses as --replicas, "
        "or issue a new join token",
        fmt::join(list_addresses(), ", "));
    silence_warning_time_ = now + silence_warning_interval;
  } else if (*silence_warning_time_ == Instant::max()) {
    silence_warning_time_ = now + silence_warning_delay;
  }
  return *silence_warning_time_;
}

std::optional<LogIndex> find_surviving_index(const RecoveryList& recoveries, Term earlier_term,
                                             Term term) {
  if (earlier_term == Term{} || !has_recovery_between(to_number(earlier_term), to_number(term)))
    return std::nullopt;
  const auto recovery = std::ranges::find_if(
      recoveries, [&](const auto& entry) { return Term{entry.term()} > earlier_term; });
  return LogIndex{recovery == recoveries.end() ? 0 : recovery->previous_record().index()};
}

void LogLink::handle_leader_status(ConnectionId connection, const proto::LeaderStatus& status) {
  const auto replica = std::ranges::find(replicas_, connection, &Replica::connection);
  if (replica != replicas_.end() && !shard_filter_.accept_status(replica->address, status)) {
    return close_connection(connection, refused_redial_delay);
  }
  const Term term{status.term()};
  if (status.is_leader() && term >= leader_term_) {
    if (connection != leader_connection_ || term != leader_term_) {
      has_leader_changed_ = true;
      partial_upserts_ = {};
    }
    leader_connection_ = connection;
    leader_term_ = term;
    recoveries_ = status.recoveries();
  } else if (connection == leader_connection_) {
    leader_connection_ = {};
  }
  // A redial's first status closes the established connection. A leader's status cancels its
  // redial.
  if (replica != replicas_.end() &&
      (!std::exchange(replica->has_answered, true) || connection == leader_connection_)) {
    remove_replicas([&, address = replica->address](const Replica& other) {
      return other.address == address && other.connection != connection;
    });
  }
  adopt_addresses(status, connection == leader_connection_);
}

void LogLink::join_feed_update(proto::FromReplica& message) {
  proto::FeedUpdate& update = *message.mutable_feed_update();
  if (!update.is_partial() && partial_upserts_.empty()) return;
  for (proto::Object& object : *update.mutable_upserts()) partial_upserts_.Add(std::move(object));
  if (update.is_partial()) return message.Clear();
  *update.mutable_upserts() = std::exchange(partial_upserts_, {});
}

// A follower's list may be outdated, so it only adds addresses; the leader's also removes them.
void LogLink::adopt_addresses(const proto::LeaderStatus& status, bool is_from_leader) {
  const auto& addresses = status.replica_addresses();
  for (const std::string& address : addresses) add_address(address);
  if (!is_from_leader) return;
  member_addresses_.assign(addresses.begin(), addresses.end());
  remove_replicas([&](const Replica& replica) {
    return !replica.is_configured && std::ranges::count(addresses, replica.address) == 0;
  });
}

void LogLink::remove_replicas(const std::function<bool(const Replica&)>& is_obsolete) {
  std::erase_if(replicas_, [&](const Replica& replica) {
    if (!is_obsolete(replica) || (has_leader() && replica.connection == leader_connection_)) {
      return false;
    }
    if (replica.connection != ConnectionId{}) environment_.close(replica.connection);
    return true;
  });
}

void LogLink::close_connection(ConnectionId connection, Duration delay) {
  environment_.close(connection);
  unregister_connection(connection, delay);
}

void LogLink::unregister_connection(ConnectionId connection, Duration delay) {
  const auto replica = std::ranges::find(replicas_, connection, &Replica::connection);
  if (replica == replicas_.end()) return;
  replica->connection = {};
  replica->has_answered = false;
  replica->expiry_time = Instant::max();
  replica->next_dial_time = environment_.get_time() + delay;
  if (connection == leader_connection_) leader_connection_ = {};
}

}  // namespace nimbara
