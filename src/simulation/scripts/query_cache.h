// The answered queries of one ScriptJob.
#pragma once

#include <map>
#include <vector>

#include "core/time.h"
#include "protocol/index.pb.h"

namespace nimbara::simulation {

class QueryCache {
 public:
  // Transaction.handler and the serialized IndexQuery. A root's background handlers share a job,
  // and none may get a page that was read before it began.
  using Key = std::pair<std::string, std::string>;

  [[nodiscard]] const proto::IndexPage* find_page(const Key& key) const;
  void put_page(Key key, proto::IndexPage page);

  // A query may depend on the time, and a rerun must repeat it. So a rerun gets the same times as
  // the previous run, up to its last query, unless they are over 2 s old. Otherwise returns `now`.
  [[nodiscard]] WallTime repeat_time(WallTime now);
  void keep_read_times() { kept_time_count_ = read_times_.size(); }
  // Call it after each run.
  void rewind_times();

 private:
  std::map<Key, proto::IndexPage> pages_;
  std::vector<WallTime> read_times_;
  std::size_t kept_time_count_ = 0;
  std::size_t next_time_index_ = 0;
};

}  // namespace nimbara::simulation
