// The client's copy of the objects in view.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "client_state.h"
#include "core/containers.h"
#include "protocol/client.pb.h"
#include "protocol/codec/client_rows.h"
#include "view_record.h"

namespace nimbara::sdk {

// The changes of one frame. Their memory is allocated per frame, and so is shared by the clients of
// a thread and stays in its cache.
struct ViewChanges {
  std::vector<ObjectId> removals;
  std::vector<ObjectUpdate> updates;
  std::vector<ViewObject> discarded_objects;
};

class ViewTable {
 public:
  explicit ViewTable(ObjectFilter filter = {}) : filter_(std::move(filter)) {}

  // Returns the cause if `frame` is malformed; the table is then partly updated.
  [[nodiscard]] std::optional<std::string> apply_frame(const proto::Frame& frame,
                                                       ViewChanges& changes);

  [[nodiscard]] std::span<const ViewObject> get_objects() const { return objects_; }
  [[nodiscard]] const ViewObject* find_object(ObjectId id) const;

 private:
  static constexpr std::uint32_t no_index = UINT32_MAX;

  [[nodiscard]] std::uint32_t find_index(std::uint32_t handle) const {
    return handle < indexes_.size() ? indexes_[handle] : no_index;
  }
  // Returns whether the handle may belong to an object that filter_ has rejected.
  [[nodiscard]] bool is_filtered(ViewHandle handle) const;
  // Of record_, whose handle is_filtered.
  [[nodiscard]] bool is_record_accepted() const;
  void set_index(ViewHandle handle, std::uint32_t index);
  [[nodiscard]] std::optional<std::string> apply_changes(const proto::Frame& frame,
                                                         ViewChanges& changes);
  // These return false for malformed input.
  [[nodiscard]] bool assign_handle(ViewHandle handle, std::uint32_t index);
  [[nodiscard]] bool vacate_handle(ViewHandle handle, std::int32_t destination,
                                   ViewChanges& changes);
  [[nodiscard]] bool apply_records(std::string_view records, ViewChanges& changes);
  [[nodiscard]] bool apply_record(ViewHandle handle, ViewChanges& changes);
  [[nodiscard]] bool apply_details(ViewHandle handle);
  [[nodiscard]] bool apply_rows(DecodedRows& rows, ViewChanges& changes);
  void prefetch_object(std::uint32_t index) const;

  ObjectFilter filter_;
  ObjectId character_{};
  std::vector<ElementMask> used_elements_;  // With filter_: the handles of objects_, by block.
  std::vector<ViewObject> objects_;
  std::vector<ViewHandle> object_handles_;  // Parallel to objects_.
  std::vector<std::uint32_t> indexes_;      // Into objects_, by handle.
  HashMap<ObjectId, std::uint32_t> indexes_by_id_;
  // By index, during a frame: a record has changed the details, and the row follows.
  std::vector<bool> has_new_details_;
  ViewRecord record_;  // The record that is being applied.
};

}  // namespace nimbara::sdk
