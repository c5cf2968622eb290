#include "gateway/view/posture_table.h"

#include "protocol/game.pb.h"

namespace nimbara::gateway {

void PostureTable::begin_round() {
  ranges_.clear();
  entries_.clear();
  buffer_.truncate_bytes(0);
}

std::span<const PostureTable::Entry> PostureTable::open_tile(const Tile& tile) {
  const auto [position, is_new] = ranges_.try_emplace(&tile, EntryRange{entries_.size()});
  EntryRange& range = position->second;
  if (is_new) {
    for (const TileMember& member : tile.get_members()) {
      if (member.id != ObjectId{} && member.details->kind() == proto::KIND_PLAYER_CHARACTER)
        add_entry(member);
    }
    range.count = entries_.size() - range.offset;
    std::ranges::sort(std::span(entries_).last(range.count), {},
                      [](const Entry& entry) { return entry.position.x; });
  }
  return std::span(entries_).subspan(range.offset, range.count);
}

void PostureTable::add_entry(const TileMember& member) {
  const Object& object = world_.get_store().get_element(member.index);
  if (member.index >= latest_postures_.size()) latest_postures_.resize(member.index + 1);
  EncodedPosture& latest = latest_postures_[member.index];
  if (latest.serial_number != member.serial_number || latest.posture != object.posture)
    latest = {member.serial_number, object.posture, ++last_version_};
  const std::size_t start = buffer_.get_size();
  buffer_.append_varint(to_number(object.id));
  buffer_.commit_bytes(
      write_posture(object.posture, buffer_.reserve_bytes(max_packed_posture_byte_count)));
  entries_.push_back({to_view_units(object.pose.position), member.index, latest.version,
                      buffer_.get_range_from(start)});
}

}  // namespace nimbara::gateway
