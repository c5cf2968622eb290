#include "operations/history/follower/city_snapshot.h"

#include "objects/dormant_group.h"

namespace nimbara::history {
namespace {

std::vector<Object> convert_objects(
    const google::protobuf::RepeatedPtrField<proto::Object>& messages) {
  std::vector<Object> objects;
  for (const proto::Object& message : messages) objects.push_back(from_proto(message));
  return objects;
}

// `objects` has the holder of each of its elements.
void visit_list(std::span<const Object> objects, CitySnapshot::Location location,
                const CitySnapshot::Visitor& visit) {
  HashMap<ObjectId, ObjectId> holders;
  for (const Object& object : objects) {
    if (!object.is_root()) holders[object.id] = object.holder;
  }
  for (const Object& object : objects) {
    if (object.id == ObjectId{}) continue;
    location.root = location.message == MessageId{} ? object.id : ObjectId{};
    while (holders.contains(location.root)) location.root = holders[location.root];
    visit(object, location);
  }
}

}  // namespace

CitySnapshot::CitySnapshot(const CityState& state) {
  for (const CityState::Shard& shard : state.get_shards())
    shards_.push_back(shard.authority.take_snapshot());
  for (const proto::SealedGroup* group : state.list_groups_in_transit())
    sealed_groups_.push_back(*group);
  state.visit_messages([&](const proto::Message& message) {
    if (message.id() != 0) (message.has_loan() ? loans_ : messages_).push_back(message);
  });
}

void CitySnapshot::visit_objects(const Visitor& visit) const {
  // A lent root has its present pose in its shard, and its present data and contents in the loan.
  HashMap<ObjectId, std::pair<Object, Location>> lent_roots;
  const Visitor visit_unless_lent = [&](const Object& object, const Location& location) {
    if (!object.is_lent()) return visit(object, location);
    lent_roots[object.id] = {object, location};
  };
  for (ShardId id{}; const AuthoritySnapshot& shard : shards_) {
    visit_list(shard.objects, {.shard = id}, visit_unless_lent);
    for (const std::string_view group : shard.dormant_groups.collect_groups())
      visit_list(unpack_group(group), {.shard = id}, visit_unless_lent);
    shard.pages.records.visit_records(ObjectId{}, [&](const Object& record) {
      visit_unless_lent(record, {.root = record.id, .shard = id});
      return true;
    });
    id = get_successor(id);
  }
  for (const proto::SealedGroup& group : sealed_groups_)
    visit_list(convert_objects(group.objects()), {.shard = ShardId{group.destination_shard()}},
               visit_unless_lent);
  for (const proto::Message& message : messages_)
    visit_list(convert_objects(message.items()), {.message = MessageId{message.id()}}, visit);
  for (const proto::Message& loan : loans_) {
    std::vector<Object> objects = convert_objects(loan.items());
    Location location;
    for (const Object& copy : convert_objects(loan.loan().roots())) {
      std::tie(objects.emplace_back(), location) =
          lent_roots.try_emplace(copy.id, copy, Location{}).first->second;
      objects.back().data = copy.data;
    }
    visit_list(objects, location, visit);
  }
}

}  // namespace nimbara::history
