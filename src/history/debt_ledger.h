// Assigns the repayments of one receiver to the transfers that it got from one owner, so that each
// repayment counts once. Transfers are identified by their sequences, and added in that order.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

namespace nimbara::history {

class DebtLedger {
 public:
  using Counts = std::map<std::uint64_t, std::int64_t>;  // Units or cash by sequence.

  void add_loss(std::uint64_t loss, std::int64_t count) { debts_[loss] = count; }
  // Returns the part of `count` that was still owed.
  std::int64_t reduce_debt(std::uint64_t loss, std::int64_t count);
  // Settles the losses whose own units it has, which are `traced_counts`, and then the latest ones.
  void add_repayment(std::uint64_t repayment, std::int64_t count, const Counts& traced_counts);
  // Without `repayment`, it undoes the latest ones.
  void undo_repayment(std::optional<std::uint64_t> repayment, std::int64_t count);
  [[nodiscard]] std::int64_t count_repaid_goods(std::uint64_t loss) const;

 private:
  struct Settlement {
    std::uint64_t repayment = 0;
    std::uint64_t loss = 0;  // 0 for the part that exceeds every debt.
    std::int64_t count = 0;
  };

  Counts debts_;  // All are positive.
  std::vector<Settlement> settlements_;
};

}  // namespace nimbara::history
