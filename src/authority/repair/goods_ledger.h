// Compares the money and the units of a repaired city with those that its surviving records have
// minted and not burnt. They differ if lost records have changed a holder before it left its shard,
// because the repair keeps that copy, and the earlier state of the other party.
#pragma once

#include <map>
#include <span>

#include "authority/repair/former_roots.h"
#include "core/containers.h"
#include "protocol/record.pb.h"

namespace nimbara {

class GoodsLedger {
 public:
  enum class Source : std::uint8_t {
    surviving,     // In a state before the repair, or sent and not imported.
    lost_sending,  // Imported and not sent, so it cancels an earlier copy.
    repaired,
  };

  // Omits the outboxes.
  void add_states(std::span<const proto::ShardState> states, Source source);
  void add_entry(const proto::SealedGroup& group, Source source);
  void add_entry(const proto::ForwardedMessage& forwarded, Source source);
  // Call it last, with the repaired `states`. It withholds merged stacks from the recovery
  // accounts, sends missing goods there, and describes that and any surplus in `repairs`.
  void reconcile_goods(std::span<proto::ShardState> states, FormerRoots& former_roots,
                       std::vector<std::string>& repairs) &&;

 private:
  __extension__ using Amount = __int128;

  struct Tally {
    int expected_copy_count = 0;
    int repaired_copy_count = 0;
    Amount unit_surplus = 0;
    std::string type_name;  // Only that of an object with units.
  };

  void add_object(const proto::Object& object, Source source);
  void add_message(const proto::Message& message, Source source);
  void add_money(Amount amount, Source source);
  // Returns the units that lost records have added to the existing stack `id`.
  [[nodiscard]] Amount get_unit_change(std::uint64_t id) const;
  void withhold_merged_units(std::span<proto::ShardState> states,
                             std::vector<std::string>& repairs);
  void recover_missing_goods(proto::ShardState& state, FormerRoots& former_roots,
                             std::vector<std::string>& repairs);

  Amount money_surplus_ = 0;
  std::map<std::string, Amount> unit_surpluses_;  // By type.
  HashMap<std::uint64_t, Tally> tallies_;
  std::map<std::uint64_t, proto::Object> sent_stacks_;  // Those of the lost sendings, by id.
};

}  // namespace nimbara
