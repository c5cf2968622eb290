#include "gateway/view/record_cache.h"

#include <array>

#include "protocol/client_rows.h"
#include "protocol/varint.h"

namespace nimbara::gateway {

std::string_view RecordCache::get_record(const ObjectStore& store, ObjectIndex index) {
  const auto [entry, is_new] = extents_.try_emplace(index, Extent{bytes_.size()});
  Extent& extent = entry->second;
  if (is_new) {
    append_record(store.get_elements()[index]);
    extent.size = bytes_.size() - extent.offset;
  }
  return std::string_view(bytes_).substr(extent.offset, extent.size);
}

// A new table, because clearing one takes time in proportion to the largest size that it has had.
void RecordCache::clear_records() {
  extents_ = decltype(extents_)();
  bytes_.clear();
}

void RecordCache::append_record(const Object& object) {
  const Vector3 position = to_view_units(object.pose.position);
  record_.set_id(to_number(object.id));
  record_.set_tick(to_number(object.tick));
  record_.set_x(position.x);
  record_.set_y(position.y);
  record_.set_z(position.z);
  record_.set_heading(object.pose.heading >> 8U);
  record_.set_last_move_sequence(object.last_move_sequence);
  record_.set_last_action_sequence(object.data->input().last_action_sequence());
  record_.set_kind(object.data->kind());
  record_.set_public_state(object.data->public_state());
  *record_.mutable_links() = object.data->links();
  std::array<char, max_varint_byte_count> size{};
  bytes_.append(size.data(), write_varint(record_.ByteSizeLong(), size.data()));
  record_.AppendToString(&bytes_);
}

}  // namespace nimbara::gateway
