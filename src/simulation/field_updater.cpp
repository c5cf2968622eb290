#include "simulation/field_updater.h"

#include "game/custom_fields.h"

namespace nimbara::simulation {
namespace {

constexpr int max_slice_object_count = 4'096;

}  // namespace

void FieldUpdater::queue_all_objects() {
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
}

void FieldUpdater::update_queued_objects(Instant deadline) {
  for (int count = 0; count < max_slice_object_count && !queued_ids_.empty(); ++count) {
    update_object(queued_ids_.front(), /*may_migrate=*/true);
    queued_ids_.pop_front();
    if (context_.environment.get_time() >= deadline) return;
  }
}

void FieldUpdater::update_with_contents(ObjectId root, Instant deadline) {
  update_object(root, context_.environment.get_time() < deadline);
  for (const ObjectId id : writer_.get_store().collect_contents(root))
    update_object(id, context_.environment.get_time() < deadline);
}

void FieldUpdater::update_object(ObjectId id, bool may_migrate) {
  const Object* object = writer_.get_store().find(id);
  if (object == nullptr) return;
  script::Runtime* runtime = context_.scripts.get_runtime();
  const bool is_migrated_now =
      may_migrate && runtime != nullptr && game::needs_migration(context_.content, *object);
  if (!is_migrated_now && !game::needs_field_relocation(context_.content, *object)) return;
  const Object& root = writer_.get_store().get_root(*object);
  if (writer_.is_locked(root)) return;  // It is queued again when it is unlocked.
  writer_.run_transaction(root.id, "update_fields", [&](game::Transaction& transaction) {
    if (is_migrated_now) {
      const script::Outcome outcome = runtime->run_migration(transaction, id);
      context_.environment.record_script_instructions(outcome.instruction_count);
      if (!outcome.error.empty())
        context_.scripts.report_error(outcome.error, context_.environment.get_time());
    }
    game::relocate_fields(transaction, id);
    const proto::Transaction& record = transaction.get_record();
    if (record.operations().empty() && record.events().empty()) throw game::Refusal{};
  });
}

}  // namespace nimbara::simulation
