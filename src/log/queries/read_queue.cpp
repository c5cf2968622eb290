#include "log/queries/read_queue.h"

#include <ranges>

#include "core/planted_bugs.h"

namespace nimbara::shard {
namespace {

constexpr std::size_t max_read_count = 65'536;
// The queries of this interval share one commit.
constexpr Duration barrier_interval = 4ms;
// A poll starts no further read beyond this count, so that records are applied in between.
constexpr int max_poll_entry_count = 64;
constexpr std::size_t max_spare_entry_count = 1'024;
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

void ReadQueue::handle_applied(const proto::Record& record, const ApplyResult& result) {
  ++applied_record_count_;
  reader_.handle_applied(result, poll_time_);
  creations_.handle_applied(record, result, poll_time_);
  if (result.verdict != proto::VERDICT_ACCEPTED) return;
  for (Read& read : waiting_reads_) {
    if (read.pending_page) read.pending_page->apply_record(record, authority_.get_store());
  }
  if (!result.has_definition_changed) return;
  for (std::deque<Read>* reads : {&waiting_reads_, &reads_}) {
    for (Read& read : *reads) {
      read.creation_number.reset();
      read.pending_page.reset();
    }
  }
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
  if (!read.query.arriving_objects().empty()) {
    return std::ranges::any_of(read.query.arriving_objects(), [&](std::uint64_t id) {
      return creations_.get_arrivals().get_status(ObjectId{id}) != CreationReplay::Status::finished;
    });
  }
  if (read.pending_page) return read.pending_page->is_waiting();
  const IndexSet::Index* index = authority_.get_state().indexes.find_index(read.query.schema());
  if (index == nullptr || !index->is_ready()) return false;  // Its page is unready.
  if (!read.creation_number)
    read.creation_number = creations_.find_last_number(index->schema, read.query.creation_names());
  return !read.creation_number || !creations_.has_initialized(read.query, *read.creation_number);
}

PendingPage ReadQueue::read_pending_page(const proto::IndexQuery& query, Instant now) {
  // An on_create may move its entry out of the page.
  proto::IndexQuery extended_query = query;
  extended_query.set_max_entry_count(
      query.max_entry_count() + std::min(creations_.count_objects(query), max_spare_entry_count));
  proto::ShardPage page = reader_.read_page(extended_query, now);
  for (const ObjectId id : creations_.collect_imports(query))
    page.add_uninitialized_imports(to_number(id));
  return {std::move(page), query.creation_names()};
}

proto::ShardPage ReadQueue::read_arrivals(const proto::IndexQuery& query) const {
  proto::ShardPage page;
  page.set_is_ready(true);
  for (const std::uint64_t id : query.arriving_objects()) {
    if (auto entry = creations_.get_arrivals().make_entry(query, ObjectId{id}))
      *page.mutable_page()->add_entries() = std::move(*entry);
  }
  return page;
}

bool ReadQueue::answer_read(Read& read, Instant now, int& entry_count) {
  if (!read.query.arriving_objects().empty()) {
    entry_count += read.query.arriving_objects_size();
    read.handle_page(read_arrivals(read.query));
    return true;
  }
  const bool has_later_objects = read.creation_number && creations_.count_objects(read.query) > 0;
  if (!read.pending_page && has_later_objects) {
    read.pending_page = read_pending_page(read.query, now);
    if (read.pending_page->is_waiting()) return false;
  }
  std::optional<proto::ShardPage> page =
      read.pending_page ? std::exchange(read.pending_page, {}).value().finish_page(read.query)
                        : reader_.read_page(read.query, now);
  if (!page) {
    read.creation_number.reset();
    return false;
  }
  entry_count +=
      page->page().entries_size() + page->transit_entries_size() + page->loan_entries_size();
  if (const std::uint32_t byte_count = measure_oversized_page(read.query, page->page())) {
    page->Clear();
    page->set_is_ready(true);
    page->set_oversized_byte_count(byte_count);
  }
  read.handle_page(std::move(*page));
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
