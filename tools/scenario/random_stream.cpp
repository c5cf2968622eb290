#include "tools/scenario/random_stream.h"

#include <cmath>
#include <limits>

namespace nimbara::bench {

RandomStream::RandomStream(std::uint64_t seed, std::string_view name, std::uint64_t index) {
  std::vector<std::uint64_t> words{seed, seed >> 32U, index, index >> 32U};
  for (const char character : name) words.push_back(static_cast<unsigned char>(character));
  std::seed_seq sequence(words.begin(), words.end());
  engine_.seed(sequence);
}

double RandomStream::draw_uniform(Range range) {
  return std::uniform_real_distribution<double>(range.min, range.max)(engine_);
}

std::size_t RandomStream::draw_index(std::size_t count) {
  return std::uniform_int_distribution<std::size_t>(0, count - 1)(engine_);
}

double RandomStream::draw_interval(double rate_hz) {
  if (rate_hz <= 0) return std::numeric_limits<double>::infinity();
  return std::exponential_distribution<double>(rate_hz)(engine_);
}

std::size_t RandomStream::draw_weighted_index(const std::vector<double>& weights) {
  return std::discrete_distribution<std::size_t>(weights.begin(), weights.end())(engine_);
}

// Rejection sampling under an envelope that is 1 on [0, 1] and x^-exponent on [1, count]: over
// (r, r + 1] it is never below the weight of rank r.
std::size_t RandomStream::draw_zipf_rank(std::size_t count, double exponent) {
  const double power = 1 - exponent;
  const bool is_logarithmic = std::abs(power) < 1e-9;
  const double log_count = std::log(static_cast<double>(count));
  const double tail_area = is_logarithmic ? log_count : std::expm1(power * log_count) / power;
  while (true) {
    const double area = draw_uniform({-1, tail_area});
    if (area <= 0) return 0;
    const double x = std::exp(is_logarithmic ? area : std::log1p(power * area) / power);
    const double number = std::min(std::ceil(x), static_cast<double>(count));
    if (draw_boolean(std::pow(x / number, exponent))) return static_cast<std::size_t>(number) - 1;
  }
}

}  // namespace nimbara::bench
