#include "simulation/scripts/query_cache.h"

namespace nimbara::simulation {
namespace {

// More than one run's budget allows. Only reruns with ever new queries reach it.
constexpr std::size_t max_page_count = 64;
constexpr Duration max_time_age = 2s;

}  // namespace

const proto::IndexPage* QueryCache::find_page(const Key& key) const {
  const auto entry = pages_.find(key);
  return entry == pages_.end() ? nullptr : &entry->second;
}

void QueryCache::put_page(Key key, proto::IndexPage page) {
  if (pages_.size() == max_page_count) pages_.clear();
  pages_.emplace(std::move(key), std::move(page));
}

WallTime QueryCache::repeat_time(WallTime now) {
  if (next_time_index_ == 0 && !read_times_.empty() &&
      std::chrono::abs(now - read_times_.front()) > max_time_age) {
    read_times_.clear();
    kept_time_count_ = 0;
  }
  if (next_time_index_ == read_times_.size()) read_times_.push_back(now);
  return read_times_[next_time_index_++];
}

void QueryCache::rewind_times() {
  read_times_.resize(kept_time_count_);
  next_time_index_ = 0;
}

}  // namespace nimbara::simulation
