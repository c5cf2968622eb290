#include "log/districts/existence_reporter.h"

#include <algorithm>

#include "authority/state/cut_verification.h"
#include "protocol/game.pb.h"

namespace nimbara::shard {
namespace {

constexpr std::size_t max_remembered_deletion_count = 65'536;

const proto::Object* find_copy(const google::protobuf::RepeatedPtrField<proto::Object>& objects,
                               ObjectId id) {
  const auto copy = std::ranges::find(objects, to_number(id), &proto::Object::id);
  return copy == objects.end() ? nullptr : &*copy;
}

// Returns id 0 for an item of a message other than a loan.
std::optional<ObjectId> find_root(const proto::Message& message, ObjectId id) {
  if (find_copy(message.loan().roots(), id) != nullptr) return id;
  std::optional<ObjectId> root;
  while (const proto::Object* item = find_copy(message.items(), root.value_or(id)))
    root = ObjectId{item->holder()};
  return root;
}

}  // namespace

std::optional<proto::ExistenceAnswer> ExistenceReporter::answer_query(
    const proto::ExistenceQuery& query) {
  const ObjectStore& store = authority_.get_store();
  const ObjectId id{query.object()};
  const Object* object = store.find(id);
  proto::ExistenceAnswer answer;
  *answer.mutable_query() = query;
  answer.set_index(to_number(get_last_served_index(authority_.get_metadata())));
  if (object != nullptr &&
      (!object->is_lent() || object->data->kind() == proto::KIND_PLAYER_CHARACTER)) {
    answer.set_root(to_number(store.get_root(*object).id));
  } else if (deleted_ids_.contains(id)) {
    answer.set_is_deleted(true);
  } else if (const auto absence = absences_.find(id);
             absence != absences_.end() && object == nullptr) {
    absence->second.is_used = true;
    answer.set_absent_since_us(absence->second.start_time_us);
  } else if (const std::optional<ObjectId> root = find_root_in_messages(id)) {
    answer.set_root(to_number(*root));
  } else if (object != nullptr || is_in_outbox(id)) {
    return std::nullopt;
  } else {
    answer.set_absent_since_us(absences_[id].start_time_us = proposer_.get_world_time_us());
  }
  return answer;
}

void ExistenceReporter::handle_applied(const proto::Record& record, const ApplyResult& result) {
  if (result.verdict != proto::VERDICT_ACCEPTED) return;
  for (const proto::Transaction& transaction : record.session_record().batch().transactions()) {
    for (const proto::Operation& operation : transaction.operations()) {
      if (operation.has_create()) absences_.erase(ObjectId{operation.create().object().id()});
      if (operation.has_delete_object())
        remember_deletion(ObjectId{operation.delete_object().object()});
    }
  }
  if (absences_.empty()) return;
  for (const proto::SealedGroup& group : record.import_entries().groups())
    end_absences(group.objects());
  for (const proto::ForwardedMessage& forwarded : record.import_entries().messages()) {
    end_absences(forwarded.message().items());
    end_absences(forwarded.message().loan().roots());
  }
}

void ExistenceReporter::erase_unused_absences() {
  std::erase_if(absences_, [](const auto& entry) { return !entry.second.is_used; });
  for (auto& [id, absence] : absences_) absence.is_used = false;
}

std::optional<ObjectId> ExistenceReporter::find_root_in_messages(ObjectId id) const {
  for (const auto& [message_id, message] : authority_.get_store().get_messages()) {
    // A lent character's own shard reports it.
    const proto::Object* lent = find_copy(message->loan().roots(), id);
    if (lent != nullptr && message->is_returned() &&
        lent->data().kind() == proto::KIND_PLAYER_CHARACTER)
      continue;
    if (const std::optional<ObjectId> root = find_root(*message, id)) return root;
  }
  return std::nullopt;
}

bool ExistenceReporter::is_in_outbox(ObjectId id) const {
  const TransferState& transfers = authority_.get_metadata().transfers;
  const auto is_in_group = [&](const auto& entry) {
    return find_copy(entry.second->objects(), id) != nullptr;
  };
  const auto is_in_message = [&](const auto& entry) {
    return find_root(entry.second->message(), id).has_value();
  };
  return std::ranges::any_of(transfers.sealed_groups, is_in_group) ||
         std::ranges::any_of(transfers.forwarded_messages, is_in_message);
}

void ExistenceReporter::end_absences(
    const google::protobuf::RepeatedPtrField<proto::Object>& objects) {
  for (const proto::Object& object : objects) absences_.erase(ObjectId{object.id()});
}

void ExistenceReporter::remember_deletion(ObjectId id) {
  deleted_ids_.insert(deletion_order_.emplace_back(id));
  if (deletion_order_.size() <= max_remembered_deletion_count) return;
  deleted_ids_.erase(deletion_order_.front());
  deletion_order_.pop_front();
}

}  // namespace nimbara::shard
