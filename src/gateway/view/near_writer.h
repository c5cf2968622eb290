// Writes the objects that a frame shows between two tile updates. Each row leads from the client's
// base to the present, so the gateway needs no record of the rows that it has sent.
#pragma once

#include "gateway/view/base_layer.h"

namespace nimbara::gateway {

// For one frame. Call finish_section last.
class NearWriter {
 public:
  NearWriter(const FrameScope& scope, BaseLayer& base_layer)
      : scope_(scope), workspace_(scope.workspace), base_layer_(base_layer) {}

  // Writes the near set apart from the own group. `radius` is as for NearSelector::select_objects.
  void write_near_set(float& radius);
  // Removes the objects of the near tiles that are no longer visible, and lists those tiles for
  // write_near_set.
  void write_removals();
  // Call it in every frame. Writes the objects to which the client may show a link from the own
  // group, or from an object of this frame, that no longer exists.
  void write_former_partners();
  void finish_section();

 private:
  void write_group(GroupTable::GroupNumber number);
  void write_member(ObjectIndex index);
  void write_removal(ObjectId id);
  void add_former_partners(ObjectId id);
  void open_tile(std::uint32_t number);
  void write_element(std::uint32_t element);
  void write_record(ObjectIndex index, ByteRange record);

  const FrameScope& scope_;
  ViewWorkspace& workspace_;
  BaseLayer& base_layer_;
  static constexpr std::uint32_t no_tile = UINT32_MAX;
  std::uint32_t tile_number_ = no_tile;
  TileEncoder::NearRows rows_;             // The rows of that tile.
  bool has_distant_elements_ = false;      // Likewise.
  std::vector<ObjectId> former_partners_;  // Those of former_partner_set_ that are unwritten.
  HashSet<ObjectId> former_partner_set_;
  std::optional<std::size_t> section_start_;  // The offset of its unfinished section.
};

}  // namespace nimbara::gateway
