// Serializes each object's record once per round and worker.
#pragma once

#include <string>
#include <string_view>

#include "authority/object_store.h"
#include "protocol/client.pb.h"

namespace nimbara::gateway {

class RecordCache {
 public:
  // Returns the size of the object's serialized ObjectRecord as a varint, followed by the record.
  // The result is valid until the next call.
  [[nodiscard]] std::string_view get_record(const ObjectStore& store, ObjectIndex index);
  void clear_records();

 private:
  struct Extent {
    std::size_t offset = 0;
    std::size_t size = 0;
  };

  void append_record(const Object& object);

  HashMap<ObjectIndex, Extent> extents_;
  std::string bytes_;
  proto::ObjectRecord record_;
};

}  // namespace nimbara::gateway
