// Shard 0 saves a slot for each admitted character, and then gives the gateway its ticket, a number
// that only rises. The character's owner accepts the login of an offline character only with a
// ticket above the last one that the character has saved. So a slot is certainly free once its
// character has been offline at that ticket. Each shard reports its logouts, and the allocator also
// asks periodically about every slot that no shard lists as online, and has an unused ticket
// revoked. No timeout frees a slot.
//
// The slots of concurrent logins share one record. A login needs no slot if the world has no
// max_player_count, allows one online character, and the user has only one.
//
// Characters that logged in before an edit set the limits have no slot until they are counted. The
// saved slots include `count_marker`, whose ticket is the latest definition version at which every
// online character had a slot. A leader that inherits a later version repeats the count.
#include "log/directory/slot_allocator.h"

#include "authority/state/cut_verification.h"
#include "log/directory/account_characters.h"
#include "protocol/codec/districts.h"
#include "protocol/codec/player_limits.h"

namespace nimbara::shard {
namespace {

// A client whose gateway has failed together with the leader has reached another one by then.
constexpr Duration collection_duration = 5s;
// After a pause of a gateway, all of its queued logins have repeated their requests by then.
constexpr Duration return_duration = 2s;
constexpr Duration query_interval = 100ms;
constexpr Duration slot_query_interval = 2s;  // Applies to one slot.
// A shard lists its online characters about once in slot_query_interval.
constexpr Duration online_report_margin = 1s;
// Limits the slots in a query, and the grants in a poll.
constexpr int max_slice_size = 1'024;
constexpr std::size_t max_queue_length = 200'000;
// No object has this id. Without this entry the counted version is 0, which is a new world's.
constexpr ObjectId count_marker{};

void write_slot(ObjectId character, std::uint64_t ticket, proto::PlayerSlot& slot) {
  slot.set_character(to_number(character));
  slot.set_ticket(ticket);
}

}  // namespace

bool SlotAllocator::needs_slot(const proto::UserRow& row) const {
  return row.requires_tickets() || needs_slots_for_all(get_limits());
}

void SlotAllocator::handle_request(ConnectionId connection, const proto::AccountRequest& request,
                                   ObjectId character, const AccountState& account,
                                   proto::AccountReply& reply, Instant now) {
  follow_definition();
  const proto::AccountRequest::Admission& admission = request.admission();
  start_loading();
  if (state_ == State::loading) return;
  // Without an admission, the reply lets the gateway subscribe while the slot is being saved.
  admit_login({.character = character,
               .account = request.account(),
               .requester = {connection, request.request()},
               .may_use_reserved_slot =
                   admission.may_use_reserved_slot() && get_limits().reserved_slot_count() > 0,
               .priority = admission.priority(),
               .arrival = admission.arrival(),
               .spent_ticket = admission.spent_ticket()},
              admission, account.characters, reply, now);
}

// The early query revokes the ticket unless a login has used it.
void SlotAllocator::cancel_login(AccountRequester requester, ObjectId character,
                                 std::uint64_t arrival, std::span<const ObjectId> characters,
                                 Instant now) {
  if (const WaitingLogin* login = queue_.find_login(character);
      login != nullptr && (login->requester == requester || login->arrival == arrival)) {
    queue_.erase_login(character);
  }
  for (const ObjectId id : characters) {
    const auto entry = slots_.find(id);
    if (entry == slots_.end()) continue;
    Slot& slot = entry->second;
    if (id == character) slot.query_time = now;
    if (!slot.successor || slot.successor->requester != requester) continue;
    slot.successor.reset();
    replaced_characters_.erase(id);
  }
}

// The slot has the ticket that the character has used, so that of an outdated report permits no
// login.
void SlotAllocator::add_online_character(ObjectId character, std::uint64_t ticket, Instant now) {
  start_loading();
  if (state_ >= State::collecting && slots_.try_emplace(character, Slot{ticket, now}).second)
    changed_characters_.insert(character);
}

void SlotAllocator::admit_login(WaitingLogin login,
                                const proto::AccountRequest::Admission& admission,
                                std::span<const ObjectId> characters, proto::AccountReply& reply,
                                Instant now) {
  const ObjectId character = login.character;
  if (admission.has_spent_ticket()) release_spent_slot(character, admission.spent_ticket(), now);
  if (const auto entry = slots_.find(character); entry != slots_.end()) {
    const std::uint64_t* saved_ticket = authority_.get_metadata().player_slots.find(character);
    if (saved_ticket != nullptr && *saved_ticket == entry->second.ticket)
      return write_slot(character, *saved_ticket, *reply.mutable_slot());
    std::vector<WaitingLogin>& logins = entry->second.logins;
    std::erase_if(logins,
                  [&](const WaitingLogin& other) { return other.requester == login.requester; });
    logins.push_back(std::move(login));
    return reply.set_is_pending(true);
  }
  if (const auto conflict = find_conflict(characters); conflict != slots_.end()) {
    auto& [other_character, slot] = *conflict;
    write_slot(other_character, slot.ticket, *reply.mutable_conflict());
    if (ObjectId{admission.replaced_slot().character()} != other_character ||
        admission.replaced_slot().ticket() != slot.ticket) {
      return;
    }
    login.expiry_time = now + absent_client_timeout;
    slot.successor = std::move(login);
    replaced_characters_.insert(other_character);
    return;
  }
  // The interval between two such waits keeps a series of returns from stopping the queue.
  if (login.arrival != 0 && queue_.find_login(character) == nullptr &&
      now >= return_end_time_ + return_duration) {
    return_end_time_ = now + return_duration;
  }
  if (queue_.get_length() == 0 && can_grant_slot(login, now)) {
    grant_slot(std::move(login), now);
    reply.set_is_pending(true);
  } else {
    queue_login(std::move(login), reply, now);
  }
}

void SlotAllocator::queue_login(WaitingLogin login, proto::AccountReply& reply, Instant now) {
  const WaitingLogin* earlier = queue_.find_login(login.character);
  if (earlier == nullptr && queue_.get_length() >= max_queue_length) return reply.clear_character();
  if (login.arrival == 0)
    login.arrival = std::max<std::uint64_t>(last_arrival_ + 1, proposer_.get_world_time_us());
  if (earlier != nullptr) login.arrival = std::min(login.arrival, earlier->arrival);
  last_arrival_ = std::max(last_arrival_, login.arrival);
  login.expiry_time =
      now + get_queue_refresh_interval(queue_.get_length() + 1) + absent_client_timeout;
  proto::AccountReply::Queued& queued = *reply.mutable_queued();
  queued.set_arrival(login.arrival);
  const std::size_t position = queue_.put_login(std::move(login));
  if (state_ == State::collecting) return;
  queued.set_position(position);
  queued.set_length(queue_.get_length());
}

void SlotAllocator::record_login_ticket(const proto::PlayerSlot& online) {
  const auto entry = slots_.find(ObjectId{online.character()});
  if (entry != slots_.end())
    entry->second.login_ticket = std::max(entry->second.login_ticket, online.ticket());
}

// An earlier ticket of the character is at most the index of the record that saved it. After a
// restore it may be higher, which the gateway then reports as spent_ticket.
void SlotAllocator::grant_slot(WaitingLogin login, Instant now) {
  const ObjectId character = login.character;
  queue_.erase_login(character);
  const std::uint64_t ticket =
      std::max(to_number(authority_.get_metadata().index), login.spent_ticket) + 1;
  if (slots_.try_emplace(character, Slot{ticket, now + absent_client_timeout, {std::move(login)}})
          .second) {
    changed_characters_.insert(character);
  }
}

void SlotAllocator::release_spent_slot(ObjectId character, std::uint64_t ticket, Instant now) {
  const auto entry = slots_.find(character);
  if (entry == slots_.end() || entry->second.ticket > ticket) return;
  std::optional<WaitingLogin> successor = std::move(entry->second.successor);
  slots_.erase(entry);
  changed_characters_.insert(character);
  replaced_characters_.erase(character);
  if (successor && now < successor->expiry_time) grant_slot(*std::move(successor), now);
}

// A character is online without a slot if it logged in before an edit set the limits.
void SlotAllocator::handle_report(ShardId source, const proto::SlotReport& report, Instant now) {
  follow_definition();
  if (state_ == State::loading) early_reports_.emplace_back(source, report);
  if (state_ < State::collecting) return;
  if (report.offline_characters().empty() && report.newer_logins().empty() &&
      report.online_characters_size() < online_report_size) {
    const auto awaited = awaited_list_counts_.find(source);
    if (awaited != awaited_list_counts_.end() && --awaited->second == 0)
      awaited_list_counts_.erase(awaited);
  }
  for (const proto::PlayerSlot& online : report.online_characters()) {
    add_online_character(ObjectId{online.character()}, online.ticket(), now);
    record_login_ticket(online);
    // Its shard ignores a query, and pushes its logout.
    if (const auto entry = slots_.find(ObjectId{online.character()}); entry != slots_.end())
      entry->second.query_time = now + slot_query_interval + online_report_margin;
  }
  for (const proto::PlayerSlot& online : report.newer_logins()) record_login_ticket(online);
  for (const proto::PlayerSlot& offline : report.offline_characters())
    release_spent_slot(ObjectId{offline.character()}, offline.ticket(), now);
}

void SlotAllocator::handle_applied(const proto::ChangePlayerSlots& change, Instant now) {
  if (state_ == State::loading && change.ByteSizeLong() == 0) return load_slots(now);
  for (const proto::PlayerSlot& granted : change.granted_slots()) {
    const auto entry = slots_.find(ObjectId{granted.character()});
    if (entry == slots_.end() || entry->second.ticket != granted.ticket()) continue;
    for (const WaitingLogin& login : std::exchange(entry->second.logins, {})) {
      proto::FromReplica message =
          make_account_reply(login.account, login.requester.request,
                             read_account(authority_.get_state(), login.account));
      proto::AccountReply& reply = *message.mutable_account_reply();
      // An erasure may have removed the account, which the repeated request then learns.
      if (reply.character() == 0) {
        reply.set_must_repeat(true);
      } else {
        *reply.mutable_slot() = granted;
        *reply.mutable_observation() = get_served_position(authority_.get_metadata());
      }
      peers_.send(login.requester.connection, message);
    }
  }
}

std::vector<proto::SlotQuery> SlotAllocator::take_queries(Instant now) {
  std::vector<proto::SlotQuery> queries;
  if (!replaced_characters_.empty()) {
    queries.emplace_back().set_ends_logins(true);
    queries.back().set_expiry_world_time_us(proposer_.get_world_time_us() +
                                            to_microseconds(replacement_lifetime));
  }
  for (const ObjectId character : std::exchange(replaced_characters_, {}))
    write_slot(character, slots_.at(character).login_ticket, *queries.back().add_slots());
  if (now < query_time_) return queries;
  query_time_ = now + query_interval;
  proto::SlotQuery query;
  for (int count = 0; count < max_slice_size; ++count) {
    const auto entry = slots_.upper_bound(last_queried_character_);
    last_queried_character_ = entry == slots_.end() ? ObjectId{} : entry->first;
    if (entry == slots_.end()) break;
    if (now < entry->second.query_time) continue;
    entry->second.query_time = now + slot_query_interval;
    if (authority_.get_state().keys.has_key(entry->first)) {
      write_slot(entry->first, entry->second.ticket, *query.add_slots());
    } else {
      release_spent_slot(entry->first, UINT64_MAX, now);
    }
  }
  if (!query.slots().empty()) queries.push_back(std::move(query));
  return queries;
}

Instant SlotAllocator::poll(Instant now) {
  follow_definition();
  if (state_ < State::collecting) return Instant::max();
  if (now >= collection_end_time_) state_ = State::granting;
  queue_.erase_expired_logins(now);
  const auto can_grant = [&] {
    return queue_.get_length() > 0 && can_grant_slot(queue_.get_first_login(), now);
  };
  for (int count = 0; count < max_slice_size && can_grant(); ++count) {
    WaitingLogin login = queue_.take_first_login();
    // Otherwise its next request learns of the conflict.
    if (find_conflict(list_characters(authority_, login.account)) == slots_.end())
      grant_slot(std::move(login), now);
  }
  propose_changes();
  save_counted_version();
  return can_grant() ? now : now + query_interval;
}

void SlotAllocator::describe_slots(proto::Status& status) const {
  status.set_player_slot_count(slots_.size());
  status.set_queued_login_count(queue_.get_length());
}

bool SlotAllocator::is_full(bool may_use_reserved_slot) const {
  const std::size_t withheld_count = may_use_reserved_slot ? 0 : get_limits().reserved_slot_count();
  return get_limits().max_player_count() != 0 &&
         slots_.size() + withheld_count >= get_limits().max_player_count();
}

bool SlotAllocator::can_grant_slot(const WaitingLogin& login, Instant now) const {
  return state_ == State::granting && !is_full(login.may_use_reserved_slot) &&
         (get_limits().max_player_count() == 0 ||
          (awaited_list_counts_.empty() && now >= return_end_time_));
}

void SlotAllocator::follow_definition() {
  const proto::WorldDefinition& definition = *authority_.get_metadata().definition;
  if (ShardId{definition.shard()} != directory_shard) return;
  const bool has_slots_for_all = needs_slots_for_all(get_limits());
  if (has_slots_for_all || get_limits().max_character_count() > 1) start_loading();
  if (!inherited_version_) inherited_version_ = has_slots_for_all ? definition.version() : 0;
  if (!std::exchange(had_slots_for_all_, has_slots_for_all) && has_slots_for_all) start_count(1);
}

void SlotAllocator::start_count(int list_count) {
  const std::uint32_t shard_count = get_shard_count(*authority_.get_metadata().definition);
  for (std::uint32_t shard = 0; shard < shard_count; ++shard)
    awaited_list_counts_[ShardId{shard}] = list_count;
}

// Call it after propose_changes, so that the counted slots precede the marker in the log.
void SlotAllocator::save_counted_version() {
  const std::uint64_t version = authority_.get_metadata().definition->version();
  if (!needs_slots_for_all(get_limits()) || !awaited_list_counts_.empty() ||
      std::exchange(counted_version_, version) == version) {
    return;
  }
  proto::Record record;
  write_slot(count_marker, version, *record.mutable_change_player_slots()->add_granted_slots());
  proposer_.propose(std::move(record));
}

SlotAllocator::SlotMap::iterator SlotAllocator::find_conflict(
    std::span<const ObjectId> characters) {
  auto oldest = slots_.end();
  std::uint32_t slot_count = 0;
  for (const ObjectId character : characters) {
    const auto entry = slots_.find(character);
    if (entry == slots_.end()) continue;
    if (slot_count++ == 0 || entry->second.login_ticket < oldest->second.login_ticket)
      oldest = entry;
  }
  return slot_count >= get_max_online_character_count(get_limits()) ? oldest : slots_.end();
}

// A leader may restart its service within one term, with records in flight.
void SlotAllocator::start_loading() {
  if (state_ != State::unused) return;
  state_ = State::loading;
  proto::Record record;
  record.mutable_change_player_slots();
  proposer_.propose(std::move(record));
}

void SlotAllocator::load_slots(Instant now) {
  const SharedIdMap<std::uint64_t>& saved = authority_.get_metadata().player_slots;
  for (const ObjectId character : saved.collect_sorted_ids()) {
    const std::uint64_t ticket = *saved.find(character);
    if (character == count_marker) {
      counted_version_ = ticket;
    } else {
      slots_.emplace_hint(slots_.end(), character, Slot{ticket, now + absent_client_timeout});
    }
  }
  // The start of a shard's first list may have gone to the former leader.
  if (counted_version_ < inherited_version_.value_or(0)) start_count(2);
  state_ = is_full(/*may_use_reserved_slot=*/false) ? State::collecting : State::granting;
  collection_end_time_ = now + collection_duration;
  for (const auto& [source, report] : std::exchange(early_reports_, {}))
    handle_report(source, report, now);
}

// While logins wait, a release is saved only together with the grant that follows it. So the next
// leader finds the city full, and collects the queue too.
void SlotAllocator::propose_changes() {
  const auto is_granted = [&](ObjectId character) { return slots_.contains(character); };
  if (changed_characters_.empty() ||
      (state_ == State::collecting && std::ranges::none_of(changed_characters_, is_granted))) {
    return;
  }
  proto::Record record;
  proto::ChangePlayerSlots& change = *record.mutable_change_player_slots();
  for (const ObjectId character : std::exchange(changed_characters_, {})) {
    if (is_granted(character)) {
      write_slot(character, slots_.at(character).ticket, *change.add_granted_slots());
    } else {
      change.add_released_characters(to_number(character));
    }
  }
  proposer_.propose(std::move(record));
}

}  // namespace nimbara::shard
