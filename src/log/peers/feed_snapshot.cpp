#include "log/peers/feed_snapshot.h"

namespace nimbara::shard {

void FeedSnapshot::add_object(const Object& object, Access access) {
  upserts_.push_back({object, access});
  byte_count_ += estimate_byte_count(*object.data);
}

void FeedSnapshot::write_upserts(ObjectEncoder& encoder, MessageBuilder& update) {
  std::string encoding;
  for (std::size_t byte_count = 0; byte_count < chunk_byte_count && !is_empty(); ++next_index_) {
    encoder.encode_object(upserts_[next_index_].object, upserts_[next_index_].access, encoding);
    update.add_bytes(proto::FeedUpdate::kUpsertsFieldNumber, encoding);
    byte_count += encoding.size();
  }
}

std::string FeedSnapshot::take_partial_update() {
  ObjectEncoder encoder;
  MessageBuilder update;
  write_upserts(encoder, update);
  proto::FeedUpdate header;
  header.set_is_partial(true);
  return update.take_envelope(proto::FromReplica::kFeedUpdateFieldNumber, header);
}

}  // namespace nimbara::shard
