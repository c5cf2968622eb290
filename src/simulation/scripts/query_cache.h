// The answered queries and key lookups of one ScriptJob.
#pragma once

#include <map>
#include <string>

#include "core/time.h"
#include "protocol/index.pb.h"

namespace nimbara::simulation {

class QueryCache {
 public:
  using Key = std::pair<std::uint64_t, std::string>;  // RunPrefix::digest and the IndexQuery.

  void start_run();
  [[nodiscard]] const proto::IndexPage* use_page(const Key& key);
  void put_page(Key key, proto::IndexPage page, Instant now) {
    entries_[std::move(key)] = {std::move(page), now};
  }
  // Returns the latest time of put_page among the pages that this run has used.
  [[nodiscard]] Instant get_arrival_time() const { return arrival_time_; }
  // Erases the pages that this run has not used. Returns whether there were any.
  bool erase_unused_pages();

 private:
  struct Entry {
    proto::IndexPage page;
    Instant arrival_time;
    bool is_used = false;
  };

  std::map<Key, Entry> entries_;
  Instant arrival_time_ = Instant::min();
};

}  // namespace nimbara::simulation
