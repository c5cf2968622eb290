#include "simulation/scripts/claim_source.h"

namespace nimbara::simulation {

// PartitionWriter indexes the claims of each changed object.
void ClaimSource::refresh_root(const Object& /*root*/, const RootScriptState& /*state*/) {}

Progress ClaimSource::run_next_handler(const RootScriptState& state) {
  const auto claim = writer_.get_key_claims().find_claim(state.id);
  if (!state.is_up_to_date || !claim || !claim->is_granted.has_value()) return Progress::idle;
  const ObjectId claimant = claim->claimant;
  const bool is_granted = *claim->is_granted;
  const Object& object = writer_.get_store().get(claimant);
  const std::uint64_t claim_id = object.data->key_claims(0).id();
  const RetryKey call{RetryKey::Type::claim, std::to_string(claim_id)};
  if (!is_loaded(script::get_script_state(object).definition_version()) ||
      is_waiting(state.id, call)) {
    return Progress::idle;
  }
  const Progress progress = run_once(
      state.id, "script_claim", call, [&](game::Transaction& transaction, script::Host& host) {
        return get_runtime()->run_claim_outcome(transaction, host, claimant, is_granted);
      });
  const Object* changed = writer_.get_store().find(claimant);
  if (changed == nullptr ||
      std::ranges::count(changed->data->key_claims(), claim_id, &proto::KeyClaim::id) == 0)
    writer_.get_key_claims().erase_claim(claim_id);
  return progress;
}

void ClaimSource::start_step(Slot /*slot*/) {
  for (const ObjectId id :
       writer_.get_key_claims().poll_claims(context_.outbox, context_.environment.get_time()))
    due_ids_.insert(id);
}

bool ClaimSource::has_work(ObjectId id) const {
  return writer_.get_key_claims().find_claim(id).has_value();
}

void ClaimSource::handle_key_reply(const proto::KeyReply& reply) {
  if (const std::optional<ObjectId> root = writer_.get_key_claims().handle_reply(reply))
    due_ids_.insert(*root);
}

}  // namespace nimbara::simulation
