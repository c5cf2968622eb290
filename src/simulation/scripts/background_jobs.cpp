#include "simulation/scripts/background_jobs.h"

#include <algorithm>

namespace nimbara::simulation {
namespace {

constexpr std::size_t max_active_job_count = 256;
constexpr Duration stall_timeout = 1s;
constexpr std::size_t max_polled_stalled_job_count = 256;
constexpr Duration stalled_poll_interval = 10ms;

}  // namespace

ScriptJob& BackgroundJobs::start_job(ObjectId root, const RetryKey& call,
                                     Duration priority_advance) {
  Entry& entry = entries_[{root, call}];
  if (entry.job) {
    end_wait(entry);
    return *entry.job;
  }
  return entry.job.emplace(context_, writer_, parties_,
                           ScriptJob::Options{root, priority_advance, /*is_background=*/true,
                                              [this, &entry] { mark_ready(entry); }});
}

void BackgroundJobs::suspend_job(ObjectId root, const RetryKey& call) {
  Entry& entry = entries_.at({root, call});
  entry.is_ready = false;
  entry.pass_number = pass_number_;
  if (entry.job->is_waiting_for_query()) return;
  entry.awaited_object = entry.job->get_awaited_object();
  if (entry.awaited_object != ObjectId{})
    waiters_[{entry.awaited_object, entry.job->get_number()}] = &entry;
  move_to_queue(entry, &queued_jobs_);
  activate_queued_jobs();
}

void BackgroundJobs::release_root(ObjectId root) {
  for (auto [entry, end] = find_entries(root); entry != end;) entry = erase_entry(entry);
}

bool BackgroundJobs::has_jobs(ObjectId root) const {
  const auto entry = entries_.lower_bound({root, {}});
  return entry != entries_.end() && entry->first.first == root;
}

bool BackgroundJobs::await_older_jobs(ObjectId root, const RetryKey& call) {
  ScriptJob& job = *entries_.at({root, call}).job;
  const auto is_oldest = [this, root, number = job.get_number()] {
    return std::ranges::none_of(find_entries(root), [&](const auto& entry) {
      return entry.second.job->get_number() < number;
    });
  };
  if (is_oldest()) return false;
  job.request_condition(is_oldest);
  return true;
}

bool BackgroundJobs::is_waiting(ObjectId root, const RetryKey& call) {
  const auto entry = entries_.find({root, call});
  if (entry == entries_.end()) return false;
  entry->second.pass_number = pass_number_;
  return !entry->second.is_ready;
}

void BackgroundJobs::erase_jobs_without_cause(ObjectId root) {
  for (auto [entry, end] = find_entries(root); entry != end;)
    entry = entry->second.pass_number == pass_number_ ? std::next(entry) : erase_entry(entry);
}

bool BackgroundJobs::handle_target_reply(const proto::TargetReply& reply) {
  for (auto& [key, entry] : find_entries(ObjectId{reply.actor()})) {
    if (!entry.job->handle_target_reply(reply)) continue;
    mark_ready(entry);
    return true;
  }
  return false;
}

// A loan or an on_create may block the object, which is then rarely usable for any of its waiters.
void BackgroundJobs::handle_arrival(ObjectId id) {
  for (auto waiter = waiters_.lower_bound({id, 0});
       waiter != waiters_.end() && waiter->first.first == id;) {
    Entry& entry = *(waiter++)->second;
    if (!entry.job->is_answered()) return;
    mark_ready(entry);
  }
}

void BackgroundJobs::handle_reload() {
  for (auto& [key, entry] : entries_) mark_ready(entry);
}

void BackgroundJobs::poll() {
  const Instant now = context_.environment.get_time();
  for (auto active = active_jobs_.begin(); active != active_jobs_.end();) {
    Entry& entry = *(active++)->second;
    if (entry.job->poll()) {
      mark_ready(entry);
    } else if (now >= entry.stall_time) {
      move_to_queue(entry, &stalled_jobs_);
    }
  }
  if (now >= stalled_poll_time_) {
    stalled_poll_time_ = now + stalled_poll_interval;
    poll_stalled_jobs();
  }
  activate_queued_jobs();
}

Instant BackgroundJobs::get_poll_time() const {
  if (!queued_jobs_.empty() && active_jobs_.size() < max_active_job_count) return {};
  Instant time = stalled_jobs_.empty() ? Instant::max() : stalled_poll_time_;
  for (const auto& [number, entry] : active_jobs_)
    time = std::min(time, entry->job->get_poll_time());
  return time;
}

std::ranges::subrange<BackgroundJobs::Entries::iterator> BackgroundJobs::find_entries(
    ObjectId root) {
  const auto begin = entries_.lower_bound({root, {}});
  return {begin, std::find_if(begin, entries_.end(),
                              [&](const auto& entry) { return entry.first.first != root; })};
}

BackgroundJobs::Entries::iterator BackgroundJobs::erase_entry(Entries::iterator entry) {
  end_wait(entry->second);
  return entries_.erase(entry);
}

void BackgroundJobs::move_to_queue(Entry& entry, Queue* queue) {
  if (entry.queue != nullptr) entry.queue->erase(entry.job->get_number());
  entry.queue = queue;
  if (queue != nullptr) queue->emplace(entry.job->get_number(), &entry);
}

void BackgroundJobs::end_wait(Entry& entry) {
  move_to_queue(entry, nullptr);
  waiters_.erase({std::exchange(entry.awaited_object, {}), entry.job->get_number()});
}

void BackgroundJobs::mark_ready(Entry& entry) {
  end_wait(entry);
  entry.is_ready = true;
  due_ids_.insert(entry.job->get_pin().root);
}

void BackgroundJobs::activate_queued_jobs() {
  while (!queued_jobs_.empty() && active_jobs_.size() < max_active_job_count) {
    Entry& entry = *queued_jobs_.begin()->second;
    move_to_queue(entry, &active_jobs_);
    entry.stall_time = context_.environment.get_time() + stall_timeout;
    entry.job->send_request();
  }
}

void BackgroundJobs::poll_stalled_jobs() {
  for (std::size_t count = std::min(stalled_jobs_.size(), max_polled_stalled_job_count); count > 0;
       --count) {
    auto next = stalled_jobs_.upper_bound(last_stalled_number_);
    if (next == stalled_jobs_.end()) next = stalled_jobs_.begin();
    last_stalled_number_ = next->first;
    if (next->second->job->poll()) mark_ready(*next->second);
  }
}

}  // namespace nimbara::simulation
