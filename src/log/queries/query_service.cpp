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
// in the former. key_lookup.h has the rounds that follow.
#include "log/queries/query_service.h"

#include "log/queries/key_lookup.h"
#include "objects/id_key.h"
#include "protocol/codec/accounts.h"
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
constexpr Duration verification_timeout = 1s;
// While a shard is silent, the others are asked again, because a key's owner may arrive in one. The
// interval grows with the age of the lookup, and with the number of rounds.
constexpr int age_per_verification_interval = 10;
constexpr Duration verification_interval_per_round = 500us;

proto::IndexReply make_unready_reply() {
  proto::IndexReply reply;
  reply.set_is_unready(true);
  return reply;
}

proto::IndexReply make_oversized_reply(std::uint32_t byte_count) {
  proto::IndexReply reply;
  reply.set_oversized_byte_count(byte_count);
  return reply;
}

proto::IndexReply make_page_reply(proto::IndexPage page) {
  proto::IndexReply reply;
  *reply.mutable_page() = std::move(page);
  return reply;
}

proto::IndexPage add_arrivals(const proto::IndexQuery& query, const proto::IndexPage& page,
                              std::span<const proto::ShardPage> arrival_pages) {
  std::vector<const proto::IndexEntry*> entries;
  for (const proto::IndexEntry& entry : page.entries()) entries.push_back(&entry);
  for (const proto::ShardPage& arrivals : arrival_pages) {
    for (const proto::IndexEntry& entry : arrivals.page().entries()) entries.push_back(&entry);
  }
  return merge_pages(query, std::array{&page}, std::move(entries));
}

bool is_first_lookup(const proto::IndexQuery& query) {
  return query.has_unique_key() && query.key_owner() == 0;
}

// Returns the reply if the page of `source` decides the request without the others.
std::optional<proto::IndexReply> find_early_reply(const proto::IndexQuery& query, ShardId source,
                                                  const proto::ShardPage& page) {
  if (!page.is_ready()) return make_unready_reply();
  if (page.oversized_byte_count() != 0) return make_oversized_reply(page.oversized_byte_count());
  const ObjectId owner{query.key_owner()};
  if (owner == ObjectId{}) return std::nullopt;
  if (page.has_key_owner()) return make_page_reply(make_key_page(owner));
  if (has_freed_key(page, source, owner)) return make_page_reply({});
  return std::nullopt;
}

}  // namespace

void QueryService::handle_node_request(ConnectionId connection, const std::string& bytes) {
  proto::IndexRequest request;
  if (!request.ParseFromString(bytes)) return;
  if (request.query().has_changed_loans())
    return answer_loan_request(connection, std::move(request));
  const SessionId session = sessions_.get_session(connection);
  if (!sessions_.is_attached(session)) return;
  const RequestKey key{session, request.request_number()};
  if (!request_keys_.insert(key).second) return;
  if (rounds_.size() >= max_round_count) return send_reply(key, make_unready_reply());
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
    if (round.pages.at(to_number(shard)).is_ready()) continue;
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
    std::erase_if(rounds_, [&](const auto& entry) { return interrupt_lookup(entry.second, now); });
    for (auto& [number, round] : rounds_) request_missing_pages(number, round);
  }
  const Instant read_time = reads_.poll(now);
  return rounds_.empty() ? read_time : std::min(read_time, next_check_time_);
}

void QueryService::answer_loan_request(ConnectionId connection, proto::IndexRequest request) {
  const auto send_page = [this, connection,
                          number = request.request_number()](proto::ShardPage page) {
    page.set_request_number(number);
    proto::IndexReply reply;
    *reply.mutable_shard_page() = std::move(page);
    proto::FromReplica message;
    message.set_index_reply(reply.SerializeAsString());
    peers_.send(connection, message);
  };
  // The node repeats a request without an answer.
  std::ignore =
      reads_.queue_read(std::move(*request.mutable_query()), /*needs_barrier=*/true, send_page);
}

void QueryService::start_round(Round round, Duration remote_delay) {
  round.pages.resize(get_shard_count(*authority_.get_metadata().definition));
  round.request_times.clear();
  round.earlier_indexes.clear();
  for (ShardId shard{}; proto::ShardPage & page : round.pages) {
    round.earlier_indexes.push_back(std::exchange(page, {}).log_index());
    const bool is_own = shard == get_own_shard();
    page.set_is_ready(round.merged_page
                          ? !round.arriving_ids.contains(to_number(shard))
                          : is_first_lookup(round.query) && shard != directory_shard && !is_own);
    round.request_times.push_back(page.is_ready() ? Instant::max()
                                                  : environment_.get_time() +
                                                        (is_own ? Duration{} : remote_delay));
    shard = get_successor(shard);
  }
  const auto entry = rounds_.emplace(++last_round_number_, std::move(round)).first;
  request_missing_pages(entry->first, entry->second);
}

void QueryService::request_missing_pages(std::uint64_t round_number, Round& round) {
  const Instant now = environment_.get_time();
  const ShardId own_shard = get_own_shard();
  const bool is_lookup = is_first_lookup(round.query);
  const auto add_own_page = [this, round_number](proto::ShardPage page) {
    page.set_request_number(round_number);
    add_page(get_own_shard(), std::move(page));
  };
  for (ShardId shard{}; to_number(shard) < round.pages.size(); shard = get_successor(shard)) {
    Instant& request_time = round.request_times[to_number(shard)];
    if (now < request_time) continue;
    proto::IndexQuery query = round.query;
    if (round.merged_page) {
      for (const ObjectId id : round.arriving_ids.at(to_number(shard)))
        query.add_arriving_objects(to_number(id));
    }
    if (shard == own_shard) {
      if (reads_.queue_read(std::move(query), !is_lookup || shard == directory_shard, add_own_page))
        request_time = Instant::max();
    } else if ((!is_lookup || round.pages[to_number(own_shard)].is_ready()) &&
               links_.can_send(shard)) {
      proto::IndexRequest request;
      request.set_request_number(round_number);
      *request.mutable_query() = std::move(query);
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
  Round& round = entry->second;
  if (std::optional<proto::IndexReply> reply = find_early_reply(round.query, source, page))
    return send_reply(rounds_.extract(entry).mapped().request_key, std::move(*reply));
  round.pages.at(to_number(source)) = std::move(page);
  if (const ObjectId owner{round.query.key_owner()};
      owner != ObjectId{} && has_pending_transit(round.pages)) {
    return send_reply(rounds_.extract(entry).mapped().request_key,
                      make_page_reply(make_key_page(owner)));
  }
  const Instant now = environment_.get_time();
  round.request_times[to_number(source)] =
      round.query.key_owner() == 0
          ? Instant::max()
          : now + std::max<Duration>((now - round.start_time) / age_per_verification_interval,
                                     verification_interval_per_round * std::ssize(rounds_));
  if (!std::ranges::all_of(round.pages, &proto::ShardPage::is_ready))
    return request_missing_pages(entry->first, round);
  finish_round(std::move(rounds_.extract(entry).mapped()));
}

void QueryService::finish_round(Round round) {
  if (round.query.has_unique_key()) return finish_lookup_round(std::move(round));
  if (round.merged_page)
    return finish_query(round, add_arrivals(round.query, *round.merged_page, round.pages));
  if (!covers_all_transfers(round.pages, round.earlier_indexes))
    return start_round(std::move(round));
  std::set<ObjectId> ids = collect_uninitialized_transits(round.pages);
  if (round.awaited_ids)
    std::erase_if(ids, [&](ObjectId id) { return !round.awaited_ids->contains(id); });
  if (!ids.empty() && !round.query.skips_creation_wait()) {
    const bool is_first_wait = !std::exchange(round.awaited_ids, std::move(ids));
    return is_first_wait || environment_.get_time() - round.start_time < transit_timeout
               ? start_round(std::move(round))
               : send_reply(round.request_key, make_unready_reply());
  }
  if (!round.query.skips_creation_wait())
    round.arriving_ids = collect_arriving_objects(round.query, round.pages);
  if (round.arriving_ids.empty())
    return finish_query(round, merge_shard_pages(round.query, round.pages));
  // They were created during the query, and the page may have the other changes of those
  // transactions.
  round.merged_page = merge_shard_pages(round.query, round.pages);
  start_round(std::move(round));
}

void QueryService::finish_query(const Round& round, proto::IndexPage page) {
  if (has_unready_character(round.query, page))
    return send_reply(round.request_key, make_unready_reply());
  const std::uint32_t byte_count = measure_oversized_page(round.query, page);
  send_reply(round.request_key,
             byte_count != 0 ? make_oversized_reply(byte_count) : make_page_reply(std::move(page)));
}

void QueryService::finish_lookup_round(Round round) {
  const proto::ShardPage& directory_page = round.pages.at(to_number(directory_shard));
  const proto::ShardPage& own_page = round.pages.at(to_number(get_own_shard()));
  const auto& entries = directory_page.page().entries();
  const ObjectId owner = entries.empty() ? ObjectId{} : read_key_id(entries[0].key());
  if (owner == ObjectId{} || has_freed_key(own_page, get_own_shard(), owner))
    return send_reply(round.request_key, make_page_reply({}));
  // Only an erasure frees the key of an account, and shard 0 confirms that.
  if (round.pages.size() == 1 || directory_page.has_key_owner() ||
      round.query.unique_key().starts_with(account_key_prefix) ||
      round.verification_count++ == key_verification_round_count) {
    return send_reply(round.request_key, make_page_reply(make_key_page(owner)));
  }
  if (is_first_lookup(round.query))
    round.interruption_time = environment_.get_time() + verification_timeout;
  round.query.set_key_owner(to_number(owner));
  const Duration remote_delay = own_page.has_key_owner() ? verification_timeout : Duration{};
  start_round(std::move(round), remote_delay);
}

bool QueryService::interrupt_lookup(const Round& round, Instant now) {
  if (round.interruption_time == Instant::max()) return false;
  bool is_stalled = now >= round.interruption_time;
  for (ShardId shard{}; !is_stalled && to_number(shard) < round.pages.size();
       shard = get_successor(shard)) {
    is_stalled = shard != get_own_shard() && !round.pages[to_number(shard)].is_ready() &&
                 !links_.check_responsiveness(shard);
  }
  if (!is_stalled) return false;
  proto::IndexReply reply = make_page_reply(make_key_page(ObjectId{round.query.key_owner()}));
  reply.set_is_unready(true);
  send_reply(round.request_key, std::move(reply));
  return true;
}

void QueryService::send_reply(const RequestKey& key, proto::IndexReply reply) {
  request_keys_.erase(key);
  reply.set_request_number(key.second);
  proto::FromReplica message;
  message.set_index_reply(reply.SerializeAsString());
  sessions_.send(key.first, message);
}

}  // namespace nimbara::shard
