// Seals, messages and a deletion while imports and releases are lost, repeated and reordered.
#include <random>

#include "tests/support/city_inventory.h"
#include "tests/unit/authority/transfer_fixture.h"
#include "tests/unit/raft/planted_bug_scope.h"

namespace nimbara {
namespace {

class RandomTransfers : private TestCity {
 public:
  // The steps before `activation_step` run under rules version 2.
  RandomTransfers(std::uint64_t seed, int activation_step)
      : random_(seed), activation_step_(activation_step) {}

  // Returns the first violation, or an empty string.
  std::string run_steps(int step_count) {
    load_with_rules_version_2();
    CityInventory expected = count_inventory();
    for (int step = 0; step < step_count && violation_.empty(); ++step) {
      if (step == activation_step_) activate_newest_rules();
      if (step >= step_count * 2 / 3) delete_root(expected);
      take_step();
      if (count_inventory() != expected) violation_ = fmt::format("step {} changed a total", step);
    }
    drain_outboxes();
    for (std::uint64_t root = 1; root <= 4; ++root)
      check_routes(root, expected.copy_counts.contains(root));
    for (TestShard& shard : shards) {
      const proto::ShardState& state = shard.get_state();
      if (!state.sealed_groups().empty() || !state.forwarded_messages().empty()) {
        return "an outbox does not drain";
      }
    }
    return count_inventory() == expected ? violation_ : "the final totals differ";
  }

 private:
  struct Packet {
    std::uint32_t destination = 0;
    proto::Record record;
  };

  std::uint32_t draw(std::size_t count) { return static_cast<std::uint32_t>(random_() % count); }

  CityInventory count_inventory() {
    const std::array states{shards[0].get_state(), shards[1].get_state(), shards[2].get_state()};
    return CityInventory(states);
  }

  void expect_accepted(const ApplyResult& result) {
    if (result.verdict != proto::VERDICT_ACCEPTED) violation_ = result.rejection_detail;
  }

  // Does nothing while root 2 is in transit or holds an item, and after its deletion.
  void delete_root(CityInventory& expected) {
    for (TestShard& shard : shards) {
      if (shard.find_object(2) == nullptr || !shard.get_store().get_held_ids(ObjectId{2}).empty() ||
          expected.copy_counts.erase(2) == 0)
        continue;
      expected.balance -= shard.find_object(2)->data->balance();
      expect_accepted(shard.apply_operation("delete_object { object: 2 }"));
    }
  }

  void check_routes(std::uint64_t root, bool is_expected) {
    for (std::uint32_t start = 0; start < shards.size(); ++start) {
      std::optional shard{ShardId{start}};
      for (std::size_t count = 0; shard && count < shards.size(); ++count) {
        shard = shards[to_number(*shard)].authority.locate_object(ObjectId{root}).shard;
      }
      if (is_expected ? !shard || shards[to_number(*shard)].find_object(root) == nullptr
                      : shard.has_value()) {
        violation_ = fmt::format("shard {} has a wrong route to root {}", start, root);
      }
      const Tombstone* tombstone =
          shards[start].authority.get_metadata().transfers.tombstones.find(ObjectId{root});
      if (!is_expected && tombstone != nullptr &&
          (activation_step_ == 0 || tombstone->is_removable)) {
        violation_ = fmt::format("shard {} keeps a tombstone of the deleted root {}", start, root);
      }
    }
  }

  void take_step() {
    const std::uint32_t index = draw(3);
    const std::uint32_t other = (index + 1 + draw(2)) % 3;
    TestShard& shard = shards[index];
    const std::uint64_t root = 1 + draw(4);
    const std::uint32_t choice = draw(20);
    if (choice < 5) {
      if (shard.find_object(root) != nullptr) expect_accepted(shard.seal_group(root, other));
    } else if (choice < 7) {
      if (shard.find_object(root) != nullptr) send_possessions(shard, root);
    } else if (choice < 9) {
      consume_message(shard);
    } else if (choice < 13) {
      packets_.push_back({other, shard.make_import(other)});
    } else if (choice < 19) {
      if (!packets_.empty()) deliver_packet(draw(packets_.size()));
    } else {
      const std::string before = shard.get_state().SerializeAsString();
      shard.authority = Authority(shard.get_state());
      if (shard.get_state().SerializeAsString() != before) violation_ = "a checkpoint differs";
    }
  }

  // Targets above 5 do not exist.
  void send_possessions(TestShard& shard, std::uint64_t sender) {
    const Object* item = shard.find_object(11);
    const bool has_item = item != nullptr && item->holder == ObjectId{sender};
    expect_accepted(shard.send_message(
        sender, 1 + draw(4) + (draw(8) == 0 ? 5 : 0),
        fmt::format("amount: {} {}", shard.find_object(sender)->data->balance() / 2,
                    has_item ? "items: 11" : "")));
  }

  void consume_message(TestShard& shard) {
    const auto& messages = shard.get_store().get_messages();
    const auto entry = std::ranges::find_if(messages, [&](const auto& pending) {
      return shard.find_object(pending.second->target()) != nullptr;
    });
    if (entry == messages.end()) return;
    const proto::Message message = *entry->second;
    expect_accepted(
        shard.apply_operation(fmt::format("consume_message {{ id: {} is_refused: {} }}",
                                          message.id(), !message.is_returned() && draw(4) == 0)));
  }

  void deliver_packet(std::size_t index) {
    const Packet packet = packets_[index];
    if (draw(3) != 0) packets_.erase(packets_.begin() + static_cast<std::ptrdiff_t>(index));
    if (draw(5) == 0) return;
    TestShard& shard = shards[packet.destination];
    expect_accepted(shard.apply_record(packet.record));
    if (packet.record.has_import_entries()) {
      packets_.push_back(
          {packet.record.import_entries().source_shard(), shard.make_release(packet.record)});
    }
  }

  std::mt19937_64 random_;
  int activation_step_;
  std::vector<Packet> packets_;
  std::string violation_;
};

constexpr std::uint64_t seed_count = 20;
constexpr int step_count = 500;

TEST(RandomTransferTest, ConservesEveryObjectAndAllMoneyAtEveryCut) {
  for (std::uint64_t seed = 1; seed <= seed_count; ++seed) {
    for (const int activation_step : {0, step_count * 3 / 5}) {
      EXPECT_EQ(RandomTransfers(seed, activation_step).run_steps(step_count), "")
          << "seed " << seed << ", activation_step " << activation_step;
    }
  }
}

TEST(RandomTransferTest, DetectsThePlantedBugs) {
  if (!can_plant_bugs) GTEST_SKIP() << "needs NIMBARA_PLANTED_BUGS";
  for (const char* bug : {"forgotten_tombstone", "release_ignores_epoch"}) {
    const raft::PlantedBugScope scope(bug);
    std::uint64_t seed = 1;
    while (seed <= seed_count && RandomTransfers(seed, 0).run_steps(step_count).empty()) ++seed;
    EXPECT_LE(seed, seed_count) << bug;
  }
}

}  // namespace
}  // namespace nimbara
