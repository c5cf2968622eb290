// Lets objects with equal data share one instance. Without their server state, most NPCs are equal.
#pragma once

#include <array>
#include <memory>
#include <string>

#include "protocol/object.pb.h"

namespace nimbara {

class ObjectDataCache {
 public:
  // Returns a copy of `data`, or an equal instance that a recent call has returned.
  [[nodiscard]] std::shared_ptr<const proto::ObjectData> share_data(const proto::ObjectData& data) {
    if (data.has_input() || data.ByteSizeLong() > max_shared_byte_count) {
      return std::make_shared<const proto::ObjectData>(data);
    }
    std::string encoding = data.SerializeAsString();
    Entry& entry = entries_[std::hash<std::string>()(encoding) % entries_.size()];
    if (!entry.data || entry.encoding != encoding) {
      entry = {std::move(encoding), std::make_shared<const proto::ObjectData>(data)};
    }
    return entry.data;
  }

 private:
  static constexpr std::size_t max_shared_byte_count = 64;
  struct Entry {
    std::string encoding;
    std::shared_ptr<const proto::ObjectData> data;
  };

  std::array<Entry, 256> entries_;
};

}  // namespace nimbara
