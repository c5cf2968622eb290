// Completes the erasures that the history has begun: in the city, the staff log and the files.
//
// It saves no state. Each pass scans the whole city and sends a command to every root that still
// has personal data, until a pass finds none. So it also completes an erasure after a crash.
#pragma once

#include <condition_variable>
#include <thread>

#include "operations/console/action_sender.h"
#include "operations/console/city_reader.h"

namespace nimbara::console {

class Eraser {
 public:
  Eraser(const history::HistoryService& history, const CityReader& city, OperationLog& operations,
         ActionSender& sender)
      : history_(history), city_(city), operations_(operations), sender_(sender) {}

 private:
  void run_passes(const std::stop_token& stop);
  // Scans the city at the start and after each edit, which may have made further fields personal.
  void review_completed_erasures();
  // Returns the number of roots that had personal data.
  std::size_t run_pass(const std::set<ObjectId>& characters, const std::stop_token& stop);
  [[nodiscard]] std::set<ObjectId> find_targets(const std::set<ObjectId>& characters,
                                                bool includes_unmigrated) const;
  void send_commands(const std::set<ObjectId>& characters, const std::set<ObjectId>& targets,
                     const std::stop_token& stop);
  // Returns false if it has to stop.
  static bool sleep_for(Duration duration, const std::stop_token& stop);

  const history::HistoryService& history_;
  const CityReader& city_;
  OperationLog& operations_;
  ActionSender& sender_;
  std::optional<std::uint64_t> reviewed_version_;  // Of the world definition.
  std::set<ObjectId> reopened_characters_;         // Those that the review has to erase again.
  std::set<ObjectId> migrated_characters_;         // A pass has woken their unmigrated objects.
  std::jthread thread_{std::bind_front(&Eraser::run_passes, this)};
};

// Returns the JSON arguments of an erasure in the staff log.
[[nodiscard]] std::string describe_erased_characters(const std::set<ObjectId>& characters);

}  // namespace nimbara::console
