#include "tools/checker/replay/message_comparison.h"

#include <google/protobuf/util/message_differencer.h>

#include <algorithm>

namespace nimbara::bench {
namespace {

constexpr std::size_t max_difference_byte_count = 300;

}  // namespace

std::string describe_difference(const google::protobuf::Message& replayed,
                                const google::protobuf::Message& saved) {
  if (replayed.SerializeAsString() == saved.SerializeAsString()) return {};
  std::string description;
  {
    google::protobuf::util::MessageDifferencer differencer;
    differencer.set_message_field_comparison(decltype(differencer)::EQUIVALENT);
    differencer.ReportDifferencesToString(&description);
    if (differencer.Compare(replayed, saved)) return {};
  }
  std::ranges::replace(description, '\n', ' ');
  return description.substr(0, max_difference_byte_count);
}

proto::Message normalize_order(proto::Message message) {
  sort_by_id(*message.mutable_items());
  return message;
}

proto::SealedGroup normalize_order(proto::SealedGroup group) {
  sort_by_id(*group.mutable_objects());
  return group;
}

proto::ForwardedMessage normalize_order(proto::ForwardedMessage forwarded) {
  if (forwarded.has_message()) sort_by_id(*forwarded.mutable_message()->mutable_items());
  return forwarded;
}

}  // namespace nimbara::bench
