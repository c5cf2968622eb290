#include "simulation/scripts/script_job.h"

#include <algorithm>

#include "objects/id_key.h"
#include "script/sandbox/limits.h"
#include "simulation/feed/ghost_feed.h"

namespace nimbara::simulation {
namespace {

constexpr Duration poll_interval = 10ms;
constexpr Duration timeout = 20s;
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
      is_background_(options.is_background),
      handle_answer_(std::move(options.handle_answer)),
      start_time_(context.environment.get_time()),
      pin_{options.root,
           to_microseconds(context.clock.get_world_time(start_time_) - options.priority_advance)} {
  if (writer.get_creation_gate().is_edit_work(pin_.root))
    pin_.duration = first_creation_pin_duration;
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
  request_ = QueryRequest{std::move(key), context_.scripts.get_definition_version()};
  return nullptr;
}

void ScriptJob::record_conflict(const script::RunPrefix& prefix) {
  has_discarded_answers_ = true;
  if (are_inputs_renewed_) return;
  ++conflict_count_;
  if (prefix.has_new_ids) held_ids_.start_holding();
}

const ObjectStore* ScriptJob::request_ghosts(const Pose& center, std::int32_t radius) {
  const GhostRequest request{center, radius};
  if (are_ghosts_ready(request)) return &context_.ghost_feed.get_ghosts();
  request_ = request;
  return nullptr;
}

std::optional<std::uint64_t> ScriptJob::request_world_field_version() {
  WorldFieldVersions& versions = context_.world_field_versions;
  if (world_field_request_number_ == 0) world_field_request_number_ = versions.add_request();
  const auto find_version = [&versions, number = world_field_request_number_] {
    return versions.find_version(number);
  };
  if (!find_version()) request_condition([=] { return find_version().has_value(); });
  return find_version();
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
    queries_.put_page(submitted_key_, submitted_query_->take_page());
    submitted_query_.reset();
  }
  queries_.start_run();
  are_inputs_renewed_ = held_inputs_.start_run(context_.environment.get_time());
  transaction.skip_ids(held_ids_.choose_counter());
}

bool ScriptJob::await_reservations(std::vector<ObjectId> roots) {
  const auto is_released = [this, roots = std::move(roots)] {
    return !parties_.is_reserved(roots, number_, context_.environment.get_time());
  };
  if (is_released()) return false;
  request_condition(is_released);
  return true;
}

void ScriptJob::start_waiting(std::vector<ObjectId> parties) {
  if (is_waiting_for_query() && conflict_count_ > max_concurrent_conflict_count)
    await_reservations(parties);
  update_parties(std::move(parties));
  request_time_ = context_.environment.get_time();
  poll_time_ = request_time_ + poll_interval;
  if (writer_.get_creation_gate().is_edit_work(pin_.root)) {
    pin_.max_duration = std::max<Duration>(
        PartyPin::first_duration, (request_time_ - start_time_) / creation_age_per_pin_duration);
  }
  pin_.record_progress(request_time_);
  if (conflict_count_ > 0) parties_.reserve_parties(number_, pin_, pin_.expiry_time);
  request_number_ = ++context_.target_request_count;
  held_inputs_.finish_run();
  submit_query();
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
  if (request != nullptr && submitted_query_ != nullptr && request->key == submitted_key_) return;
  submitted_query_.reset();
  if (request == nullptr) return;
  submitted_key_ = request->key;
  proto::IndexQuery query;
  query.ParseFromString(request->key.second);
  submitted_query_ = std::make_unique<QueryScheduler::Request>(
      context_.queries, query, QueryScheduler::Rank{is_background_, number_},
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
  if (target == nullptr || reply.request_number() != request_number_) return false;
  reply_statuses_[*target] = reply.status();
  return true;
}

bool ScriptJob::are_ghosts_ready(const GhostRequest& request) {
  const auto& [center, radius] = request;
  const Vector3 extent{radius, radius, 0};
  const Cell first = get_cell({center.instance, center.position - extent}, fine_cell_shift);
  const Cell last = get_cell({center.instance, center.position + extent}, fine_cell_shift);
  const Instant now = context_.environment.get_time();
  const bool includes_new_placements = writer_.get_creation_gate().is_edit_work(pin_.root);
  bool is_ready = true;
  for (Cell cell = first; cell.y <= last.y; ++cell.y) {
    for (cell.x = first.x; cell.x <= last.x; ++cell.x) {
      if (!context_.ghost_feed.request_ghosts(cell, now, includes_new_placements)) is_ready = false;
    }
  }
  return is_ready && are_departures_reported(request);
}

bool ScriptJob::are_departures_reported(const GhostRequest& request) {
  const Instant now = context_.environment.get_time();
  const auto is_near = [&](const Pose& pose) {
    return pose.instance == request.center.instance &&
           get_distance(pose.position, request.center.position) <= request.radius + 1.0;
  };
  DepartureList& departures = writer_.get_departures();
  departures.handle_saved(context_.outbox.get_saved_sequence(), now);
  return std::ranges::all_of(departures.get_entries(), [&](const DepartureList::Entry& entry) {
    const Object* ghost = context_.ghost_feed.get_ghosts().find(entry.id);
    if (entry.job_count >= number_ ||
        !(is_near(entry.pose) || (ghost != nullptr && is_near(ghost->pose)))) {
      return true;
    }
    return entry.save_time && context_.ghost_feed.confirm_own_feed(*entry.save_time, now);
  });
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
  if (const auto* request = std::get_if<GhostRequest>(&request_)) return are_ghosts_ready(*request);
  const ObjectId target = std::get<ObjectId>(request_);
  return reply_statuses_.contains(target) ||
         (writer_.is_available(target) &&
          !writer_.get_creation_gate().blocks_access(target, pin_.root) &&
          !pin_.is_loan_unusable(writer_.get_loans(), target));
}

void ScriptJob::send_request() {
  const auto* target = std::get_if<ObjectId>(&request_);
  if (target == nullptr) return;
  request_time_ = poll_time_ - poll_interval + context_.scale_request_interval(poll_interval);
  proto::ToReplica message;
  proto::TargetRequest& request = *message.mutable_target_request();
  CreationGate& gate = writer_.get_creation_gate();
  if (gate.has_root(pin_.root)) {
    *request.mutable_creation_wait() = gate.describe_wait(pin_.root, *target);
    gate.record_wait(*target, request.creation_wait());
  }
  if (gate.blocks_target_request(*target)) return;
  request.set_actor(to_number(pin_.root));
  request.set_borrower(to_number(pin_.root));
  request.set_request_number(request_number_);
  request.set_target(to_number(*target));
  request.set_needs_colocation(true);
  request.set_pulls_target(true);
  request.set_needs_stopped_loan(pin_.stopped_root_ids.contains(*target));
  request.set_priority(pin_.priority);
  context_.outbox.send_request(message);
}

}  // namespace nimbara::simulation
