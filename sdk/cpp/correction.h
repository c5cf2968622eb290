// Detects that the server has not followed the pose reports. docs/reference/protocol.md defines the
// rules, which sdk/typescript shares.
#pragma once

#include <optional>
#include <vector>

#include "core/geometry.h"

namespace nimbara::sdk {

struct SavedPose {
  Pose pose;
  Tick tick{};
  std::uint64_t last_move_sequence = 0;
};

class CorrectionDetector {
 public:
  [[nodiscard]] bool has_reports() const { return !reports_.empty(); }
  void add_report(std::uint64_t sequence, const Pose& pose);
  void discard_reports() { reports_.clear(); }
  // Returns whether the game must move its body to `saved.pose`.
  [[nodiscard]] bool detect_correction(const SavedPose& saved, bool has_level);

 private:
  struct Report {
    std::uint64_t sequence = 0;
    Pose pose;
  };

  std::vector<Report> reports_;  // Ascending, from the latest saved one. A correction clears it.
  std::optional<SavedPose> previous_;
};

}  // namespace nimbara::sdk
