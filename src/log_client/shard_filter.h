// Rejects a replica of another shard, to which a former member's address may have passed.
#pragma once

#include <optional>
#include <set>
#include <string>

#include "core/ids.h"

namespace nimbara {

namespace proto {
class LeaderStatus;
}  // namespace proto

class ShardFilter {
 public:
  // Without expected_shard, the first shard that a replica reports becomes the expected one.
  explicit ShardFilter(std::optional<ShardId> expected_shard) : expected_shard_(expected_shard) {}

  // Returns false if `status` names another shard. Warns once per `address`.
  [[nodiscard]] bool accept_status(const std::string& address, const proto::LeaderStatus& status);
  [[nodiscard]] bool has_rejected(const std::string& address) const {
    return rejected_addresses_.contains(address);
  }

 private:
  std::optional<ShardId> expected_shard_;
  std::set<std::string> rejected_addresses_;
};

}  // namespace nimbara
