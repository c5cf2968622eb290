#include "simulation/writer/query_scheduler.h"

#include <algorithm>

#include "core/check.h"
#include "index/index_key.h"
#include "objects/id_key.h"

namespace nimbara::simulation {
namespace {

// Both apply to each source. Background handlers may use half. The replies share a connection with
// the players' inputs.
constexpr std::size_t max_slot_count = 256;
constexpr std::size_t max_slot_byte_count = std::size_t{4} << 20U;

constexpr Duration min_retry_interval = 50ms;
constexpr Duration max_retry_interval = 1s;
// The handler of a locked root can't use its page.
constexpr Duration unused_page_timeout = 1s;
// A source that is silent for longer is unready or unreachable, and not overloaded.
constexpr Duration max_answer_gap = 500ms;
constexpr std::size_t max_stalled_key_count = 16'384;

// The leader omits a page that exceeds the estimate, unless that is max_query_page_byte_count.
std::size_t estimate_reply_size(const proto::IndexQuery& query,
                                std::optional<std::size_t> entry_byte_count) {
  if (query.omits_objects()) return 0;
  if (!entry_byte_count) return max_query_page_byte_count;
  return std::clamp(*entry_byte_count * query.max_entry_count() * 5 / 4,
                    max_slot_byte_count / max_slot_count, max_query_page_byte_count);
}

}  // namespace

QueryScheduler::Request::Request(QueryScheduler& scheduler, const proto::IndexQuery& query,
                                 Rank rank, Callbacks callbacks)
    : scheduler_(scheduler),
      source_(&scheduler.get_source(query)),
      query_(query),
      rank_(rank),
      callbacks_(std::move(callbacks)) {
  queue_request(*this, *source_);
}

QueryScheduler::Request::~Request() {
  if (number_ == 0) source_->queue.erase(rank_);
  const auto slot = scheduler_.slots_.find(number_);
  if (slot == scheduler_.slots_.end()) return;
  slot->second.request = nullptr;
  if (slot->second.deadline) scheduler_.release_slot(number_);
}

void QueryScheduler::handle_reply(proto::IndexReply reply, Instant now) {
  const auto entry = slots_.find(reply.request_number());
  if (entry == slots_.end() || entry->second.deadline) return;
  Slot& slot = entry->second;
  if (slot.request == nullptr) return release_slot(entry->first);
  if (reply.is_unready()) {
    if (reply.has_page()) stall_lookup(slot, read_key_id(reply.page().entries().at(0).key()));
    slot.retry_interval =
        std::clamp(2 * slot.retry_interval, min_retry_interval, max_retry_interval);
    return set_deadline(entry->first, now + slot.retry_interval);
  }
  if (reply.oversized_byte_count() != 0) {
    Request& request = *slot.request;
    slot.source->entry_byte_count = std::max<std::size_t>(
        reply.oversized_byte_count() / std::max(1U, request.query_.max_entry_count()),
        slot.source->entry_byte_count.value_or(0));
    request.was_oversized_ = true;
    release_slot(std::exchange(request.number_, 0));
    return queue_request(request, *request.source_);
  }
  if (!slot.request->query_.omits_objects()) {
    const std::size_t mean = reply.page().ByteSizeLong() / std::max(1, reply.page().entries_size());
    slot.source->entry_byte_count =
        std::max(mean, slot.source->entry_byte_count.value_or(0) * 15 / 16);
  }
  slot.source->answer_time = now;
  set_deadline(entry->first, now + unused_page_timeout);
  slot.request->page_ = std::move(*reply.mutable_page());
  slot.request->callbacks_.handle_answer();
}

void QueryScheduler::resend_requests() {
  std::vector<std::uint64_t> abandoned_numbers;
  for (const auto& [number, slot] : slots_) {
    if (slot.deadline) continue;
    slot.request == nullptr ? abandoned_numbers.push_back(number) : send_request(*slot.request);
  }
  for (const std::uint64_t number : abandoned_numbers) release_slot(number);
}

Instant QueryScheduler::poll(Instant now) {
  while (!deadlines_.empty() && deadlines_.begin()->first <= now) {
    const std::uint64_t number = deadlines_.begin()->second;
    const Request& request = *slots_.at(number).request;
    if (request.is_answered()) {
      release_slot(number);
    } else {
      set_deadline(number, std::nullopt);
      send_request(request);
    }
  }
  for (auto& [name, source] : sources_) send_queued_requests(source);
  return deadlines_.empty() ? Instant::max() : deadlines_.begin()->first;
}

bool QueryScheduler::has_player_backlog(Instant now) const {
  return std::ranges::any_of(sources_, [&](const auto& entry) {
    const Source& source = entry.second;
    return !source.queue.empty() && !source.queue.begin()->first.is_background &&
           now - source.answer_time <= max_answer_gap;
  });
}

QueryScheduler::Source& QueryScheduler::get_source(const proto::IndexQuery& query) {
  // The query of an on_create is answered while the others wait for that handler.
  return sources_[fmt::format("{} {} {}", static_cast<int>(query.source_case()),
                              query.awaits_creation() && !query.skips_creation_wait(),
                              query.schema().SerializeAsString())];
}

void QueryScheduler::queue_request(Request& request, Source& source) {
  request.source_ = &source;
  const bool is_new = source.queue.emplace(request.rank_, &request).second;
  NIMBARA_CHECK(is_new, "job {} has two queued queries", request.rank_.job_number);
}

void QueryScheduler::send_queued_requests(Source& source) {
  for (; !source.queue.empty(); source.queue.erase(source.queue.begin())) {
    Request& request = *source.queue.begin()->second;
    proto::IndexQuery& query = request.query_;
    if (query.has_unique_key() && stalled_keys_.contains(query.unique_key())) {
      queue_request(request, stalled_keys_.at(query.unique_key()));
      continue;
    }
    const std::size_t divisor = request.rank_.is_background ? 2 : 1;
    const std::size_t byte_count =
        estimate_reply_size(query, request.was_oversized_ ? std::nullopt : source.entry_byte_count);
    if (source.slot_count >= max_slot_count / divisor ||
        source.byte_count + byte_count > max_slot_byte_count / divisor) {
      return;
    }
    ++source.slot_count;
    source.byte_count += byte_count;
    query.set_max_reply_byte_count(byte_count < max_query_page_byte_count ? byte_count : 0);
    request.number_ = ++last_request_number_;
    slots_.emplace(request.number_, Slot{&source, &request, byte_count});
    send_request(request);
  }
}

// The repeated request waits for the shard of `owner` without a timeout.
void QueryScheduler::stall_lookup(Slot& slot, ObjectId owner) {
  slot.request->query_.set_key_owner(to_number(owner));
  if (stalled_keys_.size() >= max_stalled_key_count) return;
  --slot.source->slot_count;
  slot.stalled_key = slot.request->query_.unique_key();
  slot.source = &stalled_keys_[slot.stalled_key];
  ++slot.source->slot_count;
}

// The leader answers a query after the records that precede it.
void QueryScheduler::send_request(const Request& request) {
  request.callbacks_.flush_writes();
  proto::IndexRequest index_request;
  index_request.set_request_number(request.number_);
  *index_request.mutable_query() = request.query_;
  proto::ToReplica message;
  message.set_index_request(index_request.SerializeAsString());
  outbox_.send_request(message);
}

void QueryScheduler::set_deadline(std::uint64_t number, std::optional<Instant> deadline) {
  if (const auto former = std::exchange(slots_.at(number).deadline, deadline))
    deadlines_.erase({*former, number});
  if (deadline) deadlines_.emplace(*deadline, number);
}

void QueryScheduler::release_slot(std::uint64_t number) {
  set_deadline(number, std::nullopt);
  const Slot slot = slots_.extract(number).mapped();
  NIMBARA_CHECK(slot.source->slot_count > 0, "the source of query {} counts no slot", number);
  --slot.source->slot_count;
  slot.source->byte_count -= slot.byte_count;
  const auto stalled = stalled_keys_.find(slot.stalled_key);
  if (stalled == stalled_keys_.end() || stalled->second.slot_count > 0) return;
  for (const auto& [rank, request] : stalled->second.queue)
    queue_request(*request, get_source(request->query_));
  stalled_keys_.erase(stalled);
}

}  // namespace nimbara::simulation
