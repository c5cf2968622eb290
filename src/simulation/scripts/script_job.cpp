#include "simulation/scripts/script_job.h"

#include <algorithm>

#include "simulation/feed/ghost_feed.h"

namespace nimbara::simulation {
namespace {

constexpr Duration poll_interval = 10ms;
constexpr Duration key_request_interval = 100ms;
constexpr Duration min_page_request_interval = 100ms;
constexpr Duration max_page_request_interval = 1s;
constexpr Duration timeout = 20s;
// An edit's on_create may wait for another one that needs its parties, and only the expiry of its
// pin ends that. Each expiry doubles the duration, so slow links still let it gather its parties.
constexpr Duration first_creation_pin_duration = 40ms;

}  // namespace

ScriptJob::ScriptJob(SessionContext& context, PartitionWriter& writer, ObjectId root,
                     Duration priority_advance)
    : context_(context),
      writer_(writer),
      start_time_(context.environment.get_time()),
      pin_{root, to_microseconds(context.clock.get_world_time(start_time_) - priority_advance)} {
  if (writer.get_creation_gate().is_edit_work(root)) pin_.duration = first_creation_pin_duration;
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

std::optional<ObjectId> ScriptJob::request_key_owner(const std::string& key) {
  if (const auto entry = key_owners_.find(key); entry != key_owners_.end()) return entry->second;
  const Object* owner = writer_.get_store().find(context_.scripts.get_key_owner(key));
  if (owner != nullptr) return owner->id;
  request_ = key;
  return std::nullopt;
}

const proto::IndexPage* ScriptJob::request_page(const std::string& handler,
                                                const proto::IndexQuery& query) {
  QueryCache::Key key{handler, query.SerializeAsString()};
  if (const proto::IndexPage* page = queries_.find_page(key)) return page;
  request_ = PageRequest{std::move(key), context_.scripts.get_definition_version(),
                         min_page_request_interval};
  queries_.keep_read_times();
  return nullptr;
}

const ObjectStore* ScriptJob::request_ghosts(const Pose& center, std::int32_t radius) {
  const GhostRequest request{center, radius};
  if (are_ghosts_ready(request)) return &context_.ghost_feed.get_ghosts();
  request_ = request;
  return nullptr;
}

std::uint64_t ScriptJob::get_random_seed() {
  if (!random_seed_) random_seed_ = context_.environment.draw_random_number();
  return *random_seed_;
}

void ScriptJob::request_stopped_loans(std::set<ObjectId> root_ids) {
  request_ = *root_ids.begin();
  pin_.stopped_root_ids.merge(root_ids);
}

void ScriptJob::start_waiting(std::vector<ObjectId> parties) {
  if (std::exchange(has_lost_parties_, false))
    pin_.duration = std::min(2 * pin_.duration, PartyPin::max_duration);
  pin_.parties = std::move(parties);
  request_time_ = context_.environment.get_time();
  poll_time_ = request_time_ + poll_interval;
  pin_.record_progress(request_time_);
  request_number_ = ++context_.target_request_count;
  queries_.rewind_times();
  // The leader answers a query after the records that precede it.
  if (std::holds_alternative<PageRequest>(request_)) writer_.flush_transactions();
  send_request();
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
  has_lost_parties_ |= now >= pin_.expiry_time &&
                       std::ranges::count(pin_.parties, pin_.root) < std::ssize(pin_.parties);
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

bool ScriptJob::handle_key_reply(const proto::KeyReply& reply) {
  const auto* request = std::get_if<KeyRequest>(&request_);
  if (request == nullptr || *request != reply.key() || reply.claim() != 0) return false;
  key_owners_.emplace(*request, ObjectId{reply.object()});
  return true;
}

bool ScriptJob::handle_index_reply(const proto::IndexReply& reply) {
  const auto* request = std::get_if<PageRequest>(&request_);
  if (request == nullptr || reply.request_number() != request_number_) return false;
  queries_.put_page(request->key, reply.page());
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
  return is_ready;
}

bool ScriptJob::is_waiting_for_condition() const {
  const auto* condition = std::get_if<Condition>(&request_);
  return condition != nullptr && !(*condition)();
}

bool ScriptJob::is_answered() {
  if (std::holds_alternative<Condition>(request_)) return !is_waiting_for_condition();
  if (const auto* request = std::get_if<DefinitionRequest>(&request_))
    return context_.scripts.get_definition_version() > request->outdated_version;
  if (const auto* request = std::get_if<PageRequest>(&request_)) {
    return queries_.find_page(request->key) != nullptr ||
           context_.scripts.get_definition_version() > request->definition_version;
  }
  if (const auto* request = std::get_if<GhostRequest>(&request_)) return are_ghosts_ready(*request);
  if (const auto* request = std::get_if<KeyRequest>(&request_))
    return key_owners_.contains(*request);
  const ObjectId target = std::get<ObjectId>(request_);
  return reply_statuses_.contains(target) ||
         (writer_.is_available(target) &&
          !writer_.get_creation_gate().blocks_access(target, pin_.root) &&
          !pin_.is_loan_unusable(writer_.get_loans(), target));
}

void ScriptJob::send_request() {
  proto::ToReplica message;
  if (const auto* key = std::get_if<KeyRequest>(&request_)) {
    message.mutable_key_request()->set_key(*key);
    request_time_ = context_.environment.get_time() + key_request_interval;
  } else if (auto* page = std::get_if<PageRequest>(&request_)) {
    proto::IndexRequest request;
    request.set_request_number(request_number_);
    request.mutable_query()->ParseFromString(page->key.second);
    message.set_index_request(request.SerializeAsString());
    request_time_ = context_.environment.get_time() + page->repeat_interval;
    page->repeat_interval = std::min(2 * page->repeat_interval, max_page_request_interval);
  } else if (const auto* target = std::get_if<ObjectId>(&request_)) {
    request_time_ = poll_time_ - poll_interval + context_.scale_request_interval(poll_interval);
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
  } else {
    return;
  }
  context_.outbox.send_request(message);
}

}  // namespace nimbara::simulation
