// The latest reports of the continuous backups. They are not replicated, since each backup repeats
// its report every few seconds.
#pragma once

#include <map>

#include "core/time.h"
#include "protocol/peer.pb.h"

namespace nimbara::shard {

class BackupReports {
 public:
  void start_leadership(Instant now) { leadership_time_ = now; }
  void add_report(const proto::BackupReport& report, Instant now);
  // Describes the most recent backup among those with a bucket, or else among all.
  [[nodiscard]] proto::BackupStatus describe_best_backup(Instant now, WallTime wall_time) const;

 private:
  struct Entry {
    proto::BackupReport report;
    Instant arrival_time;
  };

  Instant leadership_time_;
  std::map<std::string, Entry> entries_;  // By reader.
};

}  // namespace nimbara::shard
