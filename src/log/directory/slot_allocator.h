// Enforces the world's player limits, on the leader of shard 0. A login gets its ticket only once
// its slot is saved, so the limits hold under every later leader. The queue is not saved: gateways
// repeat its entries, each with its arrival.
#pragma once

#include <map>
#include <set>

#include "authority/state/account_lookup.h"
#include "log/directory/login_queue.h"
#include "log/peers/peer_table.h"
#include "log/pipeline/record_proposer.h"
#include "protocol/shard.pb.h"

namespace nimbara::shard {

// A shard lists its online characters in reports of this many, and ends the list with a shorter
// one. Its offline characters are in other reports.
inline constexpr int online_report_size = 1'024;

class SlotAllocator {
 public:
  SlotAllocator(const Authority& authority, PeerTable& peers, RecordProposer& proposer)
      : authority_(authority), peers_(peers), proposer_(proposer) {}

  [[nodiscard]] bool needs_slot(const proto::UserRow& row) const;
  // `request` has an admission, which the row of `account` permits for `character`, with a slot.
  void handle_request(ConnectionId connection, const proto::AccountRequest& request,
                      ObjectId character, const AccountState& account, proto::AccountReply& reply,
                      Instant now);
  // Drops what the login of `requester` holds. `characters` are all of the user's. `arrival`
  // identifies its queue entry from another gateway.
  void cancel_login(AccountRequester requester, ObjectId character, std::uint64_t arrival,
                    std::span<const ObjectId> characters, Instant now);
  // Gives a slot to a character that has logged in without one. Repeat it until the slot is saved.
  void add_online_character(ObjectId character, std::uint64_t ticket, Instant now);
  void handle_report(ShardId source, const proto::SlotReport& report, Instant now);
  void handle_applied(const proto::ChangePlayerSlots& change, Instant now);
  // Returns what every shard must be asked now.
  [[nodiscard]] std::vector<proto::SlotQuery> take_queries(Instant now);
  [[nodiscard]] Instant poll(Instant now);
  void describe_slots(proto::Status& status) const;

 private:
  enum class State : std::uint8_t {
    unused,      // No login has needed a slot.
    loading,     // An empty record is in flight, after which no earlier change is unapplied.
    collecting,  // The city was full, so the former leader's queue must arrive before any grant.
    granting,
  };
  struct Slot {
    std::uint64_t ticket = 0;
    Instant query_time;
    std::vector<WaitingLogin> logins;       // They wait until the slot is saved.
    std::optional<WaitingLogin> successor;  // The same user's login, which gets the slot next.
    // The highest reported InputState.ticket, which a further login of the character raises.
    std::uint64_t login_ticket = ticket;
  };
  using SlotMap = std::map<ObjectId, Slot>;

  [[nodiscard]] const proto::PlayerLimits& get_limits() const {
    return authority_.get_metadata().definition->player_limits();
  }
  [[nodiscard]] bool is_full(bool may_use_reserved_slot) const;
  [[nodiscard]] bool can_grant_slot(const WaitingLogin& login, Instant now) const;
  // Starts a count of the online characters if an edit has made slots necessary.
  void follow_definition();
  // No login is admitted until each shard has ended `list_count` lists of its online characters.
  void start_count(int list_count);
  void save_counted_version();
  // Returns the slot with the oldest known login of a user that may have no further one, or the
  // end.
  [[nodiscard]] SlotMap::iterator find_conflict(std::span<const ObjectId> characters);
  void admit_login(WaitingLogin login, const proto::AccountRequest::Admission& admission,
                   std::span<const ObjectId> characters, proto::AccountReply& reply, Instant now);
  void queue_login(WaitingLogin login, proto::AccountReply& reply, Instant now);
  void record_login_ticket(const proto::PlayerSlot& online);
  void grant_slot(WaitingLogin login, Instant now);
  // `character` has been offline with `ticket`.
  void release_spent_slot(ObjectId character, std::uint64_t ticket, Instant now);
  void start_loading();
  void load_slots(Instant now);
  void propose_changes();

  const Authority& authority_;
  PeerTable& peers_;
  RecordProposer& proposer_;
  State state_ = State::unused;
  Instant collection_end_time_;
  // Until then no slot is granted, because logins whose entries have expired are returning.
  Instant return_end_time_ = Instant::min();
  bool had_slots_for_all_ = true;  // By the previous definition that this leader has seen.
  // The version of the first definition that this leader has seen, or 0 if that needs no count.
  std::optional<std::uint64_t> inherited_version_;
  std::uint64_t counted_version_ = 0;           // Including an unsaved one.
  std::map<ShardId, int> awaited_list_counts_;  // Only the shards that are not counted yet.
  std::vector<std::pair<ShardId, proto::SlotReport>> early_reports_;  // From before load_slots.
  SlotMap slots_;                          // Including the unsaved changes.
  std::set<ObjectId> changed_characters_;  // Since the last proposal.
  LoginQueue queue_;
  std::uint64_t last_arrival_ = 0;
  std::set<ObjectId> replaced_characters_;  // For the next query.
  ObjectId last_queried_character_{};
  Instant query_time_;
};

}  // namespace nimbara::shard
