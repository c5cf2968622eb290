#include "game/transaction/objects.h"
#include "operations/console/api_error.h"
#include "operations/console/endpoint.h"
#include "operations/console/eraser.h"
#include "operations/history/database/time_text.h"
#include "operations/history/follower/city_state.h"
#include "protocol/codec/accounts.h"

namespace nimbara::console {
namespace {

constexpr Duration completion_poll_interval = 50ms;

// Waits until the console has every registration that was confirmed before the call.
void wait_for_registrations(const Backend& backend, Instant deadline) {
  for (const Instant start = Instant::clock::now();;
       std::this_thread::sleep_for(completion_poll_interval)) {
    const Instant now = Instant::clock::now();
    if (backend.history.get_status().shards.at(0).applied_age < now - start) return;
    if (now >= deadline)
      throw ApiError(ErrorStatus::unavailable, "the console has not caught up with shard 0");
  }
}

// An earlier erasure that overlapped the creation of a character may have left a gap in the
// numbers.
std::set<ObjectId> find_characters(const Backend& backend, const std::string& account,
                                   Instant deadline) {
  backend.city.require_current_state();
  wait_for_registrations(backend, deadline);
  std::set<ObjectId> characters;
  backend.history.read_state([&](const history::CityState& state) {
    for (std::uint32_t number = 1; number <= max_character_number; ++number)
      characters.insert(
          state.get_shards().at(0).authority.find_key_owner(make_account_key(account, number)));
  });
  characters.erase(ObjectId{});
  if (characters.empty()) characters.insert(backend.city.resolve_account(account));
  return characters;
}

HttpResponse erase_account(Backend& backend, const ApiRequest& request) {
  const std::string account = request.arguments["account"];
  const std::set<ObjectId> characters = find_characters(backend, account, request.deadline);
  for (const ObjectId id : characters) {
    const auto state = backend.history.find_object(id);
    const proto::Access access =
        state
            ? game::get_controller_state(backend.city.add_user_state(state->object).data()).access()
            : proto::Access();
    if (access.is_service()) throw std::invalid_argument("a service account can't be erased");
    if (access.ban_expiry_wall_time_us() > history::to_time_us(WallTime::clock::now()) &&
        !request.arguments["ends_ban"]) {
      throw std::invalid_argument(
          "the account is banned, and an erasure lets it log in again; set ends_ban to confirm "
          "that");
    }
  }
  Operation operation = request.make_operation();
  operation.arguments = describe_erased_characters(characters);
  operation.result = success_result;
  operation =
      backend.operations.wait_for_result(backend.operations.insert_operation(operation), Instant());
  history::ErasureList list;
  for (const ObjectId id : characters)
    list[{id, history::compute_account_checksum(account)}] = operation.time_us;
  backend.history.start_erasures(list);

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
       "Remove a user's personal data for good",
       {make_account_name(), make_boolean("ends_ban", "true also erases a banned account", false)},
       erase_account}};
}

}  // namespace nimbara::console
