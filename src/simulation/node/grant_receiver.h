// Joins the chunks of grants, and remembers from where a new leader must continue them.
#pragma once

#include <set>
#include <vector>

#include "objects/object.h"
#include "protocol/peer.pb.h"

namespace nimbara::simulation {

class GrantReceiver {
 public:
  // Returns whole groups with their contents, holders first; nothing for a partial grant.
  [[nodiscard]] std::vector<Object> receive_grant(const proto::Grant& grant);
  // Call it for each Attached. The leader repeats an incomplete group from its start.
  void discard_partial_group() {
    objects_.clear();
    is_incomplete_ = false;
  }
  // Returns whether more objects of the latest grant follow.
  [[nodiscard]] bool is_incomplete() const { return is_incomplete_; }
  void write_position(proto::Attach& attach) const;

 private:
  std::vector<Object> objects_;
  // As in Attach.
  LogIndex last_index_{};
  ObjectId last_root_{};
  std::set<std::pair<LogIndex, ObjectId>> higher_positions_;
  bool is_incomplete_ = false;
};

}  // namespace nimbara::simulation
