// Assigns an owner and a standby to each range of the keys of protocol/codec/area_keys.h.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "placement/load_map.h"

namespace nimbara::placement {

// What a gateway may give or take in one transfer.
struct TransferLimits {
  double max_given_load = 0;
  double max_taken_load = 0;
  bool is_unbalanced = false;  // A transfer needs it on at least one side.
};

// Gateways are named by their advertised addresses.
class RangeTable {
 public:
  struct Range {
    bool operator==(const Range&) const = default;

    std::uint64_t start = 0;  // It ends at the start of the next one.
    std::string owner;
    std::string standby;       // Empty without another gateway.
    std::string former_owner;  // Set if it has lost the range to a fault.
  };

  RangeTable() = default;
  // The first of `ranges` starts at 0, and the others ascend.
  explicit RangeTable(std::vector<Range> ranges) : ranges_(std::move(ranges)) {}
  // Gives each of `gateways` one contiguous, equal share of `loads`, without standbys.
  RangeTable(const LoadMap& loads, const std::vector<std::string>& gateways);

  [[nodiscard]] const std::vector<Range>& get_ranges() const { return ranges_; }
  [[nodiscard]] bool is_empty() const { return ranges_.empty(); }
  // By owner.
  [[nodiscard]] std::map<std::string, double> sum_loads(const LoadMap& loads) const;

  // Gives the ranges of every gateway that is not in `usable_gateways` to their standbys, which
  // have the clients already. Then completes the standbys, and spreads those of each owner.
  // `usable_gateways` is sorted and not empty.
  void repair_ranges(const LoadMap& loads, const std::vector<std::string>& usable_gateways);
  // Moves one boundary by at most `max_load`, or splits a range if no neighbor has room. Returns
  // the load that has moved, which it subtracts from `limits`. A gateway that has regained all of
  // its former ranges is no longer unbalanced.
  double transfer_load(const LoadMap& loads, std::map<std::string, TransferLimits>& limits,
                       double max_load);

 private:
  [[nodiscard]] std::uint64_t get_end(std::size_t index) const;
  [[nodiscard]] double get_load(const LoadMap& loads, std::size_t index) const;
  // Returns whether `gateway` is the former owner of a range with load.
  [[nodiscard]] bool has_lost_load(const LoadMap& loads, const std::string& gateway) const;
  // Returns the index of the part with `load` at one end of the range, which may be all of it.
  std::size_t split_range(const LoadMap& loads, std::size_t index, double load, bool is_at_start);
  // Returns the gateways that may be the standby of a range, nearest first.
  [[nodiscard]] std::vector<std::string> list_standbys(
      std::size_t index, const std::vector<std::string>& usable_gateways) const;
  [[nodiscard]] std::map<std::string, double> sum_standby_loads(const LoadMap& loads,
                                                                const std::string& owner) const;
  void choose_standby(const LoadMap& loads, std::size_t index,
                      const std::vector<std::string>& usable_gateways);
  void spread_standbys(const LoadMap& loads, const std::string& owner,
                       const std::vector<std::string>& usable_gateways);
  void merge_ranges(const LoadMap& loads, std::size_t max_range_count);

  std::vector<Range> ranges_;
};

}  // namespace nimbara::placement
