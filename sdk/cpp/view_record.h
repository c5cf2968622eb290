// A proto::ObjectRecord, decoded without Protobuf's copies. A first frame has one for every
// object in view (journal/load-generator.md).
#pragma once

#include <string_view>

#include "client_state.h"

namespace nimbara::sdk {

struct ViewRecord {
  // Returns false if `bytes` is malformed. Skips unknown fields. public_state points into `bytes`.
  [[nodiscard]] bool parse_bytes(std::string_view bytes);
  [[nodiscard]] bool has_details(const ObjectDetails& details) const {
    return details.serialized_public_state == public_state && details.links == links;
  }
  // The clients of one thread share equal details.
  [[nodiscard]] std::shared_ptr<const ObjectDetails> intern_details() const;

  ObjectState state;
  proto::Kind kind = proto::KIND_UNKNOWN;
  std::string_view public_state;
  std::vector<ObjectId> links;
};

}  // namespace nimbara::sdk
