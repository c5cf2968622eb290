#include "log/queries/pending_page.h"

#include <algorithm>

#include "index/query_pages.h"
#include "index/saved_fields.h"

namespace nimbara::shard {
namespace {

void apply_update(const proto::Operation::Update& update, proto::Object& object) {
  proto::ObjectData& data = *object.mutable_data();
  if (update.has_pose()) *object.mutable_pose() = update.pose();
  if (update.has_state_version()) data.set_state_version(update.state_version());
  if (update.has_public_state()) data.set_public_state(update.public_state());
  if (update.has_controller_state()) data.set_controller_state(update.controller_state());
  if (update.has_server_state()) data.set_server_state(update.server_state());
}

}  // namespace

PendingPage::PendingPage(proto::ShardPage page) : page_(std::move(page)) {
  for (const proto::IndexEntry& entry : page_.page().entries()) {
    if (!read_is_initialized(entry.object().data()))
      pending_objects_[ObjectId{entry.object().id()}] = entry.object();
  }
}

void PendingPage::apply_record(const proto::Record& record, const ObjectStore& store) {
  if (!is_waiting()) return;
  for (const proto::Transaction& transaction : record.session_record().batch().transactions()) {
    for (const proto::Operation& operation : transaction.operations()) apply_operation(operation);
    const auto actor = pending_objects_.find(ObjectId{transaction.actor()});
    if (actor != pending_objects_.end() && read_is_initialized(actor->second.data()))
      initialized_objects_.push_back(std::move(pending_objects_.extract(actor).mapped()));
  }
  has_lost_object_ = std::ranges::any_of(
      pending_objects_, [&](const auto& entry) { return !store.contains(entry.first); });
}

void PendingPage::apply_operation(const proto::Operation& operation) {
  if (operation.has_delete_object()) {
    pending_objects_.erase(ObjectId{operation.delete_object().object()});
  } else if (operation.has_update()) {
    const auto entry = pending_objects_.find(ObjectId{operation.update().object()});
    if (entry != pending_objects_.end()) apply_update(operation.update(), entry->second);
  } else if (operation.has_transfer()) {
    add_balance(operation.transfer().source(), -operation.transfer().balance());
    add_balance(operation.transfer().destination(), operation.transfer().balance());
  } else if (operation.has_mint()) {
    add_balance(operation.mint().object(), operation.mint().balance());
  }
}

void PendingPage::add_balance(std::uint64_t id, std::int64_t amount) {
  const auto entry = pending_objects_.find(ObjectId{id});
  if (entry == pending_objects_.end()) return;
  proto::ObjectData& data = *entry->second.mutable_data();
  data.set_balance(data.balance() + amount);
}

std::optional<proto::ShardPage> PendingPage::finish_page(const proto::IndexQuery& query) && {
  if (!pending_objects_.empty()) return std::nullopt;
  std::vector<proto::IndexEntry> new_entries;
  for (const proto::Object& copy : initialized_objects_) {
    const Object object = from_proto(copy);
    std::optional<std::string> key = make_query_key(query, object);
    if (key && is_in_range(query, *key))
      new_entries.push_back(make_index_entry(query, std::move(*key), object));
  }
  std::vector<const proto::IndexEntry*> entries;
  for (const proto::IndexEntry& entry : page_.page().entries()) {
    if (read_is_initialized(entry.object().data())) entries.push_back(&entry);
  }
  for (const proto::IndexEntry& entry : new_entries) entries.push_back(&entry);
  *page_.mutable_page() = merge_pages(query, std::array{&page_.page()}, std::move(entries));
  if (page_.page().has_more() && page_.page().entries().empty()) return std::nullopt;
  return std::move(page_);
}

}  // namespace nimbara::shard
