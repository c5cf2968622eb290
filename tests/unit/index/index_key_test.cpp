#include "index/index_key.h"

#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>

#include "index/query_pages.h"

namespace nimbara {
namespace {

template <typename Message>
Message parse_text(const std::string& text) {
  Message message;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &message)) << text;
  return message;
}

std::string encode_value(const std::string& text) {
  std::string key;
  append_key_value(parse_text<proto::Value>(text), key);
  return key;
}

// Whatever follows a value in a compound key must not affect the order.
void expect_ascending(const std::string& type, const std::vector<std::string>& values) {
  for (std::size_t index = 1; index < values.size(); ++index) {
    EXPECT_LT(encode_value(type + ": " + values[index - 1]) + "\xFF\xFF",
              encode_value(type + ": " + values[index]))
        << values[index];
  }
}

TEST(IndexKeyTest, OrdersValues) {
  expect_ascending("boolean", {"false", "true"});
  expect_ascending("integer", {"-9223372036854775808", "-65537", "-257", "-256", "-255", "-2", "-1",
                               "0", "1", "255", "256", "65536", "9223372036854775807"});
  expect_ascending("number", {"-1e300", "-2.5", "-1e-300", "0", "1e-300", "2.5", "1e300"});
  expect_ascending("text",
                   {"''", R"('\0')", "'A'", "'a'", R"('a\0')", "'ab'", "'b'", "'é'", "'😀'"});
  expect_ascending("object", {"0", "1", "256", "18446744073709551615"});
  EXPECT_EQ(encode_value("number: -0.0"), encode_value("number: 0"));
}

TEST(IndexKeyTest, LongTextDiffersFromLongestQueriedText) {
  const std::string text(max_queried_text_byte_count, 'a');
  expect_ascending("text", {"'" + text + "'", "'" + text + text + "'", "'b'"});
}

// Each letter of `keys` is an entry's value, and the digit after it is the id.
proto::ShardPage make_page(const std::vector<std::string>& keys, const std::string& text = "") {
  auto page = parse_text<proto::ShardPage>(text);
  for (const std::string& description : keys) {
    std::string key(1, description[0]);
    append_big_endian(description[1], key);
    page.transit_entries().empty() ? page.mutable_page()->add_entries()->set_key(key)
                                   : page.mutable_transit_entries(0)->mutable_entry()->set_key(key);
  }
  return page;
}

std::string merge_keys(const std::vector<proto::ShardPage>& pages) {
  const proto::IndexPage page =
      merge_shard_pages(parse_text<proto::IndexQuery>("max_entry_count: 3"), pages);
  std::string text;
  for (const proto::IndexEntry& entry : page.entries())
    text += {entry.key().front(), entry.key().back(), ' '};
  return text + (page.has_more() ? "more" : "end");
}

TEST(QueryPagesTest, ListsObjectOfTwoShardsOnce) {
  EXPECT_EQ(merge_keys({make_page({"a1", "c2"}), make_page({"b2", "d3"})}), "a1 b2 d3 end");
}

TEST(QueryPagesTest, EndsWhereTruncatedShardPageEnds) {
  EXPECT_EQ(merge_keys({make_page({"b1"}, "page { has_more: true }"), make_page({"a2", "c3"})}),
            "a2 b1 more");
}

TEST(QueryPagesTest, UsesTransitEntryOnlyBeforeItsImport) {
  const proto::ShardPage source =
      make_page({"a1"}, "transit_entries { destination_shard: 1 group_sequence: 5 }");
  EXPECT_EQ(merge_keys({source, make_page({}, "sequences { last_imported_group: 4 }")}), "a1 end");
  EXPECT_EQ(merge_keys({source, make_page({}, "sequences { last_imported_group: 5 }")}), "end");
  EXPECT_EQ(merge_keys({source, make_page({}, "sequences { later_imported_groups: 5 }")}), "end");
}

TEST(QueryPagesTest, DetectsTransferThatNeitherPageHas) {
  const proto::ShardPage source = make_page({},
                                            "forgotten_index: 70 forgotten_sequences { shard: 1 "
                                            "last_sealed_group: 5 last_forwarded: 2 }");
  const auto is_covered = [&](const std::string& imports, std::uint64_t earlier_index) {
    return covers_all_transfers(std::array{source, make_page({}, "sequences {" + imports + "}")},
                                std::array<std::uint64_t, 2>{earlier_index, 0});
  };
  EXPECT_TRUE(is_covered("last_imported_group: 5 last_imported: 2", 0));
  EXPECT_FALSE(is_covered("last_imported_group: 4 last_imported: 2", 69));
  EXPECT_FALSE(is_covered("last_imported_group: 5 last_imported: 1", 69));
  EXPECT_TRUE(is_covered("last_imported_group: 4 last_imported: 1", 70));
}

}  // namespace
}  // namespace nimbara
