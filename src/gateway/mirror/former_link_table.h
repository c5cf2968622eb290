// The links that objects have recently lost. A client may still show such a link, so a frame with
// one of its two objects needs the other too.
#pragma once

#include <bitset>
#include <span>
#include <vector>

#include "gateway/mirror/tile.h"

namespace nimbara::gateway {

// It is contiguous, because most versions of a large mirror copy it.
class FormerLinkTable {
 public:
  struct FormerLink {
    ObjectId object{};
    ObjectId partner{};
    RoundNumber round = 0;  // The first round without the link.
  };

  // Adds the links of `before` that `after` lacks, in both directions.
  void record_change(const Object& before, const Object& after, RoundNumber round);
  // Adds all links of an object that leaves the mirror. It or a partner may return without them.
  void record_removal(const Object& object, RoundNumber round);
  // Erases the expired links, and prepares find_links. Returns whether the table has changed since
  // the call for the previous round.
  bool begin_round(RoundNumber round);

  [[nodiscard]] bool has_link_after(RoundNumber round) const { return latest_round_ > round; }
  // Returns whether find_links may lack a link that was lost after `round`.
  [[nodiscard]] bool has_expired_link_after(RoundNumber round) const {
    return latest_expired_round_ > round;
  }
  // Oldest first.
  [[nodiscard]] std::span<const FormerLink> find_links(ObjectId id) const {
    if (!filter_[get_filter_index(id)]) return {};
    return std::ranges::equal_range(links_, id, {}, &FormerLink::object);
  }

 private:
  static constexpr int filter_shift = 15;

  [[nodiscard]] static std::size_t get_filter_index(ObjectId id) {
    return to_number(id) * 0x9E37'79B9'7F4A'7C15U >> (64 - filter_shift);
  }
  void add_link(ObjectId first, ObjectId second, RoundNumber round);
  // Returns whether it has erased any.
  bool erase_expired_links(RoundNumber round);

  std::vector<FormerLink> links_;  // The first sorted_count_ are ascending by object and round.
  std::size_t sorted_count_ = 0;
  std::bitset<std::size_t{1} << filter_shift> filter_;  // A Bloom filter of the sorted objects.
  RoundNumber latest_round_ = 0;
  RoundNumber latest_expired_round_ = 0;
};

}  // namespace nimbara::gateway
