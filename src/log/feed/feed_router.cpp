#include "log/feed/feed_router.h"

#include <algorithm>

namespace nimbara::shard {
namespace {

using Update = proto::FeedUpdate;

Access get_topic_access(const Topic& topic) {
  return is_holder_topic(topic) ? Access::controller_sections : Access::public_sections;
}

void add_removal(ObjectId id, const FeedEntry::Departure* departure, MessageBuilder& update) {
  update.add_number(Update::kRemovalsFieldNumber, to_number(id));
  if (departure == nullptr) return;
  update.add_bytes(Update::kDeparturesFieldNumber, departure->departure);
  if (departure->may_be_changed) update.add_bytes(Update::kUpsertsFieldNumber, departure->upsert);
}

}  // namespace

Access get_access(const Object& object, const TopicSet& topics) {
  Access result = Access::none;
  for (const Topic& topic : collect_topics(object.id, get_placement(object))) {
    if (topics.contains(topic)) result = std::max(result, get_topic_access(topic));
  }
  return result;
}

void FeedRouter::add_topic(FeedRecipient& recipient, const Topic& topic) {
  recipient.topics.insert(topic);
  recipients_[topic].push_back(&recipient);
}

void FeedRouter::remove_topic(FeedRecipient& recipient, const Topic& topic) {
  auto& recipients = recipients_.at(topic);
  recipients.erase(std::find(recipients.begin(), recipients.end(), &recipient));
  if (recipients.empty()) recipients_.erase(topic);
  recipient.topics.erase(topic);
}

const FeedRouter::RecipientList* FeedRouter::find_recipients(const Topic& topic) const {
  const auto entry = recipients_.find(topic);
  return entry == recipients_.end() ? nullptr : &entry->second;
}

template <typename Visitor>
void FeedRouter::visit_recipients(const RecipientList* recipients, Visitor visit) {
  if (recipients == nullptr) return;
  for (FeedRecipient* recipient : *recipients) {
    if (is_replaying_ ? recipient->is_replaying : recipient->is_synchronized) visit(*recipient);
  }
}

void FeedRouter::route_entry(const FeedEntry& entry) {
  found_lists_.clear();
  for (const SliceList::Slice& slice : entry.slices)
    found_lists_.push_back(find_recipients({proto::LAYER_FINE, slice.cell}));
  slice_routes_.clear();
  for (auto list = found_lists_.begin(); const SliceList::Slice& slice : entry.slices) {
    visit_recipients(*list++, [&](FeedRecipient& recipient) {
      recipient.slices.prefetch_slice(slice);
      slice_routes_.emplace_back(&slice, &recipient);
    });
  }
  for (const auto& [slice, recipient] : slice_routes_) recipient->slices.add_slice(*slice);
  route_poses(entry.poses);
  for (const FeedEntry::Change& change : entry.changes) {
    const auto departure = entry.departures.find(change.id);
    route_change(change, departure == entry.departures.end() ? nullptr : &departure->second);
  }
  for (const auto& [id, departure] : entry.departures) route_sealed_root(id, departure);
}

void FeedRouter::route_sealed_root(ObjectId id, const FeedEntry::Departure& departure) {
  ++visit_number_;
  for (const Topic& topic :
       departure.before ? collect_topics(id, *departure.before) : TopicList{}) {
    visit_recipients(topic, [&](FeedRecipient& recipient) { mark_visited(recipient); });
  }
  for (const Topic& topic : collect_cell_topics(departure.placement)) {
    visit_recipients(topic, [&](FeedRecipient& recipient) {
      if (mark_visited(recipient)) add_removal(id, &departure, recipient.update);
    });
  }
}

void FeedRouter::add_holder_cell(ObjectId root, const Placement& placement,
                                 RecipientMap& holder_cells) const {
  const auto holder = recipients_.find({.holder = root});
  if (holder == recipients_.end() || placement.layers != proto::LAYER_FINE) return;
  const Topic cell{proto::LAYER_FINE, placement.fine_cell};
  for (FeedRecipient* recipient : holder->second) {
    if (recipient->is_synchronized || recipient->topics.contains(cell)) continue;
    auto& recipients = holder_cells[cell];
    if (std::ranges::count(recipients, recipient) == 0) recipients.push_back(recipient);
  }
}

void FeedRouter::replay_entry(const FeedEntry& entry, const RecipientMap& holder_cells) {
  for (const SliceList::Slice& slice : entry.slices) {
    const auto cell = holder_cells.find({proto::LAYER_FINE, slice.cell});
    if (cell == holder_cells.end()) continue;
    for (FeedRecipient* recipient : cell->second) {
      if (recipient->is_replaying) recipient->slices.add_slice(slice);
    }
  }
  is_replaying_ = true;
  route_entry(entry);
  is_replaying_ = false;
}

bool FeedRouter::mark_visited(FeedRecipient& recipient) const {
  return std::exchange(recipient.visit_number, visit_number_) != visit_number_;
}

void FeedRouter::route_poses(const PoseList& poses) {
  found_lists_.clear();
  for (const PoseList::Row& row : poses.rows)
    found_lists_.push_back(find_recipients({.holder = row.id}));
  auto holder_list = found_lists_.begin();
  std::span<const PoseList::Row> later_rows = poses.rows;
  std::size_t offset = 0;
  for (const PoseList::Block& block : poses.blocks) {
    const std::span rows = later_rows.first(block.row_count);
    later_rows = later_rows.subspan(block.row_count);
    ++visit_number_;
    // These have the slice.
    visit_recipients(Topic{proto::LAYER_FINE, block.placement.fine_cell},
                     [&](FeedRecipient& recipient) { mark_visited(recipient); });
    for (const Topic& topic : collect_cell_topics(block.placement)) {
      if (topic.layer == proto::LAYER_FINE) continue;
      visit_recipients(topic, [&](FeedRecipient& recipient) {
        if (!mark_visited(recipient)) return;
        recipient.poses.append(poses.bytes, offset, rows.back().end_offset - offset);
      });
    }
    for (const PoseList::Row& row : rows) {
      visit_recipients(*holder_list++, [&](FeedRecipient& recipient) {
        if (recipient.visit_number == visit_number_) return;
        recipient.poses.append(poses.bytes, offset, row.end_offset - offset);
      });
      offset = row.end_offset;
    }
  }
}

void FeedRouter::collect_change_recipients(const FeedEntry::Change& change) {
  ++visit_number_;
  change_recipients_.clear();
  const auto visit_placement = [&](const Placement& placement, bool is_current) {
    for (const Topic& topic : collect_topics(change.id, placement)) {
      visit_recipients(topic, [&](FeedRecipient& recipient) {
        if (mark_visited(recipient)) {
          change_recipients_.push_back(&recipient);
          recipient.has_object = !is_current;
          recipient.has_slice = false;
          recipient.access = Access::none;
        }
        if (is_current) recipient.access = std::max(recipient.access, get_topic_access(topic));
      });
    }
  };
  if (change.before) visit_placement(*change.before, /*is_current=*/false);
  if (change.object) visit_placement(get_placement(*change.object), /*is_current=*/true);
  if (!change.is_movement_only || !change.before) return;
  visit_recipients(Topic{proto::LAYER_FINE, change.before->fine_cell},
                   [](FeedRecipient& recipient) { recipient.has_slice = true; });
}

void FeedRouter::route_change(const FeedEntry::Change& change,
                              const FeedEntry::Departure* departure) {
  collect_change_recipients(change);
  std::string public_encoding;
  std::string controller_encoding;
  for (FeedRecipient* recipient : change_recipients_) {
    if (!change.object || recipient->access == Access::none) {
      add_removal(change.id, departure, recipient->update);
    } else if (!recipient->has_object || !recipient->has_slice) {
      std::string& encoding =
          recipient->access == Access::public_sections ? public_encoding : controller_encoding;
      if (encoding.empty()) encoder_.encode_object(*change.object, recipient->access, encoding);
      recipient->update.add_bytes(Update::kUpsertsFieldNumber, encoding);
    }
  }
}

}  // namespace nimbara::shard
