#include "level/accessor.h"

#include <algorithm>
#include <cstring>
#include <limits>
#include <ranges>

#include "level/limits.h"

namespace nimbara::level {

struct Accessor::ComponentType {
  std::size_t code;
  std::size_t byte_count;
  bool is_unsigned;
  double normalization_divisor;
  double (*read_value)(const char* data);
};

namespace {

template <typename Number>
constexpr Accessor::ComponentType make_component_type(std::size_t code) {
  return {code, sizeof(Number), std::is_unsigned_v<Number>,
          std::is_integral_v<Number> ? static_cast<double>(std::numeric_limits<Number>::max()) : 1,
          [](const char* data) -> double {
            Number value;
            std::memcpy(&value, data, sizeof value);
            return value;
          }};
}

constexpr std::array component_types{
    make_component_type<std::int8_t>(5120),   make_component_type<std::uint8_t>(5121),
    make_component_type<std::int16_t>(5122),  make_component_type<std::uint16_t>(5123),
    make_component_type<std::uint32_t>(5125), make_component_type<float>(5126)};

struct ElementType {
  std::string_view name;
  std::size_t component_count;
};

constexpr std::array<ElementType, 7> element_types{
    {{"SCALAR", 1}, {"VEC2", 2}, {"VEC3", 3}, {"VEC4", 4}, {"MAT2", 4}, {"MAT3", 9}, {"MAT4", 16}}};

const Accessor::ComponentType* read_component_type(const JsonElement& owner) {
  const std::size_t code = owner.get_member("componentType").get_integer();
  const auto* type = std::ranges::find(component_types, code, &Accessor::ComponentType::code);
  if (type == component_types.end())
    owner.throw_error(fmt::format("unknown componentType {}", code));
  return type;
}

std::string_view slice_bytes(std::string_view bytes, const JsonElement& owner,
                             std::size_t byte_count, std::string_view container_name) {
  const std::size_t offset = owner.get_integer("byteOffset", 0);
  if (offset > bytes.size() || byte_count > bytes.size() - offset) {
    owner.throw_error(fmt::format("{} bytes at offset {} exceed the {} bytes of the {}", byte_count,
                                  offset, bytes.size(), container_name));
  }
  return bytes.substr(offset, byte_count);
}

Accessor::BufferView slice_view(const JsonElement& owner,
                                std::span<const Accessor::BufferView> views,
                                std::size_t element_count, std::size_t element_byte_count) {
  const Accessor::BufferView& view = views[owner.get_member("bufferView").get_index(views.size())];
  const std::size_t stride = view.stride == 0 ? element_byte_count : view.stride;
  if (stride < element_byte_count) {
    owner.throw_error(fmt::format("byteStride {} is less than the {} bytes of an element", stride,
                                  element_byte_count));
  }
  const std::size_t byte_count =
      element_count == 0 ? 0 : (element_count - 1) * stride + element_byte_count;
  return {slice_bytes(view.bytes, owner, byte_count, "buffer view"), stride};
}

}  // namespace

std::string_view slice_buffer(std::string_view buffer, const JsonElement& view) {
  return slice_bytes(buffer, view, view.get_member("byteLength").get_integer(), "buffer");
}

Accessor::Accessor(const JsonElement& definition, std::span<const BufferView> views)
    : component_type_(read_component_type(definition)),
      element_count_(definition.get_member("count").get_integer()) {
  const std::string_view type_name = definition.get_member("type").get_string();
  const auto* type = std::ranges::find(element_types, type_name, &ElementType::name);
  if (type == element_types.end()) definition.throw_error("unknown type " + quote_text(type_name));
  type_ = type->name;
  component_count_ = type->component_count;
  if (const auto flag = definition.find_member("normalized")) {
    is_normalized_ = flag->get_boolean() && component_type_->normalization_divisor != 1;
  }
  if (definition.find_member("bufferView")) {
    values_ = slice_view(definition, views, element_count_, get_element_byte_count());
  }
  if (const auto sparse = definition.find_member("sparse")) read_sparse_definition(*sparse, views);
}

void Accessor::read_sparse_definition(const JsonElement& sparse,
                                      std::span<const BufferView> views) {
  const JsonElement indices = sparse.get_member("indices");
  sparse_count_ = sparse.get_member("count").get_integer();
  sparse_index_type_ = read_component_type(indices);
  if (!sparse_index_type_->is_unsigned) indices.throw_error("expected an unsigned componentType");
  sparse_indices_ = slice_view(indices, views, sparse_count_, sparse_index_type_->byte_count);
  sparse_values_ =
      slice_view(sparse.get_member("values"), views, sparse_count_, get_element_byte_count());
  std::size_t min_index = 0;
  for (std::size_t entry_index = 0; entry_index < sparse_count_; ++entry_index) {
    const std::size_t index = read_sparse_index(entry_index);
    if (index < min_index || index >= element_count_) {
      indices.throw_error(fmt::format("expected increasing indices below {}, found {} in entry {}",
                                      element_count_, index, entry_index));
    }
    min_index = index + 1;
  }
}

bool Accessor::has_unsigned_integers() const {
  return component_type_->is_unsigned && !is_normalized_;
}

std::size_t Accessor::get_element_byte_count() const {
  return component_count_ * component_type_->byte_count;
}

std::size_t Accessor::read_sparse_index(std::size_t entry_index) const {
  return static_cast<std::size_t>(
      sparse_index_type_->read_value(&sparse_indices_.bytes[entry_index * sparse_indices_.stride]));
}

const char* Accessor::find_element_data(std::size_t index) const {
  const auto entries = std::views::iota(0U, static_cast<unsigned>(sparse_count_));
  const auto entry = std::ranges::partition_point(
      entries, [&](unsigned entry_index) { return read_sparse_index(entry_index) < index; });
  if (entry != entries.end() && read_sparse_index(*entry) == index) {
    return &sparse_values_.bytes[*entry * sparse_values_.stride];
  }
  return values_.bytes.empty() ? nullptr : &values_.bytes[index * values_.stride];
}

Accessor::Element Accessor::read_element(std::size_t index) const {
  Element element{};
  const char* data = find_element_data(index);
  if (data == nullptr) return element;
  for (std::size_t axis = 0; axis < std::min(component_count_, element.size()); ++axis) {
    const double value = component_type_->read_value(data + axis * component_type_->byte_count);
    element[axis] =
        is_normalized_ ? std::max(value / component_type_->normalization_divisor, -1.0) : value;
  }
  return element;
}

AccessorTable::AccessorTable(const JsonElement& document, std::string_view binary) {
  std::vector<Accessor::BufferView> views(document.count_items("bufferViews"));
  for (std::size_t index = 0; index < views.size(); ++index) {
    const JsonElement view = document.get_item("bufferViews", index);
    views[index] = {slice_buffer(binary, view), view.get_integer("byteStride", 0)};
  }
  std::size_t sparse_count = 0;
  for (std::size_t index = 0; index < document.count_items("accessors"); ++index) {
    accessors_.emplace_back(document.get_item("accessors", index), views);
    sparse_count += accessors_.back().get_sparse_count();
    check_limit("the sparse element count", sparse_count, max_sparse_element_count);
  }
}

const Accessor& AccessorTable::get_accessor(const JsonElement& index) const {
  return accessors_[index.get_index(accessors_.size())];
}

const Accessor& AccessorTable::get_accessor(const JsonElement& index,
                                            std::string_view expected_type) const {
  const Accessor& accessor = get_accessor(index);
  if (accessor.get_type() != expected_type) {
    index.throw_error(fmt::format("expected an accessor of type {}, found {}", expected_type,
                                  accessor.get_type()));
  }
  return accessor;
}

}  // namespace nimbara::level
