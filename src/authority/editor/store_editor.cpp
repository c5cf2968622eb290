#include "authority/editor/store_editor.h"

#include "authority/editor/message_operations.h"
#include "authority/editor/object_operations.h"
#include "authority/editor/transfer_operations.h"

namespace nimbara {
namespace {

template <typename Function>
std::optional<Rejection> catch_rejection(const Function& function) {
  try {
    function();
    return std::nullopt;
  } catch (Rejection& rejection) {
    return std::move(rejection);
  }
}

}  // namespace

std::optional<Rejection> StoreEditor::apply(const proto::Operation& operation) {
  return catch_rejection([&] { dispatch(operation); });
}

std::optional<Rejection> StoreEditor::open_loans(std::span<const std::uint64_t> message_ids) {
  return catch_rejection([&] { loans_.insert_loans(store_, message_ids); });
}

std::optional<Rejection> StoreEditor::close_loans() {
  if (!loans_.has_open_loans()) return std::nullopt;
  return catch_rejection([&] { loans_.extract_loans(store_); });
}

void StoreEditor::roll_back() {
  loans_.discard_loans();
  store_.get_undo_log().roll_back();
}

void StoreEditor::dispatch(const proto::Operation& operation) {
  switch (operation.type_case()) {
    case proto::Operation::kCreate:
      return create_object(store_, operation.create());
    case proto::Operation::kDeleteObject:
      return key_claims_.delete_object(store_, operation.delete_object());
    case proto::Operation::kUpdate:
      return update_object(store_, operation.update());
    case proto::Operation::kTransfer:
      return transfer_amounts(store_, operation.transfer());
    case proto::Operation::kMint:
      return add_amounts(store_, ObjectId{operation.mint().object()}, operation.mint().balance(),
                         operation.mint().quantity());
    case proto::Operation::kMoveItem:
      return move_item(store_, operation.move_item());
    case proto::Operation::kLink:
      return link_objects(store_, ObjectId{operation.link().first()},
                          ObjectId{operation.link().second()});
    case proto::Operation::kUnlink:
      return unlink_objects(store_, ObjectId{operation.unlink().first()},
                            ObjectId{operation.unlink().second()});
    case proto::Operation::kSendMessage:
      return send_message(store_, operation.send_message());
    case proto::Operation::kConsumeMessage:
      return consume_message(store_, operation.consume_message());
    case proto::Operation::kBeginKeyClaim:
      return key_claims_.begin_key_claim(store_, operation.begin_key_claim());
    case proto::Operation::kFinishKeyClaim:
      return key_claims_.finish_key_claim(store_, operation.finish_key_claim());
    case proto::Operation::kReleaseKey:
      return key_claims_.release_key(store_, ObjectId{operation.release_key().object()});
    case proto::Operation::kChangeLogin:
      return change_login(store_, operation.change_login());
    case proto::Operation::kRecordResult:
      return record_result(store_, operation.record_result());
    case proto::Operation::kLend:
      return lend_group(store_, operation.lend());
    case proto::Operation::TYPE_NOT_SET:
      break;
  }
  throw_rejection(proto::VERDICT_MALFORMED, "an operation has no known type");
}

}  // namespace nimbara
