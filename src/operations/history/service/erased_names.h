// Finds the accounts of erased users in the free text of staff. Only their checksums and hashes are
// left, so it tests each sequence of words.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "operations/history/service/erasure_list.h"

namespace nimbara::history {

inline constexpr std::string_view erased_name_placeholder = "[erased]";

class ErasedNames {
 public:
  explicit ErasedNames(const ErasureList& list);

  // Both replace the names of the users that were erased at or after `time_us`, because a later
  // user may have the same one. They return whether they have found any.
  bool redact_text(std::string& text, std::int64_t time_us) const;
  // For the members `reason`, `text` and `truncated`, at any depth.
  bool redact_members(nlohmann::json& json, std::int64_t time_us) const;

 private:
  struct Account {
    std::uint64_t hash = 0;  // 0 if the list lacks it.
    std::int64_t erasure_time_us = 0;
  };

  [[nodiscard]] bool is_erased_name(std::string_view name, std::int64_t time_us) const;
  [[nodiscard]] bool is_erased_account(std::string_view account, std::int64_t time_us) const;

  std::multimap<std::uint32_t, Account> accounts_;  // By checksum.
};

}  // namespace nimbara::history
