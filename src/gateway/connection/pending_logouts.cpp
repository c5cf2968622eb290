#include "gateway/connection/pending_logouts.h"

#include "game/actions/login.h"
#include "gateway/connection/input_queue.h"

namespace nimbara::gateway {

void PendingLogouts::add_logout(ObjectId character, std::uint64_t login_epoch, Instant now) {
  insert_logout({character, 0}, login_epoch, now);
}

void PendingLogouts::add_cancellation(const Object& character, std::uint64_t nonce, Instant now) {
  const Key key{character.id, nonce};
  send_logout(key, insert_logout(key, character.data->input().login_epoch(), now), now);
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
