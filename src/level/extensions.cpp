#include "level/extensions.h"

#include <nlohmann/json.hpp>
#include <set>

namespace nimbara::level {
namespace {

bool is_supported_extension(std::string_view name) {
  return name == level_extension || name == instancing_extension ||
         name == "KHR_mesh_quantization" || name == "KHR_lights_punctual" ||
         name == "KHR_texture_transform" || name == webp_extension ||
         name.starts_with("KHR_materials_");
}

// Returns the names of the extensions that remain in `value`. parse_json bounds the recursion.
std::set<std::string> filter_extensions(nlohmann::json& value) {
  std::set<std::string> names;
  if (!value.is_structured()) return names;
  if (const auto member = value.find("extensions"); member != value.end() && member->is_object()) {
    auto& extensions = member->get_ref<nlohmann::json::object_t&>();
    std::erase_if(extensions,
                  [](const auto& entry) { return !is_supported_extension(entry.first); });
    for (const auto& entry : extensions) names.insert(entry.first);
    if (extensions.empty()) value.erase(member);
  }
  for (auto child = value.begin(); child != value.end(); ++child) {
    if (value.is_array() || child.key() != "extras") names.merge(filter_extensions(*child));
  }
  return names;
}

}  // namespace

void check_compatibility(const JsonElement& document) {
  const JsonElement asset = document.get_member("asset");
  const auto check_version = [](const JsonElement& version, bool is_supported) {
    if (is_supported) return;
    version.throw_error("glTF " + quote_text(version.get_string()) +
                        " is unsupported; expected 2.0");
  };
  const JsonElement version = asset.get_member("version");
  check_version(version, version.get_string().starts_with("2."));
  if (const auto min_version = asset.find_member("minVersion")) {
    check_version(*min_version, min_version->get_string() == "2.0");
  }
  for (std::size_t index = 0; index < document.count_items("extensionsRequired"); ++index) {
    const std::string& name = document.get_item("extensionsRequired", index).get_string();
    if (is_supported_extension(name)) continue;
    document.throw_error("the required extension " + quote_text(name) + " is unsupported" +
                         (name.ends_with("_compression") ? "; export without compression" : ""));
  }
  if (const auto extension = document.find_extension(level_extension)) {
    const std::size_t format_version = extension->get_member("version").get_integer();
    if (format_version == level_format_version) return;
    extension->throw_error("level format " + std::to_string(format_version) + " is unsupported");
  }
}

void remove_unsupported_extensions(nlohmann::json& document) {
  std::set<std::string> used_names = filter_extensions(document);
  // KHR_mesh_quantization has no object in the document, and is always required.
  const auto required_names = document.value("extensionsRequired", std::set<std::string>{});
  used_names.insert(required_names.begin(), required_names.end());
  document["extensionsUsed"] = used_names;
  document["extensionsRequired"] = required_names;
}

}  // namespace nimbara::level
