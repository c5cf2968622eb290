#include "log/feed/feed_snapshot.h"

#include "log/feed/feed_router.h"
#include "objects/data_prefetch.h"

namespace nimbara::shard {
namespace {

constexpr std::size_t prefetch_distance = 8;

}  // namespace

void FeedSnapshot::add_object(const Object& object, const TopicSet& subscribed_topics) {
  for (const Topic& topic : collect_topics(object.id, get_placement(object))) {
    if (subscribed_topics.contains(topic)) topics_.insert(topic);
  }
  objects_.push_back(object);
  byte_count_ += estimate_byte_count(*object.data);
}

void FeedSnapshot::write_upserts(ObjectEncoder& encoder, MessageBuilder& update) {
  std::string encoding;
  std::size_t byte_count = 0;
  for (std::size_t count = std::min(objects_.size(), snapshot_chunk_object_count);
       count > 0 && byte_count < chunk_byte_count; --count, objects_.pop_front()) {
    if (objects_.size() > prefetch_distance) prefetch_data(objects_[prefetch_distance]);
    const Object& object = objects_.front();
    const Access access = get_access(object, topics_);
    if (access == Access::none) continue;
    encoder.encode_object(object, access, encoding);
    update.add_bytes(proto::FeedUpdate::kUpsertsFieldNumber, encoding);
    byte_count += encoding.size();
  }
}

std::string FeedSnapshot::take_partial_update() {
  ObjectEncoder encoder;
  MessageBuilder update;
  write_upserts(encoder, update);
  return take_partial_envelope(update);
}

std::string take_partial_envelope(MessageBuilder& update) {
  proto::FeedUpdate header;
  header.set_is_partial(true);
  return update.take_envelope(proto::FromReplica::kFeedUpdateFieldNumber, header);
}

}  // namespace nimbara::shard
