// A process's links to the shards that it needs, which are dialled on demand and closed when idle.
#pragma once

#include <concepts>
#include <map>
#include <utility>

#include "log_client/log_link.h"

namespace nimbara {

struct ShardLink {
  struct Receipt {
    bool has_leader_changed = false;  // As LogLink::take_leader_change.
    std::optional<proto::FromReplica> message;
  };

  ShardLink(Environment& environment, ShardId shard_id, const std::vector<std::string>& addresses)
      : shard(shard_id), link(environment, addresses), message_time(environment.get_time()) {}

  [[nodiscard]] Receipt receive_message(ConnectionId connection, std::string_view bytes,
                                        Instant now);
  void update_addresses(const std::vector<std::string>& addresses);
  // Redials a leader that has been silent for `timeout`. The replicas announce a new leader, so
  // this only covers a connection that is silently broken.
  void check_silence(Instant now, Duration timeout);

  ShardId shard;
  LogLink link;
  // Dialled at addresses from the command line, which it keeps. It is never idle.
  bool is_permanent = false;
  Instant use_time;
  Instant message_time;  // The time of the leader's latest message, or of the first dial.
  Instant check_time = message_time;
};

[[nodiscard]] std::vector<std::string> get_replica_addresses(
    const proto::WorldDefinition& definition, ShardId shard);

struct ShardLinkTimeouts {
  Duration idle_timeout{};
  Duration silence_timeout{};
};

// `Link` adds a role's state for one shard. A reference to a link is valid until it is closed.
template <std::derived_from<ShardLink> Link>
class ShardLinkPool {
 public:
  ShardLinkPool(Environment& environment, ShardLinkTimeouts timeouts)
      : environment_(environment), timeouts_(timeouts) {}

  // Sets the addresses of all links, open ones included.
  void install_layout(const proto::WorldDefinition& definition) {
    layout_.set_version(definition.version());
    *layout_.mutable_districts() = definition.districts();
    *layout_.mutable_retired_shards() = definition.retired_shards();
    if (layout_.districts().empty()) return;
    for (auto& [shard, entry] : links_) {
      entry.update_addresses(get_replica_addresses(layout_, shard));
    }
  }
  // Replaces the addresses of one shard until the next install_layout.
  void install_addresses(const proto::District& district) {
    if (std::cmp_greater_equal(district.shard(), layout_.districts_size())) return;
    const ShardId shard{district.shard()};
    *layout_.mutable_districts(static_cast<int>(district.shard()))->mutable_replica_addresses() =
        district.replica_addresses();
    if (const auto entry = links_.find(shard); entry != links_.end())
      entry->second.update_addresses(get_replica_addresses(layout_, shard));
  }
  // Has only the districts, the retired shards and the version.
  [[nodiscard]] const proto::WorldDefinition& get_layout() const { return layout_; }

  // Dials a shard of the layout if necessary, and restarts its idle timeout. A new link's
  // constructor gets `arguments` after those of ShardLink.
  template <typename... Arguments>
  Link& open_link(ShardId shard, const Arguments&... arguments) {
    auto entry = links_.find(shard);
    if (entry == links_.end()) {
      entry = links_
                  .try_emplace(shard, environment_, shard, get_replica_addresses(layout_, shard),
                               arguments...)
                  .first;
      entry->second.link.set_expected_shard(shard);
    }
    entry->second.use_time = environment_.get_time();
    return entry->second;
  }

  [[nodiscard]] std::map<ShardId, Link>& get_links() { return links_; }
  [[nodiscard]] const std::map<ShardId, Link>& get_links() const { return links_; }
  [[nodiscard]] Link* find_link(ConnectionId connection) {
    for (auto& [shard, entry] : links_) {
      if (entry.link.owns_connection(connection)) return &entry;
    }
    return nullptr;
  }

  // Both ignore a connection that no link owns.
  void handle_connect(ConnectionId connection, const PeerIdentity& peer) {
    if (Link* entry = find_link(connection)) entry->link.handle_connect(connection, peer);
  }
  void handle_disconnect(ConnectionId connection) {
    if (Link* entry = find_link(connection)) entry->link.handle_disconnect(connection);
  }

  // Redials silent leaders and closes idle links. Returns the shards of the latter.
  std::vector<ShardId> check_links(Instant now) {
    std::vector<ShardId> idle_shards;
    for (auto& [shard, entry] : links_) {
      if (!entry.is_permanent && now - entry.use_time >= timeouts_.idle_timeout) {
        entry.link.close();
        idle_shards.push_back(shard);
      }
      entry.check_silence(now, timeouts_.silence_timeout);
    }
    for (const ShardId shard : idle_shards) links_.erase(shard);
    return idle_shards;
  }

  // Dials. Returns the next deadline.
  [[nodiscard]] Instant poll() {
    Instant deadline = Instant::max();
    for (auto& [shard, entry] : links_) deadline = std::min(deadline, entry.link.poll());
    return deadline;
  }

  // Call it before the pool is discarded in a process that continues.
  void close_links() {
    for (auto& [shard, entry] : links_) entry.link.close();
    links_.clear();
  }

 private:
  Environment& environment_;
  ShardLinkTimeouts timeouts_;
  proto::WorldDefinition layout_;
  std::map<ShardId, Link> links_;
};

}  // namespace nimbara
