#include "game/transaction/recent_transfers.h"
#include "index/query_pages.h"
#include "tests/unit/script/runtime_fixture.h"

namespace nimbara::script {
namespace {

constexpr const char* prelude = R"(
  local function list_titles(index, options)
    local entries, cursor = nimbara.query_index("book", index, options)
    for number, entry in ipairs(entries) do entries[number] = entry.fields.title end
    return table.concat(entries, " "), cursor
  end
  local function add_book(title, price, owner)
    return nimbara.create_object("book", {fields = {title = title, price = price, owner = owner}})
  end)";

// Its Host answers from the objects as they were before the action.
class QueryTest : public RuntimeFixture {
 protected:
  void SetUp() override {
    RuntimeFixture::SetUp();
    ASSERT_EQ(
        evaluate("add_book('cod', 3, alice) add_book('ant', 1.5, alice) add_book('bee', 3, bob) "
                 "add_book('ape', -2) add_book('a', 9, alice) return 'done'"),
        "done");
  }

  const proto::IndexPage* request_page(const proto::IndexQuery& query,
                                       const RunPrefix& /*prefix*/) override {
    std::vector<proto::IndexEntry> entries;
    for (const Object& object : saved_objects_) {
      const auto key = object.id == ObjectId{} ? std::nullopt : make_query_key(query, object);
      if (key && is_in_range(query, *key)) entries.push_back(make_index_entry(query, *key, object));
    }
    std::vector<const proto::IndexEntry*> pointers;
    pointers.reserve(entries.size());
    for (const proto::IndexEntry& entry : entries) pointers.push_back(&entry);
    page_ = merge_pages(query, {}, pointers);
    return &page_;
  }

  // Returns the returned text, the error or the name of the refusal.
  std::string evaluate(const std::string& body) {
    proto::Content content =
        make_content(fmt::format("{} nimbara.define_action('test', function(alice) local bob = "
                                 "nimbara.get_object(2) {} end)",
                                 prelude, body));
    content.mutable_types(0)->set_recent_transfer_count(2);
    content.add_channels()->set_name("police");
    *content.add_types() = parse_text<proto::TypeDefinition>(R"(
      name: "book" kind: KIND_RECORD version: 1
      fields { name: "owner" type: TYPE_OBJECT visibility: VISIBILITY_CONTROLLER }
      fields { name: "price" type: TYPE_NUMBER default_value { number: 3 } }
      fields { name: "title" type: TYPE_TEXT visibility: VISIBILITY_PUBLIC }
      indexes { name: "by_title" field_names: "title" }
      indexes { name: "by_owner" field_names: ["owner", "price"] })");
    load_content(content);
    saved_objects_.assign(store_.get_elements().begin(), store_.get_elements().end());
    const Outcome outcome = perform_action(make_script_action("test"));
    if (!outcome.error.empty()) return outcome.error;
    if (outcome.result.code() != proto::RESULT_OK)
      return proto::ResultCode_Name(outcome.result.code());
    proto::Value value;
    value.ParseFromString(outcome.result.detail());
    return value.text();
  }

  std::string list_titles(const std::string& arguments) {
    return evaluate("return (list_titles(" + arguments + "))");
  }

  std::vector<Object> saved_objects_;
  proto::IndexPage page_;
};

TEST_F(QueryTest, SelectsByEqualityRangeAndPrefix) {
  EXPECT_EQ(list_titles("'by_title'"), "a ant ape bee cod");
  EXPECT_EQ(list_titles("'by_title', {equal = {title = 'a'}}"), "a");
  EXPECT_EQ(list_titles("'by_title', {prefix = 'a', is_descending = true}"), "ape ant a");
  EXPECT_EQ(list_titles("'by_title', {min = 'ant', max = 'b'}"), "ant ape");
  EXPECT_EQ(list_titles("'by_owner', {equal = {owner = alice}}"), "ant cod a");
  EXPECT_EQ(list_titles("'by_owner', {equal = {owner = alice}, min = 2, max = 3}"), "cod");
  EXPECT_EQ(list_titles("'by_owner', {equal = {owner = bob, price = 3}}"), "bee");
  EXPECT_EQ(list_titles("'by_owner', {equal = {owner = false}}"), "ape");
  EXPECT_EQ(list_titles("'by_title', {min = 'c', max = 'b'}"), "");
}

TEST_F(QueryTest, CursorContinuesInBothDirections) {
  const auto list_pages = [&](const std::string& options) {
    return evaluate(
        "local pages, cursor = {} repeat pages[#pages + 1], cursor = "
        "list_titles('by_title', {cursor = cursor, " +
        options + "}) until not cursor return table.concat(pages, ',')");
  };
  EXPECT_EQ(list_pages("limit = 2"), "a ant,ape bee,cod");
  EXPECT_EQ(list_pages("limit = 2, is_descending = true"), "cod bee,ape ant,a");
  EXPECT_EQ(list_pages("limit = 5"), "a ant ape bee cod");
}

TEST_F(QueryTest, CursorNeverWidensRange) {
  EXPECT_EQ(list_titles("'by_owner', {equal = {owner = bob}, cursor = '00'}"), "bee");
  EXPECT_EQ(list_titles("'by_title', {prefix = 'b', cursor = 'ff', is_descending = true}"), "bee");
  EXPECT_EQ(list_titles("'by_title', {cursor = 'xyz'}"), "RESULT_MALFORMED");
  EXPECT_EQ(list_titles("'by_title', {cursor = {}}"), "RESULT_MALFORMED");
}

TEST_F(QueryTest, SeesChangesOfOwnTransaction) {
  EXPECT_EQ(evaluate("local entries = nimbara.query_index('book', 'by_title') "
                     "nimbara.delete_object(entries[1].object) "
                     "entries[2].object.fields.title = 'zoo' add_book('bat') "
                     "return (list_titles('by_title', {limit = 3}))"),
            "ape bat bee");
}

TEST_F(QueryTest, ErrorsNameTheirCause) {
  for (const auto& [arguments, expected] : std::map<std::string, std::string>{
           {"'by_year'", "type 'book' has no index 'by_year'"},
           {"'by_owner', {equal = {price = 3}}", "the index has owner, price"},
           {"'by_owner', {equal = {owner = nil}}", "the index has owner, price"},
           {"'by_owner', {equal = {owner = 'bob'}}", "field 'owner' needs"},
           {"'by_owner', {prefix = 'a'}", "`prefix` needs text, unlike field 'owner'"},
           {"'by_title', {prefix = 'a', min = 'a'}", "`prefix` excludes"},
           {"'by_title', {equal = {title = 'a'}, min = 1}", "a field of the index that `equal`"},
           {"'by_title', {min = ('a'):rep(129)}", "has 129 bytes; the limit is 128"},
           {"'by_title', {limit = 101}", "limit must be a number from 1 to 100"}}) {
    EXPECT_THAT(list_titles(arguments), HasSubstr(expected));
  }
}

TEST_F(QueryTest, SendsMessageToEachOnlineMemberOfChannel) {
  EXPECT_EQ(evaluate("nimbara.set_channel_membership(bob, 'police', true) return 'done'"), "done");
  EXPECT_EQ(evaluate("local members = nimbara.list_online_players({channel = 'police'}) "
                     "return #members .. ' ' .. members[1].object.id .. ' ' .. "
                     "nimbara.send_channel_message(alice, 'police', 'alert', {arguments = 7})"),
            "1 2 1");
  ASSERT_EQ(record_.operations_size(), 1);
  EXPECT_EQ(ObjectId{record_.operations(0).send_message().target()}, bob);
}

TEST_F(QueryTest, ListsNewestTransfersFirst) {
  ASSERT_EQ(evaluate("return tostring(#nimbara.list_recent_transfers(alice))"), "0");
  game::Transaction transaction = begin_transaction(alice);
  transaction.mint(alice, 50, 0);
  transaction.transfer_cash(alice, bob, 20);
  transaction.transfer_cash(bob, alice, 5);
  game::record_recent_transfers(transaction, /*wall_time_us=*/3'000'000);
  EXPECT_EQ(
      evaluate(
          "local texts = {} for number, transfer in ipairs(nimbara.list_recent_transfers(alice)) "
          "do texts[number] = ('%d %d %g'):format(transfer.amount, transfer.counterparty.id, "
          "transfer.time) end return table.concat(texts, ',')"),
      "5 2 3,-20 2 3");
  EXPECT_THAT(evaluate("nimbara.list_recent_transfers(add_book('elk'))"),
              HasSubstr("sets no recent_transfer_count"));
}

}  // namespace
}  // namespace nimbara::script
