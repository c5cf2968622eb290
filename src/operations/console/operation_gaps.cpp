#include "operations/console/operation_gaps.h"

#include "operations/history/follower/city_state.h"
#include "protocol/codec/accounts.h"

namespace nimbara::console {
namespace {

// The suffix is the random one of database.cpp. Other tools may use the prefix too.
bool is_database_account_key(std::string_view key) {
  constexpr std::size_t digit_count = 12;
  const std::string_view suffix = key.substr(make_account_key(console_account_prefix).size());
  return suffix.size() == digit_count &&
         suffix.find_first_not_of("0123456789abcdef") == std::string_view::npos;
}

}  // namespace

// A console registers its service character only to send an action, so the action sequence is at
// least 1, also while the copy of that character's shard is outdated.
void detect_former_databases(const Backend& backend) {
  constexpr std::size_t unlimited_count = std::numeric_limits<std::size_t>::max();
  const std::string own_key = make_account_key(backend.operations.get_service_account());
  std::map<ObjectId, std::uint64_t> last_sequences;
  ObjectId own_actor{};
  backend.history.read_present_state([&](const history::CityState& state) {
    if (state.get_shards().empty()) return;
    const KeyIndex& keys = state.get_shards().front().authority.get_state().keys;
    for (const ObjectId actor : keys.sample_owners(make_account_key(console_account_prefix),
                                                   unlimited_count, unlimited_count)) {
      if (keys.get_key(actor) == own_key) {
        own_actor = actor;
      } else if (is_database_account_key(keys.get_key(actor))) {
        last_sequences[actor] = std::max<std::uint64_t>(state.get_last_action_sequence(actor), 1);
      }
    }
  });
  for (const auto& [actor, sequence] : last_sequences) {
    // Shard 0 gives ascending ids to the accounts that it registers.
    if (actor > own_actor || backend.operations.has_actor(actor) ||
        !backend.operations.has_action_key()) {
      backend.operations.detect_gap(actor, sequence);
    }
  }
}

// The sender finds a gap only at its next action.
std::vector<OperationGap> list_operation_gaps(const Backend& backend) {
  if (!backend.operations.has_action_key()) detect_former_databases(backend);
  const ObjectId actor = backend.city.find_account(backend.operations.get_service_account());
  if (actor != ObjectId{}) {
    std::uint64_t last_sequence = 0;
    backend.history.read_present_state([&](const history::CityState& state) {
      last_sequence = state.get_last_action_sequence(actor);
    });
    backend.operations.detect_gap(actor, last_sequence);
  }
  return backend.operations.list_open_gaps();
}

}  // namespace nimbara::console
