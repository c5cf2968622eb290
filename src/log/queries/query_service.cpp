// A node sends its unsaved transactions and then the query to its leader, which asks every shard's
// leader. A leader reads only after it has applied a record that it proposed after the query's
// arrival, if necessary an empty ReadBarrier. So a deposed leader answers nothing.
//
// An object's current state is in exactly one store, pending loan or outbox; a lent root has no
// index entry. The shards are read at different times, so each also reports the matching objects
// that it has sent away, until their release and for at least 1 s. The merge uses such a copy
// unless its destination had imported it when it was read. If a destination was read before the
// import of a copy that is no longer reported, all shards are read again.
//
// A key lookup reads the node's own shard, and then shard 0, which may not yet know of a deletion
// in the former.
#include "log/queries/query_service.h"

#include "protocol/codec/districts.h"

namespace nimbara::shard {
namespace {

constexpr std::size_t max_round_count = 65'536;
constexpr Duration check_interval = 100ms;  // For links that could take no request.
// A request is lost only with its link or its leader, which restart_destination reports. This
// bounds the wait for a shard that has ignored it during a forced recovery.
constexpr Duration request_timeout = 10s;
// After it, a request whose rounds wait for objects in transit is unready.
constexpr Duration transit_timeout = 1s;

// `pages` are by shard, as in ShardReader::read_key_owner.
proto::IndexPage merge_key_pages(std::span<const proto::ShardPage> pages) {
  const proto::IndexPage& owner_page = pages.front().page();
  const auto has_freed_key = [&](const proto::ShardPage& page) {
    return std::ranges::count(page.page().entries(), owner_page.entries(0).key(),
                              &proto::IndexEntry::key) > 0;
  };
  return owner_page.entries().empty() || std::ranges::any_of(pages.subspan(1), has_freed_key)
             ? proto::IndexPage{}
             : owner_page;
}

}  // namespace

void QueryService::handle_node_request(SessionId session, const std::string& bytes) {
  proto::IndexRequest request;
  if (!sessions_.is_attached(session) || !request.ParseFromString(bytes)) return;
  const RequestKey key{session, request.request_number()};
  if (!request_keys_.insert(key).second) return;
  if (rounds_.size() >= max_round_count) return send_reply(key, std::nullopt);
  start_round({key, std::move(*request.mutable_query()), environment_.get_time()});
}

void QueryService::handle_shard_request(ConnectionId connection, ShardId source,
                                        const std::string& bytes) {
  proto::IndexRequest request;
  if (!request.ParseFromString(bytes)) return;
  const auto send_page = [this, connection, source,
                          number = request.request_number()](proto::ShardPage page) {
    page.set_request_number(number);
    proto::ShardMessage message;
    message.set_shard_page(page.SerializeAsString());
    links_.send_answer(connection, source, std::move(message));
  };
  if (!reads_.queue_read(std::move(*request.mutable_query()), /*needs_barrier=*/true, send_page))
    send_page({});
}

void QueryService::handle_shard_page(ShardId source, const std::string& bytes) {
  proto::ShardPage page;
  if (page.ParseFromString(bytes)) add_page(source, std::move(page));
}

void QueryService::restart_destination(ShardId shard) {
  for (auto& [number, round] : rounds_) {
    round.request_times.at(to_number(shard)) = {};
    request_missing_pages(number, round);
  }
}

Instant QueryService::poll(Instant now) {
  if (now >= next_check_time_) {
    next_check_time_ = now + check_interval;
    // A node repeats its requests when it attaches again.
    std::erase_if(rounds_, [&](const auto& entry) {
      const RequestKey& key = entry.second.request_key;
      return !sessions_.is_attached(key.first) && request_keys_.erase(key) > 0;
    });
    for (auto& [number, round] : rounds_) request_missing_pages(number, round);
  }
  const Instant read_time = reads_.poll(now);
  return rounds_.empty() ? read_time : std::min(read_time, next_check_time_);
}

void QueryService::start_round(Round round) {
  const std::uint32_t shard_count = get_shard_count(*authority_.get_metadata().definition);
  round.pages.resize(shard_count);
  round.request_times.assign(shard_count, {});
  round.earlier_indexes.clear();
  for (ShardId shard{}; proto::ShardPage & page : round.pages) {
    round.earlier_indexes.push_back(std::exchange(page, {}).log_index());
    page.set_is_ready(round.query.has_unique_key() && shard != directory_shard &&
                      shard != get_own_shard());
    shard = get_successor(shard);
  }
  const auto entry = rounds_.emplace(++last_round_number_, std::move(round)).first;
  request_missing_pages(entry->first, entry->second);
}

void QueryService::request_missing_pages(std::uint64_t round_number, Round& round) {
  const Instant now = environment_.get_time();
  const ShardId own_shard = get_own_shard();
  const bool is_lookup = round.query.has_unique_key();
  const auto add_own_page = [this, round_number](proto::ShardPage page) {
    page.set_request_number(round_number);
    add_page(get_own_shard(), std::move(page));
  };
  for (ShardId shard{}; to_number(shard) < round.pages.size(); shard = get_successor(shard)) {
    Instant& request_time = round.request_times[to_number(shard)];
    if (round.pages[to_number(shard)].is_ready() || now < request_time) continue;
    if (shard == own_shard) {
      if (reads_.queue_read(round.query, !is_lookup || shard == directory_shard, add_own_page))
        request_time = Instant::max();
    } else if ((!is_lookup || round.pages[to_number(own_shard)].is_ready()) &&
               links_.can_send(shard)) {
      proto::IndexRequest request;
      request.set_request_number(round_number);
      *request.mutable_query() = round.query;
      proto::ShardMessage message;
      message.set_index_request(request.SerializeAsString());
      links_.send(shard, std::move(message));
      request_time = now + request_timeout;
    }
  }
}

void QueryService::add_page(ShardId source, proto::ShardPage page) {
  const auto entry = rounds_.find(page.request_number());
  if (entry == rounds_.end()) return;
  if (!page.is_ready())
    return send_reply(rounds_.extract(entry).mapped().request_key, std::nullopt);
  entry->second.pages.at(to_number(source)) = std::move(page);
  if (!std::ranges::all_of(entry->second.pages, &proto::ShardPage::is_ready))
    return request_missing_pages(entry->first, entry->second);
  finish_round(std::move(rounds_.extract(entry).mapped()));
}

void QueryService::finish_round(Round round) {
  if (round.query.has_unique_key())
    return send_reply(round.request_key, merge_key_pages(round.pages));
  if (!covers_all_transfers(round.pages, round.earlier_indexes))
    return start_round(std::move(round));
  std::set<ObjectId> ids = collect_uninitialized_transits(round.pages);
  if (round.awaited_ids)
    std::erase_if(ids, [&](ObjectId id) { return !round.awaited_ids->contains(id); });
  if (!ids.empty()) {
    round.awaited_ids = std::move(ids);
    return environment_.get_time() - round.start_time < transit_timeout
               ? start_round(std::move(round))
               : send_reply(round.request_key, std::nullopt);
  }
  proto::IndexPage page = merge_shard_pages(round.query, round.pages);
  const bool is_ready = !has_unready_character(round.query, page);
  send_reply(round.request_key, is_ready ? std::optional(std::move(page)) : std::nullopt);
}

void QueryService::send_reply(const RequestKey& key, std::optional<proto::IndexPage> page) {
  request_keys_.erase(key);
  proto::IndexReply reply;
  reply.set_request_number(key.second);
  reply.set_is_unready(!page);
  if (page) *reply.mutable_page() = std::move(*page);
  proto::FromReplica message;
  message.set_index_reply(reply.SerializeAsString());
  sessions_.send(key.first, message);
}

}  // namespace nimbara::shard
