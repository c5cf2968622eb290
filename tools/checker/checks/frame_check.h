// Checks that no frame of a sampled client shows the members of a coupled group apart (P11).
#pragma once

#include "tools/checker/evidence/findings.h"
#include "tools/checker/evidence/timeline.h"
#include "tools/history/history.h"

namespace nimbara::bench {

class FrameCheck {
 public:
  FrameCheck(ObjectId client, Findings& findings) : client_(client), findings_(findings) {}

  // `version` is the saved one that the current frame shows.
  void add_update(ObjectId id, const VersionCursor& version);
  void add_removal(ObjectId id) { shown_members_.erase(id); }
  void reset_view() { shown_members_.clear(); }
  void finish_frame();

 private:
  ObjectId client_;
  Findings& findings_;
  HashMap<ObjectId, VersionCursor> shown_members_;  // The objects in view that have links.
  std::vector<ObjectId> updated_members_;           // The members of the current frame.
};

}  // namespace nimbara::bench
