#include "game/actions/loans.h"

#include <google/protobuf/util/message_differencer.h>

#include <algorithm>

#include "game/space/motion.h"
#include "game/space/speed.h"
#include "game/transaction/objects.h"
#include "protocol/codec/conversions.h"

namespace nimbara::game {
namespace {

// Leaves room in the restore for the poses of the largest group.
constexpr std::size_t max_merged_byte_count = max_transaction_byte_count / 2;
constexpr std::size_t max_counted_byte_count = max_transaction_byte_count / 8;

void set_pending_link(Transaction& transaction, ObjectId first, ObjectId second, bool is_pending) {
  for (const auto& [id, other] : {std::pair{first, second}, std::pair{second, first}}) {
    proto::ServerState state = get_server_state(*transaction.get_object(id).data);
    auto& links = *state.mutable_pending_links();
    links.erase(std::remove(links.begin(), links.end(), to_number(other)), links.end());
    if (is_pending) links.Add(to_number(other));
    transaction.set_state(id, state);
  }
}

void set_stopped_by_loan(Transaction& transaction, ObjectId id, bool is_stopped) {
  proto::ServerState state = get_server_state(*transaction.get_object(id).data);
  if (state.is_stopped_by_loan() == is_stopped) return;
  state.set_is_stopped_by_loan(is_stopped);
  transaction.set_state(id, state);
}

bool is_same_location(const Pose& first, const Pose& second) {
  return first.instance == second.instance && first.position == second.position;
}

Object get_lent_root(const proto::Loan& loan, ObjectId id) {
  return from_proto(
      *std::ranges::lower_bound(loan.lent_roots(), to_number(id), {}, &proto::Object::id));
}

// The restore finds the borrower's changes by comparing with `lent`. It would miss an assignment of
// the lent location or route, although the lender may have changed that value meanwhile.
std::vector<Object> collect_roots_teleported_to_lent_locations(const Transaction& transaction,
                                                               const proto::Loan& loan) {
  std::vector<Object> roots;
  for (const proto::Object& copy : loan.roots()) {
    const Object* root = transaction.get_store().find(ObjectId{copy.id()});
    if (root != nullptr && transaction.has_teleported(root->id) &&
        is_same_location(root->pose, get_lent_root(loan, root->id).pose))
      roots.push_back(*root);
  }
  return roots;
}

bool has_assigned_lent_route(const Transaction& transaction, const Object& lent,
                             const Object& borrowed) {
  return transaction.has_assigned_route(lent.id) &&
         google::protobuf::util::MessageDifferencer::Equals(
             get_server_state(*borrowed.data).route(), get_server_state(*lent.data).route());
}

// Up to the speed limit of the character, momentum has no step count, and only replaces the move.
bool has_started_momentum(const Object& lent, const Object& borrowed) {
  const CharacterMotion before = decode_motion(lent);
  const CharacterMotion after = decode_motion(borrowed);
  return after.momentum_step_count > before.momentum_step_count ||
         (after.vector != Vector3{} &&
          (after.vector != before.vector || after.move_age != before.move_age));
}

// A root that the borrower has only turned keeps the position that it has reached meanwhile.
void repeat_motion(Transaction& transaction, const Object& lent, const Object& borrowed,
                   bool was_stopped) {
  const bool is_teleported = !is_same_location(borrowed.pose, lent.pose) ||
                             get_server_state(*borrowed.data).loan_teleport_count() !=
                                 get_server_state(*lent.data).loan_teleport_count();
  if (is_teleported || borrowed.pose != lent.pose) {
    const Pose current_pose = transaction.get_object(lent.id).pose;
    Pose pose = is_teleported ? borrowed.pose : current_pose;
    pose.heading = borrowed.pose.heading;
    pose.velocity = current_pose.velocity;
    // The restored route reflects the teleport, and may be a navmesh path from the new position.
    if (is_npc(get_kind(lent)))
      return transaction.set_pose(lent.id, pose, transaction.get_object(lent.id).motion_state);
    reposition_root(transaction, lent.id, pose, get_packed_body(borrowed.motion_state));
  }
  if (get_kind(lent) == proto::KIND_PLAYER_CHARACTER && has_started_momentum(lent, borrowed)) {
    // The momentum continues the velocity from before the stop.
    if (was_stopped) {
      const Object root = transaction.get_object(lent.id);
      Pose pose = root.pose;
      pose.velocity = lent.pose.velocity;
      reposition_root(transaction, lent.id, pose, get_packed_body(root.motion_state));
    }
    const std::uint32_t speed_mm_per_s = get_server_state(*borrowed.data).momentum_mm_per_s();
    start_momentum(
        transaction, lent.id,
        limit_length(transaction.get_object(lent.id).pose.velocity,
                     get_step_length(speed_mm_per_s, transaction.get_definition().tick_hz())),
        speed_mm_per_s);
  }
}

// A path starts at the lent position, and its NPC tests no collisions.
bool has_new_path(const Object& root, const proto::Object& copy) {
  if (!is_npc(get_kind(root))) return false;
  const proto::Route route = get_server_state(*root.data).route();
  return route.is_navmesh_path() &&
         route.SerializeAsString() != get_server_state(copy.data()).route().SerializeAsString();
}

}  // namespace

bool has_pending_links(const proto::ObjectData& data) {
  return !get_server_state(data).pending_links().empty();
}

void stop_for_loan(Transaction& transaction) {
  set_stopped_by_loan(transaction, transaction.get_actor_id(), /*is_stopped=*/true);
}

bool is_stopped_by_loan(const proto::ObjectData& data) {
  return get_server_state(data).is_stopped_by_loan();
}

// A count rewrites the whole server section.
bool can_count_teleports(const Transaction& transaction,
                         std::span<const proto::Loan* const> loans) {
  std::size_t byte_count = 0;
  for (const proto::Loan* loan : loans) {
    for (const Object& root : collect_roots_teleported_to_lent_locations(transaction, *loan))
      byte_count += root.data->server_state().size();
  }
  return byte_count <= max_counted_byte_count;
}

bool depends_on_lent_poses(const Transaction& transaction, const proto::Loan& loan,
                           bool counts_teleports) {
  const std::vector<Object> unmoved_roots =
      collect_roots_teleported_to_lent_locations(transaction, loan);
  if (!counts_teleports && !unmoved_roots.empty()) return true;
  HashSet<ObjectId> linked_ids;
  for (const proto::Operation& operation : transaction.get_record().operations()) {
    if (!operation.has_link()) continue;
    linked_ids.insert(ObjectId{operation.link().first()});
    linked_ids.insert(ObjectId{operation.link().second()});
  }
  bool is_linked = false;
  bool keeps_lent_location = false;
  bool is_pose_read = false;
  bool is_teleported = !unmoved_roots.empty();
  for (const proto::Object& copy : loan.roots()) {
    const ObjectId id{copy.id()};
    if (transaction.has_read_pose(id)) is_pose_read = true;
    const Object* root = transaction.get_store().find(id);
    if (root == nullptr) continue;
    const Object lent = get_lent_root(loan, id);
    if (has_assigned_lent_route(transaction, lent, *root)) return true;
    if (has_new_path(*root, copy)) return true;
    if (linked_ids.contains(id)) is_linked = true;
    if (is_same_location(root->pose, lent.pose)) keeps_lent_location = true;
    if (!is_same_location(root->pose, from_proto(copy.pose()))) is_teleported = true;
  }
  return (is_linked && keeps_lent_location) || (is_pose_read && is_teleported);
}

void count_teleports_to_lent_locations(Transaction& transaction, const proto::Loan& loan) {
  for (const Object& root : collect_roots_teleported_to_lent_locations(transaction, loan)) {
    proto::ServerState state = get_server_state(*root.data);
    state.set_loan_teleport_count(state.loan_teleport_count() + 1);
    transaction.set_state(root.id, state);
  }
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

void cancel_link(Transaction& transaction, ObjectId other) {
  set_pending_link(transaction, transaction.get_actor_id(), other, /*is_pending=*/false);
}

void merge_server_state(Transaction& transaction, const LenderChange& change) {
  const proto::ServerState original = get_server_state(*change.lent.data);
  proto::ServerState lender_state = get_server_state(*change.locked.data);
  proto::ServerState merged = get_server_state(*transaction.get_object(change.lent.id).data);
  for (int index = 0; index < proto::ServerState::descriptor()->field_count(); ++index) {
    const std::vector fields{proto::ServerState::descriptor()->field(index)};
    if (google::protobuf::util::MessageDifferencer().CompareWithFields(original, merged, fields,
                                                                       fields)) {
      proto::ServerState::GetReflection()->SwapFields(&merged, &lender_state, fields);
    }
  }
  merged.clear_is_stopped_by_loan();
  // Both states were admitted, and a refusal would lock the group for good.
  proto::Operation::Update update;
  update.set_server_state(merged.SerializeAsString());
  transaction.rearrange_state(change.lent.id, std::move(update));
}

std::vector<LenderChange> restore_loan(Transaction& transaction, const proto::Message& message) {
  const proto::Loan& loan = message.loan();
  std::vector<LenderChange> changes;
  bool was_stopped = false;
  for (const proto::Object& root : loan.roots()) {
    const ObjectId id{root.id()};
    LenderChange change{get_lent_root(loan, id), transaction.get_object(id)};
    was_stopped = was_stopped || is_stopped_by_loan(*change.locked.data);
    if (change.locked.data->server_state() != change.lent.data->server_state())
      changes.push_back(std::move(change));
  }
  transaction.consume_message(MessageId{message.id()}, /*is_refused=*/false);

  // The lender changes other kinds only by postponing their timers, which a takeover may lose too.
  std::ranges::stable_partition(changes, [](const LenderChange& change) {
    return get_kind(change.lent) == proto::KIND_PLAYER_CHARACTER || is_npc(get_kind(change.lent));
  });
  auto change = changes.begin();
  for (std::size_t byte_count = 0; change != changes.end() && byte_count < max_merged_byte_count;
       ++change) {
    merge_server_state(transaction, *change);
    byte_count += transaction.get_object(change->lent.id).data->server_state().size();
  }
  changes.erase(changes.begin(), change);

  for (const proto::Object& root : loan.roots()) {
    const Object lent = get_lent_root(loan, ObjectId{root.id()});
    set_stopped_by_loan(transaction, lent.id, /*is_stopped=*/false);
    repeat_motion(transaction, lent, from_proto(root), was_stopped);
  }
  return changes;
}

}  // namespace nimbara::game
