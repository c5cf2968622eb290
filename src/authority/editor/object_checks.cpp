#include "authority/editor/object_checks.h"

#include <algorithm>

#include "core/limits.h"
#include "protocol/codec/conversions.h"
#include "protocol/codec/districts.h"
#include "protocol/codec/rules.h"

namespace nimbara {
namespace {

// Each has room for its built-in state, and for the custom fields of all three sections.
constexpr std::size_t max_public_section_byte_count = 32'768;

std::size_t get_max_controller_section_byte_count(const Rules& rules) {
  if (rules.has_large_controller_section) return 65'536;
  return rules.has_own_client_section_limits ? 49'152 : max_state_section_byte_count;
}

constexpr std::uint32_t all_layers =
    proto::LAYER_FINE | proto::LAYER_COARSE | proto::LAYER_OBSTACLE;

}  // namespace

void check_layers(const Object& object, std::uint32_t layers) {
  if ((layers & ~all_layers) != 0 || (layers != 0 && !object.has_pose)) {
    throw_rejection(proto::VERDICT_INVALID_OPERATION,
                    "layers {} of object {} are unknown or need a pose", layers,
                    to_number(object.id));
  }
}

void check_section_sizes(ObjectId id, const proto::ObjectData& data, std::uint32_t rules_version) {
  const auto check_size = [&](const std::string& section, std::size_t max_byte_count) {
    if (section.size() <= max_byte_count) return;
    throw_rejection(proto::VERDICT_LIMIT_EXCEEDED,
                    "a state section of object {} has {} bytes; the limit is {}", to_number(id),
                    section.size(), max_byte_count);
  };
  check_size(data.public_state(), Rules{rules_version}.has_own_client_section_limits
                                      ? max_public_section_byte_count
                                      : max_state_section_byte_count);
  check_size(data.controller_state(), get_max_controller_section_byte_count(Rules{rules_version}));
  check_size(data.server_state(), Rules{rules_version}.has_own_server_section_limit
                                      ? max_server_section_byte_count
                                      : max_state_section_byte_count);
}

void check_new_object(const proto::Object& message, std::uint32_t rules_version) {
  const Object object = from_proto(message);
  const proto::ObjectData& data = *object.data;
  check_section_sizes(object.id, data, rules_version);
  check_layers(object, message.layers());
  if (data.balance() < 0 || data.quantity() < 0 || (!object.is_root() && object.has_pose)) {
    throw_rejection(proto::VERDICT_INVALID_OPERATION,
                    "new object {} has a negative amount, or both a holder and a pose",
                    message.id());
  }
}

void check_not_lent(const Object& root) {
  if (root.is_lent()) {
    throw_rejection(proto::VERDICT_INVALID_OPERATION, "object {} is lent to object {}",
                    to_number(root.id), root.data->borrower());
  }
}

void check_not_negative(std::int64_t amount) {
  if (amount < 0) {
    throw_rejection(proto::VERDICT_INVALID_OPERATION, "amount {} is negative", amount);
  }
}

void check_holder(const Object& item, std::uint64_t expected_holder) {
  if (item.is_root() || item.holder != ObjectId{expected_holder}) {
    throw_rejection(proto::VERDICT_INVALID_OPERATION, "object {} does not hold item {}",
                    expected_holder, to_number(item.id));
  }
}

void check_group_width(const ObjectStore& store, std::span<const ObjectId> members) {
  std::vector<Vector3> positions;
  for (const ObjectId id : members) {
    if (const Object& member = store.get(id); member.has_pose) {
      positions.push_back(member.pose.position);
    }
  }
  if (positions.empty()) return;
  for (const auto axis : {&Vector3::x, &Vector3::y}) {
    const auto [lowest, highest] = std::ranges::minmax(positions, {}, axis);
    if (std::int64_t{highest.*axis} - lowest.*axis > max_group_width) {
      throw_rejection(proto::VERDICT_LIMIT_EXCEEDED,
                      "the group of object {} is wider than {} m, the limit with districts",
                      to_number(members.front()), to_meters(max_group_width));
    }
  }
}

}  // namespace nimbara
