#include "gateway/connection/pending_logouts.h"

#include "game/actions/login.h"
#include "gateway/connection/account_requests.h"
#include "gateway/connection/input_queue.h"

namespace nimbara::gateway {

void PendingLogouts::add_logout(ObjectId character, std::uint64_t login_epoch, Instant now) {
  insert_logout({character, 0}, login_epoch, now);
}

void PendingLogouts::add_cancellation(const Object& character, std::uint64_t nonce, Instant now) {
  const Key key{character.id, nonce};
  send_logout(key, insert_logout(key, character.data->input().login_epoch(), now), now);
}

void PendingLogouts::start_lookup(ConnectionId connection, std::string account,
                                  ObjectId requested_character, NonceFunction get_nonce,
                                  Instant now) {
  Lookup& lookup = lookups_.try_emplace(connection, world_).first->second;
  lookup.account = std::move(account);
  lookup.get_nonce = std::move(get_nonce);
  lookup.request_time = now;
  lookup.deadline = now + GatewayTiming::logout_timeout;
  lookup.requested_character = requested_character;
}

void PendingLogouts::handle_account_reply(const proto::AccountReply& reply) {
  const auto entry = lookups_.find(get_requester(reply));
  if (entry == lookups_.end() || entry->second.account != reply.account() ||
      entry->second.character != ObjectId{}) {
    return;
  }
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

bool PendingLogouts::advance_lookup(ConnectionId connection, Lookup& lookup, Instant now) {
  if (const Object* character = world_.get_store().find(lookup.character);
      character != nullptr && world_.has_controller_sections(*character)) {
    add_cancellation(*character, lookup.get_nonce(*character), now);
    return false;
  }
  if (lookup.character == ObjectId{} && now >= lookup.request_time) {
    lookup.request_time = now + links_.get_timing().input_resend_interval;
    proto::AccountRequest request;
    request.set_account(lookup.account);
    request.mutable_listing();
    send_account_request(links_, connection, std::move(request));
  }
  return now < lookup.deadline;
}

PendingLogouts::Logout& PendingLogouts::insert_logout(Key key, std::uint64_t login_epoch,
                                                      Instant now) {
  Logout& logout = logouts_.try_emplace(key, world_).first->second;
  logout.topic.replace_topics({{.holder = key.first}});
  logout.login_epoch = login_epoch;
  logout.resend_time = now + links_.get_timing().input_resend_interval;
  logout.deadline = now + GatewayTiming::logout_timeout;
  return logout;
}

void PendingLogouts::resend_logouts(Instant now) {
  for (auto entry = lookups_.begin(); entry != lookups_.end();) {
    entry =
        advance_lookup(entry->first, entry->second, now) ? std::next(entry) : lookups_.erase(entry);
  }
  std::erase_if(logouts_, [&](const auto& entry) {
    const auto& [id, nonce] = entry.first;
    const Object* character = world_.get_store().find(id);
    if (now >= entry.second.deadline) return true;
    if (character == nullptr) return false;
    const proto::InputState& input = character->data->input();
    if (nonce == 0) return input.login_epoch() != entry.second.login_epoch;
    return world_.has_controller_sections(*character) && input.login_nonce() != nonce &&
           !game::is_login_undecided(*character, entry.second.login_epoch, nonce);
  });
  for (auto& [key, logout] : logouts_) {
    if (now >= logout.resend_time && world_.get_store().contains(key.first))
      send_logout(key, logout, now);
  }
}

void PendingLogouts::send_logout(Key key, Logout& logout, Instant now) {
  logout.resend_time = now + links_.get_timing().input_resend_interval;
  ShardFeed& feed = links_.open_feed(world_.get_mirror().get_holder_shard(key.first));
  const InputWriter writer{*feed.input_message.mutable_inputs(), key.first, logout.login_epoch};
  writer.add_input().mutable_logout()->set_cancelled_nonce(key.second);
}

}  // namespace nimbara::gateway
