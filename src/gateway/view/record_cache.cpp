#include "gateway/view/record_cache.h"

#include <array>

#include "protocol/codec/client_rows.h"
#include "protocol/codec/varint.h"

namespace nimbara::gateway {

std::string_view RecordCache::get_record(const MirroredWorld& world, const Object& object) {
  return records_.get_bytes(&object, [&](std::string& bytes) {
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
    append_record(world, object, bytes);
  });
}

std::string_view RecordCache::get_details(const MirroredWorld& world, const Object& object) {
  return details_.get_bytes(&object,
                            [&](std::string& bytes) { append_record(world, object, bytes); });
}

std::string_view RecordCache::get_block_records(const MirroredWorld& world,
                                                const ObjectBlock& block) {
  return block_records_.get_bytes(&block, [&](std::string& bytes) {
    visit_elements(block.occupied, [&](std::uint32_t element) {
      bytes += get_record(world, world.get_store().get_elements()[block.indexes[element]]);
    });
  });
}

void RecordCache::clear_records() {
  block_records_.clear_entries();
  records_.clear_entries();
  details_.clear_entries();
}

void RecordCache::append_record(const MirroredWorld& world, const Object& object,
                                std::string& bytes) {
  record_.set_public_state(world.get_field_filter().get_public_state(object));
  *record_.mutable_links() = object.data->links();
  std::array<char, max_varint_byte_count> size{};
  bytes.append(size.data(), write_varint(record_.ByteSizeLong(), size.data()));
  record_.AppendToString(&bytes);
  record_.Clear();
}

}  // namespace nimbara::gateway
