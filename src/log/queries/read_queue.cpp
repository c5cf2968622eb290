#include "log/queries/read_queue.h"

#include <ranges>

#include "core/planted_bugs.h"
#include "index/saved_fields.h"

namespace nimbara::shard {
namespace {

constexpr std::size_t max_read_count = 65'536;
// The queries of this interval share one commit.
constexpr Duration barrier_interval = 4ms;
// A poll starts no further read beyond this count, so that records are applied in between.
constexpr int max_poll_entry_count = 64;
constexpr Duration waiting_check_interval = 4ms;
// The node then asks again, unless its handler has ended or the scripts have changed.
constexpr Duration creation_timeout = 3s;

}  // namespace

bool ReadQueue::queue_read(proto::IndexQuery query, bool needs_barrier, PageHandler handle_page) {
  if (reads_.size() + waiting_reads_.size() >= max_read_count) return false;
  const std::uint64_t record_count = get_proposed_record_count() + (needs_barrier ? 1 : 0);
  barrier_record_count_ = std::max(barrier_record_count_, record_count);
  reads_.push_back({record_count, std::move(query), std::move(handle_page)});
  return true;
}

void ReadQueue::handle_applied(const ApplyResult& result) {
  ++applied_record_count_;
  reader_.handle_applied(result, poll_time_);
  creations_.handle_applied(result);
  if (!result.has_definition_changed) return;
  for (Read& read : waiting_reads_) read.creation_number.reset();
  for (Read& read : reads_) read.creation_number.reset();
}

Instant ReadQueue::poll(Instant now) {
  poll_time_ = now;
  if (now >= next_waiting_check_time_ && !waiting_reads_.empty()) {
    next_waiting_check_time_ = now + waiting_check_interval;
    std::deque<Read> finished_reads;
    for (Read& read : std::exchange(waiting_reads_, {})) {
      const bool is_waiting = now < read.expiry_time && awaits_creations(read);
      (is_waiting ? waiting_reads_ : finished_reads).push_back(std::move(read));
    }
    std::ranges::move(finished_reads | std::views::reverse, std::front_inserter(reads_));
  }
  for (int entry_count = 0; entry_count < max_poll_entry_count && has_due_read(); ++entry_count) {
    Read read = std::move(reads_.front());
    reads_.pop_front();
    if (!awaits_creations(read) && answer_read(read, now, entry_count)) continue;
    if (read.expiry_time == Instant{}) read.expiry_time = now + creation_timeout;
    now < read.expiry_time ? waiting_reads_.push_back(std::move(read)) : read.handle_page({});
  }
  Instant deadline = has_due_read() ? now : Instant::max();
  if (!waiting_reads_.empty())
    deadline = std::min({deadline, creations_.poll(now), std::max(now, next_waiting_check_time_)});
  return std::min(deadline, request_barrier(now));
}

bool ReadQueue::has_due_read() const {
  return !reads_.empty() && (reads_.front().due_record_count <= applied_record_count_ ||
                             is_bug_planted("query_skips_barrier"));
}

bool ReadQueue::awaits_creations(Read& read) {
  if (!read.query.has_schema() || !read.query.awaits_creation() || read.query.skips_creation_wait())
    return false;
  const IndexSet::Index* index = authority_.get_state().indexes.find_index(read.query.schema());
  if (index == nullptr || !index->is_ready()) return false;  // Its page is unready.
  if (!read.creation_number) read.creation_number = creations_.find_last_number(index->schema);
  return !read.creation_number || !creations_.has_initialized(index->schema, *read.creation_number);
}

bool ReadQueue::answer_read(Read& read, Instant now, int& entry_count) {
  proto::ShardPage page = reader_.read_page(read.query, now);
  entry_count +=
      page.page().entries_size() + page.transit_entries_size() + page.loan_entries_size();
  // Omitting an object that was created during the wait would show half of its transaction.
  if (read.creation_number && std::ranges::any_of(page.page().entries(), [](const auto& entry) {
        return !read_is_initialized(entry.object().data());
      })) {
    read.creation_number.reset();
    return false;
  }
  if (const std::uint32_t byte_count = measure_oversized_page(read.query, page.page())) {
    page.Clear();
    page.set_is_ready(true);
    page.set_oversized_byte_count(byte_count);
  } else if (page.is_ready() && read.creation_number) {
    for (const ObjectId id : creations_.collect_imports(read.query.schema()))
      page.add_uninitialized_imports(to_number(id));
  }
  read.handle_page(std::move(page));
  return true;
}

Instant ReadQueue::request_barrier(Instant now) {
  if (barrier_record_count_ <= get_proposed_record_count()) return Instant::max();
  if (now < next_barrier_time_) return next_barrier_time_;
  next_barrier_time_ = now + barrier_interval;
  proto::Record record;
  record.mutable_read_barrier();
  proposer_.propose(std::move(record));
  return Instant::max();
}

}  // namespace nimbara::shard
