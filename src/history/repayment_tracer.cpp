#include "history/repayment_tracer.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "core/limits.h"
#include "history/courier_debts.h"
#include "history/fields_digest.h"
#include "history/item_balance.h"
#include "history/origin_tracer.h"

namespace nimbara::history {
namespace {

constexpr int max_earlier_transfer_count = 10'000;
constexpr int max_indirect_transfer_count = 10'000;
constexpr std::size_t max_route_length = 8;  // Transfers from the receiver to the owner.

// An entry that passes goods with the transfer's name to or from the owner.
struct Payment {
  Entry entry;
  std::int64_t count = 0;  // Cash or units, whatever their fields.
  Stacks equal_units;      // Their indexes after the entry.
  // The units that came from the receiver through other holders, by the entry in which they left
  // it.
  DebtLedger::Counts relayed_counts;
  std::set<ObjectId> bags;  // The entry's item and its contents, if they may have held such goods.
};

struct Insertion {
  std::uint64_t sequence = 0;
  std::uint64_t removal_sequence = 0;  // The item's next change of holder, or max_index.
};

bool is_cash(const Entry& entry) { return entry.item.id == ObjectId{}; }

class RepaymentTracer {
 public:
  RepaymentTracer(Database& database, const Entry& transfer, ObjectId owner,
                  const DigestLookup& find_digest)
      : database_(database), transfer_(transfer), owner_(owner), find_digest_(find_digest) {}

  [[nodiscard]] Repayments settle_payments() {
    add_direct_payments();
    if (std::ranges::none_of(payments_,
                             [&](const auto& payment) { return is_loss(payment.second); })) {
      return {};
    }
    // Each has a tracer with limits of its own.
    try {
      add_indirect_payments();
    } catch (const std::invalid_argument&) {
      result_.is_incomplete = true;
    }
    result_.is_incomplete = result_.is_incomplete && has_receiver_passed_items();
    try {
      trace_recoveries();
    } catch (const std::invalid_argument&) {  // NOLINT(bugprone-empty-catch): see its comment.
    }
    for (const auto& [sequence, payment] : payments_) {
      const Entry& entry = payment.entry;
      if (const auto mark = tracer_.resolve_mark(find_return_mark(entry), entry)) {
        apply_return(payment, *mark);
      } else if (entry.destination_root.id == owner_) {
        apply_repayment(payment);
      } else if (!is_in_bag(payment) && is_loss(payment) &&
                 (sequence == transfer_.sequence || !is_trade(entry))) {
        result_.ledger.add_loss(
            sequence, std::min(count_goods_from(payment, owner_), count_equal_goods(payment)));
      }
    }
    return std::move(result_);
  }

 private:
  // Returns the owner's latest earlier and first later transfers between two roots that satisfy
  // `condition`, in which ?1 is the owner, ?2 the receiver and ?3 the item name.
  [[nodiscard]] std::vector<std::uint64_t> select_transfers(const std::string& condition,
                                                            std::uint64_t begin_sequence,
                                                            int max_later_count) {
    std::vector<std::uint64_t> sequences;
    for (const bool is_later : {false, true}) {
      Statement rows = database_.prepare(fmt::format(
          "SELECT sequence FROM participants JOIN entries USING (sequence) WHERE object = ?1 AND "
          "source_root != destination_root AND name IN ('transfer.move', 'transfer.units', "
          "'transfer.cash', 'transfer.deliver') AND ({}) AND sequence BETWEEN ?4 AND ?5 "
          "ORDER BY sequence {} LIMIT ?6",
          condition, is_later ? "ASC" : "DESC"));
      rows.bind(owner_, receiver_, transfer_.item_name,
                is_later ? transfer_.sequence + 1 : begin_sequence,
                is_later ? max_index : transfer_.sequence - 1,
                is_later ? max_later_count : max_earlier_transfer_count);
      while (rows.step()) sequences.push_back(rows.get_integer<std::uint64_t>(0));
    }
    return sequences;
  }

  [[nodiscard]] bool has_receiver_passed_items() {
    Statement departure = database_.prepare(
        "SELECT 1 FROM participants JOIN entries USING (sequence) WHERE object = ?1 AND "
        "sequence > ?2 AND source_root = ?1 AND destination_root != ?1 AND item IS NOT NULL");
    return departure.bind(receiver_, transfer_.sequence).step();
  }

  void add_direct_payments() {
    const std::string condition = fmt::format(
        "(destination_root = ?2 OR destination_root = ?1 AND (source_root = ?2 OR "
        "depositors IS NOT NULL) OR ?1 IN (source_root, destination_root) AND "
        "payload IS NOT NULL) AND {}",
        is_cash(transfer_) ? "balance > 0" : "item IS NOT NULL AND coalesce(item_name, '') = ?3");
    for (const std::uint64_t sequence : select_transfers(condition, 0, /*max_later_count=*/-1)) {
      add_payment(tracer_, tracer_.read_traced_entry(sequence));
    }
    add_payment(tracer_, transfer_);
  }

  // Adds the goods in bags, and the units that the owner got from other roots.
  void add_indirect_payments() {
    UnitTracer tracer(database_);
    const std::uint64_t begin_sequence = payments_.begin()->first;
    const std::vector<std::uint64_t> sequences = select_transfers(
        fmt::format("(destination_root = ?1 OR source_root = ?1 AND payload IS NOT NULL) AND "
                    "item IS NOT NULL AND ({})",
                    is_cash(transfer_)
                        ? "name != 'transfer.units' AND (source_root = ?2 OR "
                          "coalesce(depositors, payload) IS NOT NULL)"
                        : "name != 'transfer.units' OR coalesce(item_name, '') = ?3"),
        begin_sequence, max_indirect_transfer_count + 1);
    const auto is_later = [&](std::uint64_t sequence) { return sequence > transfer_.sequence; };
    result_.is_incomplete =
        std::ranges::count_if(sequences, is_later) > max_indirect_transfer_count;
    for (const std::uint64_t sequence : sequences) {
      if (is_cash(transfer_)) {
        Payment payment{tracer.read_traced_entry(sequence)};
        add_contents(tracer, payment, payment.entry.item.id, 1);
        if (payment.count > 0) payments_[sequence] = std::move(payment);
      } else if (!payments_.contains(sequence)) {
        add_payment(tracer, tracer.read_traced_entry(sequence));
      }
    }
    trace_routes(tracer, begin_sequence);
  }

  void add_payment(UnitTracer& tracer, const Entry& entry) {
    Payment payment{entry};
    if (is_cash(transfer_)) {
      payment.count = entry.balance;
      if (!is_cash(entry)) payment.bags = {entry.item.id};
    } else if (entry.item_name == transfer_.item_name) {
      add_units(payment, get_receiving_stack(entry), entry,
                {entry.stack_offset, entry.stack_offset + get_unit_count(entry)});
    } else {
      add_contents(tracer, payment, entry.item.id, 1);
    }
    if (payment.count > 0) payments_[entry.sequence] = std::move(payment);
  }

  void add_contents(UnitTracer& tracer, Payment& payment, ObjectId bag, std::size_t depth) {
    const std::uint64_t sequence = payment.entry.sequence;
    std::set<ObjectId> items;
    for (const Insertion& insertion : list_insertions(bag)) {
      if (insertion.sequence >= sequence) break;
      if (insertion.removal_sequence < sequence) continue;
      items.insert(tracer.read_traced_entry(insertion.sequence).item.id);
    }
    if (is_cash(transfer_) && payment.bags.insert(bag).second) {
      // Only a lent wallet of the first world has no known balance. Its cash repays nothing.
      payment.count += std::min(find_item_balance(tracer, bag, payment.entry).value_or(max_index),
                                max_index - payment.count);
    }
    if (!items.empty()) payment.bags.insert(bag);
    for (const ObjectId item : items) {
      if (tracer.find_holder(item, sequence) != bag) continue;
      if (!is_cash(transfer_)) {
        const UnitTracer::StackState state = tracer.find_stack_state(item, sequence);
        if (state.last_entry.item_name == transfer_.item_name) {
          add_units(payment, item, state.last_entry, {0, state.unit_count});
        }
      }
      if (depth < max_holder_depth) add_contents(tracer, payment, item, depth + 1);
    }
  }

  // Returns the entries that put into `bag` an item with the transfer's name, a wallet if the
  // transfer is of cash, or another bag.
  [[nodiscard]] const std::vector<Insertion>& list_insertions(ObjectId bag) {
    const auto [insertions, is_new] = insertions_.try_emplace(bag);
    if (is_new) {
      for (select_insertions_.bind(bag, transfer_.item_name, is_cash(transfer_), max_index);
           select_insertions_.step();) {
        insertions->second.push_back({select_insertions_.get_integer<std::uint64_t>(0),
                                      select_insertions_.get_integer<std::uint64_t>(1)});
      }
    }
    return insertions->second;
  }

  // Returns the goods that the bags of `arrival` had when they last left the owner, by any route,
  // plus the owner's cash deposits and minus the removals before the receiver first accessed them.
  [[nodiscard]] std::int64_t count_lent_goods(const Payment& arrival) {
    std::map<std::uint64_t, std::vector<ObjectId>> bags_by_departure;
    for (const ObjectId bag : arrival.bags) {
      if (select_departure_.bind(bag, arrival.entry.sequence, owner_).step()) {
        bags_by_departure[select_departure_.get_integer<std::uint64_t>(0)].push_back(bag);
      }
    }
    const auto read_contents = [&](const auto& bags, std::uint64_t sequence) {
      Payment contents{tracer_.read_traced_entry(sequence)};
      for (const ObjectId bag : bags) add_contents(tracer_, contents, bag, 1);
      return contents;
    };
    std::int64_t count = 0;
    for (const auto& [sequence, bags] : bags_by_departure) {
      const Payment departure = read_contents(bags, sequence);
      std::int64_t lent_count = count_equal_goods(departure);
      const std::uint64_t access = find_receiver_access(departure, arrival.entry.sequence);
      if (is_cash(transfer_)) {
        lent_count += std::min(sum_owner_deposits(departure, access), max_index - lent_count);
      }
      if (lent_count > 0 && access != sequence) {
        lent_count = std::min(lent_count, count_equal_goods(read_contents(departure.bags, access)));
      }
      count += std::min(lent_count, max_index - count);
    }
    return count;
  }

  // Returns the cash that the owner paid into the bags of `departure` before `end_sequence`.
  [[nodiscard]] std::int64_t sum_owner_deposits(const Payment& departure,
                                                std::uint64_t end_sequence) {
    std::int64_t amount = 0;
    for (const ObjectId bag : departure.bags) {
      Statement& rows = select_deposits_.bind(bag, departure.entry.sequence, end_sequence, owner_);
      while (rows.step()) amount += std::min(rows.get_integer(0), max_index - amount);
    }
    return amount;
  }

  // Returns the first entry from `departure` on that involves both the receiver and one of its bags
  // or stacks, or else `end_sequence`.
  [[nodiscard]] std::uint64_t find_receiver_access(const Payment& departure,
                                                   std::uint64_t end_sequence) {
    const auto visit_item = [&](ObjectId item) {
      if (select_access_.bind(item, departure.entry.sequence, end_sequence, receiver_).step()) {
        end_sequence = select_access_.get_integer<std::uint64_t>(0);
      }
    };
    std::ranges::for_each(departure.bags, visit_item);
    std::ranges::for_each(departure.equal_units | std::views::keys, visit_item);
    return end_sequence;
  }

  // `description` is the latest entry with the fields of `units`.
  void add_units(Payment& payment, ObjectId stack, const Entry& description, UnitRange units) {
    if (!is_stack_transfer(description) && !is_stack_transfer(transfer_) &&
        payment.entry.sequence != transfer_.sequence) {
      return;
    }
    payment.count += std::min(count_units({units}), max_index - payment.count);
    if (has_equal_fields(payment, stack, description)) payment.equal_units[stack] = {units};
  }

  [[nodiscard]] bool has_equal_fields(const Payment& payment, ObjectId stack,
                                      const Entry& description) {
    const ObjectId lost_stack = get_receiving_stack(transfer_);
    // Units from the stack that received the transfer are equal, even if fields have changed since.
    if (description.item.id == lost_stack) return true;
    const auto recorded = payment.entry.content_digests.find(stack);
    const bool is_recorded = recorded != payment.entry.content_digests.end();
    const std::uint64_t digest = is_recorded ? recorded->second : description.fields_digest;
    if (have_different_fields(digest, transfer_.fields_digest)) return false;
    if (digest != 0 && digest == transfer_.fields_digest &&
        (is_recorded || !is_in_bag(payment) || find_latest_digest(stack) == digest)) {
      return true;
    }
    // The digests are incomparable, or the fields may have changed in the bag before the payment.
    return !have_different_fields(find_latest_digest(stack), find_latest_digest(lost_stack));
  }

  // Returns the digest of the present fields, or else that of the stack's last entry.
  [[nodiscard]] std::uint64_t find_latest_digest(ObjectId stack) {
    const auto [digest, is_new] = latest_digests_.try_emplace(stack);
    if (!is_new) return digest->second;
    digest->second = find_digest_(stack);
    if (digest->second != 0) return digest->second;
    const std::optional<Entry> entry = tracer_.find_entry(
        tracer_.find_previous_sequence(stack, max_index, /*includes_bags=*/false));
    return digest->second = entry ? entry->fields_digest : 0;
  }

  // Sets Payment::relayed_counts.
  void trace_routes(UnitTracer& tracer, std::uint64_t begin_sequence) {
    // A label is an index of `routes`. A route has sequences, from the arrival backwards.
    std::vector<std::vector<std::uint64_t>> routes(1);
    OriginTracer origin_tracer(tracer);
    for (const auto& [sequence, payment] : payments_) {
      if (payment.entry.destination_root.id != owner_ ||
          payment.entry.source_root.id == receiver_) {
        continue;
      }
      for (const auto& [stack, units] : payment.equal_units) {
        origin_tracer.add_units(stack, units, sequence + 1, 0);
      }
    }
    std::map<std::vector<std::uint64_t>, std::int64_t> counts_by_route;
    origin_tracer.trace_origins(
        begin_sequence,
        [&](const Entry& entry, OriginTracer::Label label,
            std::int64_t count) -> std::optional<OriginTracer::Label> {
          std::vector<std::uint64_t> route = routes[label];
          route.push_back(entry.sequence);
          if (entry.source_root.id == owner_ || find_return_mark(entry)) return std::nullopt;
          if (entry.source_root.id == receiver_) counts_by_route[route] += count;
          if (entry.source_root.id == receiver_ || route.size() == max_route_length)
            return std::nullopt;
          routes.push_back(std::move(route));
          return routes.size() - 1;
        });
    DebtLedger::Counts gift_counts;  // What remains of each entry's count_gifted_units.
    for (const auto& [route, count] : counts_by_route) {
      for (const std::uint64_t sequence : route) gift_counts.try_emplace(sequence);
    }
    UnitTracer debt_tracer(database_);
    CourierDebts debts(debt_tracer, transfer_.item_name);
    for (auto& [sequence, count] : gift_counts) {
      count = count_gifted_units(tracer.read_traced_entry(sequence), debts);
    }
    for (auto [route, count] : counts_by_route) {
      for (const std::uint64_t sequence : route) count = std::min(count, gift_counts[sequence]);
      for (const std::uint64_t sequence : route) gift_counts[sequence] -= count;
      payments_.at(route.front()).relayed_counts[route.back()] += count;
    }
  }

  // Returns an upper bound of the units that `entry` passes neither in a trade, nor in exchange for
  // units that its source has recently got from its destination.
  [[nodiscard]] std::int64_t count_gifted_units(const Entry& entry, CourierDebts& debts) {
    if (is_trade(entry)) return 0;
    const auto count_debt = [&](const Party& debtor) {
      return debts.count_debt(debtor.id, entry.destination_root.id, entry.sequence);
    };
    if (!entry.depositors.empty() && !is_withdrawal(entry)) return max_index;
    std::int64_t debt = entry.depositors.empty() ? count_debt(entry.source_root) : 0;
    for (const auto& [depositor, quantity] : entry.depositors) {
      if (depositor.id == receiver_ && entry.destination_root.id == owner_) continue;
      debt += std::min(count_debt(depositor),
                       entry.item_name == transfer_.item_name ? quantity : max_index - debt);
    }
    const auto payment = payments_.find(entry.sequence);
    if (payment != payments_.end())
      return payment->second.count - std::min(payment->second.count, debt);
    if (entry.item_name != transfer_.item_name) return debt > 0 ? 0 : max_index;
    return get_unit_count(entry) - std::min(get_unit_count(entry), debt);
  }

  // Sets recoveries_. Past a limit, older losses settle only by count.
  void trace_recoveries() {
    UnitTracer tracer(database_);
    std::uint64_t end_sequence = 0;  // After the last arrival.
    for (const auto& [sequence, payment] : payments_ | std::views::reverse) {
      if (end_sequence == 0 && payment.entry.destination_root.id == owner_)
        end_sequence = sequence + 1;
      if (is_cash(transfer_) || end_sequence <= transfer_.sequence || !is_loss(payment) ||
          is_in_bag(payment)) {
        continue;
      }
      DebtLedger::Counts counts;
      std::ignore = tracer.trace_units(payment.entry, owner_,
                                       {.end_sequence = end_sequence, .recovered_counts = &counts});
      for (const auto& [recovery, count] : counts) recoveries_[recovery][sequence] = count;
    }
  }

  void apply_repayment(const Payment& payment) {
    const std::uint64_t sequence = payment.entry.sequence;
    std::int64_t passed_count = count_goods_from(payment, receiver_);
    std::int64_t equal_count = count_equal_goods(payment);
    if (is_in_bag(payment) && (passed_count > 0 || !payment.relayed_counts.empty())) {
      equal_count -= std::min(equal_count, count_lent_goods(payment));
    }
    const auto add_repayment = [&](std::int64_t count, std::uint64_t departure) {
      count = std::min(count, equal_count);
      equal_count -= count;
      if (count > 0)
        result_.ledger.add_repayment({sequence, count, departure}, recoveries_[sequence]);
    };
    if (passed_count > 0 && !is_trade(payment.entry)) add_repayment(passed_count, sequence);
    // The receiver's own deposits in a stash are among both the direct and the relayed units.
    std::int64_t relayed_count = 0;
    for (const auto& [departure, count] : payment.relayed_counts) {
      relayed_count += count;
      if (relayed_count <= passed_count) continue;
      add_repayment(relayed_count - passed_count, departure);
      passed_count = relayed_count;
    }
    if (equal_count < count_equal_goods(payment)) {
      result_.reassigned_count += recoveries_[sequence][transfer_.sequence];
    }
    add_repayment(equal_count, 0);  // The rest settles nothing, and a return takes it first.
    if (sequence > transfer_.sequence) {
      result_.passed_count += std::min(passed_count, max_index - result_.passed_count);
    }
  }

  void apply_return(const Payment& payment, const ReturnMark& mark) {
    DebtLedger& ledger = result_.ledger;
    const auto returned = payments_.find(mark.sequence);
    if (payment.entry.destination_root.id == owner_) {
      ledger.reduce_debt(mark.sequence, payment.count);
    } else if (returned != payments_.end() &&
               returned->second.entry.destination_root.id == owner_) {
      ledger.undo_repayment(mark.sequence, payment.count);
    } else {
      OriginTracer origin_tracer(tracer_);
      for (const auto& [stack, units] : payment.equal_units) {
        origin_tracer.add_units(stack, units, payment.entry.sequence, 0);
      }
      origin_tracer.trace_origins(
          payments_.begin()->first,
          [&](const Entry& arrival, OriginTracer::Label, std::int64_t count) {
            ledger.undo_repayment(arrival.sequence, count);
            return std::nullopt;
          });
    }
  }

  [[nodiscard]] bool is_in_bag(const Payment& payment) const {
    return is_cash(transfer_) ? !is_cash(payment.entry)
                              : payment.entry.item_name != transfer_.item_name;
  }

  [[nodiscard]] bool is_loss(const Payment& payment) const {
    return payment.entry.destination_root.id == receiver_ &&
           count_goods_from(payment, owner_) > 0 && count_equal_goods(payment) > 0;
  }

  [[nodiscard]] std::int64_t count_equal_goods(const Payment& payment) const {
    std::int64_t count = is_cash(transfer_) ? payment.count : 0;
    for (const auto& [stack, units] : payment.equal_units) {
      count += std::min(count_units(units), max_index - count);
    }
    return count;
  }

  // Returns the cash or units of `payment` that `giver` held, or had deposited.
  [[nodiscard]] std::int64_t count_goods_from(const Payment& payment, ObjectId giver) const {
    const Entry& entry = payment.entry;
    if (entry.source_root.id == giver) return payment.count;
    const std::int64_t count =
        is_withdrawal(entry) ? count_units({get_lost_units(entry, giver)}) : 0;
    return is_in_bag(payment) && count > 0 ? payment.count : count;
  }

  // Returns whether the action of `entry` also moved other goods in the opposite direction.
  [[nodiscard]] bool is_trade(const Entry& entry) {
    constexpr int max_sequence_distance = 64;  // The entries of one action are consecutive.
    return select_trade_.bind(entry.sequence, max_sequence_distance).step();
  }

  Database& database_;
  const Entry& transfer_;
  ObjectId owner_;
  const DigestLookup& find_digest_;
  ObjectId receiver_ = transfer_.destination_root.id;
  UnitTracer tracer_{database_};
  std::map<std::uint64_t, Payment> payments_;  // By sequence.
  // By the sequence of an entry: how many units of each loss it recovers.
  std::map<std::uint64_t, DebtLedger::Counts> recoveries_;
  std::map<ObjectId, std::vector<Insertion>> insertions_;  // By bag.
  std::map<ObjectId, std::uint64_t> latest_digests_;       // By stack.
  Repayments result_;
  Statement select_trade_ = database_.prepare(
      "SELECT 1 FROM entries AS payment JOIN entries AS other "
      "USING (shard, log_id, log_index, actor, action) WHERE payment.sequence = ?1 AND "
      "other.sequence BETWEEN ?1 - ?2 AND ?1 + ?2 AND other.source_root = payment.destination_root "
      "AND other.destination_root = payment.source_root AND "
      "other.item_name IS NOT payment.item_name");
  Statement select_insertions_ = database_.prepare(
      "SELECT sequence, coalesce((SELECT sequence FROM participants JOIN entries USING (sequence) "
      "WHERE object = insertion.item AND sequence > insertion.sequence AND item = object AND "
      "name NOT IN ('transfer.units', 'transfer.mint') ORDER BY sequence LIMIT 1), ?4) "
      "FROM participants JOIN entries AS insertion USING (sequence) WHERE "
      "object = ?1 AND destination = ?1 AND name IN ('transfer.move', 'transfer.create') AND "
      "EXISTS (SELECT 1 FROM participants JOIN entries USING (sequence) WHERE "
      "object = insertion.item AND (?3 AND balance != 0 AND object IN (item, destination) OR "
      "iif(item = object, coalesce(item_name, '') = ?2, "
      "destination = object AND name IN ('transfer.move', 'transfer.create')))) ORDER BY sequence");
  Statement select_access_ = database_.prepare(
      "SELECT sequence FROM participants JOIN entries USING (sequence) WHERE object = ? AND "
      "sequence >= ? AND sequence < ? AND ? IN (source_root, destination_root) "
      "ORDER BY sequence LIMIT 1");
  Statement select_deposits_ = database_.prepare(
      "SELECT balance FROM participants JOIN entries USING (sequence) WHERE object = ?1 AND "
      "sequence > ?2 AND sequence < ?3 AND source_root = ?4 AND destination = ?1 AND "
      "name = 'transfer.cash'");
  Statement select_departure_ = database_.prepare(
      "SELECT sequence FROM participants JOIN entries USING (sequence) WHERE object = ?1 AND "
      "sequence < ?2 AND source_root = ?3 AND destination_root != ?3 AND item IS NOT NULL AND "
      "?1 NOT IN (source, destination) AND name IN ('transfer.move', 'transfer.deliver') "
      "ORDER BY sequence DESC LIMIT 1");
};

}  // namespace

Repayments trace_repayments(Database& database, const Entry& transfer, ObjectId owner,
                            const DigestLookup& find_digest) {
  Statement later_arrival = database.prepare(
      "SELECT 1 FROM participants JOIN entries USING (sequence) WHERE object = ?1 AND "
      "sequence > ?2 AND destination_root = ?1 AND source_root != ?1 AND payload IS NULL");
  if (!later_arrival.bind(owner, transfer.sequence).step()) return {};
  return RepaymentTracer(database, transfer, owner, find_digest).settle_payments();
}

DebtLedger build_debt_ledger(Database& database, const Entry& transfer, ObjectId owner,
                             const DigestLookup& find_digest) {
  return RepaymentTracer(database, transfer, owner, find_digest).settle_payments().ledger;
}

}  // namespace nimbara::history
