#include "index/query_pages.h"

#include <algorithm>

#include "core/containers.h"
#include "core/planted_bugs.h"
#include "index/saved_fields.h"

namespace nimbara {
namespace {

const proto::ShardSequences& get_sequences(const proto::ShardPage& page, std::uint32_t shard) {
  const auto entry = std::ranges::find(page.sequences(), shard, &proto::ShardSequences::shard);
  return entry == page.sequences().end() ? proto::ShardSequences::default_instance() : *entry;
}

// `imports` are those of the entry's destination from its source.
bool is_imported(const proto::ShardPage::TransitEntry& transit,
                 const proto::ShardSequences& imports) {
  if (transit.has_message_sequence()) return transit.message_sequence() <= imports.last_imported();
  return transit.group_sequence() <= imports.last_imported_group() ||
         std::ranges::binary_search(imports.later_imported_groups(), transit.group_sequence());
}

// After the import, the destination has a later state of the object, or has deleted it.
bool is_in_transit(const proto::ShardPage::TransitEntry& transit, std::uint32_t source,
                   std::span<const proto::ShardPage> pages) {
  return transit.destination_shard() < pages.size() &&
         !is_imported(transit, get_sequences(pages[transit.destination_shard()], source));
}

// A lent character logs in, logs out and moves in its own shard, but its loan has everything else.
void replace_lent_data(std::span<const proto::ShardPage> pages, proto::IndexPage& merged) {
  for (std::uint32_t source = 0; source < pages.size(); ++source) {
    for (const proto::ShardPage::TransitEntry& loan : pages[source].loan_entries()) {
      const auto entry =
          std::ranges::find(*merged.mutable_entries(), loan.entry().key(), &proto::IndexEntry::key);
      const bool is_pending = !loan.has_message_sequence();
      if (entry != merged.mutable_entries()->end() && entry->object().data().borrower() != 0 &&
          (is_pending || is_in_transit(loan, source, pages))) {
        *entry->mutable_object()->mutable_data() = loan.entry().object().data();
      }
    }
  }
}

std::uint32_t read_loan_teleport_count(const proto::ObjectData& data) {
  proto::ServerState state;
  return state.ParseFromString(data.server_state()) ? state.loan_teleport_count() : 0;
}

bool has_visible_loan_change(const proto::Object& lent, const proto::Object& copy) {
  const Object before = from_proto(lent, {std::shared_ptr<void>(), &lent.data()});
  const Object after = from_proto(copy, {std::shared_ptr<void>(), &copy.data()});
  return has_visible_change(&before, &after) ||
         (lent.data().server_state() != copy.data().server_state() &&
          read_loan_teleport_count(lent.data()) != read_loan_teleport_count(copy.data()));
}

}  // namespace

proto::IndexEntry make_index_entry(const proto::IndexQuery& query, std::string key,
                                   const Object& object) {
  proto::IndexEntry entry;
  entry.set_key(std::move(key));
  if (query.omits_objects()) return entry;
  *entry.mutable_object() = to_proto(object);
  entry.mutable_object()->mutable_data()->clear_input();
  return entry;
}

std::optional<proto::IndexEntry> make_loan_entry(const proto::IndexQuery& query,
                                                 const Object& copy) {
  std::string key = make_online_key(copy.id);
  if (query.omits_objects() || copy.data->kind() != proto::KIND_PLAYER_CHARACTER ||
      !is_in_range(query, key)) {
    return std::nullopt;
  }
  return make_index_entry(query, std::move(key), copy);
}

bool has_visible_change(const Object* before, const Object* after) {
  const bool was_visible = before != nullptr && before->layers != 0;
  const bool is_visible = after != nullptr && after->layers != 0;
  if (!was_visible || !is_visible) return was_visible != is_visible;
  return before->pose.position != after->pose.position ||
         before->pose.instance != after->pose.instance ||
         before->pose.heading != after->pose.heading ||
         before->data->public_state() != after->data->public_state();
}

std::vector<proto::IndexEntry> make_loan_change_entries(const proto::Message& message) {
  std::vector<proto::IndexEntry> entries;
  if (message.target() == 0) return entries;  // No restore follows.
  const auto& copies = message.loan().roots();
  for (const proto::Object& lent : message.loan().lent_roots()) {
    const auto copy = std::ranges::find(copies, lent.id(), &proto::Object::id);
    if (lent.layers() == 0 || (copy != copies.end() && !has_visible_loan_change(lent, *copy)))
      continue;
    proto::IndexEntry& entry = entries.emplace_back();
    append_big_endian(message.id(), *entry.mutable_key());
    append_big_endian(lent.id(), *entry.mutable_key());
    proto::Object& object = *entry.mutable_object();
    object.set_id(lent.id());
    if (copy == copies.end()) continue;
    *object.mutable_pose() = copy->pose();
    object.set_layers(copy->layers());
    object.mutable_data()->set_kind(copy->data().kind());
    proto::PublicState state;
    state.set_type_name(std::string(read_type_name(copy->data())));
    object.mutable_data()->set_public_state(state.SerializeAsString());
  }
  return entries;
}

MessageId read_key_loan(std::string_view key) {
  return MessageId{to_number(read_key_id(key.substr(0, sizeof(MessageId))))};
}

bool covers_key(const proto::IndexQuery& query, const proto::IndexPage& page,
                const std::string& key) {
  return !page.has_more() ||
         (!page.entries().empty() && !precedes_key(query, page.entries().rbegin()->key(), key));
}

bool PageBuilder::add_entry(const std::function<proto::IndexEntry()>& make_entry) {
  if (std::cmp_greater_equal(page_.entries_size(), query_.max_entry_count()) ||
      byte_count_ >= max_query_page_byte_count) {
    page_.set_has_more(true);
    return false;
  }
  byte_count_ += (*page_.add_entries() = make_entry()).ByteSizeLong();
  return true;
}

proto::IndexPage merge_pages(const proto::IndexQuery& query,
                             std::span<const proto::IndexPage* const> pages,
                             std::vector<const proto::IndexEntry*> entries) {
  std::ranges::stable_sort(entries, [&](const auto* first, const auto* second) {
    return precedes_key(query, first->key(), second->key());
  });
  PageBuilder builder(query);
  HashSet<ObjectId> ids;
  for (const proto::IndexEntry* entry : entries) {
    const auto covers_entry = [&](const auto* page) {
      return covers_key(query, *page, entry->key());
    };
    if (!ids.insert(read_key_id(entry->key())).second) continue;
    if (!std::ranges::all_of(pages, covers_entry) || !builder.add_entry([&] { return *entry; }))
      break;
  }
  proto::IndexPage merged = builder.take_page();
  if (std::ranges::any_of(pages, &proto::IndexPage::has_more)) merged.set_has_more(true);
  return merged;
}

bool covers_all_transfers(std::span<const proto::ShardPage> pages,
                          std::span<const std::uint64_t> earlier_indexes) {
  for (std::uint32_t source = 0; source < pages.size(); ++source) {
    if (pages[source].forgotten_index() <= earlier_indexes[source]) continue;
    for (const proto::ShardSequences& forgotten : pages[source].forgotten_sequences()) {
      if (forgotten.shard() >= pages.size()) continue;
      const proto::ShardSequences& imports = get_sequences(pages[forgotten.shard()], source);
      if (imports.last_imported_group() < forgotten.last_sealed_group() ||
          imports.last_imported() < forgotten.last_forwarded()) {
        return false;
      }
    }
  }
  return true;
}

proto::IndexPage merge_shard_pages(const proto::IndexQuery& query,
                                   std::span<const proto::ShardPage> pages) {
  std::vector<const proto::IndexPage*> resident_pages;
  std::vector<const proto::IndexEntry*> entries;
  for (std::uint32_t source = 0; source < pages.size(); ++source) {
    resident_pages.push_back(&pages[source].page());
    for (const proto::IndexEntry& entry : pages[source].page().entries()) entries.push_back(&entry);
    for (const proto::ShardPage::TransitEntry& transit : pages[source].transit_entries()) {
      if (!transit.awaits_creation() && !is_bug_planted("query_omits_transit") &&
          is_in_transit(transit, source, pages)) {
        entries.push_back(&transit.entry());
      }
    }
  }
  proto::IndexPage merged = merge_pages(query, resident_pages, std::move(entries));
  replace_lent_data(pages, merged);
  return merged;
}

std::set<ObjectId> collect_uninitialized_transits(std::span<const proto::ShardPage> pages) {
  std::set<ObjectId> ids;
  for (std::uint32_t source = 0; source < pages.size(); ++source) {
    for (const proto::ShardPage::TransitEntry& transit : pages[source].transit_entries()) {
      if (transit.awaits_creation() && is_in_transit(transit, source, pages))
        ids.insert(read_key_id(transit.entry().key()));
    }
    for (const std::uint64_t id : pages[source].uninitialized_imports()) ids.insert(ObjectId{id});
  }
  return ids;
}

bool has_pending_transit(std::span<const proto::ShardPage> pages) {
  for (std::uint32_t source = 0; source < pages.size(); ++source) {
    for (const proto::ShardPage::TransitEntry& transit : pages[source].transit_entries()) {
      if (is_in_transit(transit, source, pages) && pages[transit.destination_shard()].is_ready())
        return true;
    }
  }
  return false;
}

std::map<std::uint32_t, std::vector<ObjectId>> collect_arriving_objects(
    const proto::IndexQuery& query, std::span<const proto::ShardPage> pages) {
  std::map<std::uint32_t, std::vector<ObjectId>> ids;
  for (std::uint32_t source = 0; source < pages.size(); ++source) {
    for (const proto::ShardPage::TransitEntry& transit : pages[source].transit_entries()) {
      const std::string& key = transit.entry().key();
      if (transit.awaits_creation() && transit.has_group_sequence() && is_in_range(query, key) &&
          is_in_transit(transit, source, pages)) {
        ids[transit.destination_shard()].push_back(read_key_id(key));
      }
    }
  }
  return ids;
}

std::uint32_t measure_oversized_page(const proto::IndexQuery& query, const proto::IndexPage& page) {
  if (query.max_reply_byte_count() == 0) return 0;
  const auto byte_count = static_cast<std::uint32_t>(page.ByteSizeLong());
  return byte_count > query.max_reply_byte_count() ? byte_count : 0;
}

bool has_unready_character(const proto::IndexQuery& query, const proto::IndexPage& page) {
  return query.has_online_channel() &&
         std::ranges::any_of(page.entries(), [&](const proto::IndexEntry& entry) {
           const proto::ObjectData& data = entry.object().data();
           return (query.character_version() != 0 &&
                   data.state_version() != query.character_version()) ||
                  (query.awaits_creation() && !read_is_initialized(data, query.creation_names()));
         });
}

}  // namespace nimbara
