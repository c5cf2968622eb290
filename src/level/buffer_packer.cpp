#include "level/buffer_packer.h"

#include "level/accessor.h"
#include "level/glb_container.h"
#include "level/limits.h"
#include "level/uri.h"

namespace nimbara::level {
namespace {

const char* get_mime_type(const JsonElement& image, std::string_view bytes) {
  if (bytes.starts_with("\x89PNG\r\n\x1A\n")) return "image/png";
  if (bytes.starts_with("\xFF\xD8\xFF")) return "image/jpeg";
  if (bytes.size() >= 12 && bytes.starts_with("RIFF") && bytes.substr(8, 4) == "WEBP")
    return "image/webp";
  image.throw_error("the data is not PNG, JPEG or WebP");
}

}  // namespace

std::size_t BufferPacker::add_buffer_view(const JsonElement& source_index) {
  const auto [entry, is_new] = view_indices_.try_emplace(source_index.get_integer());
  if (!is_new) return entry->second;
  const JsonElement view = document_.get_item("bufferViews", source_index);
  nlohmann::json packed_view;
  for (const char* key : {"byteStride", "target"}) {
    if (const auto member = view.find_member(key)) packed_view[key] = member->get_integer();
  }
  entry->second = append_view(slice_buffer(load_buffer(view.get_member("buffer")), view),
                              std::move(packed_view));
  return entry->second;
}

std::size_t BufferPacker::add_image(const JsonElement& source_index) {
  const auto [entry, is_new] = image_indices_.try_emplace(source_index.get_integer());
  if (!is_new) return entry->second;
  const JsonElement image = document_.get_item("images", source_index);
  std::size_t view_index = 0;
  if (const auto uri = image.find_member("uri")) {
    view_index = append_view(load_uri(*uri), {});
  } else {
    view_index = add_buffer_view(image.get_member("bufferView"));
  }
  entry->second = images_.size();
  const char* mime_type = get_mime_type(image, parts_[view_index]);
  images_.push_back({{"bufferView", view_index}, {"mimeType", mime_type}});
  return entry->second;
}

nlohmann::json BufferPacker::take_properties() {
  nlohmann::json properties;
  properties["buffers"][0]["byteLength"] = byte_count_;
  properties["bufferViews"] = std::move(views_);
  properties["images"] = std::move(images_);
  return properties;
}

std::string_view BufferPacker::load_uri(const JsonElement& uri) {
  if (auto bytes = decode_data_uri(uri)) return decoded_uris_.emplace_back(std::move(*bytes));
  const auto [entry, is_new] = files_.try_emplace(decode_relative_uri(uri));
  if (!is_new) return entry->second;
  try {
    std::optional<std::string> bytes = read_resource_(entry->first);
    if (!bytes) throw std::runtime_error("the file does not exist");
    entry->second = std::move(*bytes);
  } catch (const std::runtime_error& error) {
    uri.throw_error(fmt::format("{}: {}", quote_text(entry->first), error.what()));
  }
  return entry->second;
}

std::string_view BufferPacker::load_buffer(const JsonElement& source_index) {
  const auto [entry, is_new] = buffers_.try_emplace(source_index.get_integer());
  if (!is_new) return entry->second;
  const JsonElement buffer = document_.get_item("buffers", source_index);
  const bool is_embedded = entry->first == 0 && !glb_binary_.empty() && !buffer.find_member("uri");
  const std::string_view bytes = is_embedded ? glb_binary_ : load_uri(buffer.get_member("uri"));
  const std::size_t byte_count = buffer.get_member("byteLength").get_integer();
  if (byte_count > bytes.size()) {
    buffer.throw_error(
        fmt::format("byteLength is {}, but the data has {} bytes", byte_count, bytes.size()));
  }
  entry->second = bytes.substr(0, byte_count);
  return entry->second;
}

std::size_t BufferPacker::append_view(std::string_view bytes, nlohmann::json view) {
  view["buffer"] = 0;
  view["byteOffset"] = byte_count_;
  view["byteLength"] = bytes.size();
  views_.push_back(std::move(view));
  parts_.push_back(bytes);
  byte_count_ += align_byte_count(bytes.size());
  return views_.size() - 1;
}

}  // namespace nimbara::level
