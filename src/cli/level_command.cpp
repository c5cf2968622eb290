// The subcommands "level", which checks a glTF file, and "generate-level".
#include <fmt/format.h>

#include <iostream>

#include "cli/options.h"
#include "level/demo_level.h"
#include "level/importer.h"
#include "level/limits.h"
#include "level/path_finder.h"
#include "net/files.h"

namespace nimbara::cli {
namespace {

struct LevelArguments {
  std::filesystem::path file;
  std::filesystem::path output_file;  // Empty: the command writes no file.
  bool bakes_navmesh = false;
  std::vector<double> start;  // Both are empty, or x, y and z in metres.
  std::vector<double> destination;
};

struct GenerateArguments {
  std::filesystem::path file;
  int blocks_per_side = 1;
};

std::string format_position(Vector3 position) {
  return fmt::format("[{:.3f}, {:.3f}, {:.3f}]", to_meters(position.x), to_meters(position.y),
                     to_meters(position.z));
}

template <typename Value>
void print_row(std::string_view label, const Value& value) {
  std::cout << fmt::format("{:<21}{}\n", label, value) << std::flush;
}

Vector3 convert_position(const std::vector<double>& meters) {
  return {to_quanta(meters.at(0)), to_quanta(meters.at(1)), to_quanta(meters.at(2))};
}

void print_navigation(const level::LevelGeometry& geometry, const LevelArguments& arguments) {
  level::Navmesh navmesh =
      level::bake_navmesh(geometry.collision_triangles, get_default_thread_count());
  print_row("Navmesh tiles", navmesh.tiles.size());
  print_row("Navmesh polygons", navmesh.polygon_count);
  if (arguments.start.empty()) return;
  level::PathFinder finder(std::move(navmesh),
                           std::make_shared<level::CollisionMesh>(geometry.collision_triangles));
  const level::PathResult path =
      finder.find_path(convert_position(arguments.start), convert_position(arguments.destination));
  if (path.status != level::PathStatus::found) {
    throw std::runtime_error(std::string(level::describe_path_status(path.status)));
  }
  for (const Vector3& corner : path.corners) print_row("Path corner (m)", format_position(corner));
}

// CLI::Range accepts NaN.
std::string check_coordinate(const std::string& text) {
  if (std::abs(std::strtod(text.c_str(), nullptr)) <= level::max_coordinate_m) return "";
  return fmt::format("expected -{0} to {0} m, found {1}", level::max_coordinate_m, text);
}

CLI::Option* add_position_option(CLI::App& parser, const std::string& name,
                                 std::vector<double>& meters, const std::string& description) {
  return add_list_option(parser, name, meters, description + ": x, y and z in metres")
      ->expected(3)
      ->check(check_coordinate);
}

void run_level(const LevelArguments& arguments) {
  const auto [level, geometry] =
      level::import_level_file(arguments.file, level::find_root_directory(arguments.file));
  if (!arguments.output_file.empty()) {
    net::write_new_file(arguments.output_file, level.get_bytes(), 0644);
  }
  print_row("Hash", assets::format_hash(level.get_hash()));
  print_row("Packed bytes", level.get_bytes().size());
  print_row("Bounds (m)",
            format_position(geometry.bounds.min) + " to " + format_position(geometry.bounds.max));
  print_row("Visual triangles", geometry.visual_triangle_count);
  print_row("Collision triangles", geometry.collision_triangles.size());
  if (arguments.bakes_navmesh || !arguments.start.empty()) print_navigation(geometry, arguments);
}

void run_generate(const GenerateArguments& arguments) {
  net::write_new_file(arguments.file, level::generate_demo_level(arguments.blocks_per_side), 0644);
  std::cout << fmt::format("Wrote {0}, which covers bounds_m = [0, 0, {1}, {1}].\n",
                           arguments.file.string(),
                           arguments.blocks_per_side * level::demo_block_side_m);
}

void add_generate_command(CLI::App& app) {
  auto [parser, arguments] = add_command<GenerateArguments>(
      app, "generate-level", "Write a demo level with a hill, a bridge and a car park",
      run_generate);
  add_path_option(parser, "file", arguments.file, "A new .glb file")->required();
  add_number_option(parser, "--blocks-per-side", arguments.blocks_per_side, 1,
                    level::max_demo_blocks_per_side,
                    "A block is 256 m wide, and has about 9,000 triangles");
}

}  // namespace

void add_level_command(CLI::App& app) {
  auto [parser, arguments] = add_command<LevelArguments>(
      app, "level", "Check a glTF file, and print its hash, bounds and triangle counts", run_level);
  parser.add_option("file", arguments.file, "A .glb or .gltf file")->required();
  add_path_option(parser, "--output", arguments.output_file,
                  "Write the packed level to a new .glb file");
  parser.add_flag("--navmesh", arguments.bakes_navmesh, "Bake a navmesh, and print its size");
  auto* start =
      add_position_option(parser, "--from", arguments.start, "The start of a path to print");
  auto* destination = add_position_option(parser, "--to", arguments.destination, "Its destination");
  start->needs(destination);
  destination->needs(start);
  add_generate_command(app);
}

}  // namespace nimbara::cli
