#include "simulation/node/edit_progress_tracker.h"

#include <algorithm>

namespace nimbara::simulation {

void EditProgressTracker::poll() {
  if (stage_ == Stage::updating) {
    const std::uint64_t version = context_.scripts.get_definition_version();
    const bool is_reported = granted_index_ == saved_progress_.log_index() &&
                             version == saved_progress_.definition_version();
    if (is_reported || context_.scripts.is_unavailable() ||
        std::ranges::any_of(partitions_, [](auto& entry) { return entry.second.has_edit_work(); }))
      return;
    unsaved_progress_.set_definition_version(version);
    unsaved_progress_.set_log_index(granted_index_);
    unsaved_progress_.set_outdated_departure_count(context_.outdated_departure_count);
    sequence_ = context_.outbox.get_last_sequence();
    stage_ = Stage::sending;
  }
  if (stage_ == Stage::sending) {
    const auto has_sent = [&](const auto& entry) {
      return entry.second.has_flushed_since(sequence_);
    };
    if (!std::ranges::all_of(partitions_, has_sent)) return;
    sequence_ = context_.outbox.get_last_sequence();
    stage_ = Stage::saving;
  }
  if (context_.outbox.get_saved_sequence() < sequence_) return;
  saved_progress_ = unsaved_progress_;
  stage_ = Stage::updating;
}

}  // namespace nimbara::simulation
