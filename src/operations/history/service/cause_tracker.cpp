#include "operations/history/service/cause_tracker.h"

#include "game/actions/presence_queue.h"
#include "game/transaction/objects.h"

namespace nimbara::history {
namespace {

using Timer = proto::ScriptState::Timer;

// The values of the column `timer` for the other causes. That of a timer has a newline.
constexpr std::string_view message_marker = "message";
constexpr std::string_view creation_marker = "creation";
// A row of those expires after this many later rows.
constexpr std::int64_t max_row_age = std::int64_t{1} << 20U;

std::string make_timer_name(const Timer& timer) { return timer.name() + '\n' + timer.key(); }

bool is_same_timer(const Timer& first, const Timer& second) {
  return first.due_time_us() == second.due_time_us() &&
         first.interval_us() == second.interval_us() &&
         first.arguments().SerializeAsString() == second.arguments().SerializeAsString();
}

bool is_timer_run(const proto::Transaction& transaction) {
  return transaction.action() == "script_timer";
}

// A timer without arguments that repeats, or sets itself again, is a routine of the world.
bool inherits_cause(const TimerChange& change) {
  return change.has_arguments ||
         (change.type == TimerChange::Type::one_shot && !is_timer_run(*change.transaction));
}

}  // namespace

void append_timer_changes(const proto::Transaction& transaction, const proto::Operation& operation,
                          const ObjectStore& store, std::vector<TimerChange>& changes) {
  const proto::Operation::Update& update = operation.update();
  // A node merges the updates of a new record into its creation.
  const proto::Object& created = operation.create().object();
  const ObjectId root{operation.has_create() ? created.id() : update.object()};
  const Object* updated = update.has_server_state() ? store.find(root) : nullptr;
  proto::ServerState state;
  if ((updated == nullptr && !operation.has_create()) ||
      !state.ParseFromString(updated != nullptr ? update.server_state()
                                                : created.data().server_state())) {
    return;
  }
  const proto::ServerState previous_state =
      updated != nullptr ? game::get_server_state(*updated->data) : proto::ServerState();
  std::map<std::string, const Timer*> previous_timers;
  for (const Timer& timer : previous_state.script().timers())
    previous_timers[make_timer_name(timer)] = &timer;
  for (const Timer& timer : state.script().timers()) {
    std::string name = make_timer_name(timer);
    const auto previous = previous_timers.extract(name);
    if (previous && is_same_timer(*previous.mapped(), timer)) continue;
    changes.push_back(
        {&transaction, root, std::move(name),
         timer.interval_us() == 0 ? TimerChange::Type::one_shot : TimerChange::Type::repeating,
         !previous.empty(), timer.arguments().type_case() != proto::Value::TYPE_NOT_SET});
  }
  for (const auto& [name, timer] : previous_timers)
    changes.push_back({&transaction, root, name, TimerChange::Type::removed, /*was_set=*/true});
}

CauseTracker::CauseTracker(Database& database)
    : select_(database.prepare("SELECT player FROM causes WHERE object = ? AND timer = ?")),
      replace_(database.prepare("REPLACE INTO causes VALUES (NULL, ?, ?, ?)")),
      delete_(database.prepare("DELETE FROM causes WHERE object = ? AND timer = ?")),
      delete_root_(database.prepare("DELETE FROM causes WHERE object = ? AND timer != 'message'")),
      delete_old_(database.prepare(
          "DELETE FROM causes INDEXED BY expiring_causes WHERE timer IN ('message', 'creation') "
          "AND id < (SELECT max(id) FROM causes) - ?")) {}

ObjectId CauseTracker::track_transaction(const proto::Transaction& transaction, ObjectId actor,
                                         std::span<const TimerChange> timers) {
  const ObjectId player = take_cause(transaction, actor, timers);
  for (const TimerChange& change : timers) {
    if (change.type != TimerChange::Type::removed && inherits_cause(change) &&
        player != ObjectId{} && player != change.root) {
      replace_.run(change.root, std::string_view(change.name), player);
    } else if (change.was_set) {
      delete_.run(change.root, std::string_view(change.name));
    }
  }
  for (const proto::Operation& operation : transaction.operations()) {
    if (operation.has_delete_object()) delete_root_.run(operation.delete_object().object());
    if (player == ObjectId{}) continue;
    if (operation.has_send_message())
      replace_.run(operation.send_message().id(), message_marker, player);
    if (operation.has_create() && operation.create().object().holder() == 0)
      replace_.run(operation.create().object().id(), creation_marker, player);
  }
  return player;
}

void CauseTracker::drop_old_causes() { delete_old_.run(max_row_age); }

ObjectId CauseTracker::find_cause(std::uint64_t id, std::string_view timer) {
  const ObjectId player =
      select_.bind(id, timer).step() ? select_.get_integer<ObjectId>(0) : ObjectId{};
  select_.reset();
  return player;
}

// A timer's run removes or reschedules it before its handler changes others.
ObjectId CauseTracker::take_cause(const proto::Transaction& transaction, ObjectId actor,
                                  std::span<const TimerChange> timers) {
  ObjectId player = actor;
  const auto adopt_cause = [&](std::uint64_t id, std::string_view timer, bool is_final) {
    const ObjectId cause = find_cause(id, timer);
    if (cause == ObjectId{}) return;
    player = cause;
    if (is_final) delete_.run(id, timer);
  };
  // A failed on_create runs again.
  if (transaction.action() == game::create_transaction_name)
    adopt_cause(transaction.actor(), creation_marker, /*is_final=*/false);
  if (is_timer_run(transaction) && !timers.empty())
    adopt_cause(transaction.actor(), timers.front().name, /*is_final=*/false);
  for (const proto::Operation& operation : transaction.operations()) {
    if (!operation.has_consume_message()) continue;
    adopt_cause(operation.consume_message().id(), message_marker,
                !operation.consume_message().is_refused());
  }
  return player;
}

}  // namespace nimbara::history
