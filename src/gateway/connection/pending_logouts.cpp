#include "gateway/connection/pending_logouts.h"

#include "game/actions/login.h"
#include "gateway/connection/account_requests.h"
#include "gateway/connection/input_queue.h"

namespace nimbara::gateway {
namespace {

// A credit returns at the next check_logouts after the commit.
constexpr RequestPolicy logout_policy{
    .credit_count = 1'024, .initial_timeout = 500ms, .max_timeout = 4s};
// Distinguishes the requester of a lookup from its connection, whose request is cancelled.
constexpr std::uint64_t lookup_requester_bit = std::uint64_t{1} << 63U;

}  // namespace

PendingLogouts::PendingLogouts(Environment& environment, LinkProxy& links, WorldProxy& world,
                               const InstalledDefinition& definition,
                               AccountRequestSender& accounts)
    : links_(links),
      world_(world),
      definition_(definition),
      accounts_(accounts),
      tracker_(logout_policy, environment.draw_random_number()) {}

void PendingLogouts::add_logout(ObjectId character, std::uint64_t login_epoch, Instant now) {
  insert_logout({character, 0}, login_epoch, now);
}

void PendingLogouts::add_cancellation(const Object& character, std::uint64_t nonce, Instant now) {
  insert_logout({character.id, nonce}, character.data->input().login_epoch(), now);
}

void PendingLogouts::start_lookup(ConnectionId connection, std::string account,
                                  ObjectId requested_character, NonceFunction get_nonce,
                                  Instant now) {
  Lookup& lookup =
      lookups_.try_emplace(to_number(connection) | lookup_requester_bit, world_).first->second;
  lookup.account = std::move(account);
  lookup.get_nonce = std::move(get_nonce);
  lookup.deadline = now + GatewayTiming::logout_timeout;
  lookup.requested_character = requested_character;
}

void PendingLogouts::handle_account_reply(const proto::AccountReply& reply) {
  const auto entry = lookups_.find(reply.request());
  if (entry == lookups_.end() || entry->second.account != reply.account() ||
      entry->second.character != ObjectId{}) {
    return;
  }
  accounts_.remove_request(entry->first);
  Lookup& lookup = entry->second;
  const proto::UserRow row = read_user_row(reply);
  for (const ObjectId id : list_characters(reply)) {
    const auto* character = find_row_character(row, id);
    if ((character != nullptr && !is_playable(*character)) ||
        (lookup.requested_character != ObjectId{} && lookup.requested_character != id)) {
      continue;
    }
    lookup.character = id;
    lookup.topic.replace_topics({{.holder = id}});
    return;
  }
  lookups_.erase(entry);
}

bool PendingLogouts::advance_lookup(std::uint64_t requester, Lookup& lookup, Instant now) {
  if (const Object* character = world_.get_store().find(lookup.character);
      character != nullptr && world_.has_controller_sections(*character)) {
    add_cancellation(*character, lookup.get_nonce(*character), now);
    return false;
  }
  if (now >= lookup.deadline) {
    accounts_.remove_request(requester);
    return false;
  }
  // Before the definition, the only link may be another shard's, and a topic gets no route.
  if (lookup.character == ObjectId{} && definition_.is_installed()) {
    proto::AccountRequest request;
    request.set_account(lookup.account);
    request.mutable_listing();
    accounts_.put_request(requester, std::move(request), lookup.deadline, now);
  }
  return true;
}

void PendingLogouts::insert_logout(Key key, std::uint64_t login_epoch, Instant now) {
  Logout& logout = logouts_.try_emplace(key, world_).first->second;
  logout.topic.replace_topics({{.holder = key.first}});
  logout.login_epoch = login_epoch;
  logout.deadline = now + GatewayTiming::logout_timeout;
  tracker_.resend_request(key);
  tracker_.add_request(key, world_.get_topics().get_holder_shard(key.first));
  send_due_logouts(now);
}

bool PendingLogouts::has_ended(Key key, const Logout& logout, Instant now) const {
  const auto& [id, nonce] = key;
  const Object* character = world_.get_store().find(id);
  if (now >= logout.deadline) return true;
  if (character == nullptr) return false;
  const proto::InputState& input = character->data->input();
  if (nonce == 0) return input.login_epoch() != logout.login_epoch;
  return world_.has_controller_sections(*character) && input.login_nonce() != nonce &&
         !game::is_login_undecided(*character, logout.login_epoch, nonce);
}

void PendingLogouts::check_logouts(Instant now) {
  for (auto entry = lookups_.begin(); entry != lookups_.end();) {
    entry =
        advance_lookup(entry->first, entry->second, now) ? std::next(entry) : lookups_.erase(entry);
  }
  for (auto entry = logouts_.begin(); entry != logouts_.end();) {
    const Key key = entry->first;
    const bool is_pending = !has_ended(key, entry->second, now);
    if (is_pending && world_.get_store().contains(key.first)) {
      tracker_.add_request(key, world_.get_topics().get_holder_shard(key.first));
    } else {
      tracker_.remove_request(key);
    }
    entry = is_pending ? std::next(entry) : logouts_.erase(entry);
  }
  send_due_logouts(now);
}

void PendingLogouts::restart_destination(ShardId shard, Instant now) {
  tracker_.restart_destination(shard);
  send_due_logouts(now);
}

void PendingLogouts::send_due_logouts(Instant now) {
  for (const auto& due : tracker_.take_due_requests(now)) {
    const auto& [character, nonce] = due.key;
    const InputWriter writer{links_.get_inputs(due.destination), character,
                             logouts_.at(due.key).login_epoch};
    writer.add_input().mutable_logout()->set_cancelled_nonce(nonce);
  }
}

}  // namespace nimbara::gateway
