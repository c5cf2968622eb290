// The publications that a worker has yet to take. The main thread never waits for the worker.
#pragma once

#include <deque>
#include <mutex>

#include "gateway/worker/publication.h"

namespace nimbara::gateway {

// Thread-safe. It keeps the state of each recent round, so that a late worker can deliver its
// steps.
class PublicationQueue {
 public:
  // Each publication holds a version of the mirror, so the oldest ones merge beyond these limits.
  static constexpr std::size_t max_publication_count = 16;
  static constexpr int max_step_age = 5;

  // Throws std::runtime_error if the worker has left too many notifications.
  void push_publication(Publication publication);
  // Oldest first.
  [[nodiscard]] std::deque<Publication> take_publications();
  [[nodiscard]] bool has_round() const;

 private:
  mutable std::mutex mutex_;
  std::deque<Publication> publications_;
};

}  // namespace nimbara::gateway
