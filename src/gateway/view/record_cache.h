// Serializes each object's record once per round and worker.
#pragma once

#include <string>
#include <string_view>

#include "gateway/mirror/mirrored_world.h"
#include "gateway/view/encoding_cache.h"
#include "protocol/client.pb.h"

namespace nimbara::gateway {

class RecordCache {
 public:
  // Both return the size of a serialized ObjectRecord as a varint, followed by the record. The
  // result is valid until the next call.
  [[nodiscard]] std::string_view get_record(const MirroredWorld& world, const Object& object);
  // The record has only the public state and the links.
  [[nodiscard]] std::string_view get_details(const MirroredWorld& world, const Object& object);
  // Returns the results of get_record for all objects of `block`, concatenated.
  [[nodiscard]] std::string_view get_block_records(const MirroredWorld& world,
                                                   const ObjectBlock& block);
  void clear_records();

 private:
  // Completes record_ with the public state and the links, and clears it afterwards.
  void append_record(const MirroredWorld& world, const Object& object, std::string& bytes);

  EncodingCache<const Object*> records_;
  EncodingCache<const Object*> details_;
  EncodingCache<const ObjectBlock*> block_records_;
  proto::ObjectRecord record_;
};

}  // namespace nimbara::gateway
