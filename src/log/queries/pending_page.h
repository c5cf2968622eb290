// A shard's page that lists objects whose on_create has yet to run.
//
// Omitting them would show half of the transactions that have created them, and a later read could
// find further ones. So the page stays as it was read, and gets the operations of those calls.
#pragma once

#include "log/queries/creation_replay.h"

namespace nimbara::shard {

class PendingPage {
 public:
  PendingPage(proto::ShardPage page, const CreationNames& names);

  // Call it for each later accepted record, with the state after it.
  void apply_record(const proto::Record& record, const ObjectStore& store) {
    replay_.apply_record(record, store);
  }
  [[nodiscard]] bool is_waiting() const;
  // Returns no value if the page must be read again. It may have been read with a higher
  // max_entry_count than that of `query`.
  [[nodiscard]] std::optional<proto::ShardPage> finish_page(const proto::IndexQuery& query) &&;

 private:
  [[nodiscard]] bool has_status(CreationReplay::Status status) const;

  proto::ShardPage page_;
  CreationReplay replay_;
};

}  // namespace nimbara::shard
