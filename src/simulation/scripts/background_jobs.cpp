#include "simulation/scripts/background_jobs.h"

#include <algorithm>

namespace nimbara::simulation {
namespace {

constexpr std::size_t max_active_job_count = 256;
constexpr Duration stall_timeout = 1s;
constexpr std::size_t max_polled_job_count = 256;
constexpr Duration rotation_interval = 10ms;

}  // namespace

ScriptJob& BackgroundJobs::start_job(ObjectId root, const RetryKey& call,
                                     Duration priority_advance) {
  auto& [key, entry] = *entries_.try_emplace({root, call}).first;
  if (entry.job) {
    end_wait(entry);
    return *entry.job;
  }
  entry.key = &key;
  using enum ReservationTable::WriterType;
  return entry.job.emplace(
      context_, writer_, parties_,
      ScriptJob::Options{root, priority_advance,
                         call.type == RetryKey::Type::creation ? creation : background,
                         /*has_remote_cause=*/call.type == RetryKey::Type::message,
                         [this, job_entry = &entry] { mark_ready(*job_entry); }});
}

void BackgroundJobs::suspend_job(ObjectId root, const RetryKey& call) {
  Entry& entry = entries_.at({root, call});
  entry.is_ready = false;
  entry.pass_number = pass_number_;
  if (entry.job->is_waiting_for_query()) return;
  entry.awaited_object = entry.job->get_awaited_object();
  if (entry.awaited_object == ObjectId{}) {
    return move_to_queue(
        entry, &(entry.job->is_waiting_for_search() ? searching_jobs_ : conditional_jobs_).jobs);
  }
  waiters_[{entry.awaited_object, entry.job->get_number()}] = &entry;
  move_to_queue(entry, &queued_jobs_);
  activate_queued_jobs();
}

void BackgroundJobs::erase_job(ObjectId root, const RetryKey& call) {
  if (const auto entry = entries_.find({root, call}); entry != entries_.end()) erase_entry(entry);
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
  static_assert(RetryKey::Type::message > RetryKey::Type::timer);
  const auto end = entries_.lower_bound({root, {RetryKey::Type::message}});
  for (auto entry = entries_.lower_bound({root, {}}); entry != end;)
    entry = entry->second.pass_number == pass_number_ ? std::next(entry) : erase_entry(entry);
}

std::vector<RetryKey> BackgroundJobs::take_ready_messages(ObjectId root) {
  std::vector<RetryKey> calls;
  for (auto key = ready_messages_.lower_bound({root, {}});
       key != ready_messages_.end() && key->first == root; key = ready_messages_.erase(key)) {
    calls.push_back(key->second);
  }
  return calls;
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
      move_to_queue(entry, &stalled_jobs_.jobs);
    }
  }
  if (now >= rotation_time_) {
    rotation_time_ = now + rotation_interval;
    for (Rotation* rotation : {&stalled_jobs_, &searching_jobs_, &conditional_jobs_})
      poll_rotation(*rotation);
  }
  activate_queued_jobs();
}

Instant BackgroundJobs::get_poll_time() const {
  if (!queued_jobs_.empty() && active_jobs_.size() < max_active_job_count) return {};
  const bool has_rotation = !stalled_jobs_.jobs.empty() || !searching_jobs_.jobs.empty() ||
                            !conditional_jobs_.jobs.empty();
  Instant time = has_rotation ? rotation_time_ : Instant::max();
  for (const auto& [number, entry] : active_jobs_)
    time = std::min(time, entry->job->get_poll_time());
  return time;
}

std::ranges::subrange<BackgroundJobs::Entries::iterator> BackgroundJobs::find_entries(
    ObjectId root) {
  return {entries_.lower_bound({root, {}}), entries_.lower_bound({get_successor(root), {}})};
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
  ready_messages_.erase(*entry.key);
  waiters_.erase({std::exchange(entry.awaited_object, {}), entry.job->get_number()});
}

void BackgroundJobs::mark_ready(Entry& entry) {
  end_wait(entry);
  entry.is_ready = true;
  if (entry.key->second.type == RetryKey::Type::message) ready_messages_.insert(*entry.key);
  due_ids_.insert(entry.job->get_pin().root);
}

// The oldest and the newest job alternate, so that a backlog for a shard that is down delays a
// later job by only one stall_timeout.
void BackgroundJobs::activate_queued_jobs() {
  while (!queued_jobs_.empty() && active_jobs_.size() < max_active_job_count) {
    Entry& entry = *(activates_newest_job_ ? *queued_jobs_.rbegin() : *queued_jobs_.begin()).second;
    activates_newest_job_ = !activates_newest_job_;
    move_to_queue(entry, &active_jobs_);
    entry.stall_time = context_.environment.get_time() + stall_timeout;
    entry.job->send_request();
  }
}

void BackgroundJobs::poll_rotation(Rotation& rotation) {
  auto& [jobs, last_number] = rotation;
  for (std::size_t count = std::min(jobs.size(), max_polled_job_count); count > 0; --count) {
    auto next = jobs.upper_bound(last_number);
    if (next == jobs.end()) next = jobs.begin();
    last_number = next->first;
    if (next->second->job->poll()) mark_ready(*next->second);
  }
}

}  // namespace nimbara::simulation
