// Random access to glTF accessors: packed, interleaved, quantized or sparse.
#pragma once

#include <array>
#include <span>

#include "level/json_element.h"

namespace nimbara::level {

// Returns the range of `buffer` that the buffer view `view` covers, or throws std::runtime_error.
[[nodiscard]] std::string_view slice_buffer(std::string_view buffer, const JsonElement& view);

class Accessor {
 public:
  using Element = std::array<double, 4>;
  struct BufferView {
    std::string_view bytes;
    std::size_t stride = 0;  // 0: the elements are contiguous.
  };

  // Throws std::runtime_error unless every element is inside its buffer view.
  Accessor(const JsonElement& definition, std::span<const BufferView> views);

  [[nodiscard]] std::size_t get_element_count() const { return element_count_; }
  [[nodiscard]] std::size_t get_sparse_count() const { return sparse_count_; }
  [[nodiscard]] std::string_view get_type() const { return type_; }  // Such as "VEC3".
  [[nodiscard]] bool has_unsigned_integers() const;
  // Requires `index` < get_element_count(). The components that the type lacks are 0.
  [[nodiscard]] Element read_element(std::size_t index) const;

  struct ComponentType;

 private:
  void read_sparse_definition(const JsonElement& sparse, std::span<const BufferView> views);
  [[nodiscard]] std::size_t get_element_byte_count() const;
  [[nodiscard]] std::size_t read_sparse_index(std::size_t entry_index) const;
  [[nodiscard]] const char* find_element_data(std::size_t index) const;

  std::string_view type_;
  const ComponentType* component_type_;
  std::size_t component_count_ = 0;
  std::size_t element_count_;
  bool is_normalized_ = false;
  BufferView values_;  // Empty: every element without a sparse entry is 0.
  std::size_t sparse_count_ = 0;
  const ComponentType* sparse_index_type_ = nullptr;
  BufferView sparse_indices_;
  BufferView sparse_values_;
};

// The validated accessors of a document with the single buffer `binary`, which must outlive them.
class AccessorTable {
 public:
  AccessorTable(const JsonElement& document, std::string_view binary);

  // Both throw std::runtime_error for an invalid `index`.
  [[nodiscard]] const Accessor& get_accessor(const JsonElement& index) const;
  [[nodiscard]] const Accessor& get_accessor(const JsonElement& index,
                                             std::string_view expected_type) const;

 private:
  std::vector<Accessor> accessors_;
};

}  // namespace nimbara::level
