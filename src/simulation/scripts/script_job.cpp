#include "simulation/scripts/script_job.h"

#include <algorithm>

#include "game/space/instance_table.h"
#include "objects/id_key.h"
#include "script/sandbox/limits.h"
#include "simulation/feed/ghost_feed.h"

namespace nimbara::simulation {
namespace {

constexpr Duration poll_interval = 10ms;
constexpr Duration timeout = 20s;
// Outlasts the longest wait for barriers, and the round before it.
constexpr Duration member_reservation_duration = 7s;
// An edit's on_create may wait for another one that needs its parties, and only the expiry of its
// pin ends that. So the pin starts short, and exceeds first_duration only for an old job.
constexpr Duration first_creation_pin_duration = 40ms;
constexpr int creation_age_per_pin_duration = 16;
// Jobs that only read repeat their queries together. After this many conflicts they take turns,
// because each probably outdates the others' answers.
constexpr int max_concurrent_conflict_count = 2;
constexpr int max_conflict_count = 256;

}  // namespace

ScriptJob::ScriptJob(SessionContext& context, PartitionWriter& writer, PartyIndex& parties,
                     Options options)
    : context_(context),
      writer_(writer),
      parties_(parties),
      type_(options.type),
      has_remote_cause_(options.has_remote_cause),
      handle_answer_(std::move(options.handle_answer)),
      start_time_(context.environment.get_time()),
      pin_{options.root,
           to_microseconds(context.clock.get_world_time(start_time_) - options.priority_advance)} {
  if (writer.get_creation_gate().is_edit_work(pin_.root))
    pin_.duration = first_creation_pin_duration;
}

ScriptJob::~ScriptJob() {
  parties_.get_reservations().remove_reader(member_reader_);
  parties_.get_reservations().remove_reader(reader_);
  parties_.remove_pin(number_, pin_);
}

bool ScriptJob::request_object(ObjectId id) {
  if (const auto entry = reply_statuses_.find(id); entry != reply_statuses_.end()) {
    game::require_within_limit(entry->second != proto::TargetReply::STATUS_FOUND,
                               "the group of object {} exceeds the size limit of a loan",
                               to_number(id));
    return false;
  }
  request_ = id;
  return true;
}

std::optional<ObjectId> ScriptJob::request_key_owner(const std::string& key,
                                                     const script::RunPrefix& prefix) {
  proto::IndexQuery query;
  query.set_unique_key(key);
  query.set_omits_objects(true);
  if (queries_.use_page({prefix.digest, query.SerializeAsString()}) == nullptr) {
    // The borrower of a locked root may have deleted it.
    const ObjectStore& store = writer_.get_store();
    const Object* owner = store.find(context_.scripts.get_key_owner(key));
    if (owner != nullptr && owner->data->unique_key() == key &&
        !writer_.is_locked(store.get_root(*owner))) {
      return owner->id;
    }
  }
  const proto::IndexPage* page = request_page(query, prefix);
  if (page == nullptr) return std::nullopt;
  const ObjectId owner = page->entries().empty() ? ObjectId{} : read_key_id(page->entries(0).key());
  if (context_.scripts.is_deleted(owner)) return ObjectId{};
  context_.scripts.remember_key_owner(key, owner);
  return owner;
}

const proto::IndexPage* ScriptJob::request_page(const proto::IndexQuery& query,
                                                const script::RunPrefix& prefix) {
  QueryCache::Key key{prefix.digest, query.SerializeAsString()};
  if (const proto::IndexPage* page = queries_.use_page(key)) return page;
  if (queries_.erase_unused_pages()) record_conflict(prefix);
  game::require_within_limit(
      conflict_count_ <= max_conflict_count,
      "the values that the handler reads before this query have changed {} times during it",
      max_conflict_count);
  held_inputs_.hold_read_inputs();
  QueryRequest request{std::move(key), context_.scripts.get_definition_version()};
  if (query.awaits_creation()) {
    // If those handlers change what the job has read, a wait for them would outdate every answer.
    // The objects that still lack theirs are younger than the reservation, and follow this job.
    request.creation_schema = query.schema().SerializeAsString();
    request.type_name = query.schema().type_name();
    request.skips_creation_wait = query.has_schema() && pin_.has_yielded_to_creation &&
                                  awaited_schemas_.contains(*request.creation_schema);
  }
  request_ = std::move(request);
  return nullptr;
}

void ScriptJob::record_conflict(const script::RunPrefix& prefix) {
  has_discarded_answers_ = true;
  if (are_inputs_renewed_) return;
  ++conflict_count_;
  if (prefix.has_new_ids) held_ids_.start_holding();
}

std::optional<std::vector<Object>> ScriptJob::request_ghosts(const script::Search& search,
                                                             std::span<const ObjectId> parties) {
  GhostSearch request{search, queries_.get_arrival_time(), start_time_};
  const auto add_arrival = [&](Instant time) {
    request.arrival_time = std::max(request.arrival_time, time);
  };
  for (const ObjectId party : parties) {
    add_arrival(writer_.get_arrival_time(party));
    if (const MessageId loan = writer_.get_loans().find_loan(party); loan != MessageId{})
      request.open_loans.push_back(loan);
  }
  if (has_remote_cause_) add_arrival(start_time_);
  if (writer_.get_creation_gate().is_edit_work(pin_.root))
    add_arrival(context_.ghost_feed.get_definition_time());
  if (request.prepare_feeds(context_, writer_)) return request.collect_objects(context_, writer_);
  request_ = std::move(request);
  return std::nullopt;
}

void ScriptJob::request_migration(ObjectId id, std::uint32_t state_version) {
  held_inputs_.discard_values();
  request_condition([this, id, state_version, version = context_.scripts.get_definition_version()] {
    const Object* object = writer_.get_store().find(id);
    if (object == nullptr) object = context_.ghost_feed.get_ghosts().find(id);
    return object == nullptr || object->data->state_version() != state_version ||
           context_.scripts.get_definition_version() > version;
  });
}

std::optional<std::uint64_t> ScriptJob::request_world_field_version() {
  WorldFieldVersions& versions = context_.world_field_versions;
  if (world_field_request_number_ == 0) world_field_request_number_ = versions.add_request();
  const auto find_answer = [&versions, number = world_field_request_number_] {
    return versions.find_answer(number);
  };
  if (const proto::WorldFieldVersion* answer = find_answer()) return answer->version();
  request_condition([=] { return find_answer() != nullptr; });
  return std::nullopt;
}

void ScriptJob::request_instance_changes(std::uint64_t change_count) {
  request_condition([&fields = context_.world_fields, change_count] {
    return game::InstanceTable(fields).count_changes() >= change_count;
  });
}

void ScriptJob::request_event_barrier() {
  EventBarriers& barriers = context_.event_barriers;
  if (barrier_request_number_ == 0) barrier_request_number_ = barriers.add_request();
  request_condition([&barriers, number = barrier_request_number_] {
    return barriers.find_answer(number) != nullptr;
  });
}

std::uint64_t ScriptJob::get_random_seed() {
  if (!random_seed_) random_seed_ = context_.environment.draw_random_number();
  return *random_seed_;
}

void ScriptJob::request_stopped_loans(std::set<ObjectId> root_ids) {
  request_ = *root_ids.begin();
  pin_.stopped_root_ids.merge(root_ids);
}

void ScriptJob::start_run(game::Transaction& transaction) {
  if (submitted_query_ != nullptr && submitted_query_->is_answered()) {
    queries_.put_page(submitted_key_, submitted_query_->take_page(),
                      context_.environment.get_time());
    submitted_query_.reset();
    if (submitted_schema_) awaited_schemas_.insert(*submitted_schema_);
  }
  if (std::exchange(reader_.has_outdated_scope, false)) held_inputs_.discard_values();
  queries_.start_run();
  are_inputs_renewed_ = held_inputs_.start_run(context_.environment.get_time());
  transaction.skip_ids(held_ids_.choose_counter());
  supply_barrier_indexes(context_.event_barriers, barrier_request_number_, transaction);
}

bool ScriptJob::await_reservations(const WriteSet& writes) {
  const auto is_released = [this](const WriteSet& write_set) {
    return !parties_.get_reservations().blocks_write(write_set, {number_, type_},
                                                     context_.environment.get_time());
  };
  if (is_released(writes)) return false;
  request_condition(std::bind_front(is_released, writes));
  return true;
}

void ScriptJob::start_waiting(std::vector<ObjectId> parties) {
  ReservationTable& reservations = parties_.get_reservations();
  reservations.remove_reader(reader_);
  reservations.remove_reader(member_reader_);
  if (has_abandoned_fetch(parties)) ++conflict_count_;
  fetched_object_ = get_awaited_object();
  update_parties(std::move(parties));
  held_inputs_.finish_run();
  reader_.scopes = held_inputs_.collect_scopes();
  if (const auto* query = std::get_if<QueryRequest>(&request_);
      query != nullptr && !query->type_name.empty())
    reader_.type_names.insert(query->type_name);
  request_time_ = context_.environment.get_time();
  poll_time_ = request_time_ + poll_interval;
  if (writer_.get_creation_gate().is_edit_work(pin_.root)) {
    pin_.max_duration = std::max<Duration>(
        PartyPin::first_duration, (request_time_ - start_time_) / creation_age_per_pin_duration);
  }
  pin_.record_progress(request_time_);
  if (conflict_count_ > 0 && !await_player_writes(request_time_)) {
    await_older_readers(request_time_);
    reader_.reservation_end_time = pin_.expiry_time;
  }
  reservations.add_reader(reader_, request_time_);
  member_pin_.parties.assign(next_member_ids_.begin(), next_member_ids_.end());
  next_member_ids_.clear();
  member_reader_.reservation_end_time = request_time_ + member_reservation_duration;
  reservations.add_reader(member_reader_, request_time_);
  target_request_.reset();
  submit_query();
}

// A run that only has to fetch a former party again has not reached the latest one.
bool ScriptJob::has_abandoned_fetch(std::span<const ObjectId> parties) const {
  const ObjectId awaited_object = get_awaited_object();
  return fetched_object_ != ObjectId{} && awaited_object != ObjectId{} &&
         std::ranges::count(parties, fetched_object_) == 0 &&
         std::ranges::count(pin_.parties, awaited_object) == 0;
}

void ScriptJob::await_older_readers(Instant now) {
  ReservationTable& reservations = parties_.get_reservations();
  if (!is_waiting_for_query() || conflict_count_ <= max_concurrent_conflict_count ||
      !reservations.has_older_reservation(reader_, now)) {
    return;
  }
  request_condition([this, &reservations] {
    return !reservations.has_older_reservation(reader_, context_.environment.get_time());
  });
}

// A job that has a reservation continues, because those writes may wait for it.
bool ScriptJob::await_player_writes(Instant now) {
  if (!is_background() || !is_waiting_for_query() || now < reader_.reservation_end_time ||
      std::exchange(has_awaited_player_writes_, false)) {
    return false;
  }
  const ReservationTable& reservations = parties_.get_reservations();
  std::vector<ReservationTable::Key> keys = reservations.collect_waiting_writes(reader_, now);
  if (keys.empty()) return false;
  request_condition([this, &reservations, keys = std::move(keys)] {
    return std::ranges::none_of(keys, [&](const ReservationTable::Key& key) {
      return reservations.is_write_waiting(key, context_.environment.get_time());
    });
  });
  return has_awaited_player_writes_ = true;
}

// A run that repeats a query ends early, but will probably read the same objects afterwards.
void ScriptJob::update_parties(std::vector<ObjectId> parties) {
  for (const ObjectId former : pin_.parties) {
    if (!has_discarded_answers_ || parties.size() >= 2 * script::max_party_count) break;
    if (std::ranges::count(parties, former) == 0) parties.push_back(former);
  }
  parties_.remove_pin(number_, pin_);
  pin_.parties = std::move(parties);
  parties_.add_pin(number_, pin_);
}

void ScriptJob::submit_query() {
  const auto* request = std::get_if<QueryRequest>(&request_);
  pin_.awaits_creations =
      request != nullptr && request->creation_schema && !request->skips_creation_wait;
  if (request != nullptr && submitted_query_ != nullptr && request->key == submitted_key_) return;
  submitted_query_.reset();
  if (request == nullptr) return;
  submitted_key_ = request->key;
  proto::IndexQuery query;
  query.ParseFromString(request->key.second);
  query.set_skips_creation_wait(request->skips_creation_wait);
  submitted_schema_ = conflict_count_ > 0 ? request->creation_schema : std::nullopt;
  const QueryScheduler::Rank rank{
      is_background(), is_background() ? 0 : context_.fair_queue.get_result_number(pin_.root),
      number_};
  submitted_query_ = std::make_unique<QueryScheduler::Request>(
      context_.queries, query, rank,
      QueryScheduler::Callbacks{[this] { writer_.flush_transactions(); }, handle_answer_});
}

bool ScriptJob::poll() {
  const Instant now = context_.environment.get_time();
  if (now >= poll_time_) poll_time_ = now + poll_interval;
  if (const Object* root = writer_.get_store().find(pin_.root);
      root != nullptr && is_locked(*root)) {
    pin_.postpone_expiry(now);
    return false;
  }
  if (is_answered()) return true;
  if (now >= request_time_) send_request();
  return false;
}

bool ScriptJob::has_timed_out() const {
  return context_.environment.get_time() - start_time_ > timeout;
}

bool ScriptJob::has_refused_loan() const {
  return std::ranges::any_of(reply_statuses_, [](const auto& entry) {
    return entry.second == proto::TargetReply::STATUS_FOUND;
  });
}

bool ScriptJob::handle_target_reply(const proto::TargetReply& reply) {
  const auto* target = std::get_if<ObjectId>(&request_);
  if (target == nullptr || !target_request_ ||
      reply.request_number() != target_request_->get_number())
    return false;
  reply_statuses_[*target] = reply.status();
  return true;
}

bool ScriptJob::is_waiting_for_condition() const {
  const auto* condition = std::get_if<Condition>(&request_);
  return condition != nullptr && !(*condition)();
}

ObjectId ScriptJob::get_awaited_object() const {
  const auto* target = std::get_if<ObjectId>(&request_);
  return target == nullptr ? ObjectId{} : *target;
}

bool ScriptJob::is_answered() {
  if (std::holds_alternative<Condition>(request_)) return !is_waiting_for_condition();
  if (const auto* request = std::get_if<DefinitionRequest>(&request_))
    return context_.scripts.get_definition_version() > request->outdated_version;
  if (const auto* request = std::get_if<QueryRequest>(&request_)) {
    return submitted_query_ == nullptr || submitted_query_->is_answered() ||
           context_.scripts.get_definition_version() > request->definition_version;
  }
  if (auto* request = std::get_if<GhostSearch>(&request_))
    return request->prepare_feeds(context_, writer_);
  const ObjectId target = std::get<ObjectId>(request_);
  return reply_statuses_.contains(target) ||
         (writer_.is_available(target) &&
          !writer_.get_creation_gate().blocks_access(target, pin_.root) &&
          !pin_.is_loan_unusable(writer_.get_loans(), target));
}

void ScriptJob::send_request() {
  // A search requests a changed root only to recall its loan. That loan's borrower may wait for one
  // of this job's, and the age of the requests then decides.
  const auto* search = std::get_if<GhostSearch>(&request_);
  const auto* target = search != nullptr ? &search->awaited_root : std::get_if<ObjectId>(&request_);
  if (target == nullptr || (search != nullptr && *target == ObjectId{})) return;
  request_time_ = poll_time_;
  proto::TargetRequest request;
  CreationGate& gate = writer_.get_creation_gate();
  if (gate.has_root(pin_.root)) {
    *request.mutable_creation_wait() = gate.describe_wait(pin_.root, *target);
    gate.record_wait(*target, request.creation_wait());
  }
  if (gate.blocks_target_request(*target)) return;
  request.set_actor(to_number(pin_.root));
  request.set_borrower(to_number(pin_.root));
  request.set_target(to_number(*target));
  request.set_needs_colocation(true);
  request.set_pulls_target(true);
  request.set_needs_stopped_loan(pin_.stopped_root_ids.contains(*target));
  request.set_priority(pin_.priority);
  using enum TargetRequester::Priority;
  if (!target_request_)
    target_request_.emplace(context_.targets, is_background() ? background : player);
  target_request_->ensure_attempt(request);
}

}  // namespace nimbara::simulation
