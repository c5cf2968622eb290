#include "game/loans.h"

#include <google/protobuf/util/message_differencer.h>

#include <algorithm>
#include <set>

#include "game/motion.h"
#include "game/objects.h"

namespace nimbara::game {
namespace {

void set_pending_link(Transaction& transaction, ObjectId first, ObjectId second, bool is_pending) {
  for (const auto& [id, other] : {std::pair{first, second}, std::pair{second, first}}) {
    proto::ServerState state = get_server_state(*transaction.get_object(id).data);
    auto& links = *state.mutable_pending_links();
    links.erase(std::remove(links.begin(), links.end(), to_number(other)), links.end());
    if (is_pending) links.Add(to_number(other));
    transaction.set_state(id, state);
  }
}

// The restored root has the borrower's section. The lender's changes since `lent`, such as an NPC's
// next waypoint, replace the fields that the borrower has not changed.
void merge_server_state(Transaction& transaction, const Object& lent, const Object& locked) {
  if (locked.data->server_state() == lent.data->server_state()) return;
  const proto::ServerState original = get_server_state(*lent.data);
  proto::ServerState lender_state = get_server_state(*locked.data);
  proto::ServerState merged = get_server_state(*transaction.get_object(lent.id).data);
  for (int index = 0; index < proto::ServerState::descriptor()->field_count(); ++index) {
    const std::vector fields{proto::ServerState::descriptor()->field(index)};
    if (google::protobuf::util::MessageDifferencer().CompareWithFields(original, merged, fields,
                                                                       fields)) {
      proto::ServerState::GetReflection()->SwapFields(&merged, &lender_state, fields);
    }
  }
  transaction.set_state(lent.id, merged);
}

// A group with a pending link returns to the poses for which that link was checked.
void repeat_motion(Transaction& transaction, const Object& lent, const Object& borrowed,
                   bool is_joining) {
  if (borrowed.pose != lent.pose || is_joining) {
    Pose pose = borrowed.pose;
    pose.velocity = transaction.get_object(lent.id).pose.velocity;
    reposition_root(transaction, lent.id, pose);
  }
  if (get_kind(lent) == proto::KIND_PLAYER_CHARACTER &&
      decode_motion(borrowed).momentum_step_count > decode_motion(lent).momentum_step_count) {
    start_momentum(transaction, lent.id, get_server_state(*borrowed.data).momentum_mm_per_s());
  }
}

}  // namespace

bool has_pending_links(const proto::ObjectData& data) {
  return !get_server_state(data).pending_links().empty();
}

void defer_links(Transaction& transaction, const std::function<MessageId(ObjectId)>& find_loan) {
  const int operation_count = transaction.get_record().operations_size();
  for (int index = 0; index < operation_count; ++index) {
    const proto::Operation::Link& link = transaction.get_record().operations(index).link();
    const ObjectId first{link.first()};
    const ObjectId second{link.second()};
    const Object* root = transaction.get_store().find(first);
    if (root == nullptr || find_loan(first) == find_loan(second) ||
        !std::ranges::binary_search(root->data->links(), link.second())) {
      continue;
    }
    transaction.unlink_objects(first, second);
    set_pending_link(transaction, first, second, /*is_pending=*/true);
  }
}

void complete_link(Transaction& transaction, ObjectId other) {
  transaction.link_objects(transaction.get_actor_id(), other);
  set_pending_link(transaction, transaction.get_actor_id(), other, /*is_pending=*/false);
}

void restore_loan(Transaction& transaction, const proto::Message& message) {
  const proto::Loan& loan = message.loan();
  std::vector<Object> locked_roots;
  for (const proto::Object& root : loan.roots()) {
    locked_roots.push_back(transaction.get_object(ObjectId{root.id()}));
  }
  transaction.consume_message(MessageId{message.id()}, /*is_refused=*/false);

  const ObjectStore& store = transaction.get_store();
  std::set<ObjectId> joining_ids;
  for (const proto::Object& root : loan.roots()) {
    if (!has_pending_links(root.data())) continue;
    for (const ObjectId id : store.collect_group(store.get(ObjectId{root.id()})))
      joining_ids.insert(id);
  }
  for (int index = 0; const Object& locked : locked_roots) {
    const Object lent = from_proto(
        *std::ranges::lower_bound(loan.lent_roots(), to_number(locked.id), {}, &proto::Object::id));
    merge_server_state(transaction, lent, locked);
    repeat_motion(transaction, lent, from_proto(loan.roots(index++)),
                  joining_ids.contains(lent.id));
  }
}

}  // namespace nimbara::game
