#include "tools/checker/checks/client_checks.h"

#include <algorithm>
#include <map>

#include "tools/checker/checks/frame_check.h"
#include "tools/history/view_log.h"
#include "tools/scenario/scripted_trade.h"

namespace nimbara::bench {
namespace {

using enum Promise;

constexpr double max_position_error_m = 0.05;

// Returns the name of a field of `state` that differs from the saved version, or an empty string.
std::string_view find_difference(const ObservedState& state, const VersionCursor& version) {
  const SavedDetails& details = version.get_details();
  if (!details.is_present || !details.has_pose) return "existence";
  if (state.instance != details.instance ||
      to_meters(get_distance(state.position, version.get_position())) > max_position_error_m) {
    return "position";
  }
  if (state.last_move_sequence != version.get_run().last_move_sequence) return "last_move_sequence";
  if (state.last_action_sequence != details.data.input().last_action_sequence()) {
    return "last_action_sequence";
  }
  return state.public_state_hash != details.public_state_hash ? "public_state" : "";
}

class ClientChecker {
 public:
  ClientChecker(const ClientHistory& client, const Timeline& timeline, Findings& findings)
      : client_(client),
        timeline_(timeline),
        findings_(findings),
        character_(timeline.find_object(client.character)) {}

  void check_tick_order() {
    for (const TickOrderViolation& violation : client_.tick_order_violations) {
      findings_.add_violation({tick_order},
                              "client {} received tick {} of object {} after tick {} ({} in all)",
                              client_.character, violation.tick, violation.id,
                              violation.previous_tick, client_.tick_order_violation_count);
    }
  }

  void check_login_epochs() {
    std::uint64_t login_epoch = 0;
    for (const ConnectionEvent& event : client_.connection_events) {
      if (event.type == ConnectionEventType::logged_in) login_epoch = event.login_epoch;
      if (event.type != ConnectionEventType::gateway_switched) continue;
      findings_.add_coverage(Coverage::gateway_switch);
      if (event.login_epoch != login_epoch) {
        findings_.add_violation({session_continuity},
                                "client {} changed from login epoch {} to {} in a gateway switch",
                                client_.character, login_epoch, event.login_epoch);
      }
    }
  }

  void check_own_updates() {
    std::optional<VersionCursor> cursor;
    for (const OwnUpdate& update : client_.own_updates) check_state(update.state, cursor);
  }

  void check_view_updates() {
    findings_.add_coverage(Coverage::sampled_view, client_.view_update_count > 0);
    FrameCheck frame_check(client_.character, findings_);
    ViewLogReader reader(client_.view_chunks);
    while (const std::optional<ViewEvent> event = reader.read_event()) {
      if (event->type == ViewEvent::Type::update) {
        if (event->object_number >= view_cursors_.size())
          view_cursors_.resize(event->object_number + 1);
        pending_updates_.emplace_back(event->object_number, *event->state);
        continue;
      }
      check_pending_updates(frame_check);
      if (event->type == ViewEvent::Type::frame) frame_check.finish_frame();
      if (event->type == ViewEvent::Type::reset) frame_check.reset_view();
      if (event->type == ViewEvent::Type::removal) frame_check.add_removal(event->state->id);
    }
    check_pending_updates(frame_check);
    frame_check.finish_frame();
  }

  void check_results() {
    for (const ReceivedResult& result : client_.results) {
      const SavedAction* saved = timeline_.find_action(client_.character, result.sequence);
      if (saved == nullptr) {
        findings_.add_violation({majority_save, crash_survival},
                                "client {} has a result of action {}, which no majority has",
                                client_.character, result.sequence);
      } else if (saved->code != result.code || saved->created_object != result.created_object) {
        findings_.add_violation({crash_survival},
                                "client {} has result code {} for action {}; the log has code {}",
                                client_.character, result.code, result.sequence, saved->code);
      } else if (result.code == proto::RESULT_UNAVAILABLE) {
        check_timeout(result);
      }
    }
  }

  void check_timeout(const ReceivedResult& result) {
    constexpr Duration object_wait_timeout = 20s;  // From docs/reference/limits.md.
    const auto sent =
        std::ranges::lower_bound(client_.actions, result.sequence, {}, &ActionInput::sequence);
    if (sent == client_.actions.end() || result.time >= sent->send_time + object_wait_timeout)
      return;
    findings_.add_violation(
        {seamless_city}, "action {} of client {} got RESULT_UNAVAILABLE after only {:.0f} ms",
        result.sequence, client_.character, to_milliseconds(result.time - sent->send_time));
  }

  [[nodiscard]] bool has_login_between(Instant start_time, Instant end_time) const {
    return std::ranges::any_of(client_.connection_events, [&](const ConnectionEvent& event) {
      return event.type == ConnectionEventType::login_scheduled && start_time <= event.time &&
             event.time <= end_time;
    });
  }

  void check_private_updates() {
    if (character_ == no_object) return;
    std::optional<VersionCursor> cursor;
    bool was_incomplete = false;
    std::optional<Instant> last_time;
    for (const PrivateUpdate& update : client_.private_updates) {
      const std::optional<Instant> previous_time = std::exchange(last_time, update.time);
      if (!seek_version(client_.character, update.tick, cursor)) continue;
      const bool is_login_during_loan =
          update.is_incomplete && cursor && cursor->get_details().data.borrower() != 0 &&
          (!previous_time || has_login_between(*previous_time, update.time));
      if (!std::exchange(was_incomplete, update.is_incomplete) && update.is_incomplete && cursor &&
          !is_login_during_loan && !has_large_inventory(*cursor)) {
        findings_.add_violation(
            {item_conservation},
            "client {} lacks items at tick {}, but its inventory fits in one frame",
            client_.character, update.tick);
      }
      if (cursor && !is_equal(update, cursor->get_details())) {
        findings_.add_violation({item_conservation, complete_log},
                                "the balance or inventory of client {} at tick {} is not the saved",
                                client_.character, update.tick);
      }
    }
  }

  // Inputs of a session that is closed are indeterminate.
  void check_drained_state() {
    if (!is_session_open()) return;
    const HashMap<std::uint64_t, ReceivedResult> results = index_results(client_);
    for (const ActionInput& action : client_.actions) {
      if (results.contains(action.sequence)) continue;
      findings_.add_violation({input_delay}, "client {} has no result of action {} after the drain",
                              client_.character, action.sequence);
    }
    if (!client_.moves.empty() &&
        (client_.own_updates.empty() ||
         client_.own_updates.back().state.last_move_sequence < client_.moves.back().sequence) &&
        client_.moves.back().send_time >= get_last_login_time()) {
      findings_.add_violation({input_delay}, "client {} has no result of move {} after the drain",
                              client_.character, client_.moves.back().sequence);
    }
    if (character_ == no_object || client_.private_updates.empty() ||
        client_.private_updates.back().is_incomplete ||
        !is_equal(client_.private_updates.back(),
                  *timeline_.objects[character_].runs.back().details)) {
      findings_.add_violation({item_conservation},
                              "the balance or inventory of client {} differs after the drain",
                              client_.character);
    }
  }

 private:
  static bool is_equal(const PrivateUpdate& update, const SavedDetails& details) {
    if (update.balance != details.data.balance()) return false;
    const auto& saved_ids = get_inventory(details);
    if (!update.is_incomplete) return std::ranges::is_permutation(update.items, saved_ids);
    return std::ranges::includes(std::multiset(saved_ids.begin(), saved_ids.end()),
                                 std::multiset(update.items.begin(), update.items.end()));
  }

  static const std::vector<ObjectId>& get_inventory(const SavedDetails& details) {
    return details.data.borrower() != 0 ? details.lent_ids : details.held_ids;
  }

  [[nodiscard]] bool has_large_inventory(const VersionCursor& character) const {
    constexpr std::size_t max_frame_byte_count = std::size_t{768} << 10U;
    constexpr std::size_t max_item_overhead_byte_count = 32;
    // The item of a lent character is absent, and has the size of its last present version.
    const auto is_known = [&](const VersionRun& run) {
      return run.first_batch <= character.get_batch_number() && run.details->is_present;
    };
    std::size_t byte_count = 0;
    for (const ObjectId id : get_inventory(character.get_details())) {
      const auto& runs = timeline_.objects[timeline_.find_object(id)].runs;
      const auto run = std::find_if(runs.rbegin(), runs.rend(), is_known);
      if (run == runs.rend()) continue;
      const proto::ObjectData& data = run->details->data;
      byte_count += max_item_overhead_byte_count + data.public_state().size() +
                    data.controller_state().size();
    }
    return byte_count >= max_frame_byte_count;
  }

  [[nodiscard]] bool is_session_open() const {
    bool is_open = false;
    for (const ConnectionEvent& event : client_.connection_events) {
      if (event.type == ConnectionEventType::logged_in) is_open = true;
      if (event.type == ConnectionEventType::close_requested ||
          event.type == ConnectionEventType::session_ended) {
        is_open = false;
      }
    }
    return is_open;
  }

  [[nodiscard]] Instant get_last_login_time() const {
    Instant time;
    for (const ConnectionEvent& event : client_.connection_events) {
      if (event.type == ConnectionEventType::logged_in) time = event.time;
    }
    return time;
  }

  // Moves `cursor` to the version at `tick`; reports and returns false if the log has none.
  bool seek_version(ObjectId id, Tick tick, std::optional<VersionCursor>& cursor) {
    if (!cursor || cursor->get_batch().tick > tick) {
      const ObjectNumber number = timeline_.find_object(id);
      if (number != no_object) cursor.emplace(timeline_, number);
    }
    if (cursor) cursor->seek_tick(tick);
    if (cursor && cursor->get_batch().tick == tick) return true;
    const bool is_stale = timeline_.rejected_versions.contains({id, tick});
    findings_.add_violation(
        {is_stale ? write_fencing : majority_save, crash_survival, complete_log},
        "client {} received tick {} of object {}, which {}", client_.character, tick, id,
        is_stale ? "the log rejected" : "no majority has");
    return false;
  }

  // Returns whether `state` is the saved version at `cursor`.
  bool check_state(const ObservedState& state, std::optional<VersionCursor>& cursor) {
    if (!seek_version(state.id, state.tick, cursor) || !cursor) return false;
    const std::string_view field = find_difference(state, *cursor);
    if (field.empty()) return true;
    findings_.add_violation({crash_survival, tick_order, complete_log},
                            "client {} received another {} than the saved for object {} at tick {}",
                            client_.character, field, state.id, state.tick);
    return false;
  }

  // Checking a frame's updates together lets their cache misses overlap.
  void check_pending_updates(FrameCheck& frame_check) {
    constexpr std::size_t prefetch_distance = 6;
    for (std::size_t index = 0; index < pending_updates_.size(); ++index) {
      if (index + prefetch_distance < pending_updates_.size()) {
        const auto& later_cursor = view_cursors_[pending_updates_[index + prefetch_distance].first];
        if (later_cursor) later_cursor->prefetch_versions();
      }
      const auto& [number, state] = pending_updates_[index];
      std::optional<VersionCursor>& cursor = view_cursors_[number];
      if (check_state(state, cursor)) frame_check.add_update(state.id, *cursor);
    }
    pending_updates_.clear();
  }

  const ClientHistory& client_;
  const Timeline& timeline_;
  Findings& findings_;
  ObjectNumber character_;
  // Both use the view log's object numbers.
  std::vector<std::optional<VersionCursor>> view_cursors_;
  std::vector<std::pair<std::uint32_t, ObservedState>> pending_updates_;
};

using ClientList = std::vector<const ClientHistory*>;  // The clients of one character.

void check_saved_action(const SavedAction& saved, const ClientList& clients, Findings& findings) {
  // The log omits the arguments of an action that is too large or above the rate limit.
  const bool is_omitted = saved.arguments.empty() && (saved.code == proto::RESULT_LIMIT_EXCEEDED ||
                                                      saved.code == proto::RESULT_RATE_LIMITED);
  const ActionInput* source = nullptr;
  bool has_misdirected_result = false;
  for (const ClientHistory* client : clients) {
    const auto sent =
        std::ranges::lower_bound(client->actions, saved.sequence, {}, &ActionInput::sequence);
    if (sent == client->actions.end() || sent->sequence != saved.sequence) continue;
    if (sent->action != saved.arguments && !is_omitted) {
      has_misdirected_result |=
          std::ranges::count(client->results, saved.sequence, &ReceivedResult::sequence) > 0;
    } else if (source == nullptr) {
      source = &*sent;
    }
  }
  const ObjectId character = clients.front()->character;
  if (source == nullptr) {
    findings.add_violation({exact_replay}, "the log has an action {} that client {} never sent",
                           saved.sequence, character);
  } else if (has_misdirected_result) {
    findings.add_violation(
        {exact_replay}, "client {} has a result of action {}, which has another client's arguments",
        character, saved.sequence);
  } else if (source->is_intended_invalid && saved.code == proto::RESULT_OK) {
    findings.add_violation({exact_replay}, "invalid action {} of client {} succeeded",
                           saved.sequence, character);
  }
}

void check_saved_inputs(const ClientList& clients, const Timeline& timeline, Findings& findings) {
  const ObjectId id = clients.front()->character;
  const ObjectNumber character = timeline.find_object(id);
  if (character == no_object) return;
  const std::uint64_t saved_move = timeline.objects[character].runs.back().last_move_sequence;
  std::uint64_t highest_move = VersionCursor(timeline, character).get_run().last_move_sequence;
  for (const ClientHistory* client : clients) {
    for (const MoveInput& move : client->moves)
      highest_move = std::max(highest_move, move.sequence);
  }
  if (saved_move > highest_move) {
    findings.add_violation({exact_replay}, "the log has move {}, which client {} never sent",
                           saved_move, id);
  }
  const auto saved_actions = timeline.actions.find(id);
  if (saved_actions == timeline.actions.end()) return;
  for (const SavedAction& saved : saved_actions->second)
    check_saved_action(saved, clients, findings);
}

struct ItemTransfer {
  ObjectId item{};
  std::uint64_t order = 0;
  Instant send_time;
  Instant result_time;
};

std::vector<ItemTransfer> collect_item_transfers(const History& history, const Timeline& timeline) {
  std::vector<ItemTransfer> transfers;
  for (const ClientHistory& client : history.clients) {
    const HashMap<std::uint64_t, ReceivedResult> results = index_results(client);
    for (const ActionInput& action : client.actions) {
      const SavedAction* saved = timeline.find_action(client.character, action.sequence);
      if (saved == nullptr) continue;
      const auto result = results.find(action.sequence);
      const Instant result_time = result == results.end() ? Instant::max() : result->second.time;
      for (const ObjectId item : saved->moved_items) {
        transfers.push_back({item, saved->order, action.send_time, result_time});
      }
    }
  }
  std::ranges::sort(transfers, {}, [](const ItemTransfer& transfer) {
    return std::pair{transfer.item, transfer.order};
  });
  return transfers;
}

void check_transfer_order(const History& history, const Timeline& timeline, Findings& findings) {
  ItemTransfer latest_sent;
  for (const ItemTransfer& transfer : collect_item_transfers(history, timeline)) {
    if (transfer.item == latest_sent.item && transfer.result_time < latest_sent.send_time) {
      findings.add_violation({no_duplicate},
                             "a transfer of item {} ended before one that the log orders first "
                             "was sent",
                             transfer.item);
    }
    if (transfer.item != latest_sent.item || transfer.send_time > latest_sent.send_time) {
      latest_sent = transfer;
    }
  }
}

void check_races(const History& history, const Timeline& timeline, Findings& findings) {
  const std::vector<BurstOutcome> outcomes = count_burst_successes(history, timeline);
  for (std::size_t index = 0; index < outcomes.size(); ++index) {
    const BurstRecord& burst = history.harness.bursts[index];
    if (!burst.expected_success_count) continue;
    findings.add_coverage(Coverage::race);
    if (outcomes[index].success_count > *burst.expected_success_count) {
      findings.add_violation({no_duplicate}, "burst {} has {} successes; expected {}", burst.name,
                             outcomes[index].success_count, *burst.expected_success_count);
    }
  }
}

bool is_offer_accepted(const Timeline& timeline, ObjectId offerer, std::uint64_t offer_sequence,
                       ObjectId partner) {
  if (timeline.scripted_trades) {
    return std::ranges::any_of(
        timeline.scripted_trades->get_offers(partner), [&](const TradeLedger::Offer& offer) {
          return offer.seller == offerer && offer.action_sequence == offer_sequence &&
                 offer.is_accepted;
        });
  }
  const auto actions = timeline.actions.find(partner);
  return actions != timeline.actions.end() &&
         std::ranges::any_of(actions->second, [&](const SavedAction& saved) {
           proto::Action action;
           return saved.code == proto::RESULT_OK && action.ParseFromString(saved.arguments) &&
                  ObjectId{action.target()} == offerer &&
                  action.accept_trade().offer_sequence() == offer_sequence;
         });
}

}  // namespace

HashMap<std::uint64_t, ReceivedResult> index_results(const ClientHistory& client) {
  HashMap<std::uint64_t, ReceivedResult> results;
  for (const ReceivedResult& result : client.results) results.try_emplace(result.sequence, result);
  return results;
}

BatchNumber find_shown_batch(const ClientHistory& client, const Timeline& timeline, Instant time) {
  const auto next = std::ranges::lower_bound(client.own_updates, time, {}, &OwnUpdate::time);
  if (next == client.own_updates.begin()) return 0;
  VersionCursor version(timeline, timeline.find_object(client.character));
  version.seek_tick(std::prev(next)->state.tick);
  return version.get_batch_number();
}

std::vector<BurstOutcome> count_burst_successes(const History& history, const Timeline& timeline) {
  std::vector<BurstOutcome> outcomes(history.harness.bursts.size(),
                                     {0, history.harness.load_end_time});
  for (const ClientHistory& client : history.clients) {
    for (const ActionInput& input : client.actions) {
      if (input.burst_number == 0 || input.burst_number > outcomes.size()) continue;
      BurstOutcome& outcome = outcomes[input.burst_number - 1];
      outcome.start_time = std::min(outcome.start_time, input.scheduled_time);
      const SavedAction* saved = timeline.find_action(client.character, input.sequence);
      proto::Action action;
      if (saved == nullptr || saved->code != proto::RESULT_OK ||
          !action.ParseFromString(input.action))
        continue;
      outcome.success_count += is_trade_offer(action)
                                   ? is_offer_accepted(timeline, client.character, input.sequence,
                                                       ObjectId{action.target()})
                                   : !action.has_dismount() && !action.has_release();
    }
  }
  return outcomes;
}

void check_client(const ClientHistory& client, const Timeline& timeline, bool is_drained,
                  Findings& findings) {
  ClientChecker checker(client, timeline, findings);
  checker.check_tick_order();
  checker.check_login_epochs();
  if (!client.is_sampled) checker.check_own_updates();
  checker.check_results();
  checker.check_private_updates();
  if (is_drained) checker.check_drained_state();
}

void check_view_log(const ClientHistory& client, const Timeline& timeline, Findings& findings) {
  if (client.is_sampled) ClientChecker(client, timeline, findings).check_view_updates();
}

void check_shared_outcomes(const History& history, const Timeline& timeline,
                           const CheckScope& scope, Findings& findings) {
  std::map<ObjectId, ClientList> clients_by_character;
  for (const ClientHistory& client : history.clients)
    clients_by_character[client.character].push_back(&client);
  for (const auto& [id, clients] : clients_by_character) {
    if (scope.has_object(id)) check_saved_inputs(clients, timeline, findings);
  }
  if (!scope.has_city()) return;
  check_transfer_order(history, timeline, findings);
  check_races(history, timeline, findings);
}

}  // namespace nimbara::bench
