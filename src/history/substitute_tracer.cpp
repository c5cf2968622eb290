#include "history/substitute_tracer.h"

#include <algorithm>
#include <ranges>

#include "history/entry_rows.h"
#include "history/origin_tracer.h"
#include "protocol/accounts.h"

namespace nimbara::history {
namespace {

constexpr std::size_t max_repaid_holder_count = 32;

class SubstituteTracer {
 public:
  SubstituteTracer(Database& database, const Entry& transfer, ObjectId owner,
                   const std::function<ObjectId(ObjectId)>& find_root,
                   const DigestLookup& find_digest)
      : tracer_(database),
        transfer_(transfer),
        owner_(owner),
        find_root_(find_root),
        find_digest_(find_digest) {
    for (const Entry& entry : tracer_.list_returns(transfer, owner)) {
      if (const auto repaid = tracer_.resolve_mark(find_repaid_transfer(entry), entry)) {
        replaced_counts_[{repaid->recipient, repaid->sequence}] += get_unit_count(entry);
      }
    }
  }

  // Reduces source.count by the `units` that have substitutes, and appends those to `substitutes`.
  // Units without a stack have reached the owner.
  void replace_units(UnitSource& source, const Ranges& units,
                     std::vector<UnitSource>& substitutes) {
    const ObjectId holder = source.stack == ObjectId{} ? owner_ : find_root_(source.stack);
    if (holder == owner_) return replace_own_units(source, substitutes);
    const Party party = KeyLookup(tracer_.get_database()).make_party(holder);
    if (!party.key.starts_with(account_key_prefix) || !load_ledger(holder) ||
        ledgers_[holder].settlements.empty()) {
      return;
    }
    DebtLedger::Counts arrival_counts;
    OriginTracer origin_tracer(tracer_);
    origin_tracer.add_units(source.stack, units, max_index, 0);
    origin_tracer.trace_origins(transfer_.sequence,
                                [&](const Entry& arrival, OriginTracer::Label, std::int64_t count) {
                                  arrival_counts[arrival.sequence] += count;
                                  return std::nullopt;
                                });
    // In the order of DebtLedger::undo_repayment.
    for (DebtLedger::Settlement& settlement : ledgers_[holder].settlements | std::views::reverse) {
      std::int64_t& arrival_count = arrival_counts[settlement.repayment];
      std::int64_t count = std::min(arrival_count, settlement.count);
      if (count == 0 || settlement.has_lost_units) continue;
      if (settlement.loss != 0) {
        count = take_substitutes({holder, settlement.loss}, count, substitutes);
        source.count -= count;
      }
      arrival_count -= count;
      settlement.count -= count;
    }
  }

 private:
  using Loss = std::pair<ObjectId, std::uint64_t>;  // The owner and the sequence.
  struct Ledger {
    DebtLedger debts;
    std::vector<DebtLedger::Settlement> settlements;  // Without the units that are assigned.
  };

  // Returns false past max_repaid_holder_count.
  [[nodiscard]] bool load_ledger(ObjectId holder) {
    if (ledgers_.contains(holder)) return true;
    if (ledgers_.size() == max_repaid_holder_count) return false;
    Ledger& ledger = ledgers_[holder];
    Database& database = tracer_.get_database();
    // After an exchange of identities, the owner may have got traced units before the transfer.
    ledger.debts = holder == owner_
                       ? build_debt_ledger(database, transfer_, holder, find_digest_)
                       : trace_repayments(database, transfer_, holder, find_digest_).ledger;
    ledger.settlements = ledger.debts.get_settlements();
    return true;
  }

  // The traced units have repaid the owner's other losses, which thus have as many surplus units.
  void replace_own_units(UnitSource& source, std::vector<UnitSource>& substitutes) {
    if (!load_ledger(owner_)) return;
    for (const DebtLedger::Settlement& settlement :
         ledgers_[owner_].settlements | std::views::reverse) {
      if (source.count == 0) return;
      if (settlement.loss != 0 && settlement.loss != transfer_.sequence &&
          !settlement.has_lost_units) {
        source.count -= take_substitutes({owner_, settlement.loss}, source.count, substitutes);
      }
    }
  }

  // Returns how many of `count` units are replaced, now or by earlier returns.
  [[nodiscard]] std::int64_t take_substitutes(const Loss& loss, std::int64_t count,
                                              std::vector<UnitSource>& substitutes) {
    std::int64_t taken_count = std::min(count, replaced_counts_[loss]);
    replaced_counts_[loss] -= taken_count;
    if (!surpluses_.contains(loss)) surpluses_[loss] = locate_surplus(loss);
    for (UnitSource& surplus : surpluses_[loss]) {
      const std::int64_t unit_count = std::min(surplus.count, count - taken_count);
      if (unit_count == 0) continue;
      surplus.count -= unit_count;
      taken_count += unit_count;
      const auto known = std::ranges::find_if(substitutes, [&](const UnitSource& substitute) {
        return substitute.stack == surplus.stack &&
               substitute.repaid_transfer == surplus.repaid_transfer;
      });
      if (known == substitutes.end()) {
        substitutes.push_back({surplus.stack, unit_count, surplus.repaid_transfer});
      } else {
        known->count += unit_count;
      }
    }
    return taken_count;
  }

  // Returns the units of `loss`, without as many as its own return still needs. Those of another
  // owner must have shared a stack with the transfer's.
  [[nodiscard]] std::vector<UnitSource> locate_surplus(const Loss& loss) {
    const auto [holder, sequence] = loss;
    const Entry entry = tracer_.read_traced_entry(sequence);
    std::int64_t surplus_count = -ledgers_.at(holder).debts.get_debt(sequence);
    for (const auto& [stack, units] : tracer_.trace_units(entry, holder)) {
      surplus_count += count_units(units);
    }
    std::vector<UnitSource> sources;
    for (const auto& [stack, units] : tracer_.trace_units(
             entry, holder, {.sharing_transfer = holder == owner_ ? nullptr : &transfer_})) {
      const ObjectId root = find_root_(stack);
      if (surplus_count <= 0 || root == ObjectId{} || root == owner_ || root == holder) continue;
      sources.push_back({stack, std::min(count_units(units), surplus_count),
                         ReturnMark{get_entry_id(entry), sequence, holder}});
      surplus_count -= sources.back().count;
    }
    return sources;
  }

  UnitTracer tracer_;
  const Entry& transfer_;
  ObjectId owner_;
  const std::function<ObjectId(ObjectId)>& find_root_;
  const DigestLookup& find_digest_;
  std::map<ObjectId, Ledger> ledgers_;  // By holder.
  std::map<Loss, std::int64_t> replaced_counts_;
  std::map<Loss, std::vector<UnitSource>> surpluses_;
};

}  // namespace

std::vector<UnitSource> substitute_repaid_units(UnitTracer& tracer, const Entry& transfer,
                                                ObjectId owner, const Stacks& located,
                                                std::int64_t reassigned_count,
                                                const std::function<ObjectId(ObjectId)>& find_root,
                                                const DigestLookup& find_digest) {
  SubstituteTracer substitute_tracer(tracer.get_database(), transfer, owner, find_root,
                                     find_digest);
  std::vector<UnitSource> sources;
  std::vector<UnitSource> substitutes;
  const auto replace_units = [&](UnitSource source, const Ranges& units) {
    try {
      substitute_tracer.replace_units(source, units, substitutes);
    } catch (const std::invalid_argument&) {
      return source;  // Past a limit, the return takes the traced units.
    }
    return source;
  };
  for (const auto& [stack, units] : located | std::views::reverse) {
    sources.push_back(replace_units({stack, count_units(units)}, units));
  }
  if (reassigned_count > 0) replace_units({.count = reassigned_count}, {});
  sources.insert(sources.end(), substitutes.begin(), substitutes.end());
  return sources;
}

}  // namespace nimbara::history
