// The rules of proto::Operation. The log and simulation nodes run this same code, so a node learns
// that an operation is invalid before it can reach a batch.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "objects/object_store.h"
#include "objects/rejection.h"
#include "protocol/codec/rules_version.h"
#include "protocol/record.pb.h"

namespace nimbara {

// Who edits. Every changed object must have a root that is granted to this session and partition.
struct Writer {
  ShardId shard{};
  SessionId session{};
  PartitionId partition{};
  std::uint32_t last_counter = 0;       // New object and message ids must have a higher counter.
  bool is_group_width_limited = false;  // To max_group_width, as in a city with districts.
  std::uint32_t rules_version = newest_rules_version;
};

// Applies operations to a store and can undo all of them. Destruction keeps the changes. It never
// sets ticks: the caller sets the batch's tick on every touched object that still exists.
class StoreEditor {
 public:
  struct TouchedObject {
    ObjectId id{};
    std::optional<Object> before;  // Absent if the object was created or came from a message.
    ObjectIndex index = absent_object_index;  // The index of `before`.
  };
  struct TouchedMessage {
    MessageId id{};
    std::shared_ptr<const proto::Message> before;  // Null if the message was sent.
  };

  StoreEditor(ObjectStore& store, const Writer& writer);

  // After a rejection the store may be partly changed: call roll_back.
  [[nodiscard]] std::optional<Rejection> apply(const proto::Operation& operation);
  // These two surround the operations of a transaction with loans, and reject like apply. In
  // between the store has the borrowed roots, which never count as touched.
  [[nodiscard]] std::optional<Rejection> open_loans(std::span<const std::uint64_t> message_ids);
  [[nodiscard]] std::optional<Rejection> close_loans();
  void roll_back();

  // Every changed object and its root. Each with a `before` that is a root needs a Fence.
  [[nodiscard]] const std::vector<TouchedObject>& get_touched_objects() const { return objects_; }
  // For the key directory, in the order of the operations.
  [[nodiscard]] const std::vector<proto::KeyClaimNotice>& get_claim_notices() const {
    return claim_notices_;
  }
  // The keys that FinishKeyClaim has written.
  [[nodiscard]] const std::vector<proto::ClaimKey>& get_granted_keys() const {
    return granted_keys_;
  }
  // The objects that were deleted with Delete.is_claiming_key.
  [[nodiscard]] const std::vector<ObjectId>& get_deleted_claimants() const {
    return deleted_claimants_;
  }
  // Sent and refused messages stay in the store; a simulation node erases them, as the log
  // delivers them.
  [[nodiscard]] const std::vector<TouchedMessage>& get_touched_messages() const {
    return messages_;
  }
  // The highest earlier tick of a touched object, items from messages included.
  [[nodiscard]] Tick get_highest_tick() const { return highest_tick_; }
  [[nodiscard]] std::uint32_t get_last_counter() const { return writer_.last_counter; }

 private:
  using Operation = proto::Operation;

  // These throw Rejection, which apply catches.
  void dispatch(const Operation& operation);
  void create_object(const proto::Object& message);
  void delete_object(const Operation::Delete& deletion);
  void update_object(const Operation::Update& update);
  void transfer_amounts(const Operation::Transfer& transfer);
  void add_amounts(ObjectId id, std::int64_t balance, std::int64_t quantity);
  void move_item(const Operation::MoveItem& move);
  void link_objects(ObjectId first, ObjectId second);
  void unlink_objects(ObjectId first, ObjectId second);
  void send_message(const Operation::SendMessage& send);
  void consume_message(const Operation::ConsumeMessage& consume);
  void begin_key_claim(const Operation::BeginKeyClaim& begin);
  void finish_key_claim(const Operation::FinishKeyClaim& finish);
  void release_key(ObjectId id);
  void cancel_key_claims(const Object& deleted);
  void add_claim_notice(std::uint64_t claim, ObjectId claimant, const std::string& key);
  void change_login(const Operation::ChangeLogin& change);
  void record_result(const Operation::RecordResult& record);

  // store_editor_loans.cpp
  void lend_group(const Operation::Lend& lend);
  void insert_loans(std::span<const std::uint64_t> message_ids);
  void extract_loans();
  void remove_borrowed_roots();
  void consume_loan(const proto::Message& message, bool is_refused);
  void update_lent_root(Operation::Update update);
  void pack_contents(ObjectId holder, proto::Message& message);
  void unpack_contents(const proto::Message& message);

  Object& touch_object(ObjectId id);
  Object& touch_possibly_lent_object(ObjectId id);
  proto::ObjectData& edit_data(ObjectId id);
  void remember_object(ObjectId id);
  void remember_message(MessageId id);
  void claim_id(std::uint64_t id);
  void check_containment(ObjectId id, bool is_exchange = false) const;

  ObjectStore& store_;
  Writer writer_;
  std::vector<proto::KeyClaimNotice> claim_notices_;
  std::vector<proto::ClaimKey> granted_keys_;
  std::vector<ObjectId> deleted_claimants_;
  std::vector<TouchedObject> objects_;
  HashSet<ObjectId> touched_ids_;
  std::vector<TouchedMessage> messages_;
  HashSet<MessageId> touched_message_ids_;
  Tick highest_tick_{};
  std::vector<std::shared_ptr<const proto::Message>> open_loans_;
  // By the id of each root of open_loans_: the lent root, if this store has that too.
  std::map<ObjectId, std::optional<Object>> replaced_roots_;
};

// Throws Rejection if the object, taken alone, may not enter a store.
void check_new_object(const proto::Object& message, std::uint32_t rules_version = 1);

// Throws Rejection if a section of `data` exceeds its limit under `rules_version`.
void check_section_sizes(ObjectId id, const proto::ObjectData& data,
                         std::uint32_t rules_version = newest_rules_version);

// Throws Rejection if `root` has a borrower.
void check_not_lent(const Object& root);

// Throws Rejection if `amount` is negative.
void check_not_negative(std::int64_t amount);

// Throws Rejection unless `expected_holder` holds `item` directly.
void check_holder(const Object& item, std::uint64_t expected_holder);

// Throws Rejection if two members are more than max_group_width apart along x or y.
void check_group_width(const ObjectStore& store, std::span<const ObjectId> members);

// Returns the message with sender and target swapped, or with target 0 if it was returned before.
[[nodiscard]] std::shared_ptr<const proto::Message> make_returned_message(
    const proto::Message& message);

}  // namespace nimbara
