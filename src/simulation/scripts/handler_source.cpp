#include "simulation/scripts/handler_source.h"

namespace nimbara::simulation {

JobResult HandlerSource::run_handler(ObjectId root, const char* name, const RetryKey& call,
                                     const JobRunner::Handler& handler) {
  return jobs_.run_background_handler(root, call, handler, [&](const auto& rule) {
    return writer_.run_transaction(root, name, rule);
  });
}

Progress HandlerSource::run_once(ObjectId root, const char* name, const RetryKey& call,
                                 const JobRunner::Handler& handler) {
  const JobResult result = run_handler(root, name, call, handler);
  if (result == JobResult::waiting) return Progress::waiting;
  return result == JobResult::completed || result == JobResult::failed ? Progress::advanced
                                                                       : Progress::blocked;
}

Progress HandlerSource::run_with_retry(ObjectId root, const char* name, const RetryKey& key,
                                       const JobRunner::Handler& handler, Duration max_delay) {
  const JobResult result = run_handler(root, name, key, handler);
  if (result == JobResult::waiting) return Progress::waiting;
  if (result == JobResult::completed) {
    retries_.record_success(root, key);
  } else {
    retries_.record_failure(root, key, max_delay);
  }
  return Progress::advanced;
}

}  // namespace nimbara::simulation
