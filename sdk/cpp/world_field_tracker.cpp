#include "world_field_tracker.h"

#include <algorithm>

namespace nimbara::sdk {

bool WorldFieldTracker::apply_frame(const proto::Frame& frame) {
  if (!frame.has_world_fields() && !frame.has_welcome()) return false;
  proto::Value::Table received;
  if (!received.ParseFromString(frame.world_fields())) return false;
  if (!frame.are_world_fields_partial()) {
    std::erase_if(entries_, [&](const auto& entry) {
      return std::ranges::count(received.fields(), entry.first, &proto::Field::name) == 0;
    });
  }
  for (int index = 0; index < received.fields_size(); ++index) {
    const std::pair epoch_and_version(
        frame.world_field_epoch(),
        index < frame.world_field_versions_size() ? frame.world_field_versions(index) : 0);
    Entry& entry = entries_[received.fields(index).name()];
    if (epoch_and_version >= entry.epoch_and_version)
      entry = {epoch_and_version, received.fields(index)};
  }
  const std::string previous_bytes = std::exchange(table_, {}).SerializeAsString();
  for (const auto& [name, entry] : entries_) *table_.add_fields() = entry.field;
  return table_.SerializeAsString() != previous_bytes;
}

}  // namespace nimbara::sdk
