// The keys of an index, whose byte order is the order of their values. A key is current_key_prefix,
// the indexed values and the big-endian id. An object of another version than the schema's has
// outdated_key_prefix and its id instead, because its values are unknown until its migration.
#pragma once

#include <optional>

#include "objects/id_key.h"
#include "objects/object.h"
#include "protocol/index.pb.h"

namespace nimbara {

// docs/reference/limits.md lists these.
inline constexpr int max_type_index_count = 8;
inline constexpr int max_index_field_count = 4;
// A key has one more byte of a longer text, so every comparison with a queried text is exact.
inline constexpr std::size_t max_queried_text_byte_count = 128;
inline constexpr std::size_t max_query_page_byte_count = std::size_t{256} << 10U;

inline constexpr std::string_view current_key_prefix = "\1";
inline constexpr std::string_view outdated_key_prefix = "\2";

// Omits any field that `type` lacks.
[[nodiscard]] proto::IndexSchema make_index_schema(const proto::TypeDefinition& type,
                                                   const proto::IndexDefinition& index);

// `value` has the type of its field. Nil is the object with id 0.
void append_key_value(const proto::Value& value, std::string& key);
// Appends the bytes with which append_key_value starts for every text with `prefix`.
void append_text_prefix(std::string_view prefix, std::string& key);
// Returns the lowest key above all that start with `prefix`, whose first byte is below 0xFF.
[[nodiscard]] std::string make_prefix_end(std::string_view prefix);

// Returns false for an item, and for a lent root, whose fields are those of its loan.
[[nodiscard]] inline bool is_indexable(const Object& object) {
  return object.is_root() && !object.is_lent();
}
// Both return no value for an object that is not in the index.
[[nodiscard]] std::optional<std::string> make_index_key(const proto::IndexSchema& schema,
                                                        const Object& object);
[[nodiscard]] std::optional<std::string> make_query_key(const proto::IndexQuery& query,
                                                        const Object& object);

// Returns the values of IndexQuery.online_channel that list the object, in ascending order.
[[nodiscard]] std::vector<std::string> list_online_channels(const Object& object);
[[nodiscard]] std::string make_online_key(ObjectId id);

[[nodiscard]] inline bool is_in_range(const proto::IndexQuery& query, const std::string& key) {
  return query.start_key() <= key && key < query.end_key();
}
[[nodiscard]] inline bool precedes_key(const proto::IndexQuery& query, const std::string& first,
                                       const std::string& second) {
  return query.is_descending() ? second < first : first < second;
}

}  // namespace nimbara
