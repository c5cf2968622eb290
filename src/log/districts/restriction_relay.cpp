#include "log/districts/restriction_relay.h"

#include "protocol/codec/districts.h"

namespace nimbara::shard {
namespace {

constexpr Duration send_interval = 200ms;
constexpr Duration expiry_timeout = 1s;

}  // namespace

void RestrictionRelay::handle_restrictions(ShardId source,
                                           const proto::GrowthRestrictions& restrictions,
                                           Instant now) {
  remote_restrictions_[source] = {restrictions, now + expiry_timeout};
}

void RestrictionRelay::exchange_restrictions(proto::GrowthRestrictions& restrictions, Instant now) {
  if (restrictions.ByteSizeLong() != 0 && now >= next_send_time_) {
    next_send_time_ = now + send_interval;
    const proto::WorldDefinition& definition = *authority_.get_metadata().definition;
    proto::ShardMessage message;
    *message.mutable_restrictions() = restrictions;
    for (std::uint32_t shard = 0; shard < get_shard_count(definition); ++shard) {
      if (shard != definition.shard()) links_.send(ShardId{shard}, message);
    }
  }
  std::erase_if(remote_restrictions_,
                [now](const auto& entry) { return entry.second.expiry_time <= now; });
  for (const auto& [shard, remote] : remote_restrictions_) {
    restrictions.MergeFrom(remote.restrictions);
  }
}

}  // namespace nimbara::shard
