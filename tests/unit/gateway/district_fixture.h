// A city of three districts in a row, each with a FakeLog. The borders are at x = 0 and 4,000 m.
#pragma once

#include <array>

#include "tests/unit/gateway/gateway_fixture.h"

namespace nimbara {

class DistrictFixture : public GatewayFixture {
 protected:
  static constexpr std::size_t shard_count = 3;

  explicit DistrictFixture(std::uint64_t seed = 1);

  [[nodiscard]] FakeLog& get_shard(std::size_t shard) const {
    return *shard_hosts_.at(shard)->get_process<FakeLog>();
  }
  // Returns null while the object is in transit.
  [[nodiscard]] const Object* find_saved_object(ObjectId id) const;
  // Every object starts in shard 0. Moves it to `shard` at once.
  ObjectId place_object(ObjectId id, std::size_t shard);
  // Registers the account in the district of `pose`, and waits for the login.
  Player& log_in_at(const std::string& account, const Pose& pose, std::size_t shard);
  // From now on each step seals the groups that are outside their district.
  void start_handoffs(DurationRange import_delay);

  std::array<SimulatedHost*, shard_count> shard_hosts_{};
  std::size_t seal_count_ = 0;

 private:
  void seal_foreign_groups(std::size_t shard, DurationRange import_delay);
};

}  // namespace nimbara
