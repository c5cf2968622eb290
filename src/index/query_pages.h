// Builds the page of a query from the entries of one shard or of several.
#pragma once

#include <map>
#include <set>
#include <span>

#include "index/index_key.h"

namespace nimbara {

[[nodiscard]] proto::IndexEntry make_index_entry(const proto::IndexQuery& query, std::string key,
                                                 const Object& object);

// Returns no value unless `copy`, a root of a loan, may be in the page of an online query.
[[nodiscard]] std::optional<proto::IndexEntry> make_loan_entry(const proto::IndexQuery& query,
                                                               const Object& copy);

// Returns whether a search could tell the two states of an object apart. Either may be absent.
[[nodiscard]] bool has_visible_change(const Object* before, const Object* after);

// Returns the entries of IndexQuery.changed_loans for the loan in `message`. A key is the id of the
// message and that of the root. An object has only what a search filters by, and no layer if it is
// deleted.
[[nodiscard]] std::vector<proto::IndexEntry> make_loan_change_entries(
    const proto::Message& message);
[[nodiscard]] MessageId read_key_loan(std::string_view key);

// Returns whether `page` has every entry of its source up to `key`, in the order of the query.
[[nodiscard]] bool covers_key(const proto::IndexQuery& query, const proto::IndexPage& page,
                              const std::string& key);

// Limits a page to max_entry_count, and ends it once it has max_query_page_byte_count.
class PageBuilder {
 public:
  explicit PageBuilder(const proto::IndexQuery& query) : query_(query) {}

  // Call it for each entry in the order of the query. Returns false if the page is full.
  bool add_entry(const std::function<proto::IndexEntry()>& make_entry);
  [[nodiscard]] proto::IndexPage take_page() { return std::move(page_); }

 private:
  const proto::IndexQuery& query_;
  proto::IndexPage page_;
  std::size_t byte_count_ = 0;
};

// Returns a page of the first `entries` that each of `pages` covers. An object with
// several entries keeps its first.
[[nodiscard]] proto::IndexPage merge_pages(const proto::IndexQuery& query,
                                           std::span<const proto::IndexPage* const> pages,
                                           std::vector<const proto::IndexEntry*> entries);

// In all three, `pages` are by shard. Returns false if an object may have left one shard before
// that was read, and have reached another only after that was read. `earlier_indexes` has, by
// shard, a log index that was applied before any of the reads began.
[[nodiscard]] bool covers_all_transfers(std::span<const proto::ShardPage> pages,
                                        std::span<const std::uint64_t> earlier_indexes);
[[nodiscard]] proto::IndexPage merge_shard_pages(const proto::IndexQuery& query,
                                                 std::span<const proto::ShardPage> pages);
// Returns the objects that no shard has, and whose on_create the query awaits.
[[nodiscard]] std::set<ObjectId> collect_uninitialized_transits(
    std::span<const proto::ShardPage> pages);

// Returns whether a page of online characters has one that awaits its migration or its on_create.
[[nodiscard]] bool has_unready_character(const proto::IndexQuery& query,
                                         const proto::IndexPage& page);
// Returns whether a ready page lacks the import of another's transit entry.
[[nodiscard]] bool has_pending_transit(std::span<const proto::ShardPage> pages);
// Returns, by destination, the uninitialized objects in transit that are in the query's range.
[[nodiscard]] std::map<std::uint32_t, std::vector<ObjectId>> collect_arriving_objects(
    const proto::IndexQuery& query, std::span<const proto::ShardPage> pages);
// Returns the size of `page` if it exceeds query.max_reply_byte_count, and otherwise 0.
[[nodiscard]] std::uint32_t measure_oversized_page(const proto::IndexQuery& query,
                                                   const proto::IndexPage& page);

}  // namespace nimbara
