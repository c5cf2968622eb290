#include "operations/backup/group_validation.h"

#include <fmt/core.h>

#include <future>

#include "authority/state/authority_state.h"
#include "net/usable_cpus.h"
#include "objects/rejection.h"

namespace nimbara::backup {

void validate_dormant_groups(const proto::ShardState& state) {
  const auto thread_count =
      std::min(static_cast<int>(net::count_usable_cpus()), state.dormant_groups_size());
  std::vector<std::future<void>> validations;
  validations.reserve(thread_count);
  for (int first_index = 0; first_index < thread_count; ++first_index) {
    validations.push_back(std::async(std::launch::async, [&, first_index] {
      for (int index = first_index; index < state.dormant_groups_size(); index += thread_count) {
        std::ignore = validate_group(state.dormant_groups(index));
      }
    }));
  }
  try {
    for (std::future<void>& validation : validations) validation.get();
  } catch (const Rejection& rejection) {
    throw std::runtime_error(fmt::format("the shard state at index {} is inconsistent: {}",
                                         state.index(), rejection.detail));
  }
}

}  // namespace nimbara::backup
