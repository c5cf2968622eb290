// Compares exports of a busy city with a ledger of its saved transactions, which knows nothing of
// shards, outboxes and loans.
#include <gmock/gmock.h>

#include "operations/export/sqlite_export.h"
#include "operations/history/database/sqlite.h"
#include "tests/simulator/fault_injector.h"
#include "tests/simulator/random_workload.h"
#include "tests/support/temporary_directory.h"

namespace nimbara {
namespace {

// The balance, the quantity and the holder, by id. An item in a message has that as its holder.
using Entries = std::map<std::uint64_t, std::tuple<std::int64_t, std::int64_t, std::uint64_t>>;

class Ledger {
 public:
  explicit Ledger(const SimulatedCity& city) {
    std::multimap<Instant, const proto::Record*> records;
    for (const ShardId shard : city.list_shards()) {
      for (const proto::DumpEntry& entry : city.get_log(shard).get_dump()) {
        if (entry.has_record() && entry.verdict() == proto::VERDICT_ACCEPTED)
          records.emplace(city.get_log(shard).get_save_time(LogIndex{entry.index()}),
                          &entry.record());
      }
    }
    for (const auto& [time, record] : records) {
      for (const proto::Object& object : record->create_world().objects()) add_object(object);
      for (const auto& transaction : record->session_record().batch().transactions()) {
        for (const proto::Operation& operation : transaction.operations())
          apply_operation(transaction.actor(), operation);
      }
    }
  }

  Entries objects;
  std::map<std::uint64_t, std::int64_t> message_balances;  // Only those above 0.

 private:
  void add_object(const proto::Object& object) {
    objects[object.id()] = {object.data().balance(), object.data().quantity(), object.holder()};
  }

  void add_amounts(std::uint64_t id, std::int64_t balance, std::int64_t quantity) {
    std::get<0>(objects.at(id)) += balance;
    std::get<1>(objects.at(id)) += quantity;
  }

  void apply_operation(std::uint64_t actor, const proto::Operation& operation) {
    if (operation.has_create()) add_object(operation.create().object());
    if (operation.has_delete_object()) objects.erase(operation.delete_object().object());
    if (const auto& mint = operation.mint(); operation.has_mint())
      add_amounts(mint.object(), mint.balance(), mint.quantity());
    if (const auto& move = operation.move_item(); operation.has_move_item())
      std::get<2>(objects.at(move.item())) = move.destination();
    if (const auto& transfer = operation.transfer(); operation.has_transfer()) {
      add_amounts(transfer.source(), -transfer.balance(), -transfer.quantity());
      add_amounts(transfer.destination(), transfer.balance(), transfer.quantity());
    }
    if (const auto& send = operation.send_message(); operation.has_send_message()) {
      add_amounts(send.sender(), -send.amount(), 0);
      if (send.amount() > 0) message_balances[send.id()] = send.amount();
      for (const std::uint64_t item : send.items()) std::get<2>(objects.at(item)) = send.id();
    }
    if (!operation.has_consume_message() || operation.consume_message().is_refused()) return;
    const std::uint64_t message = operation.consume_message().id();
    if (const auto balance = message_balances.extract(message))
      add_amounts(actor, balance.mapped(), 0);
    for (auto& [id, entry] : objects) {
      if (std::get<2>(entry) == message) std::get<2>(entry) = actor;
    }
  }
};

// Everything that is saved at one instant is a consistent cut. Returns false unless each shard has
// a running replica with all of it.
bool copy_saved_state(const SimulatedCity& city, history::CityState& state) {
  return std::ranges::all_of(city.list_shards(), [&](ShardId shard) {
    for (const SimulatedCity::Replica& replica : city.replicas) {
      if (replica.shard != shard || replica.find_process() == nullptr) continue;
      const Authority& authority = replica.find_process()->get_authority();
      if (authority.get_metadata().index != city.get_log(shard).get_last_index()) continue;
      state.get_shard(shard).authority = Authority(authority.take_snapshot().to_packed_proto());
      return true;
    }
    return false;
  });
}

// Returns how goods are in transit.
std::set<std::string> list_transit_forms(const history::CityState& state) {
  std::set<std::string> forms;
  if (!state.list_groups_in_transit().empty()) forms.insert("sealed group");
  std::size_t sealed_group_count = 0;
  for (const auto& shard : state.get_shards())
    sealed_group_count += shard.authority.get_metadata().transfers.sealed_groups.size();
  if (sealed_group_count > state.list_groups_in_transit().size()) forms.insert("unreleased group");
  state.visit_messages([&](const proto::Message& message) {
    if (message.has_loan()) forms.insert(message.is_returned() ? "returned loan" : "loan");
    if (!message.has_loan() && !message.items().empty()) forms.insert("item");
    if (message.amount() > 0) forms.insert("cash");
  });
  return forms;
}

void expect_export_of_ledger(const history::CityState& state, const Ledger& ledger) {
  const TemporaryDirectory directory;
  data_export::write_database(history::CitySnapshot(state), directory.get_path() / "city.sqlite");
  history::Database database(directory.get_path() / "city.sqlite", history::Database::Access::read);
  Entries objects;
  for (auto rows =
           database.prepare("SELECT id, balance, quantity, coalesce(holder, message) FROM objects");
       rows.step();)
    objects[rows.get_integer(0)] = {rows.get_integer(1), rows.get_integer(2), rows.get_integer(3)};
  std::map<std::uint64_t, std::int64_t> message_balances;
  for (auto rows = database.prepare("SELECT id, balance FROM messages WHERE balance > 0");
       rows.step();)
    message_balances[rows.get_integer(0)] = rows.get_integer(1);
  EXPECT_THAT(objects, testing::ContainerEq(ledger.objects));
  EXPECT_EQ(message_balances, ledger.message_balances);
}

TEST(ExportTest, EqualsLedgerOfFourShardsWithGoodsInTransit) {
  std::set<std::string> checked_forms;
  for (const std::uint64_t seed : {2, 5, 8, 11}) {
    const CrowdedWorld world(seed, 4);
    SimulatedCity city(seed, world.get_record(), {.node_count = 6});
    RandomWorkload workload(city, world);
    FaultInjector faults(city);
    city.cluster.run_for(3s);
    std::map<std::set<std::string>, int> export_counts;
    for (int step = 0; step < 500 && !HasFailure(); ++step) {
      if (step % 200 == 100) faults.inject_fault();
      city.cluster.run_for(17ms);
      history::CityState state;
      if (!copy_saved_state(city, state)) continue;
      const std::set<std::string> forms = list_transit_forms(state);
      if (++export_counts[forms] > 3) continue;
      SCOPED_TRACE(fmt::format("seed {}, step {}", seed, step));
      expect_export_of_ledger(state, Ledger(city));
      checked_forms.insert(forms.begin(), forms.end());
    }
  }
  EXPECT_THAT(checked_forms, testing::ElementsAre("cash", "item", "loan", "returned loan",
                                                  "sealed group", "unreleased group"));
}

}  // namespace
}  // namespace nimbara
