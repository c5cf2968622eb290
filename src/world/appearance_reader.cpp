#include "world/appearance_reader.h"

#include "assets/client_directory.h"
#include "world/client_files.h"

namespace nimbara::world {
namespace {

using Entries = google::protobuf::RepeatedPtrField<proto::Appearance::Entry>;
using Use = assets::FileFormat::Use;

constexpr std::size_t max_model_name_byte_count = 256;  // Of an animation or a node.
constexpr int max_attachment_count = 16;
// Both ascend.
constexpr std::string_view clip_states[] = {"aim",           "crouch", "hands_up", "idle",
                                            "incapacitated", "open",   "run",      "walk"};
constexpr std::string_view sound_occasions[] = {"close", "damage", "loop", "move", "open", "use"};

std::string read_path(Section& section, std::string_view key, Use use) {
  const std::optional<std::string> text =
      section.read_text(key, assets::max_client_path_byte_count);
  if (!text) return "";
  const std::filesystem::path path = std::filesystem::path(*text).lexically_normal();
  const assets::FileFormat* format = assets::find_file_format(path.native());
  if (!is_in_client_directory(path)) {
    section.report(key, "expected a path that starts with client/ or features/NAME/client/");
  } else if (format == nullptr || format->use != use) {
    section.report(key, "expected one of the extensions " + assets::list_extensions(use));
  }
  return path;
}

void add_entry(Entries& entries, std::string_view key, const std::string& value) {
  proto::Appearance::Entry& entry = *entries.Add();
  entry.set_key(std::string(key));
  entry.set_value(value);
}

void read_attachments(Section& section, const proto::TypeDefinition& type, Entries& entries) {
  for (const auto& [key, node] : section.get_table()) {
    const auto field = std::ranges::find(type.fields(), key.str(), &proto::FieldDefinition::name);
    if (field == type.fields().end() || field->type() != proto::FieldDefinition::TYPE_TEXT ||
        field->visibility() != proto::FieldDefinition::VISIBILITY_PUBLIC) {
      section.report(key.str(), "expected the name of a public text field of this type");
    }
    if (const auto name = section.read_text(key.str(), max_model_name_byte_count))
      add_entry(entries, key.str(), *name);
  }
  if (entries.size() > max_attachment_count)
    section.report("", "a type has at most " + std::to_string(max_attachment_count));
}

}  // namespace

void read_appearance(Section& section, proto::TypeDefinition& type) {
  proto::Appearance appearance;
  appearance.set_model_path(read_path(section, "model", Use::model));
  appearance.set_icon_path(read_path(section, "icon", Use::image));
  section.visit_table("clips", [&](Section& clips) {
    for (const std::string_view state : clip_states) {
      if (const auto name = clips.read_text(state, max_model_name_byte_count))
        add_entry(*appearance.mutable_clips(), state, *name);
    }
  });
  section.visit_table("sounds", [&](Section& sounds) {
    for (const std::string_view occasion : sound_occasions) {
      if (const std::string path = read_path(sounds, occasion, Use::sound); !path.empty())
        add_entry(*appearance.mutable_sounds(), occasion, path);
    }
  });
  section.visit_table("attachments", [&](Section& attachments) {
    read_attachments(attachments, type, *appearance.mutable_attachments());
  });
  if (!appearance.clips().empty() || !appearance.attachments().empty())
    section.require_key("model");
  if (appearance.ByteSizeLong() > 0) *type.mutable_appearance() = std::move(appearance);
}

}  // namespace nimbara::world
