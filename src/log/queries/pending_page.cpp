#include "log/queries/pending_page.h"

#include <algorithm>

#include "core/check.h"
#include "index/query_pages.h"
#include "index/saved_fields.h"

namespace nimbara::shard {

PendingPage::PendingPage(proto::ShardPage page, const CreationNames& names)
    : page_(std::move(page)) {
  for (const proto::IndexEntry& entry : page_.page().entries()) {
    read_is_initialized(entry.object().data(), names) ? replay_.add_related_object(entry.object())
                                                      : replay_.add_object(entry.object(), names);
  }
}

bool PendingPage::has_status(CreationReplay::Status status) const {
  return std::ranges::any_of(page_.page().entries(), [&](const proto::IndexEntry& entry) {
    return replay_.get_status(ObjectId{entry.object().id()}) == status;
  });
}

bool PendingPage::is_waiting() const {
  return has_status(CreationReplay::Status::pending) &&
         !has_status(CreationReplay::Status::unknown);
}

std::optional<proto::ShardPage> PendingPage::finish_page(const proto::IndexQuery& query) && {
  if (has_status(CreationReplay::Status::unknown)) return std::nullopt;
  NIMBARA_CHECK(!has_status(CreationReplay::Status::pending),
                "a page of {} entries is finished before an on_create",
                page_.page().entries_size());
  std::vector<proto::IndexEntry> new_entries;
  for (const proto::IndexEntry& listed : page_.page().entries()) {
    if (auto entry = replay_.make_entry(query, ObjectId{listed.object().id()}))
      new_entries.push_back(std::move(*entry));
  }
  std::vector<const proto::IndexEntry*> entries;
  entries.reserve(new_entries.size());
  for (const proto::IndexEntry& entry : new_entries) entries.push_back(&entry);
  *page_.mutable_page() = merge_pages(query, std::array{&page_.page()}, std::move(entries));
  if (page_.page().has_more() && page_.page().entries().empty()) return std::nullopt;
  return std::move(page_);
}

}  // namespace nimbara::shard
