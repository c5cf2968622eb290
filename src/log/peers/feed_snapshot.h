// A large set of upserts at one log index, which is encoded as fast as its subscriber reads it.
#pragma once

#include <vector>

#include "log/peers/message_encoding.h"

namespace nimbara::shard {

class FeedSnapshot {
 public:
  // The copy shares the object's immutable data.
  void add_object(const Object& object, Access access);

  [[nodiscard]] bool is_empty() const { return next_index_ == upserts_.size(); }
  // Returns about the size of all added objects' encodings.
  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }
  // Returns the size of the copies.
  [[nodiscard]] std::size_t get_memory_byte_count() const {
    return upserts_.size() * sizeof(Upsert);
  }
  // Moves upserts to `update`, up to the one that reaches chunk_byte_count.
  void write_upserts(ObjectEncoder& encoder, MessageBuilder& update);
  // Returns them as a serialized FromReplica with a partial FeedUpdate.
  [[nodiscard]] std::string take_partial_update();

 private:
  struct Upsert {
    Object object;
    Access access = Access::none;
  };

  std::vector<Upsert> upserts_;
  std::size_t next_index_ = 0;
  std::size_t byte_count_ = 0;
};

}  // namespace nimbara::shard
