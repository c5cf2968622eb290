// The answered queries and key lookups of one ScriptJob.
#pragma once

#include <map>
#include <string>

#include "protocol/index.pb.h"

namespace nimbara::simulation {

class QueryCache {
 public:
  using Key = std::pair<std::uint64_t, std::string>;  // RunPrefix::digest and the IndexQuery.

  void start_run();
  [[nodiscard]] const proto::IndexPage* use_page(const Key& key);
  void put_page(Key key, proto::IndexPage page) { entries_[std::move(key)] = {std::move(page)}; }
  // Erases the pages that this run has not used. Returns whether there were any.
  bool erase_unused_pages();

 private:
  struct Entry {
    proto::IndexPage page;
    bool is_used = false;
  };

  std::map<Key, Entry> entries_;
};

}  // namespace nimbara::simulation
