// The links that objects have recently lost. A client may still show such a link, so a frame with
// one of its two objects needs the other too.
#pragma once

#include <boost/range/iterator_range.hpp>
#include <deque>
#include <map>

#include "gateway/mirror/tile.h"

namespace nimbara::gateway {

class FormerLinkTable {
 public:
  struct FormerLink {
    ObjectId partner{};
    RoundNumber round = 0;  // The first round without the link.
  };

  // Adds the links of `before` that `after` lacks, in both directions.
  void record_change(const Object& before, const Object& after, RoundNumber round);
  // Adds all links of an object that leaves the mirror. It or a partner may return without them.
  void record_removal(const Object& object, RoundNumber round);
  // Returns whether the table has changed since the call for the previous round.
  bool erase_expired_links(RoundNumber round);

  [[nodiscard]] bool has_link_after(RoundNumber round) const { return latest_round_ > round; }
  // Returns whether find_links may lack a link that was lost after `round`.
  [[nodiscard]] bool has_expired_link_after(RoundNumber round) const {
    return latest_expired_round_ > round;
  }
  [[nodiscard]] auto find_links(ObjectId id) const {
    return boost::make_iterator_range(links_.equal_range(id));
  }

 private:
  using LinkMap = std::multimap<ObjectId, FormerLink>;

  void add_link(ObjectId first, ObjectId second, RoundNumber round);

  LinkMap links_;
  std::deque<ObjectId> expiry_queue_;  // The keys of links_, in the order of their insertion.
  RoundNumber latest_round_ = 0;
  RoundNumber latest_expired_round_ = 0;
};

}  // namespace nimbara::gateway
