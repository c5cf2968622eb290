// Compares replayed Protobuf messages with saved ones.
#pragma once

#include <algorithm>

#include "protocol/record.pb.h"

namespace nimbara::bench {

template <typename Element>
void sort_by_id(google::protobuf::RepeatedPtrField<Element>& elements) {
  std::sort(elements.pointer_begin(), elements.pointer_end(),
            [](const auto* left, const auto* right) { return left->id() < right->id(); });
}

// Returns an empty string for equal values. An absent submessage equals an empty one.
[[nodiscard]] std::string describe_difference(const google::protobuf::Message& replayed,
                                              const google::protobuf::Message& saved);
// These sort the objects inside by id.
[[nodiscard]] proto::Message normalize_order(proto::Message message);
[[nodiscard]] proto::SealedGroup normalize_order(proto::SealedGroup group);
[[nodiscard]] proto::ForwardedMessage normalize_order(proto::ForwardedMessage forwarded);

}  // namespace nimbara::bench
