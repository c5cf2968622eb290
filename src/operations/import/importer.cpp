#include "operations/import/importer.h"

#include <fmt/format.h>

#include "game/transaction/objects.h"
#include "operations/import/row_order.h"

namespace nimbara::data_import {
namespace {

// One record is in flight at a time, and each takes a replica a few milliseconds, so the city's
// steps stay on time.
constexpr int max_reserved_row_count = 1'024;
constexpr int max_created_row_count = 256;
constexpr std::size_t max_created_object_count = 2'048;
constexpr std::size_t max_record_byte_count = 512U << 10U;
constexpr int max_attempt_count_without_progress = 5;

template <typename Section>
void resolve_references(const ImportPlan& plan, std::string& bytes) {
  Section section;
  section.ParseFromString(bytes);
  for (proto::Field& field : *section.mutable_fields()) {
    if (!field.value().has_object()) continue;
    field.mutable_value()->set_object(
        to_number(plan.reference_ids.at(field.value().object() - first_placeholder)));
  }
  bytes = section.SerializeAsString();
}

void fill_row(const RowSet& set, const ImportPlan& plan, std::size_t index,
              proto::CreateRows::Row& message) {
  const Row& row = set.rows[index];
  message.ParseFromString(row.objects);
  message.set_row_key(row.row_key);
  for (const NamedItem& item : row.named_items) message.add_item_row_keys(item.row_key);
  if (!row.unnamed_items_key.empty()) message.add_item_row_keys(row.unnamed_items_key);
  for (proto::Object& object : *message.mutable_objects()) {
    object.clear_id();
    if (row.reference_indexes.empty()) continue;
    proto::ObjectData& data = *object.mutable_data();
    resolve_references<proto::PublicState>(plan, *data.mutable_public_state());
    resolve_references<proto::ControllerState>(plan, *data.mutable_controller_state());
    resolve_references<proto::ServerState>(plan, *data.mutable_server_state());
  }
  message.mutable_objects(0)->set_id(to_number(plan.row_ids[index]));
  const auto character = plan.characters.find(index);
  if (character == plan.characters.end()) return;
  proto::ObjectData& data = *message.mutable_objects(0)->mutable_data();
  data.set_unique_key(character->second.unique_key);
  if (character->second.first_character == ObjectId{}) return;
  proto::ControllerState state = game::get_controller_state(data);
  state.mutable_user()->set_first_character(to_number(character->second.first_character));
  data.set_controller_state(state.SerializeAsString());
}

// See ServerState.row_keys. Without an item's key, a repeated import reports the row as changed.
void add_row_keys(proto::CreateRows::Row& row) {
  constexpr int max_item_key_count = 64;
  proto::ServerState state;
  state.add_row_keys(row.row_key());
  const auto& item_keys = row.item_row_keys();
  state.mutable_row_keys()->Add(item_keys.end() - std::min(item_keys.size(), max_item_key_count),
                                item_keys.end());
  state.AppendToString(row.mutable_objects(0)->mutable_data()->mutable_server_state());
}

ImportTotals count_totals(const RowSet& set, const std::vector<std::size_t>& created_row_indexes) {
  ImportTotals totals{.skipped_row_count = set.rows.size() - created_row_indexes.size()};
  proto::CreateRows::Row message;
  for (const std::size_t index : created_row_indexes) {
    message.ParseFromString(set.rows[index].objects);
    const bool is_character = message.objects(0).data().kind() == proto::KIND_PLAYER_CHARACTER;
    ++(is_character ? totals.character_count : totals.other_root_count);
    totals.stack_count += message.objects_size() - 1;
    for (const proto::Object& object : message.objects()) totals.balance += object.data().balance();
  }
  return totals;
}

// Its methods return false if the plan is outdated, as after a repeated record.
class PlanExecutor {
 public:
  PlanExecutor(const RowSet& set, const proto::WorldDefinition& definition,
               const ImportOptions& options, const RequestSender& send_request)
      : set_(set), definition_(definition), options_(options), send_request_(send_request) {}

  bool reserve_rows(const ImportPlan& plan) {
    const std::vector<std::size_t>& indexes = plan.unreserved_row_indexes;
    for (std::size_t count = 0; count < indexes.size();) {
      proto::Record record;
      proto::ReserveRows& reservation = *record.mutable_reserve_rows();
      while (count < indexes.size() && reservation.row_keys_size() < max_reserved_row_count)
        reservation.add_row_keys(set_.rows[indexes[count++]].row_key);
      if (!propose_record(std::move(record))) return false;
      if (options_.handle_progress)
        options_.handle_progress("Reserving ids", count, indexes.size());
    }
    return true;
  }

  bool create_rows(const ImportPlan& plan) {
    const std::vector<OrderedRow> rows = order_rows(set_, plan);
    for (std::size_t count = 0; count < rows.size();) {
      proto::Record record;
      proto::CreateRows& creation = *record.mutable_create_rows();
      creation.set_definition_version(definition_version_);
      std::vector<std::size_t> indexes;
      std::size_t object_count = 0;
      std::size_t byte_count = 0;
      for (; count < rows.size() &&
             (rows[count].joins_previous_row ||
              (creation.rows_size() < max_created_row_count &&
               object_count < max_created_object_count && byte_count < max_record_byte_count));
           ++count) {
        const std::size_t index = indexes.emplace_back(rows[count].row_index);
        proto::CreateRows::Row& row = *creation.add_rows();
        fill_row(set_, plan, index, row);
        if (definition_.districts_size() > 1) add_row_keys(row);
        object_count += set_.rows[index].object_count;
        byte_count += set_.rows[index].objects.size();
      }
      // After a leader change, the rejection may be that of a repetition of the accepted record.
      const std::string record_key =
          make_row_key(creation.rows(0).row_key(), fmt::format("import {}", options_.import_id));
      creation.mutable_rows(0)->add_item_row_keys(record_key);
      if (!propose_record(std::move(record)) && !is_row_created(record_key, send_request_))
        return false;
      std::ranges::copy(indexes, std::back_inserter(created_row_indexes_));
      if (options_.handle_progress) options_.handle_progress("Creating", count, rows.size());
    }
    return true;
  }

  [[nodiscard]] const std::vector<std::size_t>& get_created_row_indexes() const {
    return created_row_indexes_;
  }

  [[noreturn]] void throw_rejection() const {
    throw std::runtime_error("the log has rejected a part of the import: " + rejection_detail_);
  }

 private:
  bool propose_record(proto::Record record) {
    proto::ToReplica request;
    *request.mutable_proposal()->mutable_record() = std::move(record);
    const proto::FromReplica reply = send_request_(std::move(request));
    if (!reply.has_proposal_reply())
      throw std::runtime_error("the log has answered a proposal with another reply");
    const proto::Verdict verdict = reply.proposal_reply().verdict();
    if (verdict == proto::VERDICT_ACCEPTED) return true;
    rejection_detail_ = reply.proposal_reply().rejection_detail();
    if (verdict == proto::VERDICT_STALE_DEFINITION) {
      adopt_definition_version();
    } else if (verdict != proto::VERDICT_KEY_TAKEN) {
      throw_rejection();
    }
    return false;
  }

  // A change of a replica's address also raises the version.
  void adopt_definition_version() {
    proto::WorldDefinition current = fetch_definition(send_request_);
    definition_version_ = current.version();
    current.set_version(definition_.version());
    *current.mutable_districts() = definition_.districts();
    if (current.SerializeAsString() != definition_.SerializeAsString())
      throw std::runtime_error(
          "the world was edited during the import; repeat the command to continue it");
  }

  const RowSet& set_;
  const proto::WorldDefinition& definition_;
  const ImportOptions& options_;
  const RequestSender& send_request_;
  std::uint64_t definition_version_ = definition_.version();
  std::string rejection_detail_;
  std::vector<std::size_t> created_row_indexes_;
};

}  // namespace

std::string format_totals(const ImportTotals& totals) {
  return fmt::format("characters: {}; other objects: {}; item stacks: {}; cash: {}",
                     totals.character_count, totals.other_root_count, totals.stack_count,
                     totals.balance);
}

proto::WorldDefinition fetch_definition(const RequestSender& send_request) {
  proto::ToReplica request;
  request.mutable_status_request()->set_includes_objects(true);
  return send_request(std::move(request)).status().definition();
}

ImportTotals import_rows(const RowSet& set, const proto::WorldDefinition& definition,
                         const ImportOptions& options, const RequestSender& send_request) {
  ImportPlan plan = plan_import(set, options.extends_accounts, send_request);
  std::ignore = order_rows(set, plan);  // It may throw, which should precede any change.
  if (options.is_dry_run) return count_totals(set, plan.new_row_indexes);
  PlanExecutor executor(set, definition, options, send_request);
  const auto count_remaining_steps = [&] {
    return plan.new_row_indexes.size() + plan.unreserved_row_indexes.size();
  };
  for (int attempt_count = 0; attempt_count < max_attempt_count_without_progress;) {
    if (!plan.unreserved_row_indexes.empty()) {
      executor.reserve_rows(plan);
    } else if (executor.create_rows(plan)) {
      return count_totals(set, executor.get_created_row_indexes());
    }
    const std::size_t step_count = count_remaining_steps();
    try {
      plan = plan_import(set, options.extends_accounts, send_request);
    } catch (const InvalidImport& error) {
      if (executor.get_created_row_indexes().empty()) throw;
      throw std::runtime_error(fmt::format(
          "the city has changed during the import, and now {}\nThe import is incomplete. It has "
          "created {}. Correct the rows above and repeat the command; the created objects stay as "
          "they are",
          error.what(), format_totals(count_totals(set, executor.get_created_row_indexes()))));
    }
    attempt_count = count_remaining_steps() < step_count ? 0 : attempt_count + 1;
  }
  executor.throw_rejection();
}

}  // namespace nimbara::data_import
