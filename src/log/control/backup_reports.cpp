#include "log/control/backup_reports.h"

#include <algorithm>

namespace nimbara::shard {
namespace {

constexpr std::size_t max_backup_report_count = 16;

std::int64_t get_protected_time_us(const proto::BackupReport& report) {
  return report.has_bucket() ? report.uploaded_time_us() : report.saved_time_us();
}

}  // namespace

void BackupReports::add_report(const proto::BackupReport& report, Instant now) {
  Entry& entry = entries_[report.reader()];
  // A backup that restarts while its bucket is down does not know the bucket's contents.
  const std::int64_t uploaded_time_us =
      report.uploaded_time_us() == 0 ? entry.report.uploaded_time_us() : report.uploaded_time_us();
  entry = {report, now};
  entry.report.set_uploaded_time_us(uploaded_time_us);
  if (entries_.size() <= max_backup_report_count) return;
  entries_.erase(std::ranges::min_element(
      entries_, {}, [](const auto& element) { return element.second.arrival_time; }));
}

proto::BackupStatus BackupReports::describe_best_backup(Instant now, WallTime wall_time) const {
  proto::BackupStatus status;
  status.set_age_ms((now - leadership_time_) / 1ms);
  const auto best = std::ranges::max_element(entries_, {}, [](const auto& element) {
    const proto::BackupReport& report = element.second.report;
    return std::pair(report.has_bucket(), get_protected_time_us(report));
  });
  if (best == entries_.end()) return status;
  *status.mutable_report() = best->second.report;
  status.set_silence_ms((now - best->second.arrival_time) / 1ms);
  if (const std::int64_t time_us = get_protected_time_us(status.report()); time_us > 0) {
    const std::int64_t age_us = to_microseconds(wall_time.time_since_epoch()) - time_us;
    status.set_age_ms(std::max<std::int64_t>(age_us, 0) / 1'000);
  }
  return status;
}

}  // namespace nimbara::shard
