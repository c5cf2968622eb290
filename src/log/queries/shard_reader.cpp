#include "log/queries/shard_reader.h"

#include "core/planted_bugs.h"
#include "index/saved_fields.h"

namespace nimbara::shard {
namespace {

bool is_omitted(const proto::IndexQuery& query, const proto::ObjectData& data) {
  return query.has_schema() &&
         (is_service_character(data) ||
          (query.skips_creation_wait() && !read_is_initialized(data, query.creation_names())));
}

}  // namespace

void ShardReader::handle_applied(const ApplyResult& result, Instant now) {
  if (transit_) transit_->handle_applied(result, now);
  if (online_) online_->handle_applied(result);
}

proto::ShardPage ShardReader::read_page(const proto::IndexQuery& query, Instant now) {
  if (query.has_unique_key()) return read_key_page(authority_, query, is_unsent_);
  proto::ShardPage reply;
  if (query.has_schema()) {
    const IndexSet::Index* index = authority_.get_state().indexes.find_index(query.schema());
    if (index == nullptr || !index->is_ready()) return reply;
    reply.set_is_ready(true);
    *reply.mutable_page() = read_entries(query, index->keys);
  } else if (query.has_changed_loans()) {
    reply.set_is_ready(true);
  } else {
    if (!online_) online_.emplace(authority_);
    reply.set_is_ready(true);
    if (const PagedMap* keys = online_->find_keys(query.online_channel()))
      *reply.mutable_page() = read_entries(query, *keys);
  }
  if (!is_bug_planted("query_omits_loans")) merge_loans(query, reply);
  if (!transit_) transit_.emplace(authority_.get_metadata(), now);
  transit_->describe_transfers(query, reply);
  if (!reply.is_ready()) reply.Clear();
  return reply;
}

proto::IndexPage ShardReader::read_entries(const proto::IndexQuery& query,
                                           const PagedMap& keys) const {
  PageBuilder builder(query);
  keys.visit_keys(query.start_key(), query.end_key(), query.is_descending(),
                  [&](const std::string& key) {
                    const Object& object = authority_.get_store().get(read_key_id(key));
                    if (is_omitted(query, *object.data)) return true;
                    return builder.add_entry([&] { return make_index_entry(query, key, object); });
                  });
  return builder.take_page();
}

void ShardReader::merge_loans(const proto::IndexQuery& query, proto::ShardPage& reply) const {
  const MessageTable& messages = authority_.get_store().get_message_table();
  std::vector<proto::IndexEntry> loan_entries;
  for (const MessageId id : messages.get_loan_ids()) {
    const std::shared_ptr<const proto::Message>& message = messages.get_messages().at(id);
    if (query.has_changed_loans()) {
      std::ranges::move(make_loan_change_entries(*message), std::back_inserter(loan_entries));
      continue;
    }
    for (const proto::Object& copy : message->loan().roots()) {
      const Object root = from_proto(copy, {message, &copy.data()});
      if (!query.has_schema()) {
        if (std::optional<proto::IndexEntry> entry = make_loan_entry(query, root))
          *reply.add_loan_entries()->mutable_entry() = std::move(*entry);
        continue;
      }
      std::optional<std::string> key = make_query_key(query, root);
      if (key && key->starts_with(outdated_key_prefix)) reply.set_is_ready(false);
      if (key && is_in_range(query, *key) && !is_omitted(query, *root.data))
        loan_entries.push_back(make_index_entry(query, std::move(*key), root));
    }
  }
  if (loan_entries.empty()) return;
  std::vector<const proto::IndexEntry*> entries;
  for (const proto::IndexEntry& entry : reply.page().entries()) entries.push_back(&entry);
  for (const proto::IndexEntry& entry : loan_entries) entries.push_back(&entry);
  *reply.mutable_page() = merge_pages(query, std::array{&reply.page()}, std::move(entries));
}

}  // namespace nimbara::shard
