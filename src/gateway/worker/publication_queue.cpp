#include "gateway/worker/publication_queue.h"

#include <fmt/core.h>

#include <stdexcept>

namespace nimbara::gateway {
namespace {

constexpr std::size_t max_notification_count = 1'000'000;

}  // namespace

void PublicationQueue::push_publication(Publication publication) {
  const LinkState& links = publication.state->links;
  const Instant expiry_time = links.time - max_step_age * links.timing.step;
  const std::scoped_lock lock(mutex_);
  if (!publications_.empty() && !publications_.back().round) {
    publication.absorb_publication(std::move(publications_.back()));
    publications_.pop_back();
  }
  publications_.push_back(std::move(publication));
  while (publications_.size() > max_publication_count ||
         publications_.front().state->links.time < expiry_time) {
    publications_[1].absorb_publication(std::move(publications_.front()));
    publications_.pop_front();
  }
  if (publications_.front().notifications.size() > max_notification_count) {
    throw std::runtime_error(
        fmt::format("a worker has not read the log's last {} messages", max_notification_count));
  }
}

std::deque<Publication> PublicationQueue::take_publications() {
  std::deque<Publication> publications;
  const std::scoped_lock lock(mutex_);
  publications.swap(publications_);
  return publications;
}

bool PublicationQueue::has_round() const {
  const std::scoped_lock lock(mutex_);
  return !publications_.empty() && publications_.front().round;
}

}  // namespace nimbara::gateway
