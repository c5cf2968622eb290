#include "operations/history/service/opening_totals.h"

#include "operations/history/follower/city_snapshot.h"

namespace nimbara::history {

// The sums are unsigned, because they may overflow where their difference does not.
std::optional<Entry> compute_opening_totals(Database& database, const CityState& city) {
  if (database.query_integer("SELECT count(*) FROM gaps") != 0) return std::nullopt;
  std::uint64_t balance = 0;
  std::uint64_t quantity = 0;
  const CitySnapshot snapshot(city);
  snapshot.visit_objects([&](const Object& object, const CitySnapshot::Location&) {
    balance += static_cast<std::uint64_t>(object.data->balance());
    quantity += static_cast<std::uint64_t>(object.data->quantity());
  });
  for (const proto::Message& message : snapshot.get_messages())
    balance += static_cast<std::uint64_t>(message.amount());
  Statement rows = database.prepare(
      "SELECT iif(name = 'transfer.delete', -1, 1), balance, quantity FROM entries WHERE "
      "is_transfer "
      "AND name IN ('transfer.create', 'transfer.mint', 'transfer.delete')");
  while (rows.step()) {
    balance -= rows.get_integer<std::uint64_t>(0) * rows.get_integer<std::uint64_t>(1);
    quantity -= rows.get_integer<std::uint64_t>(0) * rows.get_integer<std::uint64_t>(2);
  }
  if (balance == 0 && quantity == 0) return std::nullopt;
  return Entry{.ordinal = -1,
               .is_transfer = true,
               .name = "transfer.mint",
               .action = "opening_totals",
               .balance = static_cast<std::int64_t>(balance),
               .quantity = static_cast<std::int64_t>(quantity)};
}

}  // namespace nimbara::history
