// The limits on sizes and on pending messages. Only nodes check them, so they never reject a batch.
#pragma once

#include "objects/object_store.h"
#include "protocol/record.pb.h"

namespace nimbara::proto {
class GrowthRestrictions;
}

namespace nimbara::game {

// Both include contents. A group has room for several full roots, so that gifts can't keep their
// recipient out of a vehicle.
inline constexpr std::size_t max_root_byte_count = std::size_t{8} << 20U;
inline constexpr std::size_t max_group_byte_count = std::size_t{32} << 20U;

// Returns the sum of estimate_byte_count over the object and all its contents.
[[nodiscard]] std::size_t measure_with_contents(const ObjectStore& store, ObjectId id);

// Checks the operations of one transaction. It measures a group once, unless that nears a limit.
class GrowthGuard {
 public:
  explicit GrowthGuard(const ObjectStore& store) : store_(store) {}

  // `restrictions` outlives the guard.
  void set_restrictions(const proto::GrowthRestrictions& restrictions) {
    restrictions_ = &restrictions;
  }
  // Call it before the operation of `record` is applied. It may admit an invalid one.
  [[nodiscard]] bool admit_operation(const proto::Operation& operation,
                                     const proto::Transaction& record);
  // Names the limit for which admit_operation has refused `operation`.
  [[nodiscard]] std::string describe_limit(const proto::Operation& operation) const;
  // Call it after operations are undone.
  void discard_measurements();

 private:
  [[nodiscard]] bool admit_update(const proto::Operation::Update& update, bool shares_allowance);
  [[nodiscard]] bool admit_move(const proto::Operation::MoveItem& move);
  [[nodiscard]] bool admit_link(const proto::Operation::Link& link);
  [[nodiscard]] bool admit_sending(const proto::Operation::SendMessage& send) const;
  [[nodiscard]] bool admit_consumption(const proto::Operation::ConsumeMessage& consume);
  // Returns whether the root and the group of `holder` have room for `byte_count` more bytes.
  [[nodiscard]] bool reserve_bytes(ObjectId holder, std::size_t byte_count);
  [[nodiscard]] std::size_t measure_group(const Object& root) const;
  [[nodiscard]] const Object* find_root(std::uint64_t id) const;
  [[nodiscard]] bool is_state_full() const;

  const ObjectStore& store_;
  const proto::GrowthRestrictions* restrictions_ = nullptr;
  HashSet<ObjectId> measured_roots_;
  std::size_t free_byte_count_ = max_root_byte_count;  // Each of them has at least this much room.
  // The transaction takes goods for a staff return, whose splits no size limit may prevent.
  bool is_returning_goods_ = false;
};

}  // namespace nimbara::game
