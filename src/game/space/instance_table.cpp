#include "game/space/instance_table.h"

#include <bit>
#include <climits>

#include "core/check.h"
#include "game/transaction/world_fields.h"
#include "protocol/codec/world_field_map.h"

namespace nimbara::game {
namespace {

// No field of the world's files has a colon in its name.
std::string format_page_name(std::uint32_t index) { return fmt::format("instances:{}", index); }

}  // namespace

CopyState InstanceTable::get_state(InstanceId instance) {
  if (get_range_template(instance) == InstanceId{}) return CopyState::uncreated;
  const Page& page = load_page(to_number(instance) / page_size);
  const std::uint32_t offset = to_number(instance) % page_size;
  if (offset >= page.created_count) return CopyState::uncreated;
  return page.existing_offsets[offset] ? CopyState::existing : CopyState::deleted;
}

std::optional<InstanceId> InstanceTable::find_next_id(InstanceId instance_template) {
  const std::uint32_t index = find_last_page(to_number(instance_template));
  if (get_range_template(InstanceId{index * page_size}) != instance_template) return std::nullopt;
  return InstanceId{index * page_size + load_page(index).created_count};
}

std::uint64_t InstanceTable::count_changes() {
  for (std::uint32_t id = 1; id <= max_template_id; ++id) std::ignore = find_last_page(id);
  std::uint64_t count = 0;
  for (const auto& [index, page] : pages_)
    count += std::uint64_t{2} * page.created_count - page.existing_offsets.count();
  return count;
}

void InstanceTable::advance_state(InstanceId instance, Transaction& transaction) {
  const std::uint32_t index = to_number(instance) / page_size;
  const std::uint32_t offset = to_number(instance) % page_size;
  Page& page = load_page(index);
  NIMBARA_CHECK(offset == page.created_count || page.existing_offsets[offset],
                "instance {} is neither the next copy nor an existing one", to_number(instance));
  page.created_count = std::max(page.created_count, offset + 1);
  page.existing_offsets.flip(offset);
  // The commit raises the version above that of the replaced page, which is the city's latest.
  assign_world_field(transaction, format_page_name(index), encode_page(page), /*version=*/1);
}

InstanceTable::Page InstanceTable::decode_page(const std::string& bytes) {
  proto::InstancePage message;
  NIMBARA_CHECK(message.ParseFromString(bytes), "an InstancePage of {} bytes does not parse",
                bytes.size());
  Page page{message.created_count()};
  for (const std::uint32_t offset : message.existing_offsets()) page.existing_offsets.set(offset);
  const std::string& bitmap = message.existing_bitmap();
  for (std::size_t index = 0; index < bitmap.size(); ++index) {
    for (auto bits = static_cast<std::uint8_t>(bitmap[index]); bits != 0; bits &= bits - 1)
      page.existing_offsets.set(index * CHAR_BIT + std::countr_zero(bits));
  }
  return page;
}

std::string InstanceTable::encode_page(const Page& page) {
  constexpr std::size_t max_offset_byte_count = 2;
  proto::InstancePage message;
  message.set_created_count(page.created_count);
  std::string bitmap((page.created_count + CHAR_BIT - 1) / CHAR_BIT, '\0');
  const bool is_sparse = max_offset_byte_count * page.existing_offsets.count() < bitmap.size();
  for (std::uint32_t offset = 0; offset < page.created_count; ++offset) {
    if (!page.existing_offsets[offset]) continue;
    if (is_sparse) message.add_existing_offsets(offset);
    char& byte = bitmap[offset / CHAR_BIT];
    byte = static_cast<char>(static_cast<std::uint8_t>(byte) | 1U << (offset % CHAR_BIT));
  }
  if (!is_sparse) message.set_existing_bitmap(std::move(bitmap));
  return message.SerializeAsString();
}

std::uint32_t InstanceTable::find_last_page(std::uint32_t template_id) {
  constexpr std::uint32_t page_count = max_copy_count / page_size;
  std::uint32_t index = template_id * page_count;
  while (index < (template_id + 1) * page_count && load_page(index).created_count == page_size)
    ++index;
  return index;
}

InstanceTable::Page& InstanceTable::load_page(std::uint32_t index) {
  const auto [entry, is_new] = pages_.try_emplace(index);
  if (!is_new) return entry->second;
  const std::string name = format_page_name(index);
  const proto::WorldField* field =
      transaction_ != nullptr ? find_world_field(*transaction_, name) : fields_->find_field(name);
  if (field != nullptr) entry->second = decode_page(field->value());
  return entry->second;
}

}  // namespace nimbara::game
