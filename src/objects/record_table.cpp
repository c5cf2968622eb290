#include "objects/record_table.h"

#include "core/check.h"
#include "objects/id_key.h"
#include "objects/rejection.h"
#include "protocol/game.pb.h"

namespace nimbara {
namespace {

Object decode_record(ObjectId id, std::string_view value) {
  proto::Object message;
  const bool is_parsed = message.ParseFromArray(value.data(), static_cast<int>(value.size()));
  message.set_id(to_number(id));
  Object record = from_proto(
      message, std::make_shared<const proto::ObjectData>(std::move(*message.mutable_data())));
  if (!is_parsed || id == ObjectId{} || !record.is_root() || record.session != SessionId{} ||
      record.layers != 0 || !fits_record_table(record)) {
    throw_rejection(proto::VERDICT_MALFORMED, "object {} of a page is not a dormant record",
                    to_number(id));
  }
  return record;
}

}  // namespace

bool fits_record_table(const Object& root) {
  return root.data->kind() == proto::KIND_RECORD && root.data->links().empty() &&
         root.data->unique_key().empty();
}

Object RecordTable::get_record(ObjectId id) const {
  const std::optional<std::string_view> value = pages_.find_value(make_key(id));
  NIMBARA_CHECK(value.has_value(), "record {} is not in the table", to_number(id));
  return decode_record(id, *value);
}

void RecordTable::visit_records(ObjectId first_id,
                                const std::function<bool(Object)>& visitor) const {
  pages_.visit_entries(make_key(first_id), [&](std::string_view key, std::string_view value) {
    return visitor(decode_record(read_key_id(key), value));
  });
}

void RecordTable::put_record(const Object& record) {
  proto::Object message = to_proto(record);
  message.clear_id();
  pages_.put_entry(make_key(record.id), message.SerializeAsString());
}

std::string RecordTable::make_key(ObjectId id) {
  std::string key;
  append_big_endian(to_number(id), key);
  return key;
}

}  // namespace nimbara
