#include "correction.h"

#include <utility>

namespace nimbara::sdk {
namespace {

constexpr double tolerance = 0.5 * quanta_per_meter;
constexpr double min_progress = 0.01 * quanta_per_meter;
constexpr std::size_t max_report_count = 1'024;

// With a level, a step adopts or refuses a report. Without one, it moves toward the report.
bool is_following_report(const Pose& report, const Pose& previous, const Pose& saved,
                         bool has_level) {
  if (report.instance != saved.instance) return false;
  const double distance = get_distance(saved.position, report.position);
  return distance <= tolerance ||
         (!has_level &&
          distance <= get_distance(previous.position, report.position) - min_progress);
}

}  // namespace

void CorrectionDetector::add_report(std::uint64_t sequence, const Pose& pose) {
  if (reports_.size() == max_report_count) reports_.erase(reports_.begin());
  reports_.push_back({sequence, pose});
}

bool CorrectionDetector::detect_correction(const SavedPose& saved, bool has_level) {
  if (previous_ && saved.tick <= previous_->tick) return false;
  const std::optional<SavedPose> previous = std::exchange(previous_, saved);
  if (previous && saved.pose.velocity != Vector3{} &&
      saved.pose.position == previous->pose.position)
    return false;  // An action took this tick.
  std::erase_if(reports_,
                [&](const Report& report) { return report.sequence < saved.last_move_sequence; });
  if (!previous || reports_.empty() || reports_.front().sequence != saved.last_move_sequence ||
      is_following_report(reports_.front().pose, previous->pose, saved.pose, has_level)) {
    return false;
  }
  reports_.clear();
  return true;
}

}  // namespace nimbara::sdk
