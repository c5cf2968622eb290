#include "level/tile_validator.h"

#include <recastnavigation/DetourNavMesh.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <span>
#include <utility>

#include "level/limits.h"
#include "level/recast_support.h"

namespace nimbara::level {
namespace {

using DetailTriangle = std::array<std::uint8_t, 4>;  // Three vertex indexes, and the edges' flags.

void require_valid(bool is_valid, std::string_view part_name) {
  if (!is_valid) throw std::runtime_error(fmt::format("a navmesh tile has invalid {}", part_name));
}

template <typename Element>
std::span<Element> take_array(std::span<char>& bytes, int count) {
  static_assert(sizeof(Element) % 4 == 0, "Detour aligns each array to 4 bytes");
  require_valid(count >= 0 && std::cmp_less_equal(count, bytes.size() / sizeof(Element)), "counts");
  const std::span elements(reinterpret_cast<Element*>(bytes.data()), count);
  bytes = bytes.subspan(elements.size_bytes());
  return elements;
}

// Returns false for NaN.
bool is_valid_coordinate(float value) { return std::abs(value) <= 2 * max_navmesh_side_m; }

void validate_header(const dtMeshHeader& header) {
  if (header.magic != DT_NAVMESH_MAGIC || header.version != DT_NAVMESH_VERSION) {
    throw std::runtime_error(
        fmt::format("a navmesh tile is not in version {} of Detour's format", DT_NAVMESH_VERSION));
  }
  require_valid(header.maxLinkCount > 0 && header.detailMeshCount == header.polyCount &&
                    header.offMeshConCount == 0,
                "counts");
  require_valid(std::ranges::all_of(header.bmin, is_valid_coordinate) &&
                    std::ranges::all_of(header.bmax, is_valid_coordinate) &&
                    is_valid_coordinate(header.x) && is_valid_coordinate(header.y) &&
                    is_valid_coordinate(header.bvQuantFactor),
                "bounds");
}

void validate_polygon(const dtPoly& polygon, const dtMeshHeader& header) {
  require_valid(polygon.vertCount >= 3 && polygon.vertCount <= DT_VERTS_PER_POLYGON &&
                    polygon.getType() == DT_POLYTYPE_GROUND,
                "polygons");
  for (int index = 0; index < polygon.vertCount; ++index) {
    require_valid(
        polygon.verts[index] < header.vertCount &&
            (polygon.neis[index] >= DT_EXT_LINK || polygon.neis[index] <= header.polyCount),
        "polygons");
  }
}

}  // namespace

void validate_tile(std::string& tile) {
  std::span<char> bytes = tile;
  const dtMeshHeader& header = take_array<dtMeshHeader>(bytes, 1).front();
  validate_header(header);
  const auto vertices = take_array<RecastPoint>(bytes, header.vertCount);
  const auto polygons = take_array<dtPoly>(bytes, header.polyCount);
  take_array<dtLink>(bytes, header.maxLinkCount);
  const auto details = take_array<dtPolyDetail>(bytes, header.detailMeshCount);
  const auto detail_vertices = take_array<RecastPoint>(bytes, header.detailVertCount);
  const auto detail_triangles = take_array<DetailTriangle>(bytes, header.detailTriCount);
  const auto nodes = take_array<dtBVNode>(bytes, header.bvNodeCount);
  require_valid(bytes.empty(), "counts");
  for (const std::span<RecastPoint> points : {vertices, detail_vertices}) {
    for (const RecastPoint& point : points)
      require_valid(std::ranges::all_of(point, is_valid_coordinate), "vertices");
  }
  for (const dtBVNode& node : nodes)
    require_valid(node.i < header.polyCount && node.i >= -header.bvNodeCount, "bounding volumes");
  for (std::size_t index = 0; index < polygons.size(); ++index) {
    dtPoly& polygon = polygons[index];
    const dtPolyDetail& detail = details[index];
    validate_polygon(polygon, header);
    require_valid(std::size_t{detail.vertBase} + detail.vertCount <= detail_vertices.size() &&
                      std::size_t{detail.triBase} + detail.triCount <= detail_triangles.size(),
                  "detail meshes");
    bool has_outline = false;
    for (const DetailTriangle& triangle :
         detail_triangles.subspan(detail.triBase, detail.triCount)) {
      for (int corner = 0; corner < 3; ++corner) {
        require_valid(triangle[corner] < polygon.vertCount + detail.vertCount, "detail meshes");
        has_outline |=
            (dtGetDetailTriEdgeFlags(triangle[3], corner) & DT_DETAIL_EDGE_BOUNDARY) != 0;
      }
    }
    if (!has_outline) polygon.flags = 0;
  }
}

}  // namespace nimbara::level
