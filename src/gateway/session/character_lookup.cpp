#include "gateway/session/character_lookup.h"

#include "protocol/accounts.h"
#include "protocol/districts.h"

namespace nimbara::gateway {

CharacterLookup::CharacterLookup(GatewayContext& context, const FeedPositions& positions,
                                 const proto::ToGateway::Activate& activation)
    : context_(context),
      positions_(positions),
      minimum_tick_(Tick{activation.character_tick()}),
      topic_(context.world.get_mirror()) {
  if (activation.has_shard()) likely_shard_ = ShardId{activation.shard()};
}

ShardId CharacterLookup::get_shard() const {
  return id_ == ObjectId{} ? directory_shard : context_.world.get_mirror().get_holder_shard(id_);
}

const Object* CharacterLookup::find_character() const {
  return is_mirrored_ ? context_.world.get_store().find(id_) : nullptr;
}

void CharacterLookup::set_id(ObjectId id, bool is_claimed) {
  id_ = id;
  is_claimed_ = is_claimed;
  topic_.replace_topics({{.holder = id}}, likely_shard_);
}

void CharacterLookup::check_mirror(const std::string& account) {
  if (is_mirrored_) return;
  const Object* character = context_.world.get_store().find(id_);
  if (character == nullptr || !topic_.is_ready() || !positions_.is_reached(get_shard())) return;
  if (std::exchange(is_claimed_, false) &&
      character->data->unique_key() != make_account_key(account)) {
    id_ = {};
    topic_.replace_topics({});
    return;
  }
  // With one shard the position implies the tick.
  is_mirrored_ = character->tick >= minimum_tick_;
}

}  // namespace nimbara::gateway
