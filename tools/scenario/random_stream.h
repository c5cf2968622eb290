// Seeded random numbers for generated worlds and bots.
#pragma once

#include <algorithm>
#include <cstdint>
#include <random>
#include <string_view>
#include <vector>

#include "tools/scenario/scenario.h"

namespace nimbara::bench {

class RandomStream {
 public:
  // Streams that differ in `seed`, `name` or `index` are independent.
  RandomStream(std::uint64_t seed, std::string_view name, std::uint64_t index = 0);

  [[nodiscard]] std::uint64_t draw_bits() { return engine_(); }
  [[nodiscard]] double draw_uniform(Range range);
  [[nodiscard]] bool draw_boolean(double probability) { return draw_uniform({0, 1}) < probability; }
  // Returns a value in [0, count); `count` must be positive.
  [[nodiscard]] std::size_t draw_index(std::size_t count);
  // Returns the interval in seconds to the next event of a Poisson process; infinite at rate 0.
  [[nodiscard]] double draw_interval(double rate_hz);
  // Returns an index into `weights`, of which at least one must be positive.
  [[nodiscard]] std::size_t draw_weighted_index(const std::vector<double>& weights);
  // Returns a rank in [0, count), where rank r has the weight 1 / (r + 1)^exponent. It takes
  // expected constant time.
  [[nodiscard]] std::size_t draw_zipf_rank(std::size_t count, double exponent);

  template <typename Element>
  void shuffle_elements(std::vector<Element>& elements) {
    std::ranges::shuffle(elements, engine_);
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace nimbara::bench
