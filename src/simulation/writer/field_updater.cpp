#include "simulation/writer/field_updater.h"

#include "core/planted_bugs.h"
#include "game/actions/trade.h"
#include "game/transaction/custom_fields.h"
#include "game/transaction/objects.h"

namespace nimbara::simulation {
namespace {

constexpr int max_slice_object_count = 4'096;

// A service character has no layer, but its client receives its state.
bool has_viewers(const Object& root) {
  return root.layers != 0 || root.data->input().login_nonce() != 0;
}

}  // namespace

void FieldUpdater::queue_all_objects() {
  dequeued_count_ += queued_ids_.size();
  queued_ids_.clear();
  for (const Object& object : writer_.get_store().get_elements()) {
    if (object.id != ObjectId{}) queued_ids_.push_back(object.id);
  }
}

void FieldUpdater::queue_with_contents(ObjectId root) {
  queued_ids_.push_back(root);
  std::ranges::copy(writer_.get_store().collect_contents(root), std::back_inserter(queued_ids_));
}

void FieldUpdater::start_step() {
  std::ranges::copy(writer_.take_outdated_items(), std::back_inserter(queued_ids_));
  if (!context_.restrictions.is_state_full())
    std::ranges::copy(std::exchange(postponed_ids_, {}), std::back_inserter(queued_ids_));
}

std::optional<std::uint64_t> FieldUpdater::find_final_count(const std::set<ObjectId>& ids) const {
  if (ids.empty()) return std::nullopt;
  for (std::size_t count = queued_ids_.size(); count > 0; --count) {
    if (ids.contains(queued_ids_[count - 1])) return dequeued_count_ + count;
  }
  return std::nullopt;
}

bool FieldUpdater::has_queued_migration(std::span<const ObjectId> root_ids) const {
  if (!has_queued_objects()) return false;
  const ObjectStore& store = writer_.get_store();
  std::set<ObjectId> outdated_ids;
  const auto add_if_outdated = [&](ObjectId id) {
    if (game::needs_migration(context_.content, store.get(id))) outdated_ids.insert(id);
  };
  for (const ObjectId root : root_ids) {
    add_if_outdated(root);
    std::ranges::for_each(store.collect_contents(root), add_if_outdated);
  }
  return find_final_count(outdated_ids).has_value();
}

void FieldUpdater::update_queued_objects(Instant deadline) {
  for (int count = 0; count < max_slice_object_count && !queued_ids_.empty(); ++count) {
    if (update_object(queued_ids_.front(), /*may_migrate=*/true)) {
      queued_ids_.pop_front();
      ++dequeued_count_;
    }
    if (context_.environment.get_time() >= deadline) return;
  }
}

void FieldUpdater::update_with_contents(ObjectId root, Instant deadline) {
  const auto update_fully = [&](ObjectId id) {
    while (!update_object(id, context_.environment.get_time() < deadline)) {
    }
  };
  locked_root_ids_.erase(root);
  update_fully(root);
  std::ranges::for_each(writer_.get_store().collect_contents(root), update_fully);
}

void FieldUpdater::confirm_update(ObjectId character) {
  const Object& object = writer_.get_store().get(character);
  const std::uint32_t revision = game::get_server_state(*object.data).type_revision();
  proto::ControllerState state = game::get_controller_state(*object.data);
  const bool awaits_migration =
      game::needs_migration(context_.content, object) &&
      (context_.scripts.get_runtime() == nullptr || find_final_count({character}));
  if (awaits_migration || writer_.is_locked(object) ||
      state.user().refreshed_type_revision() == revision) {
    return;
  }
  state.mutable_user()->set_refreshed_type_revision(revision);
  writer_.run_transaction(character, "update_fields", [&](game::Transaction& transaction) {
    transaction.set_state(character, state);
  });
}

bool FieldUpdater::has_pending_updates() {
  std::erase_if(locked_root_ids_, [&](ObjectId id) {
    const Object* root = writer_.get_store().find(id);
    return root == nullptr || !writer_.is_locked(*root) || is_bug_planted("apply_ignores_loans");
  });
  return has_queued_objects() || writer_.has_outdated_items() || !locked_root_ids_.empty();
}

bool FieldUpdater::is_visibly_outdated(const Object& root) const {
  if (!has_viewers(root) ||
      !(has_queued_objects() || writer_.has_outdated_items() || locked_root_ids_.contains(root.id)))
    return false;
  const ObjectStore& store = writer_.get_store();
  return is_outdated(root) ||
         std::ranges::any_of(store.collect_contents(root.id),
                             [&](ObjectId id) { return is_outdated(store.get(id)); });
}

// It excludes a migration that has failed, which would otherwise count for ever.
bool FieldUpdater::is_outdated(const Object& object) const {
  return game::needs_field_relocation(context_.content, object) ||
         game::has_outdated_offers(context_.content, object);
}

bool FieldUpdater::update_object(ObjectId id, bool may_migrate) {
  const Object* object = writer_.get_store().find(id);
  if (object == nullptr) return true;
  script::Runtime* runtime = context_.scripts.get_runtime();
  const bool is_migrated_now =
      may_migrate && runtime != nullptr && game::needs_migration(context_.content, *object);
  if (!is_migrated_now && !is_outdated(*object)) return true;
  const Object& root = writer_.get_store().get_root(*object);
  if (writer_.is_locked(root)) {
    if (has_viewers(root)) locked_root_ids_.insert(root.id);
    return true;  // It is queued again when it is unlocked.
  }
  const std::uint32_t previous_version = object->data->state_version();
  writer_.run_transaction(root.id, "update_fields", [&](game::Transaction& transaction) {
    if (is_migrated_now) {
      const script::Outcome outcome = runtime->run_migration(transaction, id);
      context_.environment.record_script_instructions(outcome.instruction_count);
      if (!outcome.get_failure_message().empty())
        context_.scripts.report_error(outcome.get_failure_message(),
                                      context_.environment.get_time());
    }
    game::relocate_fields(transaction, id);
    if (game::has_outdated_offers(context_.content, transaction.get_actor()))
      game::redact_outdated_offers(transaction);
    const proto::Transaction& record = transaction.get_record();
    if (record.operations().empty() && record.events().empty()) throw game::Refusal{};
  });
  const Object& updated = writer_.get_store().get(id);
  const bool has_advanced = updated.data->state_version() != previous_version;
  if (is_migrated_now && !has_advanced && context_.restrictions.is_state_full())
    postponed_ids_.insert(id);
  return !has_advanced || !game::needs_migration(context_.content, updated);
}

}  // namespace nimbara::simulation
