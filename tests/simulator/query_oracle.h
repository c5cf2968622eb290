// Judges the pages of index_query_test.cpp by a scan of the saved transactions. It uses no index
// and no key encoding.
#pragma once

#include <variant>

#include "tests/simulator/simulated_city.h"

namespace nimbara {

using FieldValue = std::variant<std::int64_t, std::string>;
// By field name. Every change of an object raises its field `revision`.
using FieldValues = std::map<std::string, FieldValue>;

struct SentQuery {
  Instant send_time;
  std::string type_name;
  std::optional<std::int64_t> owner;  // The option `equal`.
  std::string ordered_field_name;
  std::optional<FieldValue> min;
  std::optional<FieldValue> max;
  std::optional<std::string> prefix;
  bool is_descending = false;
  std::size_t limit = 0;
};

using ActionKey = std::pair<ObjectId, std::uint64_t>;  // The actor and its action sequence.

class QueryOracle {
 public:
  explicit QueryOracle(const SimulatedCity& city);

  // Returns no value if the action has no page, "" if its page is right, or else the violation.
  [[nodiscard]] std::optional<std::string> check_query(const ActionKey& action,
                                                       const SentQuery& query) const;

 private:
  using State = std::optional<FieldValues>;  // Absent while the object does not exist.
  struct Revision {
    Instant save_time;
    ActionKey action;
    State state;
  };
  struct SavedResult {
    Instant save_time;
    proto::Value value;
  };

  void add_transaction(const proto::Transaction& transaction, Instant save_time);
  // Returns the states from the last that the query must see to the last that it may see.
  [[nodiscard]] std::vector<State> list_allowed_states(ObjectId id, const ActionKey& action,
                                                       const SentQuery& query) const;

  std::map<ObjectId, std::map<std::int64_t, Revision>> revisions_;
  std::map<ObjectId, std::string> type_names_;
  std::map<ActionKey, SavedResult> results_;
};

}  // namespace nimbara
