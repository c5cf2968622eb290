// The state that only one client may see: its results, balance and inventory, and the contents of
// the holder that it inspects.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "gateway/proxy/snapshot_barrier.h"
#include "gateway/proxy/world_proxy.h"
#include "gateway/view/subscriptions.h"
#include "protocol/client.pb.h"

namespace nimbara::gateway {

// A client's copy of the items of one holder.
class SentContents {
 public:
  // Only the client that controls the holder gets the items' controller sections.
  explicit SentContents(bool is_controlled) : is_controlled_(is_controlled) {}

  // Returns as many of the changes since the previous call as fit in a frame, and some of the items
  // that did not fit earlier. Returns nothing if there are none and the revision is unchanged.
  [[nodiscard]] std::optional<proto::ItemChanges> take_changes(const WorldProxy& world,
                                                               const Object& holder,
                                                               bool is_throttled);
  [[nodiscard]] bool has_unsent_items() const { return !unsent_items_.empty(); }

 private:
  using ItemData = std::shared_ptr<const proto::ObjectData>;

  void write_changed_items(const WorldProxy& world, ObjectId holder, std::size_t max_byte_count,
                           proto::ItemChanges& changes);
  // Compares what write_item sends.
  [[nodiscard]] bool are_items_equal(const proto::ObjectData& first,
                                     const proto::ObjectData& second) const;
  // Returns the size of the upsert.
  std::size_t write_item(ObjectId id, const proto::ObjectData& data, proto::ItemChanges& changes);

  bool is_controlled_;
  std::uint64_t holder_revision_ = 0;
  // By ascending id.
  std::vector<std::pair<ObjectId, ItemData>> items_;
  std::map<ObjectId, ItemData> unsent_items_;  // Those of items_ that the client lacks.
};

class PrivateView {
 public:
  explicit PrivateView(WorldProxy& world) : world_(world), inspection_topic_(world.get_topics()) {}

  void start_inspection(const proto::ToGateway::Inspect& request);
  [[nodiscard]] bool has_unsent_pose(const Object& character) const {
    return sent_tick_ != character.tick;
  }
  [[nodiscard]] bool has_unsent_results(const Object& character) const {
    return character.data->input().last_action_sequence() > sent_action_sequence_;
  }
  // Returns false while the mirror lacks the holder of a new inspection, and `view` may yet bring
  // it within `interaction_radius_m` of `position`. Otherwise call follow_inspection.
  [[nodiscard]] bool resolve_inspected_holder(const ViewSubscription& view, LinkProxy& links,
                                              Vector3 position, double interaction_radius_m);
  // Subscribes to the inspected holder, and to the doors on the way, while it is accessible. Call
  // it before write_inspection. While `terrain` is null, the contents wait for its level.
  void follow_inspection(const Object& character, double interaction_radius_m,
                         const game::Terrain* terrain);

  // Adds the own pose, the results and the private change to `frame`.
  void write_character(const Object& character, bool is_throttled, proto::Frame& frame);
  // For the first frame of a login: the state from before the loan, with an incomplete inventory.
  void write_lent_character(const Object& character, proto::Frame& frame);
  // Call it after write_character.
  void write_inspection(const Object& character, const LinkProxy& links, bool is_throttled,
                        proto::Frame& frame);

 private:
  struct Inspection {
    std::uint64_t request = 0;
    ObjectId holder{};
    bool is_accessible = true;  // Once false, the next frame ends the inspection.
    bool is_resolved = false;
    bool awaits_level = false;
    bool is_answered = false;
    // The contents and the inventory may be of different times, and the client was told so.
    bool is_outdated = false;
    // The time of the latest change of either, until the other is known to be as recent.
    std::optional<Instant> change_time;
    SnapshotBarrier barrier;
    SentContents contents{/*is_controlled=*/false};
  };

  [[nodiscard]] std::optional<proto::ItemChanges> take_inspection_changes(
      const Object& character, const LinkProxy& links, bool has_inventory_changed,
      bool is_throttled);
  // Returns whether the copies of both have every exchange between them that either had at `time`.
  [[nodiscard]] bool are_copies_consistent(const Object& character, const Object& holder,
                                           const LinkProxy& links, Instant time) const;

  WorldProxy& world_;
  std::optional<Tick> sent_tick_;
  std::uint64_t sent_action_sequence_ = 0;
  std::shared_ptr<const proto::ObjectData> sent_data_;
  SentContents inventory_{/*is_controlled=*/true};
  std::optional<Inspection> inspection_;
  TopicSet inspection_topic_;
};

}  // namespace nimbara::gateway
