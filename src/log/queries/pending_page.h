// A shard's page that lists objects whose on_create has yet to run.
//
// Omitting them would show half of the transactions that have created them, and a later read could
// find further ones. So the page stays as it was read, and each such entry gets the operations on
// its object up to the end of its on_create.
#pragma once

#include <map>
#include <optional>

#include "objects/object_store.h"
#include "protocol/index.pb.h"

namespace nimbara::shard {

class PendingPage {
 public:
  explicit PendingPage(proto::ShardPage page);

  // Call it for each later accepted record, with the state after it.
  void apply_record(const proto::Record& record, const ObjectStore& store);
  [[nodiscard]] bool is_waiting() const { return !pending_objects_.empty() && !has_lost_object_; }
  // Returns no value if the page must be read again. It may have been read with a higher
  // max_entry_count than that of `query`.
  [[nodiscard]] std::optional<proto::ShardPage> finish_page(const proto::IndexQuery& query) &&;

 private:
  void apply_operation(const proto::Operation& operation);
  void add_balance(std::uint64_t id, std::int64_t amount);

  proto::ShardPage page_;
  std::map<ObjectId, proto::Object> pending_objects_;
  std::vector<proto::Object> initialized_objects_;
  bool has_lost_object_ = false;  // One has left the shard before its on_create.
};

}  // namespace nimbara::shard
