#include <fmt/core.h>

#include "operations/console/api_error.h"
#include "operations/console/endpoint.h"
#include "operations/console/eraser.h"

namespace nimbara::console {
namespace {

constexpr Duration completion_poll_interval = 50ms;

// Waits until the console has every registration that was confirmed before the call. Returns false
// at `deadline`.
bool wait_for_registrations(const Backend& backend, Instant deadline) {
  for (const Instant start = Instant::clock::now();;
       std::this_thread::sleep_for(completion_poll_interval)) {
    const Instant now = Instant::clock::now();
    if (backend.history.get_status().shards.at(0).applied_age < now - start) return true;
    if (now >= deadline) return false;
  }
}

// After an erasure, the account may belong to a new user.
void require_character(const Backend& backend, const std::string& account, const std::string& id) {
  const auto has_id = [&](const UserCharacter& character) {
    return std::to_string(to_number(character.id)) == id;
  };
  if (std::ranges::any_of(backend.city.list_characters(account), has_id)) return;
  throw ApiError(
      ErrorStatus::not_found,
      fmt::format("the account has no character {}; its user may be erased already", id));
}

// It precedes the mark, so that the staff log has the member after a crash too.
Operation save_request(Backend& backend, const ApiRequest& request,
                       const std::set<ObjectId>& characters) {
  Operation operation = request.make_operation();
  operation.command = erasure_request_command;
  operation.arguments = describe_erased_characters(characters);
  operation.result = unknown_result;
  return backend.operations.wait_for_result(backend.operations.insert_operation(operation),
                                            request.deadline);
}

// The user's row orders the erasure with its bans. Once it has the mark, the Eraser completes the
// erasure even if this request fails.
HttpResponse erase_account(Backend& backend, const ApiRequest& request) {
  const std::string account = request.arguments["account"];
  backend.city.require_current_state();
  if (!wait_for_registrations(backend, request.deadline))
    throw ApiError(ErrorStatus::unavailable, "the console has not caught up with shard 0");
  if (request.arguments.contains("character_id"))
    require_character(backend, account, request.arguments["character_id"]);
  std::set<ObjectId> characters{backend.city.resolve_account(account)};
  Operation operation = save_request(backend, request, characters);
  const std::optional<proto::AccountReply> reply =
      backend.administrator.mark_erasure(account, request.arguments["ends_ban"], request.deadline);
  if (!reply) return make_operation_response(operation);
  if (!reply->refusal().empty()) {
    operation.result = get_result_name(proto::RESULT_REFUSED);
    backend.operations.update_operation(operation);
    throw std::invalid_argument(reply->refusal());
  }
  // Without a character, an earlier erasure has released the last key meanwhile.
  if (reply->character() != 0) characters = {ObjectId{reply->character()}};
  for (const std::uint64_t id : reply->other_characters()) characters.insert(ObjectId{id});
  confirm_erasure_request(backend.operations, characters, operation);
  history::ErasureList list;
  for (const ObjectId id : characters)
    list[history::make_erased_character(id, account)] = operation.time_us;
  if (wait_for_registrations(backend, request.deadline)) backend.history.start_erasures(list);

  for (; Instant::clock::now() < request.deadline;
       std::this_thread::sleep_for(completion_poll_interval)) {
    const history::ErasureProgress progress = backend.history.get_erasure_progress();
    const auto is_complete = [&](ObjectId id) {
      return progress.erased_characters.contains(id) && !progress.unpurged_characters.contains(id);
    };
    if (std::ranges::all_of(characters, is_complete)) return make_operation_response(operation);
  }
  operation.result.clear();
  return make_operation_response(operation);
}

}  // namespace

std::vector<Endpoint> list_erasure_endpoints() {
  return {
      {"erase",
       Endpoint::Type::operation,
       StaffRole::administrator,
       "Remove a user's personal data for good. Other free text stays, such as others' chat",
       {make_account_name(), make_boolean("ends_ban", "true also erases a banned account", false),
        make_text("character_id", "Refuses unless the user has this character",
                  /*max_byte_count=*/20)
            .make_optional()},
       erase_account}};
}

}  // namespace nimbara::console
