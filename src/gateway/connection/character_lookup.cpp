#include "gateway/connection/character_lookup.h"

#include "protocol/codec/accounts.h"
#include "protocol/codec/districts.h"

namespace nimbara::gateway {
namespace {

// A deposed leader answers with an old state too, but only until it notices the loss of its quorum.
constexpr Duration record_loss_timeout = 5s;

}  // namespace

CharacterLookup::CharacterLookup(FeedState& feeds, const FeedPositions& positions,
                                 const proto::ToGateway::Activate& activation)
    : feeds_(feeds),
      positions_(positions),
      minimum_tick_(Tick{activation.character_tick()}),
      topic_(feeds.world.get_topics()) {
  if (activation.has_shard()) likely_shard_ = ShardId{activation.shard()};
}

ShardId CharacterLookup::get_shard() const {
  return id_ == ObjectId{} ? directory_shard : feeds_.world.get_topics().get_holder_shard(id_);
}

const Object* CharacterLookup::find_character() const {
  return is_mirrored_ ? feeds_.world.get_store().find(id_) : nullptr;
}

void CharacterLookup::set_id(ObjectId id, bool is_claimed) {
  id_ = id;
  is_claimed_ = is_claimed;
  is_mirrored_ = false;
  topic_.replace_topics({{.holder = id}}, likely_shard_);
}

void CharacterLookup::check_mirror(const std::string& account) {
  if (is_mirrored_) return;
  const Object* character = feeds_.world.get_store().find(id_);
  if (character == nullptr || !topic_.is_ready() || !positions_.is_reached(get_shard())) return;
  if (std::exchange(is_claimed_, false) &&
      parse_account_key(character->data->unique_key()).value_or(AccountKey{}).account != account) {
    id_ = {};
    topic_.replace_topics({});
    return;
  }
  // With one shard the position implies the tick.
  is_mirrored_ = character->tick >= minimum_tick_;
}

bool CharacterLookup::detect_record_loss(std::uint64_t action_sequence, Instant now) {
  const FeedStatus& feed = feeds_.links.get_feed(get_shard());
  if (!is_mirror_behind(action_sequence) || feed.is_stalled || !topic_.is_ready()) {
    lag_start_time_ = Instant::max();
    return false;
  }
  lag_start_time_ = std::min(lag_start_time_, now);
  return feed.confirmed_time >= lag_start_time_ + record_loss_timeout;
}

bool CharacterLookup::is_mirror_behind(std::uint64_t action_sequence) const {
  if (id_ == ObjectId{}) return false;
  const ObjectTable& store = feeds_.world.get_store();
  const Object* character = store.find(id_);
  // Between two shards, a character is absent or has no source.
  if (character == nullptr) {
    return !feeds_.links.has_districts() ||
           std::ranges::binary_search(feeds_.world.get_version().nonexistent_ids, id_);
  }
  const bool is_behind =
      is_mirrored_ ? character->data->input().last_action_sequence() < action_sequence
                   : character->tick < minimum_tick_ || !positions_.is_reached(get_shard());
  return is_behind && feeds_.world.get_source(*character) == get_shard();
}

}  // namespace nimbara::gateway
