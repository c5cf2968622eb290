// Turns a request for a return into a staff command. The command moves exactly the goods that staff
// have confirmed, from the holder shown, or nothing; and the returns of one transfer together move
// no more than it did.
#pragma once

#include "operations/console/operation_log.h"
#include "operations/console/return_preview.h"

namespace nimbara::console {

// The parameters of the endpoint `return`.
struct ReturnRequest {
  ObjectId recipient{};
  std::optional<std::uint64_t> transfer;
  std::optional<std::uint64_t> as_of_sequence;  // Confirms the preview that had it.
  // These two are read before the history.
  std::optional<history::ObjectState> from;
  std::optional<history::ObjectState> item;
  std::optional<std::int64_t> quantity;
  std::optional<std::int64_t> amount;
  bool has_contents = true;
  std::optional<std::string> digest;  // With as_of_sequence: that of the item in the preview.
};

// Staff must confirm a current preview.
class ReturnConflict : public std::runtime_error {
 public:
  enum class Cause : std::uint8_t { unconfirmed, outdated };

  ReturnConflict(Cause cause, const std::string& detail)
      : std::runtime_error(detail), cause_(cause) {}

  [[nodiscard]] Cause get_cause() const { return cause_; }

 private:
  Cause cause_;
};

// Both throw ApiError or std::invalid_argument.

[[nodiscard]] ReturnPreview preview_return(const ReturnInputs& inputs,
                                           const ReturnRequest& request);

// Sets the target and the Restore of operation.action, and a detail that names the goods and their
// holder. `pending` was listed before `request` was read. The caller must save the operation before
// the next call. Also throws ReturnConflict.
void plan_return(const ReturnInputs& inputs, const ReturnRequest& request,
                 const std::vector<Operation>& pending, Operation& operation);

}  // namespace nimbara::console
