// Delivers each applied record to the components that have subscribed to its type.
#pragma once

#include <algorithm>
#include <functional>
#include <vector>

#include "authority/state/apply_result.h"

namespace nimbara::shard {

// Subscribers are called in the order of their phases. Those of one phase don't depend on each
// other.
enum class RecordPhase : std::uint8_t {
  accounting,     // Updates state that later phases read, and sends nothing.
  before_grants,  // Sends what must reach a node ahead of the record's Grant.
  grants,
  after_grants,
};

class RecordSubscribers {
 public:
  using Handler = std::function<void(const proto::Record&, const ApplyResult&)>;
  using RecordTypes = std::vector<proto::Record::TypeCase>;  // An empty list has every type.

  void add_handler(RecordPhase phase, RecordTypes types, Handler handler) {
    subscribers_.insert(std::ranges::upper_bound(subscribers_, phase, {}, &Subscriber::phase),
                        {phase, std::move(types), std::move(handler)});
  }

  // Calls component.handle_applied, with those of the record and the result that it takes.
  template <typename Component>
  void subscribe(RecordPhase phase, Component& component, RecordTypes types = {}) {
    add_handler(phase, std::move(types),
                [&component](const proto::Record& record, const ApplyResult& result) {
                  if constexpr (requires { component.handle_applied(record, result); }) {
                    component.handle_applied(record, result);
                  } else if constexpr (requires { component.handle_applied(record); }) {
                    component.handle_applied(record);
                  } else if constexpr (requires { component.handle_applied(result); }) {
                    component.handle_applied(result);
                  } else {
                    component.handle_applied();
                  }
                });
  }

  // Call it for a rejected record too.
  void publish_record(const proto::Record& record, const ApplyResult& result) const {
    for (const Subscriber& subscriber : subscribers_) {
      if (subscriber.types.empty() || std::ranges::count(subscriber.types, record.type_case()) > 0)
        subscriber.handler(record, result);
    }
  }

 private:
  struct Subscriber {
    RecordPhase phase;
    RecordTypes types;
    Handler handler;
  };

  std::vector<Subscriber> subscribers_;
};

}  // namespace nimbara::shard
