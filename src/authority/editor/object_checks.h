// Limits and preconditions that several operations and records share.
#pragma once

#include "objects/object_store.h"
#include "objects/rejection.h"
#include "protocol/codec/rules_version.h"

namespace nimbara {

// Throws Rejection if the object, taken alone, may not enter a store.
void check_new_object(const proto::Object& message, std::uint32_t rules_version = 1);

// Throws Rejection if a section of `data` exceeds its limit under `rules_version`.
void check_section_sizes(ObjectId id, const proto::ObjectData& data,
                         std::uint32_t rules_version = newest_rules_version);

// Throws Rejection if `root` has a borrower.
void check_not_lent(const Object& root);

// Throws Rejection if `amount` is negative.
void check_not_negative(std::int64_t amount);

// Throws Rejection unless `expected_holder` holds `item` directly.
void check_holder(const Object& item, std::uint64_t expected_holder);

// Throws Rejection if two members are more than max_group_width apart along x or y.
void check_group_width(const ObjectStore& store, std::span<const ObjectId> members);

// Throws Rejection if `layers` has an unknown bit, or any bit for an object without a pose.
void check_layers(const Object& object, std::uint32_t layers);

}  // namespace nimbara
