// A node sends its unsaved transactions and then the query to its leader, which asks every shard's
// leader. A leader reads only after it has applied a record that it proposed after the query's
// arrival, if necessary an empty ReadBarrier. So a deposed leader answers nothing.
//
// An object's current state is in exactly one store, pending loan or outbox; a lent root has no
// index entry. The shards are read at different times, so each also reports the matching objects
// that it has sent away, until their release and for at least 1 s. The merge uses such a copy
// unless its destination had imported it when it was read. If a destination was read before the
// import of a copy that is no longer reported, all shards are read again.
#include "log/queries/query_service.h"

#include "core/planted_bugs.h"
#include "protocol/codec/districts.h"

namespace nimbara::shard {
namespace {

constexpr std::size_t max_round_count = 1'024;
constexpr std::size_t max_queued_read_count = 4'096;
// A node repeats its request at least once a second.
constexpr Duration round_timeout = 3s;
// The queries of this interval share one commit.
constexpr Duration barrier_interval = 4ms;
// A poll starts no further read beyond this count, so that records are applied in between.
constexpr int max_poll_entry_count = 64;

}  // namespace

void QueryService::handle_node_request(SessionId session, const std::string& bytes) {
  proto::IndexRequest request;
  if (!sessions_.is_attached(session) || !request.ParseFromString(bytes)) return;
  const RequestKey key{session, request.request_number()};
  const Instant expiry_time = environment_.get_time() + round_timeout;
  if (const auto entry = round_numbers_.find(key); entry != round_numbers_.end()) {
    rounds_.at(entry->second).expiry_time = expiry_time;
    request_missing_pages(entry->second);
  } else if (rounds_.size() < max_round_count) {
    start_round({key, std::move(*request.mutable_query()), expiry_time});
  }
}

void QueryService::handle_shard_request(ConnectionId connection, ShardId source,
                                        const std::string& bytes) {
  proto::IndexRequest request;
  if (request.ParseFromString(bytes)) queue_read(source, connection, std::move(request));
}

void QueryService::handle_shard_page(ShardId source, const std::string& bytes) {
  proto::ShardPage page;
  if (page.ParseFromString(bytes)) add_page(source, std::move(page));
}

void QueryService::handle_applied(const ApplyResult& result) {
  ++applied_record_count_;
  reader_.handle_applied(result, poll_time_);
}

Instant QueryService::poll(Instant now) {
  poll_time_ = now;
  erase_expired_rounds(now);
  const auto has_due_read = [&] {
    return !reads_.empty() && (reads_.front().due_record_count <= applied_record_count_ ||
                               is_bug_planted("query_skips_barrier"));
  };
  for (int entry_count = 0; entry_count < max_poll_entry_count && has_due_read(); ++entry_count) {
    const QueuedRead read = std::move(reads_.front());
    reads_.pop_front();
    entry_count += answer_read(read, now);
  }
  Instant deadline = has_due_read() ? now : Instant::max();
  if (!reads_.empty() && reads_.back().due_record_count > get_proposed_record_count()) {
    if (now < next_barrier_time_) return std::min(deadline, next_barrier_time_);
    next_barrier_time_ = now + barrier_interval;
    proto::Record record;
    record.mutable_read_barrier();
    proposer_.propose(std::move(record));
  }
  return deadline;
}

void QueryService::start_round(Round round) {
  round.pages.resize(get_shard_count(*authority_.get_metadata().definition));
  round.earlier_indexes.clear();
  for (proto::ShardPage& page : round.pages)
    round.earlier_indexes.push_back(std::exchange(page, {}).log_index());
  round_numbers_[round.request_key] = ++last_round_number_;
  rounds_.emplace(last_round_number_, std::move(round));
  request_missing_pages(last_round_number_);
}

void QueryService::request_missing_pages(std::uint64_t round_number) {
  Round& round = rounds_.at(round_number);
  proto::IndexRequest request;
  request.set_request_number(round_number);
  *request.mutable_query() = round.query;
  for (ShardId shard{}; to_number(shard) < round.pages.size(); shard = get_successor(shard)) {
    if (round.pages[to_number(shard)].is_ready()) continue;
    if (shard != get_own_shard()) {
      proto::ShardMessage message;
      message.set_index_request(request.SerializeAsString());
      links_.send(shard, std::move(message));
    } else if (!round.has_queued_read) {
      round.has_queued_read = queue_read(shard, ConnectionId{}, request);
    }
  }
}

bool QueryService::queue_read(ShardId source, ConnectionId connection,
                              proto::IndexRequest request) {
  if (reads_.size() == max_queued_read_count) return false;
  reads_.push_back({get_proposed_record_count() + 1, source, connection, std::move(request)});
  return true;
}

int QueryService::answer_read(const QueuedRead& read, Instant now) {
  proto::ShardPage page = reader_.read_page(read.request.query(), now);
  page.set_request_number(read.request.request_number());
  const int entry_count = page.page().entries_size() + page.transit_entries_size();
  if (read.source == get_own_shard()) {
    add_page(read.source, std::move(page));
  } else {
    proto::ShardMessage message;
    message.set_shard_page(page.SerializeAsString());
    links_.send_answer(read.connection, read.source, std::move(message));
  }
  return entry_count;
}

void QueryService::add_page(ShardId source, proto::ShardPage page) {
  const auto entry = rounds_.find(page.request_number());
  if (entry == rounds_.end()) return;
  if (source == get_own_shard()) entry->second.has_queued_read = false;
  entry->second.pages.at(to_number(source)) = std::move(page);
  if (!std::ranges::all_of(entry->second.pages, &proto::ShardPage::is_ready)) return;

  Round round = std::move(rounds_.extract(entry).mapped());
  if (!covers_all_transfers(round.pages, round.earlier_indexes))
    return start_round(std::move(round));
  round_numbers_.erase(round.request_key);
  proto::IndexReply reply;
  reply.set_request_number(round.request_key.second);
  *reply.mutable_page() = merge_shard_pages(round.query, round.pages);
  proto::FromReplica message;
  message.set_index_reply(reply.SerializeAsString());
  sessions_.send(round.request_key.first, message);
}

void QueryService::erase_expired_rounds(Instant now) {
  if (now < next_expiry_check_time_) return;
  next_expiry_check_time_ = now + round_timeout;
  std::erase_if(rounds_, [&](const auto& entry) { return entry.second.expiry_time <= now; });
  std::erase_if(round_numbers_, [&](const auto& entry) { return !rounds_.contains(entry.second); });
}

}  // namespace nimbara::shard
