// Sends the outbox to its destinations until they have saved it, and then releases it.
#pragma once

#include <deque>
#include <map>
#include <variant>

#include "log/feed/character_trails.h"
#include "log/peers/shard_links.h"
#include "log/pipeline/record_proposer.h"

namespace nimbara::shard {

class OutboxSender {
 public:
  OutboxSender(const Authority& authority, ShardLinks& links, RecordProposer& proposer,
               const CharacterTrails& trails);

  void handle_applied(const proto::Record& record, const ApplyResult& result);
  // Call it for every answer of that shard's leader.
  void handle_contact(ShardId shard);
  // Returns whether `id` has a unique key, and is in a group that no leader has sent yet.
  [[nodiscard]] bool is_unsent(ObjectId id) const { return unsent_key_owners_.contains(id); }
  // Starts over with everything that the outbox has for `shard`.
  void restart_destination(ShardId shard);
  void handle_acknowledgment(ShardId shard, const proto::Release& imported);
  // Keeps the entries whose release is not proposed yet, and sends them again.
  void discard_acknowledgments(ShardId shard);
  [[nodiscard]] Instant poll(Instant now);
  // Returns the longest time that a destination with entries has gone without saving one.
  [[nodiscard]] Duration get_longest_wait(Instant now) const;

 private:
  using EntryKey = std::variant<SealedGroupKey, ForwardedMessageKey>;
  struct Destination {
    // In the order of sealing, so that a message does not arrive before its target.
    std::deque<EntryKey> unsent_entries;
    std::deque<std::size_t> unacknowledged_byte_counts;  // The size of each import in flight.
    std::optional<proto::Release> release;               // Acknowledged, and not proposed yet.
    // No leader of this release has answered on the route. A forced recovery of release 0.4.0 may
    // have left the two shards' sequences apart, which would look like a lost import.
    bool needs_position = false;
    // The lookups of a sent object wait for its destination. So the placements with keys are sent
    // only once that has answered after their edit.
    bool needs_contact = false;
    Instant next_release_time;
    Instant next_group_scan_time;
    Instant wait_start_time = Instant::max();
    Instant planted_unseal_time = Instant::max();  // See core/planted_bugs.h.

    [[nodiscard]] bool is_idle() const {
      return unsent_entries.empty() && unacknowledged_byte_counts.empty() && !needs_position;
    }
    [[nodiscard]] bool has_window() const;
  };

  void send_imports(ShardId shard, Destination& destination, Instant now);
  void send_position(ShardId shard, Destination& destination);
  [[nodiscard]] proto::Import take_import(Destination& destination);
  void write_outbox_position(ShardId shard, Instant now, proto::Import& import);
  void propose_release(ShardId shard, proto::Release release);
  void unseal_groups(ShardId shard);

  const Authority& authority_;
  const TransferState& transfers_ = authority_.get_metadata().transfers;
  ShardLinks& links_;
  RecordProposer& proposer_;
  const CharacterTrails& trails_;
  std::map<ShardId, Destination> destinations_;
  HashSet<ObjectId> unsent_key_owners_;
};

// Returns the release of every entry of `import`.
[[nodiscard]] proto::Release make_release(const proto::Import& import);

}  // namespace nimbara::shard
