// The online characters of this shard, by channel.
#pragma once

#include "authority/apply/authority.h"

namespace nimbara::shard {

// It covers only live objects, so a leader builds it instead of loading it.
class OnlineIndex {
 public:
  explicit OnlineIndex(const Authority& authority);

  // Call it for every later record.
  void handle_applied(const ApplyResult& result);
  // `channel` is as IndexQuery.online_channel. Returns null if no online character is in it.
  [[nodiscard]] const PagedMap* find_keys(const std::string& channel) const;

 private:
  void refresh_object(ObjectId id);

  const ObjectStore& store_;
  HashMap<ObjectId, std::vector<std::string>> channels_;  // By online character.
  std::map<std::string, PagedMap> keys_;                  // By channel.
};

}  // namespace nimbara::shard
