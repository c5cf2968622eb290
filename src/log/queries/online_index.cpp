#include "log/queries/online_index.h"

namespace nimbara::shard {

OnlineIndex::OnlineIndex(const Authority& authority) : store_(authority.get_store()) {
  for (const ObjectId id : authority.get_live_objects().get_online_players()) refresh_object(id);
}

void OnlineIndex::handle_applied(const ApplyResult& result) {
  for (const ApplyResult::Change& change : result.changes) {
    if (!change.is_movement_only) refresh_object(change.id);
  }
}

const PagedMap* OnlineIndex::find_keys(const std::string& channel) const {
  const auto entry = keys_.find(channel);
  return entry == keys_.end() ? nullptr : &entry->second;
}

void OnlineIndex::refresh_object(ObjectId id) {
  std::vector<std::string> channels;
  if (const ObjectIndex index = store_.find_index(id); index != absent_object_index)
    channels = list_online_channels(store_.get_element(index));
  if (const auto former = channels_.find(id); former != channels_.end()) {
    if (former->second == channels) return;
    for (const std::string& channel : former->second) {
      keys_.at(channel).erase_entry(make_online_key(id));
      if (keys_.at(channel).get_entry_count() == 0) keys_.erase(channel);
    }
    channels_.erase(former);
  }
  for (const std::string& channel : channels) {
    keys_.try_emplace(channel, IndexSet::Index::max_page_byte_count)
        .first->second.put_entry(make_online_key(id));
  }
  if (!channels.empty()) channels_.emplace(id, std::move(channels));
}

}  // namespace nimbara::shard
