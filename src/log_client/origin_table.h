// Which shard has sent each object of a MergedStore. A copy stays valid for that state of the
// store.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "objects/id_index.h"

namespace nimbara {

class OriginTable {
 public:
  // How a root lost its source. It has reached, or will reach, `destination` at `epoch` or above.
  struct Departure {
    ShardId source{};
    ShardId destination{};
    Epoch epoch{};
    std::uint64_t sequence =
        0;  // SealedGroup.sequence; 0 unless the stored copy is the sealed one.
  };

  // Returns false if get_origin_key is equal for all roots.
  [[nodiscard]] bool may_have_several_origins() const {
    return is_merging_ || !departures_.empty();
  }
  [[nodiscard]] std::optional<ShardId> get_source(ObjectIndex index) const;
  // For a root without a source.
  [[nodiscard]] const Departure& get_departure(ObjectIndex index) const {
    return departures_.at(index).departure;
  }
  // Equal for two roots with the same source, or that lost their source together.
  [[nodiscard]] std::uint64_t get_origin_key(ObjectIndex index) const;
  // Returns false while a followed holder has only the copy from a cell topic of its new shard.
  // That copy lacks the controller sections, and its contents are unspecified. Also false while
  // another shard's feed has taken an item from it, and its own feed hasn't reported that yet, and
  // after a snapshot that lacks it. A lent root keeps the contents that it had before the loan, if
  // the store had them.
  [[nodiscard]] bool has_private_state(ObjectIndex index, ObjectId holder) const;
  // Like has_private_state, but also true for a lent root of which only the contents are missing.
  [[nodiscard]] bool has_controller_sections(ObjectIndex index, ObjectId root) const;

 private:
  friend class MergedStore;

  static constexpr std::uint16_t no_source = UINT16_MAX;
  struct Origin {
    std::uint16_t source = no_source;
    bool has_private_state = false;
    bool is_lent_with_controller_sections = false;
  };
  struct StoredDeparture {
    Departure departure;
    std::uint64_t update_number = 0;  // update_count_ at that time.
  };

  bool is_merging_ = false;
  std::vector<Origin> origins_;  // By ObjectIndex. Empty unless is_merging_.
  // Valid for the roots without a source. Unless is_merging_, it has no other entries.
  HashMap<ObjectIndex, StoredDeparture> departures_;
  // By holder: the items that its source still lists in it, but that the store has newer elsewhere.
  std::multimap<ObjectId, ObjectId> taken_items_;
};

}  // namespace nimbara
