// The console's durable state, as keys and values that are opaque to the log. See
// proto::ChangeConsole for the rule, and operations/console/table_format.h for the contents.
#pragma once

#include <string>

#include "objects/paged_map.h"
#include "protocol/record.pb.h"

namespace nimbara {

inline constexpr std::size_t max_console_key_byte_count = 512;
inline constexpr std::size_t max_console_value_byte_count = std::size_t{1} << 20U;

// A copy shares the pages, as one of a PagedMap does.
class ConsoleTable {
 public:
  // Returns "" for an absent key.
  [[nodiscard]] std::string get_value(std::string_view key) const;
  // Visits the entries whose keys start with `prefix`, in ascending order.
  void visit_entries(std::string_view prefix,
                     const std::function<void(std::string_view, std::string_view)>& visitor) const;
  // Returns VERDICT_ACCEPTED or VERDICT_DUPLICATE. Throws Rejection, and then changes nothing.
  proto::Verdict apply_change(const proto::ChangeConsole& change);
  // Saves the writes of `change` without its condition.
  void apply_writes(const proto::ChangeConsole& change);
  // Throws Rejection.
  void load_pages(const proto::ShardState& state);
  [[nodiscard]] const PagedMap& get_pages() const { return pages_; }

 private:
  static constexpr std::size_t max_page_byte_count = 8'192;

  PagedMap pages_{max_page_byte_count};
};

}  // namespace nimbara
