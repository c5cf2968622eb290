// Completes the erasures that the history has begun: in the city, the staff log and the files.
//
// It saves no state. Each pass scans the whole city and sends a command to every root that still
// has personal data, until a pass finds none. So it also completes an erasure after a crash.
// A standby only purges its own files, once the primary has reported the erasure.
#pragma once

#include <condition_variable>
#include <thread>

#include "operations/console/action_sender.h"
#include "operations/console/city_reader.h"
#include "operations/console/history_state.h"

namespace nimbara::console {

class Eraser {
 public:
  Eraser(const history::HistoryService& history, const CityReader& city, OperationLog& operations,
         ActionSender& sender, ErasureMirror& list)
      : history_(history), city_(city), operations_(operations), sender_(sender), list_(list) {}

 private:
  // The roots with personal data, each with its StaffCommand.Erase.offered_items.
  using Targets = std::map<ObjectId, std::set<ObjectId>>;

  void run_passes(const std::stop_token& stop);
  // Lists the characters that shard 0 has marked, if their request has failed to do that.
  void start_marked_erasures();
  void confirm_requests(const std::map<std::string, std::set<ObjectId>>& characters_by_account);
  // Scans the city at the start and after each edit, which may have made further fields personal.
  void review_completed_erasures();
  // Returns the number of roots that had personal data.
  std::size_t run_pass(const std::set<ObjectId>& characters, const std::stop_token& stop);
  // Also waits until the history's copy of the log has the redacted staff log.
  void purge_files(const std::set<ObjectId>& characters, const std::stop_token& stop);
  // With `includes_unknown_subjects`, an offer counts if its item no longer shows whom it concerns.
  [[nodiscard]] Targets find_targets(const std::set<ObjectId>& characters, bool includes_unmigrated,
                                     bool includes_unknown_subjects) const;
  void send_commands(const std::set<ObjectId>& characters, const Targets& targets,
                     const std::stop_token& stop);
  // Returns false if it has to stop.
  static bool sleep_for(Duration duration, const std::stop_token& stop);

  const history::HistoryService& history_;
  const CityReader& city_;
  OperationLog& operations_;
  ActionSender& sender_;
  ErasureMirror& list_;
  std::optional<std::uint64_t> reviewed_version_;  // Of the world definition.
  std::set<ObjectId> reopened_characters_;         // Those that the review has to erase again.
  int migration_pass_count_ = 0;                   // The passes that have woken unmigrated objects.
  std::set<ObjectId> unlisted_characters_;         // Marked at the previous start_marked_erasures.
  Instant mark_check_time_;
  std::jthread thread_{std::bind_front(&Eraser::run_passes, this)};
};

// The command of an erasure's entry in the staff log, until shard 0 has marked the user.
inline constexpr auto erasure_request_command = "erase_request";

// Turns that entry into the one of an accepted erasure.
void confirm_erasure_request(OperationLog& operations, const std::set<ObjectId>& characters,
                             Operation& request);
// Returns the JSON arguments of an erasure in the staff log.
[[nodiscard]] std::string describe_erased_characters(const std::set<ObjectId>& characters);

}  // namespace nimbara::console
