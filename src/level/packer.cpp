#include "level/packer.h"

#include "level/buffer_packer.h"
#include "level/collision_names.h"
#include "level/extensions.h"
#include "level/glb_container.h"

namespace nimbara::level {
namespace {

using Json = nlohmann::json;

// Each function reads a value through JsonElement before it writes it, which checks the types.

// Stores the roles, so that a change of the naming conventions cannot change a packed level.
void record_mesh_roles(Json& json, std::span<const std::string_view> binary_parts) {
  const JsonElement document(json);
  const std::vector<SceneNode> nodes = list_scene_nodes(document);
  const std::vector<MeshRole> roles = assign_mesh_roles(document, nodes, binary_parts);
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    Json& node = json["nodes"][nodes[index].node_index];
    const JsonElement& definition = nodes[index].definition;
    if (definition.find_extension(level_extension)) node["extensions"].erase(level_extension);
    const std::optional<JsonElement> mesh = definition.find_member("mesh");
    if (!mesh || roles[index] == MeshRole::visual_only) continue;
    node["extensions"][level_extension]["collisionMesh"] =
        mesh->get_index(document.count_items("meshes"));
    if (roles[index] == MeshRole::collision_only) node.erase("mesh");
  }
  json["extensions"][level_extension]["version"] = level_format_version;
}

void pack_accessors(Json& json, BufferPacker& packer) {
  const JsonElement document(json);
  for (std::size_t index = 0; index < document.count_items("accessors"); ++index) {
    const JsonElement accessor = document.get_item("accessors", index);
    Json& packed_accessor = json["accessors"][index];
    if (const auto view = accessor.find_member("bufferView")) {
      packed_accessor["bufferView"] = packer.add_buffer_view(*view);
    }
    const std::optional<JsonElement> sparse = accessor.find_member("sparse");
    if (!sparse) continue;
    for (const char* key : {"indices", "values"}) {
      packed_accessor["sparse"][key]["bufferView"] =
          packer.add_buffer_view(sparse->get_member(key).get_member("bufferView"));
    }
  }
}

// Returns whether the texture or extension `owner`, whose value is `value`, has an image.
bool pack_image(const JsonElement& owner, Json& value, BufferPacker& packer) {
  const std::optional<JsonElement> source = owner.find_member("source");
  if (source) value["source"] = packer.add_image(*source);
  return source.has_value();
}

// Returns whether each texture has an image.
std::vector<bool> pack_textures(Json& json, BufferPacker& packer) {
  const JsonElement document(json);
  std::vector<bool> has_image(document.count_items("textures"));
  for (std::size_t index = 0; index < has_image.size(); ++index) {
    const JsonElement texture = document.get_item("textures", index);
    Json& value = json["textures"][index];
    has_image[index] = pack_image(texture, value, packer);
    const std::optional<JsonElement> webp = texture.find_extension(webp_extension);
    if (!webp) continue;
    if (pack_image(*webp, value["extensions"][webp_extension], packer)) {
      has_image[index] = true;
    } else {
      value["extensions"].erase(webp_extension);
    }
  }
  return has_image;
}

// `value` is `material` or an object inside it. Every texture reference is named "...Texture".
void remove_empty_textures(const JsonElement& material, Json& value,
                           const std::vector<bool>& has_image) {
  for (auto member = value.begin(); member != value.end();) {
    if (member.key().ends_with("Texture")) {
      std::size_t index = 0;
      try {
        index = JsonElement(*member, member.key()).get_member("index").get_index(has_image.size());
      } catch (const std::runtime_error& error) {
        material.throw_error(error.what());
      }
      member = has_image[index] ? std::next(member) : value.erase(member);
      continue;
    }
    if (member->is_object() && member.key() != "extras") {
      remove_empty_textures(material, *member, has_image);
    }
    ++member;
  }
}

void pack_materials(Json& json, BufferPacker& packer) {
  const JsonElement document(json);
  const std::vector<bool> has_image = pack_textures(json, packer);
  for (std::size_t index = 0; index < document.count_items("materials"); ++index) {
    const JsonElement material = document.get_item("materials", index);
    if (!material.get_value().is_object()) material.throw_error("expected an object");
    remove_empty_textures(material, json["materials"][index], has_image);
  }
}

void normalize_metadata(Json& json) {
  json["scenes"] = Json::array({get_default_scene(JsonElement(json)).get_value()});
  json["scene"] = 0;
  json["asset"]["version"] = "2.0";
  json["asset"].erase("generator");
  remove_unsupported_extensions(json);
  // glTF forbids empty arrays.
  std::erase_if(json.get_ref<Json::object_t&>(),
                [](const auto& entry) { return entry.second.is_array() && entry.second.empty(); });
}

}  // namespace

std::string pack_gltf(LevelSource source) {
  const GlbContents contents =
      has_glb_magic(source.bytes) ? decode_glb(source.bytes) : GlbContents{source.bytes};
  Json json = parse_json(contents.json);
  const JsonElement document(json);
  check_compatibility(document);
  BufferPacker packer(document, contents.binary, std::move(source.read_resource));
  pack_accessors(json, packer);
  pack_materials(json, packer);
  Json properties = packer.take_properties();
  for (const auto& property : properties.items()) json[property.key()].swap(property.value());
  if (!document.find_extension(level_extension)) record_mesh_roles(json, packer.get_binary_parts());
  normalize_metadata(json);
  return encode_glb(json.dump(), packer.get_binary_parts());
}

}  // namespace nimbara::level
