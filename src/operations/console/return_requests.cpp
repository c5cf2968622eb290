#include "operations/console/return_requests.h"

#include <thread>

#include "operations/console/api_error.h"
#include "operations/console/user_characters.h"
#include "operations/history/database/entry_rows.h"
#include "operations/history/database/schema.h"
#include "operations/history/follower/city_state.h"

namespace nimbara::console {
namespace {

using nlohmann::json;

constexpr Duration history_poll_interval = 20ms;

history::Database open_current_history(const history::HistoryService& service, Instant deadline) {
  for (const std::uint64_t sequence = service.get_status().last_sequence;;) {
    history::Database database = history::open_for_reading(service.get_reader().get_file());
    if (history::read_last_sequence(database) >= sequence) return database;
    if (Instant::clock::now() >= deadline) {
      throw ApiError(ErrorStatus::unavailable, "the history has not saved its latest entries");
    }
    std::this_thread::sleep_for(history_poll_interval);
  }
}

// A trace that leads into a stopped district may continue in its unread records.
std::optional<history::ObjectState> find_current_object(const Backend& backend, ObjectId id) {
  auto state = backend.history.find_object(id);
  if (!state) return state;
  const proto::Object& root = state->holders.empty() ? state->object : state->holders.back();
  root.data().borrower() == 0 ? backend.city.require_current_shard(state->shard)
                              : backend.city.require_current_state();
  return state;
}

// A receipt is saved in its receiver's shard, and its message may wait for any stopped one.
void require_current_receipts(const Backend& backend, ObjectId receiver) {
  std::ignore = find_current_object(backend, receiver);
  bool has_message = false;
  backend.history.read_present_state([&](const history::CityState& state) {
    state.visit_messages([&](const proto::Message& message) {
      has_message |= ObjectId{message.target()} == receiver;
    });
  });
  if (has_message) backend.city.require_current_state();
}

ReturnInputs make_inputs(const Backend& backend, const ApiRequest& request) {
  const auto find_object = [&backend,
                            has_transfer = request.arguments.contains("transfer")](ObjectId id) {
    return has_transfer ? find_current_object(backend, id) : backend.history.find_object(id);
  };
  return {find_object,
          [&backend, deadline = request.deadline] {
            return open_current_history(backend.history, deadline);
          },
          [&backend] { return backend.history.get_status().is_stalled; }};
}

template <typename Integer>
std::optional<Integer> find_integer(const json& arguments, const char* name) {
  return arguments.contains(name) ? std::optional(arguments[name].get<Integer>()) : std::nullopt;
}

ReturnRequest read_request(const Backend& backend, const json& arguments, Instant deadline) {
  ReturnRequest request{.recipient = resolve_character(backend, arguments),
                        .transfer = find_integer<std::uint64_t>(arguments, "transfer"),
                        .as_of_sequence = find_integer<std::uint64_t>(arguments, "as_of_sequence"),
                        .quantity = find_integer<std::int64_t>(arguments, "quantity"),
                        .amount = find_integer<std::int64_t>(arguments, "amount"),
                        .has_contents = arguments.value("with_contents", true)};
  if (arguments.contains("digest")) request.digest = arguments["digest"].get<std::string>();
  if (request.transfer) {
    backend.city.require_current_history();
    require_current_receipts(backend, request.recipient);
    history::Database database = open_current_history(backend.history, deadline);
    require_current_receipts(
        backend,
        read_returnable_transfer(database, *request.transfer, request.recipient).source_root.id);
  }
  try {
    if (arguments.contains("from")) request.from = backend.city.get_object(arguments["from"]);
    if (arguments.contains("item")) request.item = backend.city.get_object(arguments["item"]);
  } catch (const ApiError& error) {
    if (!request.as_of_sequence || error.get_status() != ErrorStatus::not_found) throw;
    throw ReturnConflict(ReturnConflict::Cause::outdated, error.what());
  }
  return request;
}

ReturnPreview read_preview(const Backend& backend, const ApiRequest& request) {
  json arguments = request.arguments;
  arguments.erase("as_of_sequence");
  if (arguments.contains("transfer")) {
    arguments.erase("from");
    arguments.erase("item");
  }
  return preview_return(make_inputs(backend, request),
                        read_request(backend, arguments, request.deadline));
}

// A transfer from before a restore may name a shard that the city no longer has.
void set_transfer_term(const Backend& backend, proto::StaffCommand::Restore& restore) {
  if (!restore.has_transfer_position()) return;
  backend.history.read_present_state([&](const history::CityState& state) {
    const std::uint32_t shard = restore.transfer_position().shard();
    if (shard >= state.get_shards().size()) return restore.clear_transfer_position();
    restore.mutable_transfer_position()->set_term(
        state.get_shards()[shard].authority.get_metadata().lineage.leader_term());
  });
}

}  // namespace

HttpResponse show_trace(Backend& backend, const ApiRequest& request) {
  const json& arguments = request.arguments;
  if (arguments.contains("transfer") &&
      (arguments.contains("item") || arguments.contains("from"))) {
    throw std::invalid_argument("expected either transfer, or item or from, not both");
  }
  return make_json_response(read_preview(backend, request));
}

void plan_requested_return(Backend& backend, const ApiRequest& request, Operation& operation) {
  // In this order, a return that ends meanwhile is in the list or in the history.
  const std::vector<Operation> pending = backend.operations.list_pending();
  plan_return(make_inputs(backend, request),
              read_request(backend, request.arguments, request.deadline), pending, operation);
  set_transfer_term(backend, *operation.action.mutable_staff()->mutable_restore());
}

HttpResponse make_conflict_response(Backend& backend, const ApiRequest& request,
                                    const ReturnConflict& conflict) {
  const bool is_outdated = conflict.get_cause() == ReturnConflict::Cause::outdated;
  json body{{"command", request.command},
            {"result", is_outdated ? "PREVIEW_OUTDATED" : "CONFIRMATION_REQUIRED"},
            {"detail", conflict.what()}};
  try {
    body["preview"] = read_preview(backend, request);
  } catch (const ApiError& error) {
    if (error.get_status() != ErrorStatus::not_found) throw;  // A deleted item has no preview.
  }
  return make_json_response(body, 409);
}

}  // namespace nimbara::console
