// Decodes the view sections of a connection's frames. docs/reference/protocol.md has the format.
#pragma once

#include <optional>
#include <string>

#include "protocol/client.pb.h"
#include "protocol/codec/posture.h"
#include "view_table.h"

namespace nimbara::sdk {

class ViewDecoder {
 public:
  explicit ViewDecoder(bool decodes_only_own_group)
      : decodes_only_own_group_(decodes_only_own_group) {}

  // Returns the cause if `frame` is malformed; the view is then partly updated.
  [[nodiscard]] std::optional<std::string> apply_frame(const proto::Frame& frame,
                                                       ViewChanges& changes);

  [[nodiscard]] std::span<const ViewObject> get_objects() const { return table_.get_objects(); }
  [[nodiscard]] const ViewObject* find_object(ObjectId id) const { return table_.find_object(id); }
  [[nodiscard]] Posture get_posture(ObjectId id) const;

 private:
  // Applies Frame.withheld_areas. `previous_objects` is empty unless the frame has a welcome.
  void update_retained_objects(const proto::Frame& frame,
                               std::span<const ViewObject> previous_objects, ViewChanges& changes);
  // These return false for malformed input.
  [[nodiscard]] bool apply_postures(const proto::Frame& frame, const ViewChanges& changes);
  [[nodiscard]] bool apply_section(SectionType type, std::uint32_t tile_number,
                                   VarintReader& reader, ViewChanges& changes);
  [[nodiscard]] bool apply_detachment(std::uint32_t tile_number, VarintReader& reader);
  [[nodiscard]] bool apply_own_group(VarintReader& reader, ViewChanges& changes);
  [[nodiscard]] bool apply_own_rows(VarintReader& reader, ViewChanges& changes);
  [[nodiscard]] bool apply_tile_update(std::uint32_t tile_number, VarintReader& reader,
                                       ViewChanges& changes);
  [[nodiscard]] bool apply_edit(ElementEdit edit, ElementAddress address, VarintReader& reader,
                                ViewChanges& changes);
  [[nodiscard]] bool apply_packed_rows(std::uint32_t tile_number, std::uint32_t element_count,
                                       VarintReader& reader, ViewChanges& changes);
  [[nodiscard]] bool apply_near_rows(std::uint32_t tile_number, VarintReader& reader,
                                     ViewChanges& changes);

  bool decodes_only_own_group_;
  std::vector<ViewRecord> own_group_;
  ViewTable table_;
  std::uint32_t instance_ = 0;           // Of the own character.
  HashMap<ObjectId, Posture> postures_;  // The postures of objects in view.
  std::size_t packed_row_count_ = 0;     // Counts the rows of the frame that is being decoded.
};

}  // namespace nimbara::sdk
