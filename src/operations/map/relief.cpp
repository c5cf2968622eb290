#include "operations/map/relief.h"

#include <algorithm>
#include <bit>

namespace nimbara {
namespace {

constexpr double max_side_pixel_count = 2'048;
constexpr double min_pixel_size = quanta_per_meter / 8.0;
constexpr double max_tested_pixel_count = 50'000'000;
constexpr float no_height = std::numeric_limits<float>::lowest();

double choose_pixel_size(std::span<const level::Triangle> triangles, const level::Bounds& bounds) {
  double box_area = 0;
  for (const level::Triangle& triangle : triangles) {
    level::Bounds box;
    box.include_triangle(triangle);
    box_area += (1.0 * box.max.x - box.min.x) * (1.0 * box.max.y - box.min.y);
  }
  return std::ceil(std::max({min_pixel_size, std::sqrt(box_area / max_tested_pixel_count),
                             (1.0 * bounds.max.x - bounds.min.x) / max_side_pixel_count,
                             (1.0 * bounds.max.y - bounds.min.y) / max_side_pixel_count}));
}

// The highest surface at the center of each pixel.
class HeightMap {
 public:
  HeightMap(const level::Bounds& bounds, double pixel_size)
      : bounds_(bounds),
        pixel_size_(pixel_size),
        width_(count_pixels(1.0 * bounds.max.x - bounds.min.x)),
        height_(count_pixels(1.0 * bounds.max.y - bounds.min.y)),
        heights_(static_cast<std::size_t>(width_) * height_, no_height) {}

  void add_triangle(const level::Triangle& triangle) {
    std::array<double, 3> x{};
    std::array<double, 3> y{};
    for (std::size_t index = 0; index < triangle.size(); ++index) {
      x[index] = (1.0 * triangle[index].x - bounds_.min.x) / pixel_size_ - 0.5;
      y[index] = (1.0 * bounds_.max.y - triangle[index].y) / pixel_size_ - 0.5;
    }
    const double area = (x[1] - x[0]) * (y[2] - y[0]) - (x[2] - x[0]) * (y[1] - y[0]);
    if (area == 0) return;
    const auto find_range = [](const std::array<double, 3>& values, int count) {
      return std::pair{std::max(0, static_cast<int>(std::ceil(std::ranges::min(values)))),
                       std::min(count - 1, static_cast<int>(std::floor(std::ranges::max(values))))};
    };
    const auto [first_column, last_column] = find_range(x, width_);
    const auto [first_row, last_row] = find_range(y, height_);
    constexpr double edge_margin = 1e-9;  // Keeps the pixels on an edge between two triangles.
    for (int row = first_row; row <= last_row; ++row) {
      for (int column = first_column; column <= last_column; ++column) {
        const double u = ((column - x[0]) * (y[2] - y[0]) - (x[2] - x[0]) * (row - y[0])) / area;
        const double v = ((x[1] - x[0]) * (row - y[0]) - (column - x[0]) * (y[1] - y[0])) / area;
        if (std::min({u, v, 1 - u - v}) < -edge_margin) continue;
        const double z = (1 - u - v) * triangle[0].z + u * triangle[1].z + v * triangle[2].z;
        float& height = heights_[get_index(column, row)];
        height = std::max(height, static_cast<float>(z));
      }
    }
  }

  // Higher surfaces are brighter, and the light comes from the north-west.
  [[nodiscard]] std::string encode_image() const {
    static_assert(std::endian::native == std::endian::little);
    const std::array<std::int32_t, 6> header{
        bounds_.min.x,
        static_cast<std::int32_t>(bounds_.max.y - height_ * pixel_size_),
        static_cast<std::int32_t>(bounds_.min.x + width_ * pixel_size_),
        bounds_.max.y,
        width_,
        height_};
    std::string bytes(reinterpret_cast<const char*>(header.data()), sizeof header);
    const double height_range = std::max(1.0, 1.0 * bounds_.max.z - bounds_.min.z);
    for (int row = 0; row < height_; ++row) {
      for (int column = 0; column < width_; ++column) {
        const double height = heights_[get_index(column, row)];
        const double neighbor = heights_[get_index(std::max(column - 1, 0), std::max(row - 1, 0))];
        const double slope = neighbor == no_height ? 0 : (height - neighbor) / pixel_size_;
        const double brightness =
            60 + 140 * std::sqrt(std::max(0.0, height - bounds_.min.z) / height_range) +
            55 * std::clamp(1.5 * slope, -1.0, 1.0);
        bytes.push_back(static_cast<char>(height == no_height ? 0 : static_cast<int>(brightness)));
      }
    }
    return bytes;
  }

 private:
  [[nodiscard]] int count_pixels(double length) const {
    return std::max(1, static_cast<int>(std::ceil(length / pixel_size_)));
  }
  [[nodiscard]] std::size_t get_index(int column, int row) const {
    return static_cast<std::size_t>(row) * width_ + column;
  }

  level::Bounds bounds_;
  double pixel_size_;  // In quanta.
  int width_;
  int height_;
  std::vector<float> heights_;
};

}  // namespace

std::string render_relief(std::span<const level::Triangle> triangles) {
  level::Bounds bounds;
  if (triangles.empty()) bounds.include_point({});
  for (const level::Triangle& triangle : triangles) bounds.include_triangle(triangle);
  HeightMap map(bounds, choose_pixel_size(triangles, bounds));
  for (const level::Triangle& triangle : triangles) map.add_triangle(triangle);
  return map.encode_image();
}

}  // namespace nimbara
