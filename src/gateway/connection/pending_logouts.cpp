#include "gateway/connection/pending_logouts.h"

#include "gateway/connection/input_queue.h"

namespace nimbara::gateway {

void PendingLogouts::add_logout(ObjectId character, std::uint64_t login_epoch, Instant now) {
  Logout& logout = logouts_.try_emplace(character, world_).first->second;
  logout.topic.replace_topics({{.holder = character}});
  logout.login_epoch = login_epoch;
  logout.resend_time = now + links_.get_timing().input_resend_interval;
  logout.deadline = now + GatewayTiming::logout_timeout;
}

void PendingLogouts::resend_logouts(Instant now) {
  std::erase_if(logouts_, [&](const auto& entry) {
    const Object* character = world_.get_store().find(entry.first);
    return now >= entry.second.deadline ||
           (character != nullptr &&
            character->data->input().login_epoch() != entry.second.login_epoch);
  });
  for (auto& [character, logout] : logouts_) {
    if (now < logout.resend_time || world_.get_store().find(character) == nullptr) continue;
    logout.resend_time = now + links_.get_timing().input_resend_interval;
    ShardFeed& feed = links_.open_feed(world_.get_mirror().get_holder_shard(character));
    const InputWriter writer{*feed.input_message.mutable_inputs(), character, logout.login_epoch};
    writer.add_input().mutable_logout();
  }
}

}  // namespace nimbara::gateway
