#include "tools/checker/checks/frame_check.h"

namespace nimbara::bench {

void FrameCheck::add_update(ObjectId id, const VersionCursor& version) {
  if (version.get_details().data.links().empty()) return add_removal(id);
  shown_members_.insert_or_assign(id, version);
  updated_members_.push_back(id);
}

void FrameCheck::finish_frame() {
  for (const ObjectId id : updated_members_) {
    const auto member = shown_members_.find(id);
    if (member == shown_members_.end()) continue;
    const VersionCursor& version = member->second;
    for (const std::uint64_t link : version.get_details().data.links()) {
      const auto linked = shown_members_.find(ObjectId{link});
      if (linked == shown_members_.end()) continue;
      const bool is_older = version.get_batch_number() < linked->second.get_batch_number();
      const VersionCursor& older = is_older ? version : linked->second;
      VersionCursor advanced = older;
      advanced.seek_batch((is_older ? linked->second : version).get_batch_number());
      if (advanced.get_position() == older.get_position()) continue;
      findings_.add_violation({Promise::group_ownership},
                              "a frame of client {} shows object {} at tick {}, and coupled object "
                              "{} elsewhere at tick {}",
                              client_, id, version.get_batch().tick, link,
                              linked->second.get_batch().tick);
    }
  }
  updated_members_.clear();
}

}  // namespace nimbara::bench
