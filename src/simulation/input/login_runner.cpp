#include "simulation/input/login_runner.h"

#include "auth/claims_value.h"
#include "game/actions/login.h"
#include "game/actions/users.h"
#include "game/transaction/objects.h"
#include "protocol/codec/player_limits.h"
#include "script/sandbox/limits.h"
#include "simulation/input/action_wait_tracker.h"

namespace nimbara::simulation {
namespace {

using Login = proto::Input::Login;

const char* get_transaction_name(const Login& login) {
  if (login.is_trial()) return "approve_login";
  return login.is_deletion() ? "delete_character" : "login";
}

script::HandlerType get_hook_type(const Login& login) {
  return login.is_deletion() ? script::HandlerType::before_character_delete
                             : script::HandlerType::before_login;
}

// For a node on which no scripts have loaded.
bool may_have_hook(const proto::WorldDefinition& definition, script::HandlerType type) {
  proto::Content content;
  return content.ParseFromString(definition.content()) &&
         std::ranges::any_of(content.scripts(), [&](const proto::Script& script) {
           return script.source().find(script::describe_handler(type, "")) != std::string::npos;
         });
}

// An error's message is not for players.
std::string describe_refusal(const proto::ActionResult& result) {
  proto::Value reason;
  if (result.code() != proto::RESULT_REFUSED)
    return "a script of the world has failed with " + proto::ResultCode_Name(result.code());
  const bool has_text = reason.ParseFromString(result.detail()) && !reason.text().empty() &&
                        reason.text().size() <= game::max_chat_byte_count;
  return has_text ? reason.text() : "a script of the world has refused";
}

}  // namespace

void LoginRunner::apply_input(ObjectId id, const proto::Input& input) {
  if (input.has_login()) return apply_login(id, input);
  if (input.has_user_copy()) {
    proto::UserCopy copy;
    if (!copy.ParseFromString(input.user_copy()) ||
        !game::is_newer_copy(writer_.get_store().get(id), copy) ||
        !context_.observe_directory(copy.observation())) {
      return;
    }
    writer_.run_transaction(id, "copy_user", [&](game::Transaction& transaction) {
      game::apply_user_copy(transaction, copy);
    });
    return;
  }
  if (input.has_revocation()) return revoke_ticket(id, input.revocation());
  input.logout().cancelled_nonce() != 0 ? cancel_login(id, input) : end_login(id);
}

void LoginRunner::end_login(ObjectId id) {
  writer_.run_transaction(id, "logout", [](game::Transaction& transaction) {
    game::log_out(transaction);
    clear_saved_wait(transaction);
  });
}

// The saved refusal stops a copy of the login that is still in flight.
void LoginRunner::cancel_login(ObjectId id, const proto::Input& input) {
  const std::uint64_t nonce = input.logout().cancelled_nonce();
  const Object& character = writer_.get_store().get(id);
  if (character.data->input().login_nonce() == nonce) return end_login(id);
  if (const Login* login = find_waiting_login(id); login != nullptr && login->nonce() == nonce)
    scripts_.get_jobs().erase_job(JobType::login, id);
  if (!game::is_login_undecided(character, input.login_epoch(), nonce)) return;
  writer_.run_transaction(id, "cancel_login", [&](game::Transaction& transaction) {
    game::refuse_login(transaction, nonce, /*ticket=*/0, "the login is cancelled");
  });
}

void LoginRunner::revoke_ticket(ObjectId id, const proto::Input::Revocation& revocation) {
  const Object& character = writer_.get_store().get(id);
  const std::uint64_t ticket = revocation.ticket();
  const std::uint64_t used_ticket = character.data->input().ticket();
  if (game::is_logged_out(character) && used_ticket < ticket) {
    // That login uses the ticket, or revokes it with its refusal.
    if (const Login* login = find_waiting_login(id);
        login != nullptr && login->ticket() == ticket && !revocation.ends_login()) {
      return;
    }
    writer_.run_transaction(id, "revoke_ticket", [&](game::Transaction& transaction) {
      transaction.change_login(0, ticket);
    });
  } else if (!game::is_logged_out(character) && revocation.ends_login() && used_ticket <= ticket &&
             !has_expired(revocation.expiry_world_time_us())) {
    writer_.run_transaction(id, "logout", [&](game::Transaction& transaction) {
      game::replace_login(transaction, ticket);
      clear_saved_wait(transaction);
    });
  }
}

bool LoginRunner::has_expired(std::int64_t expiry_world_time_us) const {
  return expiry_world_time_us != 0 &&
         to_microseconds(context_.get_world_time()) > expiry_world_time_us;
}

const Login* LoginRunner::find_waiting_login(ObjectId id) const {
  return scripts_.get_jobs().find_job(JobType::login, id) == nullptr
             ? nullptr
             : &waiting_logins_.at(id).input.login();
}

// A rerun has the stored input, and only a gateway's repetition has a later expiry.
void LoginRunner::record_waiting_login(ObjectId id, const proto::Input& input) {
  const std::int64_t expiry_us = input.login().expiry_world_time_us();
  WaitingLogin& waiting = waiting_logins_[id];
  if (expiry_us == 0) {
    waiting.repetition_deadline = Instant::max();
  } else if (expiry_us != waiting.input.login().expiry_world_time_us()) {
    waiting.repetition_deadline = context_.environment.get_time() + replacement_lifetime;
  }
  waiting.input = input;
}

void LoginRunner::apply_login(ObjectId id, const proto::Input& input) {
  const Login& login = input.login();
  if (!prepare_character(id, login)) return;
  const script::Runtime* runtime = context_.scripts.get_runtime();
  if (!login.is_service() && runtime != nullptr && runtime->has_handler(get_hook_type(login)))
    return run_hooks(id, input);
  if (!login.is_service() && context_.scripts.is_unavailable() &&
      may_have_hook(context_.definition, get_hook_type(login))) {
    return;
  }
  writer_.run_transaction(id, get_transaction_name(login),
                          [&](game::Transaction& transaction) { run_rule(transaction, login); });
}

bool LoginRunner::prepare_character(ObjectId id, const Login& login) {
  const Object& character = writer_.get_store().get(id);
  const proto::UserState user = game::get_controller_state(*character.data).user();
  if (game::is_deleted(user) || user.refused_nonce() == login.nonce()) return false;
  if (!context_.observe_directory(login.ticket_observation())) return false;
  if (login.is_trial()) return user.approved_nonce() != login.nonce();
  if (!login.is_deletion()) {
    if (!game::is_logged_out(character)) return !has_expired(login.expiry_world_time_us());
    return login.is_service() ||
           game::is_ticket_usable(
               character, context_.definition.player_limits(),
               login.has_ticket() ? std::optional(login.ticket()) : std::nullopt);
  }
  if (user.deletion_nonce() != login.nonce()) return false;
  const std::string obstacle = game::find_deletion_obstacle(character);
  if (obstacle.empty()) return true;
  writer_.run_transaction(id, get_transaction_name(login), [&](game::Transaction& transaction) {
    transaction.get_record().set_result(proto::RESULT_NOT_PERMITTED);
    game::refuse_login(transaction, login.nonce(), /*ticket=*/0, obstacle);
  });
  return false;
}

// Otherwise on_create could overwrite what the hooks have set.
bool LoginRunner::finish_creation(ObjectId id) {
  const auto is_ready = [&] {
    const Object* character = writer_.get_store().find(id);
    if (character == nullptr || writer_.is_locked(*character)) return false;
    const proto::ServerState state = game::get_server_state(*character->data);
    return script::get_required_version(state) <= context_.scripts.get_definition_version() &&
           !context_.scripts.get_runtime()->needs_initialization(*character, state.script());
  };
  return is_ready() || (scripts_.run_next_handler(id) && is_ready());
}

void LoginRunner::run_hooks(ObjectId id, const proto::Input& input) {
  const Login& login = input.login();
  JobRunner& jobs = scripts_.get_jobs();
  if (const Login* waiting = find_waiting_login(id)) {
    if (waiting->nonce() != login.nonce()) return;
    record_waiting_login(id, input);
  }
  if (jobs.is_blocked(JobType::login, id) || !finish_creation(id)) return;
  const proto::Value claims = parse_claims(login.claims(), script::max_value_depth);
  const auto handler = [&](game::Transaction& transaction, script::Host& host) {
    script::Outcome outcome = context_.scripts.get_runtime()->run_login_hooks(
        transaction, host, get_hook_type(login), claims);
    if (outcome.must_rerun) return outcome;
    outcome.result.code() == proto::RESULT_OK
        ? run_rule(transaction, login)
        : game::refuse_login(transaction, login.nonce(), login.ticket(),
                             describe_refusal(outcome.result));
    return outcome;
  };
  if (jobs.run_login(id, get_transaction_name(login), handler) == JobResult::waiting)
    record_waiting_login(id, input);
}

void LoginRunner::run_rule(game::Transaction& transaction, const Login& login) {
  if (login.is_trial()) {
    transaction.roll_back({});
    return game::approve_login(transaction, login.nonce());
  }
  if (!login.is_deletion()) {
    // Shard 0 orders a user's sessions by their tickets. Its next one exceeds that index.
    const std::uint64_t ticket = game::is_logged_out(transaction.get_actor())
                                     ? login.ticket()
                                     : std::max(login.ticket(), login.ticket_observation().index());
    game::log_in(transaction, login.nonce(), login.is_service(), ticket);
    return clear_saved_wait(transaction);
  }
  game::delete_character(transaction,
                         to_microseconds(context_.environment.get_wall_time().time_since_epoch()));
}

std::vector<proto::Input> LoginRunner::poll_waiting_logins() {
  JobRunner& jobs = scripts_.get_jobs();
  std::vector<proto::Input> ready_logins;
  std::erase_if(waiting_logins_, [&](const auto& entry) {
    const ObjectId id = entry.first;
    const proto::Input& input = entry.second.input;
    const ScriptJob* job = jobs.find_job(JobType::login, id);
    const Object* character = writer_.get_store().find(id);
    const bool is_current = job != nullptr && character != nullptr &&
                            character->data->input().login_epoch() == input.login_epoch() &&
                            context_.environment.get_time() < entry.second.repetition_deadline;
    if (is_current && !job->has_timed_out()) {
      if (!jobs.is_blocked(JobType::login, id)) ready_logins.push_back(input);
      return false;
    }
    jobs.erase_job(JobType::login, id);
    if (!is_current || writer_.is_locked(*character)) return true;
    writer_.run_transaction(
        id, get_transaction_name(input.login()), [&](game::Transaction& transaction) {
          transaction.get_record().set_result(proto::RESULT_UNAVAILABLE);
          game::refuse_login(
              transaction, input.login().nonce(), input.login().ticket(),
              "a part of the city that a script needs is unavailable; try again later");
        });
    return true;
  });
  return ready_logins;
}

}  // namespace nimbara::simulation
