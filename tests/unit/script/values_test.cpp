#include <random>

#include "tests/unit/script/runtime_fixture.h"

namespace nimbara::script {
namespace {

using ValuesTest = RuntimeFixture;

// Returns a value in the form that scripts produce: no nil element, and no empty Table.
proto::Value draw_value(std::mt19937_64& random, int depth) {
  proto::Value value;
  const std::uint64_t count = random() % 4;
  switch (random() % (depth < 4 ? 7 : 5)) {
    case 0:
      value.set_boolean(count == 0);
      break;
    case 1:
      value.set_integer(static_cast<std::int64_t>(random()) >> (random() % 64));
      break;
    case 2:
      value.set_number(
          std::ldexp(static_cast<double>(random()) - 1e19, static_cast<int>(random() % 400) - 200));
      break;
    case 3:
      value.set_text(std::string(count, '\0') + (count % 2 == 0 ? "é€" : ""));
      break;
    case 4:
      value.set_object(random() | 1U);
      break;
    case 5:
      value.mutable_list();
      for (std::uint64_t index = 0; index < count; ++index)
        *value.mutable_list()->add_elements() = draw_value(random, depth + 1);
      break;
    default:
      for (std::uint64_t index = 0; index <= count; ++index) {
        proto::Field& field = *value.mutable_table()->add_fields();
        field.set_name(std::to_string(index) + std::string(random() % 2, '\0'));
        *field.mutable_value() = draw_value(random, depth + 1);
      }
  }
  return value;
}

constexpr const char* echo_source = R"(
  nimbara.define_action('echo', function(actor, value)
    actor.fields.history = {value}
    return actor.fields.history[1]
  end))";

TEST_F(ValuesTest, SurviveArgumentsFieldsAndResults) {
  load_script(echo_source);
  std::mt19937_64 random(1);
  for (int round = 0; round < 2'000; ++round) {
    proto::Action action = make_script_action("echo");
    *action.mutable_script()->mutable_arguments() = draw_value(random, 0);
    const Outcome outcome = perform_action(action);
    ASSERT_EQ(outcome.error, "");
    ASSERT_EQ(outcome.result.detail(), action.script().arguments().SerializeAsString())
        << action.ShortDebugString();
  }
}

TEST_F(ValuesTest, CorruptedArgumentsNeverDamageTheSavedState) {
  load_script(echo_source);
  const google::protobuf::LogSilencer silencer;
  std::mt19937_64 random(2);
  int accepted_count = 0;
  for (int round = 0; round < 5'000; ++round) {
    std::string bytes = draw_value(random, 0).SerializeAsString();
    bytes[random() % bytes.size()] = static_cast<char>(random());
    proto::Action action = make_script_action("echo");
    if (!action.mutable_script()->mutable_arguments()->ParseFromString(bytes)) continue;
    accepted_count += perform_action(action).result.code() == proto::RESULT_OK ? 1 : 0;
    ASSERT_TRUE(proto::ServerState().ParseFromString(store_.get(alice).data->server_state()));
  }
  EXPECT_GT(accepted_count, 1'000);
}

TEST_F(ValuesTest, RefusesWhatCannotBeSaved) {
  const std::pair<std::string, std::string> cases[] = {{"print", "a function can't be saved"},
                                                       {"0/0", "not finite"},
                                                       {"'\\xff'", "UTF-8"},
                                                       {"{['\\xff'] = 1}", "UTF-8"},
                                                       {"{1, nil, 3}", "without gaps"},
                                                       {"{1, a = 2}", "without gaps"},
                                                       {"{[alice] = 1}", "without gaps"},
                                                       {"cycle", "contains itself"},
                                                       {"('x'):rep(9000)", "8192 bytes"}};
  for (const auto& [expression, message] : cases) {
    EXPECT_THAT(describe_run("local cycle = {} cycle[1] = cycle return " + expression),
                HasSubstr(message));
  }
  load_script(echo_source);
  EXPECT_EQ(perform_action(make_script_action("echo", {}, "list { elements { number: nan } }"))
                .result.code(),
            proto::RESULT_MALFORMED);
}

}  // namespace
}  // namespace nimbara::script
