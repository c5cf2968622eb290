#include "index/index_set.h"

#include <algorithm>

#include "index/saved_fields.h"

namespace nimbara {
namespace {

constexpr int max_part_page_count = 256;

bool have_equal_fields(const proto::ObjectData& first, const proto::ObjectData& second) {
  return first.state_version() == second.state_version() &&
         first.server_state() == second.server_state() &&
         first.controller_state() == second.controller_state() &&
         first.public_state() == second.public_state();
}

}  // namespace

bool IndexSet::Index::is_ready() const {
  bool has_outdated_key = false;
  keys.visit_keys(outdated_key_prefix, make_prefix_end(outdated_key_prefix),
                  /*is_descending=*/false, [&](const std::string& /*key*/) {
                    has_outdated_key = true;
                    return false;
                  });
  return is_complete && !has_outdated_key;
}

const IndexSet::Index* IndexSet::find_index(const proto::IndexSchema& schema) const {
  const auto entry = indexes_.find(schema.SerializeAsString());
  return entry == indexes_.end() ? nullptr : &entry->second;
}

bool IndexSet::is_complete() const {
  return std::ranges::all_of(indexes_, [](const auto& entry) { return entry.second.is_complete; });
}

std::size_t IndexSet::get_byte_count() const {
  std::size_t byte_count = 0;
  for (const auto& [encoding, index] : indexes_) byte_count += index.keys.get_byte_count();
  return byte_count;
}

void IndexSet::install_definition(const proto::WorldDefinition& definition) {
  IndexMap former_indexes = std::exchange(indexes_, {});
  proto::Content content;
  if (!content.ParseFromString(definition.content())) return;
  for (const proto::TypeDefinition& type : content.types()) {
    for (const proto::IndexDefinition& declared : type.indexes()) {
      proto::IndexSchema schema = make_index_schema(type, declared);
      std::string encoding = schema.SerializeAsString();
      if (auto former = former_indexes.extract(encoding)) {
        indexes_.insert(std::move(former));
      } else {
        indexes_.emplace(std::move(encoding), Index{.schema = std::move(schema)});
      }
    }
  }
}

void IndexSet::update_keys(const Object* before, const Object* after) {
  if (indexes_.empty()) return;
  if (before != nullptr && !is_indexable(*before)) before = nullptr;
  if (after != nullptr && !is_indexable(*after)) after = nullptr;
  if (before == nullptr && after == nullptr) return;
  if (before != nullptr && after != nullptr && have_equal_fields(*before->data, *after->data))
    return;
  const std::string_view type_name = read_type_name(*(after != nullptr ? after : before)->data);
  for (auto& [encoding, index] : indexes_) {
    if (index.schema.type_name() != type_name) continue;
    const auto old_key = before != nullptr ? make_index_key(index.schema, *before) : std::nullopt;
    const auto new_key = after != nullptr ? make_index_key(index.schema, *after) : std::nullopt;
    if (old_key == new_key) continue;
    if (old_key) index.keys.erase_entry(*old_key);
    if (new_key) index.keys.put_entry(*new_key);
  }
}

void IndexSet::mark_complete() {
  for (auto& [encoding, index] : indexes_) index.is_complete = true;
}

void IndexSet::load_parts(const google::protobuf::RepeatedPtrField<proto::IndexPart>& parts) {
  for (const proto::IndexPart& part : parts) {
    const auto entry = indexes_.find(part.schema());
    if (entry == indexes_.end()) continue;
    entry->second.is_complete = part.is_complete();
    for (const std::string& page : part.pages()) entry->second.keys.append_page(page);
  }
}

void IndexSet::visit_parts(const std::function<void(proto::IndexPart)>& visitor) const {
  for (const auto& [encoding, index] : indexes_) {
    proto::IndexPart header;
    header.set_schema(encoding);
    header.set_is_complete(index.is_complete);
    proto::IndexPart part = header;
    index.keys.visit_pages([&](const MapPage& page) {
      if (part.pages_size() == max_part_page_count) visitor(std::exchange(part, header));
      part.add_pages(page.encode_page());
    });
    visitor(std::move(part));
  }
}

}  // namespace nimbara
