#include "operations/import/import_plan.h"

#include <fmt/format.h>

#include <map>

#include "game/actions/erasure.h"
#include "protocol/codec/accounts.h"
#include "protocol/data_import.pb.h"

namespace nimbara::data_import {
namespace {

// A request of this size takes the leader about 2 ms.
constexpr std::size_t max_request_key_count = 1'024;

bool has_personal_data(const game::Content& content, const Row& row, ObjectId subject) {
  proto::CreateRows::Row message;
  message.ParseFromString(row.objects);
  return std::ranges::any_of(message.objects(), [&](const proto::Object& object) {
    return game::remove_personal_data(content, {subject}, from_proto(object), ObjectId{})
        .has_value();
  });
}

class Planner {
 public:
  Planner(const RowSet& set, bool extends_accounts, const RequestSender& send_request)
      : set_(set), extends_accounts_(extends_accounts), send_request_(send_request) {}

  ImportPlan make_plan() && {
    // The keys are read before the rows. A row that another import creates in between then counts
    // as created, and not as a conflict with its own key.
    AccountMap accounts = fetch_accounts();
    const proto::RowReply keys =
        fetch_states(set_.unique_keys,
                     [](const RowName& key, auto& request) { request.add_unique_keys(key.name); });
    fetch_rows();
    check_item_rows();
    fetch_further_characters(accounts);
    fetch_references();
    for (int index = 0; index < keys.key_owners_size(); ++index) {
      const RowName& key = set_.unique_keys[index];
      if (keys.key_owners(index) != 0 && is_new(key.row_index)) {
        report_row(key.row_index, fmt::format("unique_key: object {} has the key \"{}\"",
                                              keys.key_owners(index), key.name));
      }
    }
    for (const auto& [name, account] : accounts) number_characters(name, account);
    if (!errors_.empty()) throw InvalidImport(std::move(errors_));
    return std::move(plan_);
  }

 private:
  struct Account {
    std::vector<std::size_t> row_indexes;
    std::map<std::uint32_t, ObjectId> existing_characters;  // By number.
    bool is_service = false;
  };
  using AccountMap = std::map<std::string_view, Account>;

  // Returns the concatenated replies. `add_key` adds the key of an element to a RowRequest.
  template <typename Elements, typename KeyWriter>
  proto::RowReply fetch_states(const Elements& elements, const KeyWriter& add_key) {
    proto::RowReply states;
    for (std::size_t index = 0; index < elements.size();) {
      proto::RowRequest request;
      request.set_request(++request_number_);
      const std::size_t end_index = std::min(elements.size(), index + max_request_key_count);
      for (; index < end_index; ++index) add_key(elements[index], request);
      proto::ToReplica message;
      message.set_row_request(request.SerializeAsString());
      if (!states.MergeFromString(send_request_(std::move(message)).row_reply()) ||
          states.request() != request_number_) {
        throw std::runtime_error(
            fmt::format("the log has answered request {} with another reply", request_number_));
      }
    }
    return states;
  }

  AccountMap fetch_accounts() {
    AccountMap accounts;
    for (const RowName& account : set_.accounts)
      accounts[account.name].row_indexes.push_back(account.row_index);
    std::vector<AccountMap::value_type*> entries;
    for (auto& entry : accounts) entries.push_back(&entry);
    fetch_characters(entries, 1);
    return accounts;
  }

  // A repair or an erasure may have left any number free.
  void fetch_further_characters(AccountMap& accounts) {
    std::vector<AccountMap::value_type*> entries;
    for (auto& entry : accounts) {
      if (!entry.second.existing_characters.empty() &&
          std::ranges::any_of(entry.second.row_indexes,
                              [&](auto index) { return is_new(index); })) {
        entries.push_back(&entry);
      }
    }
    for (std::uint32_t number = 2; number <= max_character_number; ++number)
      fetch_characters(entries, number);
  }

  void fetch_characters(const std::vector<AccountMap::value_type*>& entries, std::uint32_t number) {
    const proto::RowReply reply = fetch_states(entries, [&](const auto* entry, auto& request) {
      request.add_unique_keys(make_account_key(entry->first, number));
    });
    for (int index = 0; auto* entry : entries) {
      entry->second.is_service |= reply.is_service(index);
      const ObjectId character{reply.key_owners(index++)};
      if (character != ObjectId{}) entry->second.existing_characters[number] = character;
    }
  }

  void fetch_rows() {
    plan_ = {};
    rows_ = fetch_states(set_.rows,
                         [](const Row& row, auto& request) { request.add_row_keys(row.row_key); });
    for (const std::uint64_t id : rows_.ids()) {
      const std::size_t index = plan_.row_ids.size();
      plan_.row_ids.push_back(ObjectId{id});
      if (is_new(index)) plan_.new_row_indexes.push_back(index);
      if (id == 0) plan_.unreserved_row_indexes.push_back(index);
    }
  }

  // Otherwise an item would be created twice, or the new items of an existing row would be dropped
  // without notice.
  void check_item_rows() {
    std::vector<const std::string*> keys;
    for (std::size_t index = 0; index < set_.rows.size(); ++index) {
      const Row& row = set_.rows[index];
      for (const NamedItem& item : row.named_items) keys.push_back(&item.row_key);
      if (is_new(index) || row.all_items_key.empty()) continue;
      keys.push_back(&row.all_items_key);
      if (!row.unnamed_items_key.empty()) keys.push_back(&row.unnamed_items_key);
    }
    const proto::RowReply reply = fetch_states(
        keys, [](const std::string* key, auto& request) { request.add_row_keys(*key); });
    HashSet<const std::string*> created_keys;
    for (int index = 0; index < reply.is_created_size(); ++index) {
      if (reply.is_created(index)) created_keys.insert(keys[index]);
    }
    if (has_concurrent_creation(created_keys)) return check_item_rows();
    for (std::size_t index = 0; index < set_.rows.size(); ++index) {
      const Row& row = set_.rows[index];
      if (!created_keys.contains(&row.all_items_key)) check_items(index, created_keys);
    }
  }

  void check_items(std::size_t row_index, const HashSet<const std::string*>& created_keys) {
    const Row& row = set_.rows[row_index];
    for (const NamedItem& item : row.named_items) {
      if (created_keys.contains(&item.row_key) != is_new(row_index)) continue;
      errors_.push_back(set_.make_error(
          item.origin, is_new(row_index)
                           ? "an earlier import has created this item in another holder, where it "
                             "stays; remove this row"
                           : "an earlier import has created the holder without this item, and an "
                             "import adds no items to an existing object"));
    }
    if (!is_new(row_index) && !row.unnamed_items_key.empty() &&
        !created_keys.contains(&row.unnamed_items_key)) {
      report_row(
          row_index,
          "an earlier import has created this row with other item rows without an id, and an "
          "import adds no items to an existing object");
    }
  }

  // Returns whether another import has created the holder of such an item since fetch_rows.
  bool has_concurrent_creation(const HashSet<const std::string*>& created_keys) {
    const auto has_created_item = [&](std::size_t index) {
      return std::ranges::any_of(set_.rows[index].named_items, [&](const NamedItem& item) {
        return created_keys.contains(&item.row_key);
      });
    };
    std::vector<std::size_t> indexes;
    std::ranges::copy_if(plan_.new_row_indexes, std::back_inserter(indexes), has_created_item);
    if (indexes.empty()) return false;
    fetch_rows();
    return !std::ranges::all_of(indexes, [&](std::size_t index) { return is_new(index); });
  }

  void fetch_references() {
    if (set_.references.empty() || plan_.new_row_indexes.empty()) return;
    const proto::RowReply reply = fetch_states(
        set_.references,
        [](const Reference& reference, auto& request) { request.add_row_keys(reference.row_key); });
    HashMap<std::string, const Reference*> missing;
    for (int index = 0; index < reply.ids_size(); ++index) {
      plan_.reference_ids.push_back(ObjectId{reply.ids(index)});
      if (!reply.is_created(index) || reply.ids(index) == 0)  // An item's row has no id.
        missing[set_.references[index].row_key] = &set_.references[index];
    }
    for (const std::size_t index : plan_.new_row_indexes) missing.erase(set_.rows[index].row_key);
    for (const auto& [row_key, reference] : missing) {
      errors_.push_back(set_.make_error(
          reference->origin, fmt::format("neither the files nor an earlier import have the {}",
                                         reference->description)));
    }
    check_erased_subjects(reply);
  }

  // No erasure would remove such data, because the account's name no longer selects the character.
  void check_erased_subjects(const proto::RowReply& references) {
    std::optional<game::Content> content;
    for (const std::size_t row_index : plan_.new_row_indexes) {
      for (const std::uint32_t index : set_.rows[row_index].reference_indexes) {
        if (!set_.references[index].is_character || !references.lacks_user(static_cast<int>(index)))
          continue;
        if (!content) content.emplace(set_.definition);
        if (!has_personal_data(*content, set_.rows[row_index], ObjectId{first_placeholder + index}))
          continue;
        report_row(row_index, fmt::format("a field is personal to the {}, whose user is erased",
                                          set_.references[index].description));
        break;
      }
    }
  }

  void number_characters(std::string_view name, const Account& account) {
    std::map<std::uint32_t, ObjectId> characters = account.existing_characters;
    const bool is_foreign =
        !characters.empty() && std::ranges::none_of(account.row_indexes, [&](std::size_t index) {
          return plan_.row_ids[index] == characters.begin()->second;
        });
    std::optional<std::size_t> previous_index;
    for (const std::size_t index : account.row_indexes) {
      if (!is_new(index)) continue;
      if (account.is_service) {
        return report_row(
            index, fmt::format("account: \"{}\" belongs to a service, which has only one character",
                               name));
      }
      if (is_foreign && !extends_accounts_) {
        return report_row(
            index,
            fmt::format("account: \"{}\" has the character {} already; --extend-accounts adds "
                        "this one to it",
                        name, to_number(characters.begin()->second)));
      }
      if (characters.size() == max_character_number)
        return report_row(index, fmt::format("account: \"{}\" exceeds {} characters", name,
                                             max_character_number));
      std::uint32_t number = 1;
      while (characters.contains(number)) ++number;
      plan_.characters[index] = {make_account_key(name, number),
                                 characters.empty() ? ObjectId{} : characters.begin()->second,
                                 std::exchange(previous_index, index)};
      characters[number] = plan_.row_ids[index];
    }
  }

  [[nodiscard]] bool is_new(std::size_t row_index) const {
    return !rows_.is_created(static_cast<int>(row_index));
  }

  void report_row(std::size_t row_index, std::string cause) {
    errors_.push_back(set_.make_error(set_.rows[row_index].origin, std::move(cause)));
  }

  const RowSet& set_;
  bool extends_accounts_;
  const RequestSender& send_request_;
  std::uint64_t request_number_ = 0;
  proto::RowReply rows_;
  ImportPlan plan_;
  std::vector<world::ValidationError> errors_;
};

}  // namespace

bool is_row_created(const std::string& row_key, const RequestSender& send_request) {
  proto::RowRequest request;
  request.add_row_keys(row_key);
  proto::ToReplica message;
  message.set_row_request(request.SerializeAsString());
  proto::RowReply reply;
  if (!reply.ParseFromString(send_request(std::move(message)).row_reply()) ||
      reply.is_created_size() != 1) {
    throw std::runtime_error("the log has answered the request for a row with another reply");
  }
  return reply.is_created(0);
}

ImportPlan plan_import(const RowSet& set, bool extends_accounts,
                       const RequestSender& send_request) {
  return Planner(set, extends_accounts, send_request).make_plan();
}

}  // namespace nimbara::data_import
