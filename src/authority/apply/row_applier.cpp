#include "authority/apply/row_applier.h"

#include "authority/apply/world_installer.h"
#include "objects/rejection.h"

namespace nimbara {
namespace {

void check_row_key(const std::string& row_key, HashSet<std::string>& earlier_keys) {
  if (row_key.size() != row_key_byte_count || !earlier_keys.insert(row_key).second) {
    throw_rejection(proto::VERDICT_MALFORMED, "a row key is repeated, or does not have {} bytes",
                    row_key_byte_count);
  }
}

}  // namespace

void RowApplier::reserve_rows(const proto::ReserveRows& record) {
  HashSet<std::string> row_keys;
  for (const std::string& row_key : record.row_keys()) {
    check_row_key(row_key, row_keys);
    if (state_.rows.find_entry(row_key))
      throw_rejection(proto::VERDICT_KEY_TAKEN, "one of the rows is reserved already");
  }
  std::ignore = make_id(metadata_.last_counter + row_keys.size());

  for (const std::string& row_key : record.row_keys())
    state_.rows.put_entry(row_key, {.counter = ++metadata_.last_counter});
  state_.rows.get_pages().compress_pages();
}

void RowApplier::create_rows(const proto::CreateRows& record) {
  check_rows(record);
  google::protobuf::RepeatedPtrField<proto::Object> objects;
  std::uint32_t counter = metadata_.last_counter;
  for (const proto::CreateRows::Row& row : record.rows()) {
    const int root_index = objects.size();
    *objects.Add() = row.objects(0);
    for (int index = 1; index < row.objects_size(); ++index) {
      const std::uint64_t holder = row.objects(index).holder();
      if (holder == 0 || std::cmp_greater(holder, index)) {
        throw_rejection(proto::VERDICT_INVALID_OPERATION,
                        "an item of a row has holder {}; expected 1 to {}", holder, index);
      }
      proto::Object& item = *objects.Add() = row.objects(index);
      item.set_id(to_number(make_id(++counter)));
      item.set_holder(objects[root_index + static_cast<int>(holder) - 1].id());
    }
  }
  WorldInstaller installer(state_, result_);
  installer.create_objects(installer.check_new_objects(std::move(objects)));

  metadata_.last_counter = counter;
  for (const proto::CreateRows::Row& row : record.rows()) {
    state_.rows.put_entry(
        row.row_key(),
        {.counter = get_object_counter(ObjectId{row.objects(0).id()}), .is_created = true});
    for (const std::string& row_key : row.item_row_keys())
      state_.rows.put_entry(row_key, {.is_created = true});
  }
  state_.rows.get_pages().compress_pages();
}

ObjectId RowApplier::make_id(std::size_t counter) const {
  if (counter > max_object_counter) {
    throw_rejection(proto::VERDICT_LIMIT_EXCEEDED, "the rows exceed the log's {} ids",
                    max_object_counter);
  }
  return make_object_id(ShardId{metadata_.definition->shard()}, {},
                        static_cast<std::uint32_t>(counter));
}

void RowApplier::check_rows(const proto::CreateRows& record) const {
  if (record.definition_version() != metadata_.definition->version()) {
    throw_rejection(proto::VERDICT_STALE_DEFINITION, "definition_version is {}; expected {}",
                    record.definition_version(), metadata_.definition->version());
  }
  HashSet<std::string> row_keys;
  for (const proto::CreateRows::Row& row : record.rows()) {
    check_row_key(row.row_key(), row_keys);
    const std::optional<RowTable::Entry> entry = state_.rows.find_entry(row.row_key());
    bool is_created = entry && entry->is_created;
    for (const std::string& row_key : row.item_row_keys()) {
      check_row_key(row_key, row_keys);
      is_created = is_created || state_.rows.find_entry(row_key).has_value();
    }
    if (is_created) throw_rejection(proto::VERDICT_KEY_TAKEN, "one of the rows is created already");
    if (!entry || row.objects().empty() || row.objects(0).holder() != 0 ||
        !row.objects(0).data().links().empty() ||
        ObjectId{row.objects(0).id()} != make_id(entry->counter)) {
      throw_rejection(proto::VERDICT_INVALID_OPERATION,
                      "a row does not start with an unlinked root that has its reserved id");
    }
  }
}

}  // namespace nimbara
