// The objects that the client shows, and the bases that it decodes their rows against. A base is
// the state of a tile's element at its latest tile update, whether or not that is in range.
//
// Most shown objects equal their bases, and are stored once. A base is separate only while its
// object is out of range, or ahead of it.
#pragma once

#include <vector>

#include "core/containers.h"
#include "view_record.h"

namespace nimbara::sdk {

// The changes of one frame. Their memory is allocated per frame, and so is shared by the clients of
// a thread and stays in its cache.
struct ViewChanges {
  std::vector<ObjectId> removals;
  std::vector<ObjectUpdate> updates;
  std::vector<ViewObject> discarded_objects;
};

struct ElementAddress {
  std::uint32_t tile_number = 0;
  std::uint32_t element = 0;
};

class ViewTable {
 public:
  [[nodiscard]] std::span<const ViewObject> get_objects() const { return objects_; }
  [[nodiscard]] const ViewObject* find_object(ObjectId id) const;
  // Returns the previous objects.
  std::vector<ViewObject> clear_table();
  [[nodiscard]] bool are_used(std::uint32_t tile_number,
                              std::span<const std::uint32_t> elements) const {
    if (tile_number >= tiles_.size()) return false;
    const std::span<const Element> tile = tiles_[tile_number];
    return std::ranges::all_of(elements, [tile](std::uint32_t element) {
      return element < tile.size() && tile[element].storage != Storage::unused;
    });
  }

  // The remaining methods apply the parts of one frame, and record their effects in `changes`.
  // Those with a result return false for malformed input.
  void set_viewpoint(const Viewpoint& viewpoint);
  // These objects stay in the view at any distance, and without a tile.
  void set_own_ids(std::vector<ObjectId> ids);
  [[nodiscard]] bool resize_tile(std::uint32_t tile_number, std::uint64_t element_count);
  // The next three need an element within its tile, and the three after them used ones.
  void clear_element(ElementAddress address);
  // Like clear_element, but the object stays in the view. Returns its index, or UINT32_MAX.
  std::uint32_t detach_element(ElementAddress address);
  void set_element(ElementAddress address, ViewRecord record, ViewChanges& changes);
  // In both, `rows` has one for each of `elements`.
  void apply_packed_rows(std::uint32_t tile_number, std::span<const std::uint32_t> elements,
                         std::span<const RowFields> rows, ViewChanges& changes);
  [[nodiscard]] bool apply_near_rows(std::uint32_t tile_number,
                                     std::span<const std::uint32_t> elements,
                                     std::span<const Row> rows, ViewChanges& changes);
  // A near row leaves the base as it is.
  [[nodiscard]] bool apply_row(ElementAddress address, const Row& row, bool is_near_row,
                               ViewChanges& changes);
  // For a state that comes without an element.
  void show_record(const ViewRecord& record, ViewChanges& changes);
  void remove_object(ObjectId id);
  // Shows an object of the previous connection's view, unless it is shown or out of range.
  void retain_object(const ViewObject& object, ViewChanges& changes);
  // Those for which this connection has had no record.
  [[nodiscard]] const HashSet<ObjectId>& get_retained_ids() const { return retained_ids_; }
  // A frame must not both update and remove an object.
  [[nodiscard]] bool finish_frame(ViewChanges& changes);

 private:
  static constexpr std::uint32_t no_index = UINT32_MAX;
  enum class Storage : std::uint8_t { unused, object, separate_base };
  struct Element {
    std::uint32_t index = 0;  // In objects_ or separate_bases_.
    Storage storage = Storage::unused;
    bool has_far_tier = false;
  };
  // While it has an object, null details mean those of that object.
  struct SeparateBase : ViewObject {
    ElementAddress address{no_index};
    std::uint32_t object_index = no_index;
  };
  struct ObjectStatus {
    ElementAddress address{no_index};  // The address of its base, if it has one.
    bool has_far_tier = false;
    bool is_leaving = false;  // At the end of the frame.
  };

  [[nodiscard]] Element& get_element(ElementAddress address) {
    return tiles_[address.tile_number][address.element];
  }
  [[nodiscard]] bool is_in_range(const ObjectState& state, bool has_far_tier,
                                 float Viewpoint::Tier::*radius) const;
  [[nodiscard]] std::uint32_t find_index(ObjectId id) const;
  template <typename Visitor>
  void visit_rows(std::uint32_t tile_number, std::span<const std::uint32_t> elements,
                  Visitor visit);
  void apply_packed_row(ElementAddress address, const RowFields& change, ViewChanges& changes);
  // Makes `object` enter, change, leave or stay out of range. `index` and the result are its index.
  // Its base, if it has one, must be separate.
  std::uint32_t show_object(std::uint32_t index, const ViewObject& object, bool has_far_tier,
                            ViewChanges& changes);
  // The frequent case of show_object: a new tick within range, with unchanged details.
  [[nodiscard]] bool try_show_step(std::uint32_t index, const ObjectState& state, bool has_far_tier,
                                   ViewChanges& changes);
  SeparateBase& add_separate_base(ElementAddress address);
  SeparateBase& separate_base(ElementAddress address);
  // For a separate base that equals the object with `index`.
  void merge_base(ElementAddress address, std::uint32_t index);
  void free_separate_base(std::uint32_t index);
  // Leaves the object without a base, and its base, if any, complete by itself.
  void detach_object(std::uint32_t index);
  void mark_leaving(std::uint32_t index);
  void check_distances(ViewChanges& changes);
  void erase_object(std::uint32_t index, ViewChanges& changes);

  std::vector<ViewObject> objects_;
  std::vector<ObjectStatus> statuses_;  // Parallel to objects_.
  HashMap<ObjectId, std::uint32_t> indexes_by_id_;
  std::vector<ObjectId> own_ids_;  // Ascending.
  HashSet<ObjectId> retained_ids_;
  Viewpoint viewpoint_;
  // During a frame.
  bool has_new_viewpoint_ = false;
  std::vector<ObjectId> leaving_ids_;

  std::vector<std::vector<Element>> tiles_;  // By tile number.
  std::size_t element_count_ = 0;
  std::vector<SeparateBase> separate_bases_;
  std::vector<std::uint32_t> unused_base_indexes_;
};

}  // namespace nimbara::sdk
