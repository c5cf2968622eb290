#include "protocol/codec/backup_status.h"

#include <fmt/core.h>

namespace nimbara {
namespace {

constexpr std::uint64_t max_backup_age_ms = 300'000;
constexpr std::uint64_t max_backup_silence_ms = 15'000;

std::string format_backup_age(std::uint64_t age_ms) {
  const std::uint64_t age_s = age_ms / 1'000;
  if (age_s < 120) return fmt::format("{} s", age_s);
  return age_s < 7'200 ? fmt::format("{} min", age_s / 60) : fmt::format("{} h", age_s / 3'600);
}

}  // namespace

bool has_backup_problem(const proto::BackupStatus& status) {
  return status.age_ms() > max_backup_age_ms || !status.report().error().empty();
}

std::string describe_backup(const proto::BackupStatus& status) {
  const std::string age = format_backup_age(status.age_ms());
  if (!status.has_report()) return fmt::format("none has reported for {}", age);
  const proto::BackupReport& report = status.report();
  std::string text;
  if (report.has_bucket()) {
    text =
        report.uploaded_time_us() == 0 ? "no known file in the bucket" : age + " old in the bucket";
  } else {
    text = report.saved_time_us() == 0 ? "no file yet" : age + " old, without a bucket";
  }
  if (status.silence_ms() > max_backup_silence_ms)
    text += "; its process has been silent for " + format_backup_age(status.silence_ms());
  return report.error().empty() ? text : text + "; " + report.error();
}

}  // namespace nimbara
