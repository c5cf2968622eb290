// Imports into a state machine without a network. The simulator's tests add the faults.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "authority/apply/authority.h"
#include "authority/state/row_request.h"
#include "game/transaction/custom_fields.h"
#include "game/transaction/objects.h"
#include "operations/export/sqlite_export.h"
#include "operations/history/database/sqlite.h"
#include "operations/history/service/entry_extractor.h"
#include "operations/import/importer.h"
#include "operations/import/row_reader.h"
#include "protocol/codec/accounts.h"
#include "protocol/codec/rules_version.h"
#include "tests/support/temporary_directory.h"
#include "world/change_planner.h"

namespace nimbara::data_import {
namespace {

using testing::HasSubstr;
using Files = std::vector<std::pair<std::string, std::string>>;

constexpr std::string_view world_text = R"(
  bounds_m = [0, 0, 100, 100]
  spawn_points = [{ position_m = [1, 2] }]
  new_character = { balance = 500, fields.job = "tourist" }
  types.character.fields = { job = { type = "text" }, friend = { type = "object" } }
  types.coffee = { kind = "item", max_stack_size = 10 }
  types.bag = { kind = "item", fields.owner = { type = "object", visibility = "public" } }
  [types.note]
  kind = "record"
  fields.owner = { type = "object" }
  fields.isRead = { type = "boolean" }
  fields.tags = { type = "table" }
  fields.weight = { type = "number" }
  indexes.by_owner.fields = ["owner"]
)";

world::World make_world(const std::string& default_text) {
  return world::parse_world(
      {{"world.toml", fmt::format("{}fields.text = {{ type = 'text', default = '{}' }}", world_text,
                                  default_text)}});
}

Files make_mixed_files() {
  return {
      {"a.csv",
       "type,id,account,balance,fields.friend\ncharacter,1,ada,70,3\ncharacter,2,ada,5,\ncharacter,"
       "3,bob,,1\n"},
      {"b.csv", "type,id,holder,quantity,balance,fields.owner\ncoffee,,bag:9,25,,\nbag,9,1,,4,3\n"},
      {"c.jsonl",
       R"({"type":"note","id":1,"fields":{"owner":2}})"
       "\n"
       R"({"type":"vehicle","unique_key":"plate:X","position_m":[5,6],"items":[{"type":"coffee"}]})"}};
}

// `row_format` gets each row's number, and that of the next row, which is 0 for the last one.
Files make_numbered_rows(std::string header, std::string_view row_format, int row_count) {
  for (int index = 0; index < row_count; ++index)
    header += fmt::format(fmt::runtime(row_format), index, (index + 1) % row_count);
  return {{"a.csv", header}};
}

class ImportTest : public testing::Test {
 protected:
  ImportTest() {
    proto::Record record;
    *record.mutable_create_world()->mutable_definition() = make_world("").make_initial_definition();
    apply_record(record);
    record.mutable_activate_rules()->set_version(newest_rules_version);
    apply_record(record);
  }

  ApplyResult apply_record(const proto::Record& record) {
    ApplyResult result = authority_->apply(get_successor(authority_->get_metadata().index), record);
    if (result.verdict != proto::VERDICT_ACCEPTED) return result;
    history::visit_log_creations(record, result, authority_->get_store(),
                                 [&](const history::Entry& entry) {
                                   EXPECT_EQ(entry.action, "import");
                                   recorded_balance_ += entry.balance;
                                   recorded_quantity_ += entry.quantity;
                                 });
    return result;
  }

  proto::FromReplica answer_request(const proto::ToReplica& request) {
    proto::FromReplica reply;
    if (request.has_proposal()) {
      if (before_proposal_) before_proposal_(request.proposal().record());
      const ApplyResult result = apply_record(request.proposal().record());
      if (remaining_proposal_count_-- == 0) throw std::runtime_error("interrupted");
      reply.mutable_proposal_reply()->set_verdict(result.verdict);
      reply.mutable_proposal_reply()->set_rejection_detail(result.rejection_detail);
      return reply;
    }
    proto::RowRequest rows;
    rows.ParseFromString(request.row_request());
    reply.set_row_reply(answer_row_request(authority_->get_state(), rows).SerializeAsString());
    return reply;
  }

  ImportTotals import_files(const Files& files, const ImportOptions& options = {}) {
    const proto::WorldDefinition definition = *authority_->get_metadata().definition;
    RowReader reader(definition, runs_on_create_);
    for (const auto& [name, text] : files) {
      std::istringstream stream(text);
      reader.read_file(name, stream);
    }
    return import_rows(std::move(reader).take_rows(), definition, options,
                       [this](const proto::ToReplica& request) { return answer_request(request); });
  }

  std::string get_error(const Files& files) {
    try {
      import_files(files);
    } catch (const std::runtime_error& error) {
      return error.what();
    }
    return "no error";
  }

  Object get_character(const std::string& account, std::uint32_t number = 1) {
    return authority_->get_store().get(
        authority_->find_key_owner(make_account_key(account, number)));
  }

  proto::Value get_field(const Object& object, const std::string& name) {
    const game::Content content(*authority_->get_metadata().definition);
    return game::get_field(*object.data, *game::find_field(*content.find_type(object), name));
  }

  void expect_mixed_objects() {
    const ObjectStore& store = authority_->get_store();
    EXPECT_EQ(store.get_object_count(), 10);
    EXPECT_EQ(recorded_balance_, 79);
    EXPECT_EQ(recorded_quantity_, 27);
    const Object ada = get_character("ada");
    const Object bob = get_character("bob");
    EXPECT_EQ(ada.data->balance(), 70);
    EXPECT_EQ(bob.data->balance(), 0);
    EXPECT_EQ(get_field(ada, "job").text(), "tourist");
    EXPECT_EQ(ObjectId{get_field(ada, "friend").object()}, bob.id);
    EXPECT_EQ(ObjectId{get_field(bob, "friend").object()}, ada.id);
    EXPECT_EQ(
        ObjectId{
            game::get_controller_state(*get_character("ada", 2).data).user().first_character()},
        ada.id);
    ASSERT_EQ(store.get_held_ids(ada.id).size(), 1);
    const Object bag = store.get(store.get_held_ids(ada.id)[0]);
    EXPECT_EQ(ObjectId{get_field(bag, "owner").object()}, bob.id);
    EXPECT_EQ(store.get_held_ids(bag.id).size(), 3);
    EXPECT_NE(store.get(authority_->find_key_owner("plate:X")).layers, 0);
    EXPECT_EQ(authority_->get_state().indexes.get_indexes().begin()->second.keys.get_entry_count(),
              1);
  }

  std::unique_ptr<Authority> authority_ = std::make_unique<Authority>();
  bool runs_on_create_ = false;
  std::function<void(const proto::Record&)> before_proposal_;
  int remaining_proposal_count_ = -1;  // The proposal after them is applied, but has no reply.
  std::int64_t recorded_balance_ = 0;  // By the history, as is the next.
  std::int64_t recorded_quantity_ = 0;
};

TEST_F(ImportTest, CreatesRowsOfSeveralFilesOnce) {
  const LogIndex index = authority_->get_metadata().index;
  EXPECT_EQ(import_files(make_mixed_files(), {.is_dry_run = true}).stack_count, 5);
  EXPECT_EQ(authority_->get_metadata().index, index);

  const ImportTotals totals = import_files(make_mixed_files());
  EXPECT_EQ(std::tuple(totals.character_count, totals.other_root_count, totals.stack_count),
            std::tuple(3, 2, 5));
  EXPECT_TRUE(totals.balance == 79);
  EXPECT_EQ(import_files(make_mixed_files()).skipped_row_count, 5);
  expect_mixed_objects();
}

TEST_F(ImportTest, ContinuesFromCheckpointAfterEachRecord) {
  for (int count = 0; count < 2; ++count) {
    remaining_proposal_count_ = 0;
    ASSERT_EQ(get_error(make_mixed_files()), "interrupted");
    authority_ = std::make_unique<Authority>(authority_->take_snapshot().to_packed_proto());
  }
  EXPECT_EQ(import_files(make_mixed_files()).skipped_row_count, 5);
  expect_mixed_objects();
}

TEST_F(ImportTest, LaterFilesReferToEarlierRows) {
  import_files(make_mixed_files());
  Files files = make_mixed_files();
  files[0].second += "character,4,ada,1,\n";
  EXPECT_EQ(import_files(files).character_count, 1);
  import_files({{"d.csv", "type,account,fields.friend\ncharacter,cy,4\n"}});
  EXPECT_EQ(ObjectId{get_field(get_character("cy"), "friend").object()},
            get_character("ada", 3).id);
}

TEST_F(ImportTest, RefusesConflictsWithCityBeforeAnyChange) {
  import_files(make_mixed_files());
  const LogIndex index = authority_->get_metadata().index;
  const Files further_character{{"d.csv", "type,id,account\ncharacter,7,new\ncharacter,8,bob\n"}};
  EXPECT_THAT(get_error(further_character),
              HasSubstr("d.csv:3: account: \"bob\" has the character"));
  EXPECT_THAT(get_error({{"d.csv", "type,unique_key\nnote,plate:X\n"}}),
              HasSubstr("d.csv:2: unique_key: object"));
  Files further_item = make_mixed_files();
  further_item[1].second += "coffee,,3,,,\n";
  EXPECT_THAT(get_error(further_item),
              HasSubstr("a.csv:4: an earlier import has created this row with other item rows"));
  EXPECT_EQ(authority_->get_metadata().index, index);

  import_files(further_character, {.extends_accounts = true});
  EXPECT_NE(get_character("bob", 2).id, ObjectId{});
}

TEST_F(ImportTest, SkipsTheCharacterNumbersAfterAFreeOne) {
  for (const std::uint32_t number : {1, 3}) {
    proto::Record registration;
    registration.mutable_claim_key()->set_key(make_account_key("ada", number));
    authority_->apply(get_successor(authority_->get_metadata().index), registration);
  }

  import_files({{"a.csv", "type,id,account,balance\ncharacter,1,ada,2\ncharacter,2,ada,4\n"}},
               {.extends_accounts = true});

  for (const std::uint32_t number : {2, 4})
    EXPECT_EQ(get_character("ada", number).data->balance(), number);
}

TEST_F(ImportTest, IdentifiesAnItemRowByItsId) {
  const auto make_files = [](const std::string& rows) {
    return Files{
        {"a.csv", "type,id,account,holder,quantity,fields.friend\ncharacter,1,ada,,,\n" + rows}};
  };
  import_files(make_files("coffee,5,,1,3,\n"));

  EXPECT_THAT(get_error(make_files("character,2,bob,,,\ncoffee,5,,2,3,\n")),
              HasSubstr("a.csv:4: an earlier import has created this item in another holder"));
  EXPECT_THAT(get_error(make_files("coffee,5,,1,3,\ncoffee,6,,1,3,\n")),
              HasSubstr("a.csv:4: an earlier import has created the holder without this item"));
  EXPECT_THAT(get_error(make_files("character,2,bob,,,coffee:5\n")),
              HasSubstr("a.csv:3: neither the files nor an earlier import have the coffee"));
  EXPECT_EQ(import_files(make_files("coffee,5,,1,2,\ncharacter,2,bob,,,\n")).character_count, 1);
  EXPECT_EQ(recorded_quantity_, 3);
}

TEST_F(ImportTest, CreatesNoRowBeforeThoseThatItNames) {
  Files files =
      make_numbered_rows("type,id,account,fields.friend\n", "character,{0},user{0},{1}\n", 600);
  files[0].second += "character,second,user599,\n";
  files.insert(files.begin(),
               make_numbered_rows("type,id,fields.owner\n", "note,{},second\n", 300)[0]);
  const auto check_references = [&](const proto::Record& /*record*/) {
    const ObjectStore& store = authority_->get_store();
    for (std::uint64_t id = 1; id <= 901; ++id) {
      if (!store.contains(ObjectId{id})) continue;
      const ObjectId target{
          get_field(store.get(ObjectId{id}), id <= 300 ? "owner" : "friend").object()};
      // The last row needs the first character of its account.
      ASSERT_TRUE(store.contains(id == 901 ? ObjectId{900} : target)) << id;
    }
  };
  before_proposal_ = check_references;

  EXPECT_EQ(import_files(files).character_count, 601);
}

TEST_F(ImportTest, DividesALargeCycleOnlyWithoutOnCreate) {
  const Files files = make_numbered_rows("type,id,fields.owner\n", "note,{},note:{}\n", 17'000);
  runs_on_create_ = true;
  EXPECT_THAT(get_error(files), HasSubstr("a.csv:16386: this row's object fields are in a cycle"));
  runs_on_create_ = false;
  EXPECT_EQ(import_files(files).other_root_count, 17'000);
}

TEST_F(ImportTest, CountsOnlyItsOwnRows) {
  // Another import creates the rows first.
  bool has_other_import_started = false;
  before_proposal_ = [&](const proto::Record& record) {
    if (!record.has_create_rows() || std::exchange(has_other_import_started, true)) return;
    EXPECT_EQ(import_files(make_mixed_files(), {.import_id = 2}).character_count, 3);
  };
  EXPECT_EQ(import_files(make_mixed_files(), {.import_id = 1}).skipped_row_count, 5);

  // Each proposal is the repetition of an accepted record.
  before_proposal_ = [&](const proto::Record& record) { apply_record(record); };
  const Files files = make_numbered_rows("type,account\n", "character,user{0}\n", 600);
  EXPECT_EQ(import_files(files).character_count, 600);
}

TEST_F(ImportTest, ExtendsNoAccountOfAService) {
  proto::Record record;
  record.mutable_claim_key()->set_key(make_account_key("shop"));
  proto::ControllerState state;
  state.mutable_access()->set_is_service(true);
  record.mutable_claim_key()->set_controller_state(state.SerializeAsString());
  ASSERT_EQ(authority_->apply(get_successor(authority_->get_metadata().index), record).verdict,
            proto::VERDICT_ACCEPTED);

  EXPECT_THAT(
      [&] {
        import_files({{"a.csv", "type,account\ncharacter,shop\n"}}, {.extends_accounts = true});
      },
      testing::ThrowsMessage<InvalidImport>(HasSubstr("\"shop\" belongs to a service")));
}

class FormerImportTest : public ImportTest {
 protected:
  // Saves the keys of release 0.5.0: only one hash of a holder's id and of all its item rows.
  void import_as_release_050(const std::string& text) {
    before_proposal_ = [&](proto::Record record) {
      if (!record.has_create_rows()) return;
      RowReader reader(*authority_->get_metadata().definition, /*runs_on_create=*/false);
      std::istringstream stream(text);
      reader.read_file("a.csv", stream);
      items_key_ = std::move(reader).take_rows().rows[0].all_items_key;
      proto::CreateRows::Row& row = *record.mutable_create_rows()->mutable_rows(0);
      row.clear_item_row_keys();
      row.add_item_row_keys(items_key_);
      apply_record(record);
      row.clear_item_row_keys();
      record_without_key_ = record.SerializeAsString();
    };
    import_files({{"a.csv", text}});
    before_proposal_ = nullptr;
  }

  const std::string header_ = "type,id,account,holder\n";
  std::string items_key_;
  std::string record_without_key_;
};

// Expected to fail; the next test has the reason.
TEST_F(FormerImportTest, KnownDefectItemRowOfRelease050IsRepeatedInAnotherHolder) {
  import_as_release_050(header_ + "character,1,ada,\ncoffee,5,,1\n");
  ASSERT_EQ(recorded_quantity_, 1);

  std::ignore = get_error({{"b.csv", header_ + "character,2,bob,\ncoffee,5,,2\n"}});

  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(recorded_quantity_, 1), "recorded_quantity_");
}

// A later row `coffee,5` is a repetition only in the first city. The key depends on the other
// item's id too, which no later file needs to have.
TEST_F(FormerImportTest, CitiesWithAndWithoutAnItemRowDifferOnlyInAHashOfAllItems) {
  const proto::ShardState empty_state = authority_->take_snapshot().to_proto();
  std::set<std::string> keys;
  std::set<std::string> records;
  for (const char* items : {"coffee,5,,1\ncoffee,first,,1\n", "coffee,6,,1\ncoffee,first,,1\n",
                            "coffee,5,,1\ncoffee,second,,1\n"}) {
    authority_ = std::make_unique<Authority>(empty_state);
    import_as_release_050(header_ + "character,1,ada,\n" + items);
    keys.insert(items_key_);
    records.insert(record_without_key_);
  }

  EXPECT_THAT(keys, testing::SizeIs(3));
  EXPECT_THAT(records, testing::SizeIs(1));
}

TEST_F(ImportTest, LateConflictStatesTheCreatedRows) {
  before_proposal_ = [&](const proto::Record& record) {
    if (!record.has_create_rows() || recorded_balance_ == 0) return;
    proto::Record login;
    login.mutable_claim_key()->set_key(make_account_key("user299"));
    authority_->apply(get_successor(authority_->get_metadata().index), login);
  };

  EXPECT_THAT(
      get_error(make_numbered_rows("type,account,balance\n", "character,user{0},1\n", 300)),
      testing::AllOf(HasSubstr("a.csv:301: account"), HasSubstr("created characters: 256;")));
}

TEST_F(ImportTest, ReadsBackslashesAndPointsThatAreNotAmbiguous) {
  import_files(
      {{"a.csv", "type,id,fields.text,fields.weight\nnote,1,a\\nb,48.200\n"},
       {"b.tsv",
        "type\tid\tfields.text\tfields.weight\nnote\t2\t\"\\o/\"\t48.200\nnote\t3\t\t1.5\n"}});
  const ObjectStore& store = authority_->get_store();
  EXPECT_EQ(get_field(store.get(ObjectId{1}), "text").text(), "a\\nb");
  EXPECT_EQ(get_field(store.get(ObjectId{2}), "text").text(), "\\o/");
  for (const ObjectId id : {ObjectId{1}, ObjectId{2}})
    EXPECT_EQ(get_field(store.get(id), "weight").number(), 48.2);
}

TEST_F(ImportTest, ReadsCsvAsSpreadsheetsSaveIt) {
  import_files({{"A.CSV",
                 "\xEF\xBB\xBF\r\n Type "
                 ";ID;Fields.isread;fields.text;fields.tags;fields.weight;\r\n;;;;;;\r\n"
                 "note;1;TRUE;\"é;\"\"a\"\"\r\nb\";\"[1, \"\"x\"\"]\";NULL;\r\n"}});
  const Object note = authority_->get_store().get(ObjectId{1});
  EXPECT_TRUE(get_field(note, "isRead").boolean());
  EXPECT_EQ(get_field(note, "text").text(), "é;\"a\"\nb");
  EXPECT_EQ(get_field(note, "tags").list().elements_size(), 2);
}

TEST_F(ImportTest, ReadsDelimiterDirectiveAndZeroFractions) {
  import_files({{"a.csv", "sep=;\r\ntype;id;balance\r\nnote;1;1520.0\r\nnote;2;35.00\r\n"}});
  EXPECT_EQ(authority_->get_store().get(ObjectId{1}).data->balance(), 1'520);
  EXPECT_EQ(authority_->get_store().get(ObjectId{2}).data->balance(), 35);
}

TEST_F(ImportTest, UsesDefaultsOfEditedWorld) {
  proto::Record edit;
  *edit.mutable_change_definition() =
      world::plan_change(make_world("new"), *authority_->get_metadata().definition, {}, 1)->change;
  ASSERT_EQ(apply_record(edit).verdict, proto::VERDICT_ACCEPTED);
  import_files({{"a.jsonl", R"({"type":"note","id":1})"
                            "\n"
                            R"({"type":"note","id":2,"fields":{"text":""}})"}});
  EXPECT_EQ(get_field(authority_->get_store().get(ObjectId{1}), "text").text(), "new");
  EXPECT_EQ(get_field(authority_->get_store().get(ObjectId{2}), "text").text(), "");
}

TEST_F(ImportTest, ExportHasImportedValues) {
  import_files(make_mixed_files());
  import_files(
      {{"d.jsonl",
        R"({"type":"note","id":2,"fields":{"owner":3,"isRead":true,"tags":{"a":[1]},"weight":1.5,"text":"it's"}})"}});
  history::CityState state;
  state.get_shard({}).authority = Authority(authority_->take_snapshot().to_packed_proto());
  const TemporaryDirectory directory;
  const std::filesystem::path file = directory.get_path() / "city.sqlite";
  EXPECT_EQ(data_export::write_database(history::CitySnapshot(state), file), 11);

  history::Database database(file, history::Database::Access::read);
  std::vector<std::string> notes;
  for (auto rows = database.prepare(
           "SELECT json_array(account, number, balance, job, isRead, json(tags), weight, text) "
           "FROM fields_note AS note "
           "JOIN characters ON characters.id = owner JOIN objects ON objects.id = owner "
           "JOIN fields_character ON fields_character.id = owner ORDER BY note.id");
       rows.step();) {
    notes.push_back(rows.get_bytes(0));
  }
  EXPECT_THAT(notes, testing::ElementsAre(R"(["ada",2,5,"tourist",0,{},0.0,""])",
                                          R"(["bob",1,0,"tourist",1,{"a":[1]},1.5,"it's"])"));
  EXPECT_EQ(database.query_integer("SELECT sum(quantity) FROM objects JOIN characters ON "
                                   "characters.id = root WHERE type = 'coffee'"),
            25);
}

TEST_F(ImportTest, NamesLineAndCauseOfEachError) {
  const std::vector<std::array<std::string, 3>> cases{
      {"a.csv", "type,id,fields.text,balance\nnote,1,\"a\nb\",\nnote,2,,\"1,500\"\n",
       ":4: balance: \"1,500\" is not an integer"},
      {"a.csv", "type,id,balance\nnote,1,48.000\n", ":2: balance: \"48.000\" is not an integer"},
      {"a.csv", "type,id,balance\nnote,1,48.50\n", ":2: balance: \"48.50\" is not an integer"},
      {"a.csv", "type,account\ncharacter,7.65612E+16\n",
       ":2: account: \"7.65612E+16\" is a number that a spreadsheet has rounded"},
      {"a.csv", "type,account\ncharacter,7.65611979602879E+016\n", ":2: account: \"7.6561197"},
      {"a.csv", "type,id,fields.text\nnote,1,1E+18\n", ":2: fields.text: \"1E+18\" is a number"},
      {"a.tsv", "type\tid\tfields.text\nnote\t1\ta\\nb\nnote\t2\tc\n",
       ":2: fields.text: the file has tabs"},
      {"a.csv", "type,id,fields.text\nnote,1,a\\\\b\nnote,2,\\N\n",
       ":2: fields.text: the file has tabs or"},
      {"a.tsv", "type\tid\tfields.text\nnote\t1\t\"a\"\nnote\t2\t\\N\n",
       ":2: the file has tabs and \\N"},
      {"a.csv", "type;id;fields.weight\nnote;1;48.200\nnote;2;950\n",
       ":2: fields.weight: the point in \"48.200\""},
      {"a.jsonl", R"({"type":"note","id":1,"balance":4.0})",
       ":1: balance: expected an integer, without quotes or a decimal point"},
      {"a.csv", "type,id\nnote,1\nnote,1\n", ":3: id: a.csv:2 is also the note \"1\""},
      {"a.csv", "type,id\nnote,1,2\n", ":2: cell 3 has no column"},
      {"a.csv", "type,id\nnote\n", ":2: the row has 1 cells"},
      {"a.csv", "type,id\nnote,\"1\n", ":2: a quoted cell has no closing quote"},
      {"a.csv", "type,id\nnote,caf\xE9\n", ":2: the text is not UTF-8"},
      {"a.csv", "id,name\n", ":1: expected a header with the column \"type\""},
      {"a.csv", "type,id,balanse\nnote,1,2\n",
       ":2: balanse: unknown key; did you mean \"balance\"?"},
      {"a.csv", "type,id,balance\nnote,1,-2\n", ":2: balance: -2 is outside the range"},
      {"a.csv", "type,id,x_m,y_m\nvehicle,1,500,1\n", ":2: position_m: [500, 1, 0] is outside"},
      {"a.csv", "type,id,fields.owner\nnote,1,7\n",
       ":2: neither the files nor an earlier import have the character \"7\""},
      {"a.csv", "type,id,holder\nbag,1,bag:1\n",
       ":2: holder: the files lack the bag \"1\" or its outermost holder"},
      {"a.csv", "type,account\ncharacter,console:x\n",
       ":2: account: an account has no control character"},
      {"a.csv", "type,account,holder,quantity\ncharacter,a,,\nbag,,a,4096\nbag,,a,1\n",
       ":2: with the rows of its items, an object holds more than 4096 stacks"},
      {"a.jsonl", "\n{\"type\":\"note\"}", ":2: id: this required key is missing"},
      {"a.jsonl", "{\"type\":\"note\",}", ":1: invalid JSON at byte 16"},
      {"a.jsonl", R"({"type":"note","type":"bag"})", ":1: the key \"type\" is repeated"},
      {"a.jsonl", R"({"id":18446744073709551616})",
       ":1: the integer 18446744073709551616 exceeds 63 bits"},
      {"a.jsonl", "{\"a\":" + std::string(1'000, '['),
       ":1: the JSON is nested more than 32 levels"},
      {"a.jsonl", std::string(max_row_byte_count + 1, ' '), ":1: the line exceeds 4194304 bytes"},
      {"a.json", "[{}]", ":1: expected one whole JSON object on each line"},
      {"a.csv", "", ": the file is empty"},
      {"a.xlsx", "", ": expected a name that ends with"},
  };
  for (const auto& [name, text, expected_error] : cases)
    EXPECT_THAT(get_error({{name, text}}), HasSubstr(name + expected_error));
  EXPECT_EQ(authority_->get_metadata().last_counter, 0);
}

}  // namespace
}  // namespace nimbara::data_import
