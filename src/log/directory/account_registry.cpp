#include "log/directory/account_registry.h"

#include "authority/state/cut_verification.h"
#include "log/directory/account_characters.h"
#include "protocol/codec/accounts.h"
#include "protocol/codec/conversions.h"
#include "protocol/codec/districts.h"
#include "protocol/codec/player_limits.h"
#include "protocol/content.pb.h"

namespace nimbara::shard {
namespace {

using Character = proto::UserRow::Character;

// A healthy gateway has several contacts in this time.
constexpr Duration max_contact_gap = 1s;
constexpr Duration backlog_duration = 250ms;
// An older request has no effect until its gateway confirms that the client is still there.
constexpr Duration max_request_age = 1s;
constexpr Duration account_sweep_interval = 250ms;

bool is_service_login(const proto::AccountRequest& request) {
  return request.type_case() == proto::AccountRequest::TYPE_NOT_SET;
}

ObjectId select_character(const proto::AccountRequest& request, const proto::UserRow& row) {
  const ObjectId id{request.admission().character()};
  return id != ObjectId{} ? id : find_default_character(row);
}

// Returns true, as a request that has its answer.
bool demand_repetition(proto::AccountReply& reply) {
  reply.set_must_repeat(true);
  return true;
}

// Only an erasure releases the key of an object that stays.
bool releases_key(const proto::Record& record) {
  for (const proto::Transaction& transaction : record.session_record().batch().transactions()) {
    if (std::ranges::any_of(transaction.operations(), &proto::Operation::has_release_key))
      return true;
  }
  return std::ranges::any_of(record.import_entries().messages(), [](const auto& forwarded) {
    return forwarded.key_claim().releases_key() && forwarded.key_claim().claim() == 0;
  });
}

}  // namespace

void AccountRegistry::handle_request(ConnectionId connection, const proto::AccountRequest& request,
                                     bool is_city_full, Instant now) {
  if (ShardId{authority_.get_metadata().definition->shard()} != directory_shard) {
    return peers_.refuse(connection, "only shard 0 answers an AccountRequest");
  }
  WaitingRequest waiting{request, now, may_be_delayed(connection, request, now)};
  if (const auto entry = waiting_requests_.find(request.account());
      entry != waiting_requests_.end()) {
    const auto earlier = entry->second.extract({connection, request.request()});
    waiting.is_announced = earlier && earlier.mapped().is_announced;
  }
  if (answer_request({connection, request, waiting.was_delayed, is_city_full, now})) return;
  if (waiting.is_announced) send_pending_reply(connection, waiting);
  waiting_requests_[request.account()][{connection, request.request()}] = std::move(waiting);
}

void AccountRegistry::handle_applied(const proto::Record& record, bool is_city_full, Instant now) {
  const bool is_erasure = releases_key(record);
  if (is_erasure) erasure_index_ = authority_.get_metadata().index;
  for (const std::string& account : users_.take_changed_accounts()) {
    const auto entry = waiting_requests_.find(account);
    if (entry == waiting_requests_.end()) continue;
    answer_requests(entry->second, is_city_full, now);
    if (entry->second.empty()) waiting_requests_.erase(entry);
  }
  if (!is_erasure) return;
  for (auto& [account, requests] : waiting_requests_) answer_requests(requests, is_city_full, now);
}

// Only the wait for a commit holds a credit, so that a stopped district delays no other's logins.
Instant AccountRegistry::poll(Instant now) {
  if (waiting_requests_.empty()) return Instant::max();
  if (now < sweep_time_) return sweep_time_;
  for (auto entry = waiting_requests_.begin(); entry != waiting_requests_.end();) {
    auto& [account, requests] = *entry;
    std::erase_if(requests, [&](const auto& element) {
      return now >= element.second.receive_time + account_request_retention;
    });
    for (auto& [requester, waiting] : requests) {
      if (!waiting.is_announced && !waiting.request.has_erasure() &&
          now >= waiting.receive_time + account_sweep_interval / 2 &&
          !users_.is_changing(account)) {
        send_pending_reply(requester.first, waiting);
      }
    }
    entry = requests.empty() ? waiting_requests_.erase(entry) : std::next(entry);
  }
  return sweep_time_ = now + account_sweep_interval;
}

void AccountRegistry::record_contact(ConnectionId connection, Instant now) {
  Gateway& gateway = gateways_.try_emplace(connection, Gateway{now, now}).first->second;
  if (now - std::exchange(gateway.contact_time, now) <= max_contact_gap) return;
  gateway.backlog_end_time = now + backlog_duration;
  gateway.silence_index = authority_.get_metadata().index;
}

bool AccountRegistry::may_be_delayed(ConnectionId connection, const proto::AccountRequest& request,
                                     Instant now) const {
  const auto entry = gateways_.find(connection);
  if (entry == gateways_.end()) return false;
  const Gateway& gateway = entry->second;
  return now - gateway.contact_time > max_contact_gap ||
         (now < gateway.backlog_end_time &&
          LogIndex{request.known_index()} <= gateway.silence_index);
}

void AccountRegistry::answer_requests(Requests& requests, bool is_city_full, Instant now) {
  std::erase_if(requests, [&](const auto& element) {
    const auto& [requester, waiting] = element;
    const bool is_stale = waiting.was_delayed || now >= waiting.receive_time + max_request_age;
    return answer_request({requester.first, waiting.request, is_stale, is_city_full, now});
  });
}

void AccountRegistry::send_pending_reply(ConnectionId connection, WaitingRequest& waiting) {
  waiting.is_announced = true;
  proto::FromReplica message =
      make_account_reply(waiting.request.account(), waiting.request.request(), {});
  message.mutable_account_reply()->set_is_pending(true);
  peers_.send(connection, message);
}

bool AccountRegistry::answer_request(const Attempt& attempt) {
  const proto::AccountRequest& request = attempt.request;
  // A console sends its request again. A cancelled login may have used its queue position since.
  if (attempt.is_stale && (request.has_erasure() || request.admission().is_cancelled()))
    return true;
  const AccountState state = read_account(authority_.get_state(), request.account());
  if (request.admission().is_cancelled()) {
    slots_.cancel_login({attempt.connection, request.request()},
                        select_character(request, state.row), request.admission().arrival(),
                        state.characters, attempt.now);
    return true;
  }
  proto::FromReplica message = make_account_reply(request.account(), request.request(), state);
  *message.mutable_account_reply()->mutable_observation() =
      get_served_position(authority_.get_metadata());
  proto::AccountReply& reply = *message.mutable_account_reply();
  reply.set_index(to_number(authority_.get_metadata().index));
  if (!state.is_row_complete()) users_.request_completion(request.account(), /*may_wake=*/true);
  const auto prepare_reply = [&] {
    if (request.has_listing()) return true;
    if (!state.is_row_complete()) return false;
    if (request.has_erasure()) return erase_user(request, state.row, reply);
    if (request.has_deletion()) return delete_character(attempt, state.row, reply);
    if (request.has_creation() || state.characters.empty())
      return create_character(attempt, state, reply);
    return admit_login(attempt, state, reply);
  };
  if (!prepare_reply()) return false;
  peers_.send(attempt.connection, message);
  return true;
}

// A console registers in a full city too, since staff need it to free capacity.
bool AccountRegistry::create_character(const Attempt& attempt, const AccountState& state,
                                       proto::AccountReply& reply) {
  const proto::AccountRequest& request = attempt.request;
  const ShardMetadata& metadata = authority_.get_metadata();
  const std::string& account = request.account();
  const std::uint64_t creation_id = request.creation().creation_id();
  proto::UserRow row = state.row;
  if (!state.characters.empty() &&
      (is_denied(request, row) ||
       std::ranges::count(row.characters(), creation_id, &Character::creation_id) > 0)) {
    return true;
  }
  if (users_.is_changing(account)) return false;
  const std::int64_t now_us = users_.get_wall_time_us();
  reply.set_refusal(find_creation_error(row, metadata.definition->player_limits(), now_us));
  if (!reply.refusal().empty()) return true;
  if (!is_valid_account(account) || metadata.last_counter == max_object_counter ||
      (attempt.is_city_full && !account.starts_with(console_account_prefix))) {
    reply.set_refusal("the city has no capacity for a new character; try again later");
    return true;
  }
  // The request may have been delayed, so its client must prove that it has outlasted any erasure.
  if (attempt.is_stale || (state.characters.empty() && request.has_known_index() &&
                           LogIndex{request.known_index()} < erasure_index_)) {
    return demand_repetition(reply);
  }
  row.set_is_kind_decided(true);
  row.mutable_access()->set_is_service(is_service_login(request));
  proto::Record record;
  *record.mutable_claim_key() =
      add_character(row, account, creation_id, *metadata.definition, now_us);
  record.mutable_claim_key()->set_public_state(request.creation().public_state());
  if (const auto pose = find_console_pose(*metadata.definition, record.claim_key().key()))
    *record.mutable_claim_key()->mutable_pose() = to_proto(*pose);
  users_.propose_change(account, std::move(record));
  return false;
}

// One deletion at a time is pending, so the count of the remaining characters is exact.
bool AccountRegistry::delete_character(const Attempt& attempt, proto::UserRow row,
                                       proto::AccountReply& reply) {
  const proto::AccountRequest& request = attempt.request;
  const proto::AccountRequest::Deletion& deletion = request.deletion();
  const ObjectId id{deletion.character()};
  const Character* character = find_row_character(row, id);
  if (is_denied(request, row) || (character != nullptr && is_deleted(*character))) return true;
  const bool is_any_pending = std::ranges::any_of(
      row.characters(), [](const Character& other) { return other.deletion().is_pending(); });
  if (character != nullptr && character->deletion().nonce() == deletion.nonce()) {
    reply.set_refusal(character->deletion().refusal_reason());
    return !character->deletion().is_pending();
  }
  if (is_any_pending || users_.is_changing(request.account())) return false;
  reply.set_refusal(find_deletion_error(row, id));
  if (!reply.refusal().empty() || character == nullptr) return true;
  // A character that has yet to save its `undelete` can't be the one that remains.
  const auto can_remain = [&](const Character& other) {
    return &other != character && is_playable(other) && !users_.is_undeleting(ObjectId{other.id()});
  };
  if (character->saved_version() < row.version() ||
      std::ranges::none_of(row.characters(), can_remain)) {
    return false;
  }
  if (attempt.is_stale) return demand_repetition(reply);
  start_deletion(row, id, deletion.nonce(), deletion.claims(), users_.get_wall_time_us());
  propose_row(request.account(), row);
  return false;
}

bool AccountRegistry::erase_user(const proto::AccountRequest& request, proto::UserRow row,
                                 proto::AccountReply& reply) {
  if (users_.is_changing(request.account())) return false;
  if (std::ranges::all_of(row.characters(), &Character::is_erased)) return true;
  reply.set_refusal(
      find_erasure_error(row, request.erasure().ends_ban(), users_.get_wall_time_us()));
  if (!reply.refusal().empty()) return true;
  for (Character& character : *row.mutable_characters()) character.set_is_erased(true);
  propose_row(request.account(), row);
  return false;
}

bool AccountRegistry::admit_login(const Attempt& attempt, const AccountState& state,
                                  proto::AccountReply& reply) {
  const proto::AccountRequest& request = attempt.request;
  const proto::UserRow& row = state.row;
  if (is_denied(request, row)) return true;
  // No login has registered this account, so an import or `allowlist` has done that for a player.
  if (!row.is_kind_decided()) {
    if (users_.is_changing(request.account())) return false;
    if (attempt.is_stale) return demand_repetition(reply);
    proto::UserRow decided = row;
    decided.set_is_kind_decided(true);
    decided.mutable_access()->set_is_service(
        row.access().is_service() ||
        (is_service_login(request) && request.account().starts_with(console_account_prefix)));
    propose_row(request.account(), decided);
    return false;
  }
  const ObjectId id = select_character(request, row);
  const Character* character = find_row_character(row, id);
  if (!request.has_admission()) return true;
  if (character == nullptr || !is_playable(*character)) {
    // The login may continue with another character.
    slots_.cancel_login({attempt.connection, request.request()}, id, /*arrival=*/0,
                        state.characters, attempt.now);
    return true;
  }
  // The limit on online characters counts slots.
  if (std::ranges::any_of(row.characters(), [&](const Character& other) {
        return other.may_lack_slot() && &other != character;
      })) {
    return false;
  }
  if (!slots_.needs_slot(row)) {
    reply.set_needs_no_slot(true);
    return true;
  }
  if (attempt.is_stale) return demand_repetition(reply);
  slots_.handle_request(attempt.connection, request, id, state, reply, attempt.now);
  return true;
}

bool AccountRegistry::is_denied(const proto::AccountRequest& request, const proto::UserRow& row) {
  const proto::WorldDefinition& definition = *authority_.get_metadata().definition;
  if (std::exchange(parsed_definition_version_, definition.version()) != definition.version()) {
    proto::Content content;
    is_allowlist_required_ =
        content.ParseFromString(definition.content()) && content.is_allowlist_required();
  }
  const bool is_service = is_service_login(request);
  return find_user_denial(row.access(), row.is_kind_decided(),
                          {.is_service = is_service,
                           .needs_allowlisting =
                               is_allowlist_required_ && !is_service && !request.is_privileged(),
                           .wall_time_us = users_.get_wall_time_us()})
      .has_value();
}

void AccountRegistry::propose_row(const std::string& account, const proto::UserRow& row) {
  proto::Record record;
  *record.mutable_change_user() = make_row_change(row);
  users_.propose_change(account, std::move(record));
}

}  // namespace nimbara::shard
