// Requests are ordered by age, so the oldest one always finishes:
// - A waiting root is lent, is pulled to another shard, or gives up a loan only for an older
//   request.
// - A root that is itself lent keeps none of the loans that it has received. A root keeps a loan
//   only for a request that is older than that loan.
// - A request that has made no progress for 1 s keeps nothing. If it then proceeds, that time
// doubles.
// - After a restore, whatever has waited in the lender's partition runs before the next loan.
//
// A link needs both groups in one partition, so a link to a borrowed group is saved as
// `pending_links` in both roots. The two groups stand still and stay locked until one has moved to
// the other. An action or handler that waits for such a group neither moves it nor postpones its
// departure.
#include "simulation/handoff/loan_system.h"

#include <spdlog/spdlog.h>

#include "game/actions/loans.h"
#include "game/transaction/objects.h"

namespace nimbara::simulation {
namespace {

constexpr Duration link_check_interval = 10ms;

// The oldest recall decides which requests keep the loan.
void recall_loan(LoanTable::Entry& loan, std::int64_t priority, ObjectId actor) {
  loan.is_recalled = true;
  if (std::pair{priority, to_number(actor)} <
      std::pair{loan.recall.priority(), loan.recall.actor()}) {
    loan.recall.set_priority(priority);
    loan.recall.set_actor(to_number(actor));
  }
}

}  // namespace

// Gateways keep showing the state before the lend, so that state gets a batch of its own.
void LoanSystem::lend_group(const PlannedHandoff& planned) {
  writer_.flush_changes(planned.members);
  writer_.run_transaction(planned.members.front(), "lend", [&](game::Transaction& transaction) {
    if (planned.needs_stopped_loan) game::stop_for_loan(transaction);
    transaction.lend_group(planned.borrower, planned.destination_shard.value_or(ShardId{}));
  });
  writer_.flush_transactions();
}

void LoanSystem::receive_loan(const proto::Message& message) {
  const MessageId id{message.id()};
  if (context_.outbox.is_consumed({id, message.is_returned()})) return;
  if (message.is_returned()) return restore_group(message);
  if (loans_.get_entries().contains(id)) return;
  LoanTable::Entry& loan = loans_.put_loan(std::make_shared<const proto::Message>(message));
  loan.arrival_time = context_.environment.get_time();
  // Later requests may use the loan, but can't keep it from its lender.
  loan.recall.set_priority(to_microseconds(context_.get_world_time()) + 1);
  for (PartyPin* pin : collect_pins()) {
    if (pin->has_party(loan.usable_root_ids)) pin->record_progress(loan.arrival_time);
  }
  for (const ObjectId root : loan.usable_root_ids) {
    writer_.get_loan_changes().mark_restored(root, loan.arrival_time);
    scripts_.get_jobs().get_background_jobs().handle_arrival(root);
  }
}

// A request from this partition uses the loan where it is.
void LoanSystem::handle_recall(const proto::HandoffOrder& order) {
  const MessageId id = loans_.find_loan(ObjectId{order.recalled_root()});
  if (id == MessageId{} || writer_.get_store().contains(ObjectId{order.actor()})) return;
  LoanTable::Entry& loan = loans_.get_entries().at(id);
  recall_loan(loan, order.priority(), ObjectId{order.actor()});
  if (order.has_creation_wait()) loan.recall.mutable_creation_wait();
}

bool LoanSystem::defer_message(const proto::Message& message) {
  const ObjectId target{message.target()};
  if (!writer_.is_locked(writer_.get_store().get(target))) return false;
  std::vector<proto::Message>& queue = deferred_messages_[target];
  if (std::ranges::count(queue, message.id(), &proto::Message::id) == 0 &&
      !context_.outbox.is_consumed({MessageId{message.id()}, message.is_returned()})) {
    queue.push_back(message);
  }
  return true;
}

std::vector<proto::Message> LoanSystem::take_deferred_messages(ObjectId target) {
  std::vector<proto::Message> messages = std::move(deferred_messages_[target]);
  deferred_messages_.erase(target);
  return messages;
}

void LoanSystem::return_loans(ObjectId borrower) {
  for (const MessageId id : loans_.collect_loans(borrower)) return_loan(id);
}

// The log delivers the messages to the next owner, or returns them.
void LoanSystem::release_root(ObjectId id) {
  deferred_messages_.erase(id);
  writer_.index_pending_links(id);
}

void LoanSystem::poll() {
  if (!loans_.get_entries().empty()) return_unpinned_loans();
  if (!writer_.get_joining_ids().empty()) {
    const Instant now = context_.environment.get_time();
    const bool is_request_due = now >= link_check_time_;
    if (is_request_due) link_check_time_ = now + link_check_interval;
    for (const ObjectId id : std::set(writer_.get_joining_ids()))
      complete_links(id, is_request_due);
  }
  std::erase_if(link_requests_, [&](const auto& entry) {
    return !writer_.get_joining_ids().contains(entry.first);
  });
  if (std::exchange(needs_flush_, false)) writer_.flush_transactions();
}

// Whatever keeps a loan polls by itself.
Instant LoanSystem::get_poll_time() const {
  return writer_.get_joining_ids().empty() ? Instant::max() : link_check_time_;
}

std::vector<PartyPin*> LoanSystem::collect_pins() {
  std::vector<PartyPin*> pins;
  inputs_.append_pins(pins);
  for (const auto& [id, loan] : loans_.get_entries())
    scripts_.get_jobs().append_pins(loan.usable_root_ids, pins);
  return pins;
}

void LoanSystem::restore_group(const proto::Message& message) {
  std::vector<game::LenderChange> remaining_changes;
  if (!writer_.consume_message(message, [&](game::Transaction& transaction) {
        remaining_changes = game::restore_loan(transaction, message);
      })) {
    return spdlog::error("object {} can't take back loan {}", message.target(), message.id());
  }
  for (const game::LenderChange& change : remaining_changes) {
    writer_.run_transaction(change.lent.id, "merge_loan", [&](game::Transaction& transaction) {
      game::merge_server_state(transaction, change);
    });
  }
  for (const proto::Object& root : message.loan().roots()) {
    writer_.index_pending_links(ObjectId{root.id()});
    unlocked_ids_.push_back(ObjectId{root.id()});
  }
  needs_flush_ = true;
}

void LoanSystem::return_loan(MessageId id) {
  const std::shared_ptr<const proto::Message> message = loans_.get_entries().at(id).message;
  loans_.erase_loan(id);
  writer_.consume_message(*message, [&](game::Transaction& transaction) {
    transaction.consume_message(id, /*is_refused=*/true);
  });
  needs_flush_ = true;
}

void LoanSystem::return_unpinned_loans() {
  const Instant now = context_.environment.get_time();
  const std::vector<PartyPin*> pins = collect_pins();
  std::vector<MessageId> unpinned_ids;
  for (const PartyPin* pin : pins) {
    for (const ObjectId root : pin->stopped_root_ids) {
      if (!pin->is_loan_unusable(loans_, root)) continue;
      recall_loan(loans_.get_entries().at(loans_.find_loan(root)), pin->priority, pin->root);
    }
  }
  for (const auto& entry : loans_.get_entries()) {
    const auto keeps_loan = [&](const PartyPin* pin) {
      return pin->is_pinning(writer_, entry.second.usable_root_ids, &entry.second.recall, now);
    };
    if (std::ranges::none_of(pins, keeps_loan) &&
        !inputs_.get_prefetcher().keeps_loan(entry.second, now))
      unpinned_ids.push_back(entry.first);
  }
  for (const MessageId id : unpinned_ids) return_loan(id);
}

// The requests have the highest priority, and each move leads toward the preferred anchor.
void LoanSystem::complete_links(ObjectId id, bool is_request_due) {
  const ObjectStore& store = writer_.get_store();
  const proto::ServerState state = game::get_server_state(*store.get(id).data);
  for (const std::uint64_t link : state.pending_links()) {
    const ObjectId other{link};
    const bool is_mutual = writer_.get_joining_ids().contains(other);
    // A forced recovery may have lost the loan that had the other root's half.
    if (is_mutual || (store.contains(other) && !writer_.is_locked(store.get(other)))) {
      writer_.run_transaction(id, "link", [&](game::Transaction& transaction) {
        is_mutual ? game::complete_link(transaction, other) : game::cancel_link(transaction, other);
      });
      writer_.index_pending_links(id);
      writer_.index_pending_links(other);
      std::ranges::copy(store.collect_group(store.get(id)), std::back_inserter(unlocked_ids_));
    } else if (is_request_due && !store.contains(other)) {
      proto::TargetRequest request;
      request.set_actor(to_number(id));
      request.set_target(link);
      request.set_needs_colocation(true);
      link_requests_[id]
          .try_emplace(other, context_.targets, TargetRequester::Priority::player)
          .first->second.ensure_attempt(request);
    }
  }
}

}  // namespace nimbara::simulation
