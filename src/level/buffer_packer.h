// Collects a document's buffer views and images into one buffer, in the order of their first use.
// The result does not depend on how the source distributes them over files and buffers.
#pragma once

#include <deque>
#include <map>
#include <nlohmann/json.hpp>

#include "level/json_element.h"
#include "level/source_files.h"

namespace nimbara::level {

class BufferPacker {
 public:
  // The document and `glb_binary` must outlive the packer.
  BufferPacker(JsonElement document, std::string_view glb_binary, ResourceReader read_resource)
      : document_(std::move(document)),
        glb_binary_(glb_binary),
        read_resource_(std::move(read_resource)) {}

  // Both return the packed index for `source_index`.
  [[nodiscard]] std::size_t add_buffer_view(const JsonElement& source_index);
  [[nodiscard]] std::size_t add_image(const JsonElement& source_index);

  // Returns the properties "buffers", "bufferViews" and "images" of the packed document.
  [[nodiscard]] nlohmann::json take_properties();
  [[nodiscard]] const std::vector<std::string_view>& get_binary_parts() const { return parts_; }

 private:
  [[nodiscard]] std::string_view load_uri(const JsonElement& uri);
  [[nodiscard]] std::string_view load_buffer(const JsonElement& source_index);
  [[nodiscard]] std::size_t append_view(std::string_view bytes, nlohmann::json view);

  JsonElement document_;
  std::string_view glb_binary_;
  ResourceReader read_resource_;
  std::deque<std::string> decoded_uris_;
  std::map<std::string, std::string> files_;
  // The keys of these three are indices in the source document.
  std::map<std::size_t, std::string_view> buffers_;
  std::map<std::size_t, std::size_t> view_indices_;
  std::map<std::size_t, std::size_t> image_indices_;

  nlohmann::json::array_t views_;
  nlohmann::json::array_t images_;
  std::vector<std::string_view> parts_;  // One per element of views_.
  std::size_t byte_count_ = 0;
};

}  // namespace nimbara::level
