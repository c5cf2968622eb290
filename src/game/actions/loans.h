// The part of a loan that depends on the game: poses, links and the server section.
#pragma once

#include <functional>

#include "game/transaction/transaction.h"

namespace nimbara::game {

[[nodiscard]] bool has_pending_links(const proto::ObjectData& data);

// Call it before Transaction::lend_group. The actor's group then stands still until the restore.
void stop_for_loan(Transaction& transaction);
[[nodiscard]] bool is_stopped_by_loan(const proto::ObjectData& data);

// Returns whether the transaction is correct only if the lent group has not moved: it has linked a
// root that keeps its position, has teleported the group after a script has read its pose, or has
// assigned the lent route.
// `loan` is in its state before the transaction.
[[nodiscard]] bool depends_on_lent_poses(const Transaction& transaction, const proto::Loan& loan,
                                         bool counts_teleports);
// Returns whether count_teleports_to_lent_locations fits into the transaction for all of `loans`.
[[nodiscard]] bool can_count_teleports(const Transaction& transaction,
                                       std::span<const proto::Loan* const> loans);
// Makes the restore repeat each teleport whose destination is the lent location.
void count_teleports_to_lent_locations(Transaction& transaction, const proto::Loan& loan);

// Call it last in a transaction with loans. Replaces each new link between two loans, or between a
// loan and a root that is not borrowed, with a pending one. `find_loan` returns 0 for the latter.
void defer_links(Transaction& transaction, const std::function<MessageId(ObjectId)>& find_loan);

// Makes the link that is pending between the actor and `other`.
void complete_link(Transaction& transaction, ObjectId other);
// Removes a pending link that only the actor has.
void cancel_link(Transaction& transaction, ObjectId other);

// A root whose server state the lender has changed during the loan, such as an NPC's next waypoint.
struct LenderChange {
  Object lent;
  Object locked;  // Just before the restore.
};

// Consumes a returned loan, and repeats on the roots what the borrower has done to their poses.
// Returns the changes that did not fit the transaction; merge each in one of its own, at once.
[[nodiscard]] std::vector<LenderChange> restore_loan(Transaction& transaction,
                                                     const proto::Message& message);
// The restored root has the borrower's section. The lender's changes replace the fields that the
// borrower has not changed.
void merge_server_state(Transaction& transaction, const LenderChange& change);

}  // namespace nimbara::game
