#include "log/peers/shard_links.h"

#include <spdlog/spdlog.h>

#include "authority/state/cut_verification.h"
#include "authority/state/event_position.h"
#include "protocol/codec/districts.h"

namespace nimbara::shard {
namespace {

constexpr Duration ping_interval = 100ms;
// Longer than most leader changes of the other shard.
constexpr Duration silence_threshold = 700ms;
constexpr ShardLinkTimeouts timeouts{.idle_timeout = 60s, .silence_timeout = 3s};
// Messages other than imports are repeated by their senders, and imports have their own window.
constexpr std::size_t max_queued_byte_count = std::size_t{8} << 20U;

bool is_silent(const ShardLink& link, Instant now) {
  return now - link.message_time >= silence_threshold;
}

bool is_congested(const LogLink& link) {
  return link.get_queued_byte_count() > max_queued_byte_count;
}

}  // namespace

ShardLinks::ShardLinks(Environment& environment, const Authority& authority, PeerTable& peers,
                       LeaderClock& clock)
    : environment_(environment),
      authority_(authority),
      peers_(peers),
      clock_(clock),
      pool_(environment, timeouts),
      monitor_(environment, ShardId{authority.get_metadata().definition->shard()}) {
  handle_definition_change();
  const proto::WorldDefinition& definition = *authority.get_metadata().definition;
  neighbours_ = find_nearby_districts(definition, get_own_area(definition), district_margin);
  std::erase(neighbours_, ShardId{definition.shard()});
  for (const auto& [shard, sequences] : authority.get_metadata().transfers.sequences)
    fence_shard(shard, sequences.recovery_ids_size());
}

// No link between two leaders may work, so the report also goes to a silent shard's followers.
void ShardLinks::handle_connect(ConnectionId connection, const PeerIdentity& peer) {
  if (!monitor_.owns_connection(connection)) return pool_.handle_connect(connection, peer);
  const std::optional<ShardId> shard = monitor_.handle_connect(connection, peer);
  if (!shard) return;
  proto::ShardMessage message;
  *message.mutable_ping() = monitor_.make_report(*shard);
  if (message.ping().unreachable_addresses().empty()) return;
  proto::ToReplica envelope;
  envelope.set_shard_message(serialize_message(*shard, std::move(message)));
  environment_.send(connection, make_peer_hello());
  environment_.send(connection, envelope.SerializeAsString());
}

std::optional<proto::ShardMessage> ShardLinks::handle_answer(ConnectionId connection,
                                                             std::string_view bytes) {
  ShardLink* source = pool_.find_link(connection);
  if (source == nullptr) return std::nullopt;
  const auto [has_leader_changed, envelope] =
      source->receive_message(connection, bytes, environment_.get_time());
  if (has_leader_changed) {
    leader_changes_.insert(source->shard);
    send_ping(*source);
  }
  if (!envelope || !envelope->has_shard_message()) return std::nullopt;
  proto::ShardMessage message;
  if (const std::string error = parse_message(envelope->shard_message(), message); !error.empty()) {
    spdlog::error("ignoring a message from shard {}: {}", to_number(source->shard), error);
    return std::nullopt;
  }
  if (precedes_fence(message)) return std::nullopt;
  answered_shards_.insert(source->shard);
  if (message.is_fenced()) {
    fenced_shards_.insert(source->shard);
  } else {
    fenced_shards_.erase(source->shard);
  }
  if (message.has_pong()) handle_report(source->shard, message.pong());
  return message;
}

std::optional<proto::ShardMessage> ShardLinks::handle_request(ConnectionId connection,
                                                              const std::string& bytes) {
  proto::ShardMessage message;
  if (const std::string error = parse_message(bytes, message); !error.empty()) {
    peers_.refuse(connection, error);
    return std::nullopt;
  }
  if (precedes_fence(message)) return std::nullopt;
  if (!message.has_ping()) return message;
  const ShardId source{message.source_shard()};
  handle_report(source, message.ping());
  inbound_links_.try_emplace(connection, InboundLink{source});
  send_pong(connection, source);
  return std::nullopt;
}

void ShardLinks::handle_forwarded_ping(const std::string& bytes) {
  proto::ShardMessage message;
  if (parse_message(bytes, message).empty()) {
    handle_report(ShardId{message.source_shard()}, message.ping());
  }
}

bool ShardLinks::request_link(ShardId shard) { return pool_.open_link(shard).link.has_leader(); }

bool ShardLinks::can_send(ShardId shard) {
  const LogLink& link = pool_.open_link(shard).link;
  return link.has_leader() && !is_congested(link);
}

bool ShardLinks::check_responsiveness(ShardId shard) {
  return is_other_shard(to_number(shard)) && request_link(shard) &&
         !fenced_shards_.contains(shard) &&
         !is_silent(pool_.get_links().at(shard), environment_.get_time());
}

bool ShardLinks::is_unreachable(ShardId shard) {
  const Duration silence = environment_.get_time() - pool_.open_link(shard).message_time;
  return fenced_shards_.contains(shard) ||
         silence >=
             (answered_shards_.contains(shard) ? silence_threshold : timeouts.silence_timeout);
}

bool ShardLinks::is_stopped(ShardId shard) const {
  const auto entry = pool_.get_links().find(shard);
  return entry != pool_.get_links().end() &&
         (fenced_shards_.contains(shard) ||
          environment_.get_time() - entry->second.message_time >= max_failover_duration);
}

bool ShardLinks::has_stopped_shard() const {
  return std::ranges::any_of(pool_.get_links(),
                             [&](const auto& entry) { return is_stopped(entry.first); });
}

void ShardLinks::send(ShardId shard, proto::ShardMessage message) {
  if (request_link(shard)) send_on_link(pool_.get_links().at(shard), std::move(message));
}

void ShardLinks::send_answer(ConnectionId connection, ShardId shard, proto::ShardMessage message) {
  proto::FromReplica envelope;
  envelope.set_shard_message(serialize_message(shard, std::move(message)));
  peers_.send(connection, envelope);
}

void ShardLinks::fence_shard(ShardId shard, std::uint32_t recovery_count) {
  std::uint32_t& min_count = min_recovery_counts_[shard];
  min_count = std::max(min_count, recovery_count);
}

std::vector<ShardId> ShardLinks::collect_linked_shards() const {
  std::vector<ShardId> shards = neighbours_;
  for (const auto& [shard, link] : pool_.get_links()) shards.push_back(shard);
  return shards;
}

std::vector<ShardId> ShardLinks::collect_silent_shards() const {
  const Instant now = environment_.get_time();
  std::vector<ShardId> shards;
  for (const auto& [shard, link] : pool_.get_links()) {
    if (is_silent(link, now)) shards.push_back(shard);
  }
  return shards;
}

void ShardLinks::install_addresses(const proto::District& district) {
  pool_.install_addresses(district);
  proto::FromReplica message;
  *message.mutable_moved_district() = district;
  send_to_peers({Role::gateway, Role::simulation}, message);
}

void ShardLinks::send_to_peers(std::initializer_list<Role> roles,
                               const proto::FromReplica& message) {
  for (const ConnectionId connection : peers_.collect_connections()) {
    const Peer* peer = peers_.find_peer(connection);
    if (peer != nullptr && peer->has_sent_hello &&
        std::ranges::count(roles, peer->identity.role) > 0) {
      peers_.send(connection, message);
    }
  }
}

// Any shard may have sealed a group for any position in this district, and only it has that group.
// Shard 0 links to all, so its reports cover the shards to which this leader has no link.
void ShardLinks::report_missing_imports() {
  const auto has_link = [&](ShardId shard) { return pool_.get_links().contains(shard); };
  // A link of a new leader is not silent yet, even if that of its predecessor was.
  const bool is_starting =
      environment_.get_time() < start_time_ + silence_threshold + ping_interval &&
      answered_shards_.size() < pool_.get_links().size();
  const bool may_lack_imports = is_starting || monitor_.has_silent_peer(has_link) ||
                                std::ranges::any_of(fenced_shards_, has_link);
  if (!std::exchange(has_import_warning_, may_lack_imports) && !may_lack_imports) return;
  proto::FromReplica message;
  message.set_may_lack_imports(may_lack_imports);
  send_to_peers({Role::gateway}, message);
}

Instant ShardLinks::poll() {
  const Instant now = environment_.get_time();
  if (now >= next_check_time_) check_links(now);
  return std::min(next_check_time_, pool_.poll());
}

std::string ShardLinks::parse_message(const std::string& bytes, proto::ShardMessage& message) {
  const proto::WorldDefinition& definition = *authority_.get_metadata().definition;
  if (!message.ParseFromString(bytes)) {
    return fmt::format("a message of {} bytes is not a valid ShardMessage", bytes.size());
  }
  if (message.destination_shard() != definition.shard() ||
      !is_other_shard(message.source_shard())) {
    return fmt::format("a message from shard {} to shard {} has reached shard {} of {}",
                       message.source_shard(), message.destination_shard(), definition.shard(),
                       get_shard_count(definition));
  }
  if (message.world_time_us() < 0 || message.world_time_us() > max_world_time_us) {
    return fmt::format("world_time_us is {}; expected 0 to {}", message.world_time_us(),
                       max_world_time_us);
  }
  if (std::cmp_greater(message.known_indexes_size(), get_shard_count(definition))) {
    return fmt::format("known_indexes has {} elements; expected at most {}",
                       message.known_indexes_size(), get_shard_count(definition));
  }
  clock_.advance_to(environment_.get_time(), message.world_time_us());
  clock_.merge_known_indexes(
      {message.known_indexes().data(), static_cast<std::size_t>(message.known_indexes_size())});
  return {};
}

// No record depends on a message of a fenced shard, whose log may lack earlier recoveries.
bool ShardLinks::precedes_fence(const proto::ShardMessage& message) const {
  const auto min_count = min_recovery_counts_.find(ShardId{message.source_shard()});
  return !message.is_fenced() && min_count != min_recovery_counts_.end() &&
         message.recovery_count() < min_count->second;
}

std::string ShardLinks::serialize_message(ShardId destination, proto::ShardMessage message) {
  message.set_source_shard(authority_.get_metadata().definition->shard());
  message.set_destination_shard(to_number(destination));
  message.set_world_time_us(clock_.get_world_time_us(environment_.get_time()));
  const TransferState& transfers = authority_.get_metadata().transfers;
  message.set_recovery_count(transfers.recovery_ids.size());
  message.set_is_fenced(transfers.is_fenced);
  const proto::ObserveShard position = get_served_position(authority_.get_metadata());
  message.set_term(position.term());
  message.set_index(position.index());
  if (message.has_ping() || message.has_pong() || message.has_import_entries() ||
      message.has_events() || message.has_saved_event_barrier()) {
    auto& indexes = *message.mutable_known_indexes();
    indexes.Assign(clock_.get_known_indexes().begin(), clock_.get_known_indexes().end());
    indexes.Resize(static_cast<int>(get_shard_count(*authority_.get_metadata().definition)), 0);
    indexes.Set(static_cast<int>(message.source_shard()),
                to_number(get_event_index(authority_.get_metadata())));
  }
  return message.SerializeAsString();
}

bool ShardLinks::is_other_shard(std::uint32_t shard) const {
  const proto::WorldDefinition& definition = *authority_.get_metadata().definition;
  return shard != definition.shard() && shard < get_shard_count(definition);
}

void ShardLinks::send_on_link(ShardLink& destination, proto::ShardMessage message) {
  if (!message.has_import_entries() && is_congested(destination.link)) return;
  proto::ToReplica envelope;
  envelope.set_shard_message(serialize_message(destination.shard, std::move(message)));
  destination.link.send(envelope);
}

void ShardLinks::send_ping(ShardLink& destination) {
  proto::ShardMessage message;
  *message.mutable_ping() = monitor_.make_report(destination.shard);
  send_on_link(destination, std::move(message));
}

void ShardLinks::send_pong(ConnectionId connection, ShardId source) {
  proto::ShardMessage answer;
  *answer.mutable_pong() = monitor_.make_report(source);
  send_answer(connection, source, std::move(answer));
}

// On a slow link, the pings wait behind a large import for longer than its sender's timeout.
void ShardLinks::acknowledge_partial_messages() {
  std::erase_if(inbound_links_,
                [&](const auto& entry) { return peers_.find_peer(entry.first) == nullptr; });
  for (auto& [connection, link] : inbound_links_) {
    const std::size_t byte_count = environment_.get_partial_byte_count(connection);
    if (std::exchange(link.partial_byte_count, byte_count) != byte_count && byte_count > 0)
      send_pong(connection, link.source);
  }
}

void ShardLinks::handle_report(ShardId source, const proto::ReachabilityReport& report) {
  monitor_.handle_report(source, report);
  for (const std::uint32_t shard : report.waiting_shards()) {
    if (is_other_shard(shard)) request_link(ShardId{shard});
  }
}

void ShardLinks::check_links(Instant now) {
  next_check_time_ = now + ping_interval;
  for (const ShardId shard : neighbours_) request_link(shard);
  const proto::WorldDefinition& definition = *authority_.get_metadata().definition;
  // Shard 0 tells every other shard which shards wait for it, and none can tell shard 0.
  if (ShardId{definition.shard()} == directory_shard) {
    for (std::uint32_t shard = 1; shard < get_shard_count(definition); ++shard) {
      request_link(ShardId{shard});
    }
  }
  acknowledge_partial_messages();
  for (const ShardId shard : pool_.check_links(now)) answered_shards_.erase(shard);
  monitor_.check_replicas(pool_.get_layout(), collect_silent_shards());
  report_missing_imports();
  for (auto& [shard, link] : pool_.get_links()) send_ping(link);
}

}  // namespace nimbara::shard
