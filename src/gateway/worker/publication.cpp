#include "gateway/worker/publication.h"

namespace nimbara::gateway {
namespace {

// The earlier elements may be many, so they stay where they are.
template <typename Value>
void prepend_values(std::vector<Value> earlier, std::vector<Value>& values) {
  std::ranges::move(values, std::back_inserter(earlier));
  values = std::move(earlier);
}

}  // namespace

void Publication::absorb_publication(Publication earlier) {
  prepend_values(std::move(earlier.notifications), notifications);
  prepend_values(std::move(earlier.topic_reports), topic_reports);
  if (!earlier.has_complete_round()) return;
  if (has_complete_round()) {
    round->absorb_round(*earlier.round);
  } else {
    round = std::move(earlier.round);
  }
}

}  // namespace nimbara::gateway
