// Reads one shard's part of a query's answer from the applied state.
#pragma once

#include "log/queries/key_lookup.h"
#include "log/queries/online_index.h"
#include "log/queries/transit_table.h"

namespace nimbara::shard {

class ShardReader {
 public:
  ShardReader(const Authority& authority, UnsentCheck is_unsent)
      : authority_(authority), is_unsent_(std::move(is_unsent)) {}

  void handle_applied(const ApplyResult& result, Instant now);
  [[nodiscard]] proto::ShardPage read_page(const proto::IndexQuery& query, Instant now);

 private:
  [[nodiscard]] proto::IndexPage read_entries(const proto::IndexQuery& query,
                                              const PagedMap& keys) const;
  // Adds the roots of the pending loans to reply.page, or to reply.loan_entries.
  void merge_loans(const proto::IndexQuery& query, proto::ShardPage& reply) const;

  const Authority& authority_;
  UnsentCheck is_unsent_;
  // Each starts with the first query that needs it, so a world without queries pays nothing.
  std::optional<TransitTable> transit_;
  std::optional<OnlineIndex> online_;
};

}  // namespace nimbara::shard
