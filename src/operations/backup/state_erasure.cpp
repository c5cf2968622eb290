#include "operations/backup/state_erasure.h"

#include "game/actions/erasure.h"
#include "index/index_set.h"
#include "objects/dormant_group.h"
#include "operations/backup/restored_users.h"
#include "operations/history/follower/city_snapshot.h"

namespace nimbara::backup {
namespace {

using ObjectList = google::protobuf::RepeatedPtrField<proto::Object>;

class StateEraser {
 public:
  // Returns the new data of an object with the given root, unless it has nothing to erase.
  using DataEraser = std::function<std::optional<proto::ObjectData>(const Object&, ObjectId)>;

  StateEraser(DataEraser erase_data, proto::ShardState& state)
      : erase_data_(std::move(erase_data)), state_(state) {
    indexes_.install_definition(state.definition());
    indexes_.load_parts(std::exchange(*state.mutable_index_parts(), {}));
  }

  // With `affects_only_roots`, erase_data ignores every held object.
  void erase_all_copies(bool affects_only_roots = false) {
    const auto is_affected = [&](const Object& root) {
      return erase_data_(root, root.id).has_value();
    };
    erase_lists({state_.mutable_objects()}, /*is_stored=*/true);
    for (std::string& group : *state_.mutable_dormant_groups()) {
      if (affects_only_roots && std::ranges::none_of(unpack_roots(group), is_affected)) continue;
      std::vector<Object> objects = unpack_group(group);
      if (erase_objects(objects, /*is_stored=*/true))
        group = pack_group(std::move(objects)).value();
    }
    erase_records();
    for (proto::SealedGroup& group : *state_.mutable_sealed_groups())
      erase_lists({group.mutable_objects()});
    for (proto::Message& message : *state_.mutable_messages()) erase_message(message);
    for (proto::ForwardedMessage& forwarded : *state_.mutable_forwarded_messages()) {
      if (forwarded.has_message()) erase_message(*forwarded.mutable_message());
    }
    indexes_.visit_parts(
        [&](proto::IndexPart part) { *state_.add_index_parts() = std::move(part); });
  }

 private:
  // Returns whether an object has changed. Only stored objects have index entries.
  bool erase_objects(std::span<Object> objects, bool is_stored) {
    HashMap<ObjectId, ObjectId> holders;
    for (const Object& object : objects) {
      if (!object.is_root()) holders[object.id] = object.holder;
    }
    bool has_changed = false;
    for (Object& object : objects) {
      ObjectId root = object.id;
      while (holders.contains(root)) root = holders[root];
      std::optional<proto::ObjectData> data = erase_data_(object, root);
      if (!data) continue;
      const Object before = object;
      object.data = std::make_shared<const proto::ObjectData>(std::move(*data));
      if (is_stored) indexes_.update_keys(&before, &object);
      has_changed = true;
    }
    return has_changed;
  }

  void erase_lists(std::initializer_list<ObjectList*> lists, bool is_stored = false) {
    std::vector<Object> objects;
    for (const ObjectList* list : lists) {
      for (const proto::Object& message : *list) objects.push_back(from_proto(message));
    }
    if (!erase_objects(objects, is_stored)) return;
    auto object = objects.begin();
    for (ObjectList* list : lists) {
      for (proto::Object& message : *list) *message.mutable_data() = *(object++)->data;
    }
  }

  void erase_message(proto::Message& message) {
    if (!message.has_loan()) return erase_lists({message.mutable_items()});
    erase_lists({message.mutable_loan()->mutable_lent_roots()});
    erase_lists({message.mutable_loan()->mutable_roots(), message.mutable_items()});
  }

  void erase_records() {
    RecordTable records;
    for (const std::string& page : std::exchange(*state_.mutable_record_pages(), {}))
      records.get_pages().append_page(page);
    RecordTable(records).visit_records(ObjectId{}, [&](Object record) {
      if (erase_objects({&record, 1}, /*is_stored=*/true)) {
        records.erase_record(record.id);
        records.put_record(record);
      }
      return true;
    });
    records.get_pages().compress_pages();
    records.get_pages().visit_pages(
        [&](const MapPage& page) { state_.add_record_pages(page.encode_page()); });
  }

  DataEraser erase_data_;
  proto::ShardState& state_;
  IndexSet indexes_;
};

}  // namespace

std::set<ObjectId> list_personal_key_owners(const std::set<ObjectId>& characters,
                                            const history::CityState& state) {
  std::set<ObjectId> owners;
  if (characters.empty()) return owners;
  const game::Content content(*state.find_definition());
  if (std::ranges::none_of(content.get_message().types(),
                           &proto::TypeDefinition::has_key_personal_to))
    return owners;
  history::CitySnapshot(state).visit_objects(
      [&](const Object& object, const history::CitySnapshot::Location&) {
        if (game::has_personal_key(content, characters, object)) owners.insert(object.id);
      });
  return owners;
}

void erase_personal_data(const std::set<ObjectId>& characters, proto::ShardState& state,
                         const std::set<ObjectId>& key_owners) {
  if (characters.empty()) return;
  const game::Content content(state.definition());
  std::set<ObjectId> offered_items;    // As in StaffCommand.Erase.
  std::set<ObjectId> ambiguous_items;  // An offer has their personal fields without the subjects.
  std::set<ObjectId> foreign_items;    // Their subjects are other users.
  const auto erase_data = [&](const Object& object, ObjectId root) {
    ambiguous_items.merge(game::list_offered_items_without_subject(content, object));
    const std::set<ObjectId> subjects =
        object.is_root() ? std::set<ObjectId>() : game::list_subjects(content, object);
    if (!subjects.empty() &&
        std::ranges::none_of(subjects, [&](ObjectId id) { return characters.contains(id); })) {
      foreign_items.insert(object.id);
    }
    return game::remove_personal_data(content, characters, object, root, offered_items);
  };
  StateEraser(erase_data, state).erase_all_copies();
  std::ranges::set_difference(ambiguous_items, foreign_items,
                              std::inserter(offered_items, offered_items.end()));
  if (!offered_items.empty()) StateEraser(erase_data, state).erase_all_copies();
  remove_from_rows(characters, state);
  auto& keys = *state.mutable_remote_keys();
  keys.erase(std::remove_if(keys.begin(), keys.end(),
                            [&](const proto::ClaimKey& key) {
                              return characters.contains(ObjectId{key.object()}) ||
                                     key_owners.contains(ObjectId{key.object()});
                            }),
             keys.end());
}

void erase_recovered_items(const std::set<ObjectId>& characters, RepairedCut& cut) {
  if (characters.empty()) return;
  const game::Content content(cut.states.front().definition());
  const auto erase_item = [&](proto::Object& item) {
    for (auto [entry, end] = cut.former_roots.equal_range(item.id()); entry != end; ++entry) {
      if (auto data = game::remove_personal_data(content, characters, from_proto(item),
                                                 ObjectId{entry->second}))
        *item.mutable_data() = *std::move(data);
    }
  };
  for (proto::ShardState& state : cut.states) {
    for (proto::Message& message : *state.mutable_messages()) {
      if (message.target() == 0 && message.sender() == 0)
        std::ranges::for_each(*message.mutable_items(), erase_item);
    }
  }
}

void erase_membership_versions(proto::ShardState& state) {
  const auto erase_data = [](const Object& object, ObjectId) -> std::optional<proto::ObjectData> {
    proto::ControllerState controller;
    if (!controller.ParseFromString(object.data->controller_state()) ||
        !controller.has_membership_version()) {
      return std::nullopt;
    }
    controller.clear_membership_version();
    proto::ObjectData data = *object.data;
    data.set_controller_state(controller.SerializeAsString());
    return data;
  };
  StateEraser(erase_data, state).erase_all_copies(/*affects_only_roots=*/true);
}

}  // namespace nimbara::backup
