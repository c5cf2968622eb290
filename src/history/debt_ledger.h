// Assigns the repayments of one receiver to the transfers that it got from one owner, so that each
// repayment counts once. Transfers are identified by their sequences, and added in that order.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

namespace nimbara::history {

class DebtLedger {
 public:
  using Counts = std::map<std::uint64_t, std::int64_t>;  // Units or cash by sequence.

  struct Settlement {
    std::uint64_t repayment = 0;
    std::uint64_t loss = 0;  // 0 for the part that settles no debt.
    std::int64_t count = 0;
    bool has_lost_units = false;  // The repayment has the units of this loss, and not equal ones.
  };
  struct Repayment {
    std::uint64_t sequence = 0;
    std::int64_t count = 0;
    std::uint64_t departure = 0;  // When the goods left the receiver. They settle no later loss.
  };

  void add_loss(std::uint64_t loss, std::int64_t count) { debts_[loss] = count; }
  // Returns the part of `count` that was still owed.
  std::int64_t reduce_debt(std::uint64_t loss, std::int64_t count);
  // Settles the losses whose own units it has, which are `traced_counts`, and then the latest ones.
  // It subtracts the settled units from `traced_counts`.
  void add_repayment(const Repayment& repayment, Counts& traced_counts);
  void undo_repayment(std::uint64_t repayment, std::int64_t count);
  [[nodiscard]] std::int64_t count_repaid_goods(std::uint64_t loss) const;
  // Returns the part of count_repaid_goods that the own units of `loss` have settled.
  [[nodiscard]] std::int64_t count_recovered_units(std::uint64_t loss) const;
  [[nodiscard]] std::int64_t get_debt(std::uint64_t loss) const {
    return debts_.contains(loss) ? debts_.at(loss) : 0;
  }
  [[nodiscard]] const std::vector<Settlement>& get_settlements() const { return settlements_; }

 private:
  Counts debts_;  // All are positive.
  std::vector<Settlement> settlements_;
};

}  // namespace nimbara::history
