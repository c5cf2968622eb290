// The current values of the world fields.
#pragma once

#include <map>
#include <string>

#include "protocol/content.pb.h"
#include "protocol/record.pb.h"

namespace nimbara {

inline constexpr std::size_t max_world_field_count = 32;
inline constexpr std::size_t max_world_field_byte_count = 1'024;

// A reservation covers this many versions.
inline constexpr std::uint64_t world_field_version_step = std::uint64_t{1} << 24U;
// Reserved versions exceed it. Those before rules version 6 are world times, and reach it only
// after 4 years.
inline constexpr std::uint64_t min_world_field_reservation = std::uint64_t{1} << 47U;
// A forced recovery skips this many, which is more than its lost records can have reserved.
inline constexpr std::uint64_t world_field_epoch_step = std::uint64_t{1} << 48U;

// Merging is commutative and idempotent, so copies that have seen the same assignments are equal.
class WorldFieldMap {
 public:
  void merge_field(const proto::WorldField& field);
  void merge_fields(const proto::WorldFields& fields);
  void reserve_version(std::uint64_t version);
  // Returns whether merge_field would keep `field`.
  [[nodiscard]] bool is_newer(const proto::WorldField& field) const;

  // Returns nullptr for a field that was never assigned.
  [[nodiscard]] const proto::WorldField* find_field(std::string_view name) const;
  [[nodiscard]] bool is_empty() const { return fields_.empty(); }
  // Returns the highest version that is reserved or assigned.
  [[nodiscard]] std::uint64_t get_highest_version() const;
  [[nodiscard]] std::uint64_t get_epoch() const {
    return reserved_version_ / world_field_epoch_step;
  }
  // Counts the changes of a field or of the epoch. It differs between copies.
  [[nodiscard]] std::uint64_t get_change_count() const { return change_count_; }
  [[nodiscard]] proto::WorldFields to_proto() const;

 private:
  std::map<std::string, proto::WorldField, std::less<>> fields_;
  std::uint64_t reserved_version_ = 0;
  std::uint64_t change_count_ = 0;
};

// Returns the default if `field` is null, or lacks a value of the present type.
[[nodiscard]] proto::Value read_world_field(const proto::FieldDefinition& definition,
                                            const proto::WorldField* field);

}  // namespace nimbara
