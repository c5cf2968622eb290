// The subcommand "level", which checks a glTF file.
#include <fmt/format.h>

#include <iostream>

#include "cli/options.h"
#include "level/importer.h"
#include "net/files.h"

namespace nimbara::cli {
namespace {

struct LevelArguments {
  std::filesystem::path file;
  std::filesystem::path output_file;  // Empty: the command writes no file.
};

std::string format_position(Vector3 position) {
  return fmt::format("[{:.3f}, {:.3f}, {:.3f}]", to_meters(position.x), to_meters(position.y),
                     to_meters(position.z));
}

template <typename Value>
void print_row(std::string_view label, const Value& value) {
  std::cout << fmt::format("{:<21}{}\n", label, value);
}

void run_level(const LevelArguments& arguments) {
  const auto [level, geometry, warnings] =
      level::import_level_file(arguments.file, level::find_root_directory(arguments.file));
  for (const std::string& warning : warnings) std::cerr << "warning: " << warning << '\n';
  if (!arguments.output_file.empty()) {
    net::write_new_file(arguments.output_file, level.get_bytes(), 0644);
  }
  print_row("Hash", level::format_hash(level.get_hash()));
  print_row("Packed bytes", level.get_bytes().size());
  print_row("Bounds (m)",
            format_position(geometry.bounds.min) + " to " + format_position(geometry.bounds.max));
  print_row("Visual triangles", geometry.visual_triangle_count);
  print_row("Collision triangles", geometry.collision_triangles.size());
}

}  // namespace

void add_level_command(CLI::App& app) {
  auto [parser, arguments] = add_command<LevelArguments>(
      app, "level", "Check a glTF file, and print its hash, bounds and triangle counts", run_level);
  parser.add_option("file", arguments.file, "A .glb or .gltf file")->required();
  parser.add_option("--output", arguments.output_file, "Write the packed level to a new .glb file");
}

}  // namespace nimbara::cli
