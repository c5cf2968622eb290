// Copies the parts of a feed entry to the pending updates of the recipients whose topics have them.
#pragma once

#include <boost/container/small_vector.hpp>
#include <span>

#include "log/feed/feed_entry.h"
#include "log/feed/feed_topics.h"
#include "log/peers/message_encoding.h"
#include "protocol/codec/feed_slices.h"

namespace nimbara::shard {

// Returns what a subscriber of `topics` may see of `object`.
[[nodiscard]] Access get_access(const Object& object, const TopicSet& topics);

struct FeedRecipient {
  [[nodiscard]] bool has_pending_update() const {
    return !update.is_empty() || !poses.empty() || !slices.get_bytes().empty();
  }

  TopicSet topics;               // Only FeedRouter changes them.
  bool is_synchronized = false;  // It gets each entry when that is applied.
  bool is_replaying = false;     // It gets the entry of the next replay_entry.
  MessageBuilder update;
  FeedSliceWriter slices;  // For FeedUpdate.slices.
  std::string poses;       // For FeedUpdate.poses.

  // FeedRouter's notes on the object or pose block with the number `visit_number`.
  std::uint64_t visit_number = 0;
  bool has_object = false;
  bool has_slice = false;
  Access access = Access::none;
};

// It keeps no list of a recipient's objects: their placements and its topics determine them.
class FeedRouter {
 public:
  using RecipientList = boost::container::small_vector<FeedRecipient*, 2>;
  using RecipientMap = TopicMap<RecipientList>;

  // The address of `recipient` must not change while it has a topic.
  void add_topic(FeedRecipient& recipient, const Topic& topic);
  void remove_topic(FeedRecipient& recipient, const Topic& topic);
  [[nodiscard]] bool has_recipients(const Topic& topic) const {
    return recipients_.contains(topic);
  }

  // These two serve the synchronized recipients. The second is for the steps that an entry has only
  // in slices.
  void route_entry(const FeedEntry& entry);
  void route_holder_steps(const PoseList& steps) { route_poses(steps); }
  // A past entry has the steps of a root with only LAYER_FINE in slices alone. This adds the
  // recipients of its holder topic to `holder_cells`, unless they have the cell of `placement`.
  void add_holder_cell(ObjectId root, const Placement& placement, RecipientMap& holder_cells) const;
  // The replaying recipients in `holder_cells` also get the slices of those cells.
  void replay_entry(const FeedEntry& entry, const RecipientMap& holder_cells);

 private:
  [[nodiscard]] const RecipientList* find_recipients(const Topic& topic) const;
  template <typename Visitor>
  void visit_recipients(const RecipientList* recipients, Visitor visit);
  template <typename Visitor>
  void visit_recipients(const Topic& topic, Visitor visit) {
    visit_recipients(find_recipients(topic), visit);
  }
  // Returns false if the recipient was visited since `visit_number_` last rose.
  bool mark_visited(FeedRecipient& recipient) const;
  void route_poses(const PoseList& poses);
  void collect_change_recipients(const FeedEntry::Change& change);
  void route_change(const FeedEntry::Change& change, const FeedEntry::Departure* departure);
  // For the recipients that have only the cell in which the root was sealed.
  void route_sealed_root(ObjectId id, const FeedEntry::Departure& departure);

  RecipientMap recipients_;
  bool is_replaying_ = false;
  std::uint64_t visit_number_ = 0;
  // The results of a loop of lookups alone, which keeps several cache misses in flight.
  std::vector<const RecipientList*> found_lists_;
  std::vector<FeedRecipient*> change_recipients_;
  std::vector<std::pair<const SliceList::Slice*, FeedRecipient*>> slice_routes_;
  ObjectEncoder encoder_;
};

}  // namespace nimbara::shard
