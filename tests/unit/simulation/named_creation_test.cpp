// An on_create with a name runs once for each object, whenever it is added.
#include "script/bindings/validation.h"
#include "tests/unit/simulation/script_fixture.h"

namespace nimbara::simulation {
namespace {

// For Alice, the handler emits `event_name`. `options` is Lua, and may be empty.
std::string make_creation_handler(const std::string& event_name, const std::string& options,
                                  const std::string& last_statement = "") {
  return fmt::format(
      "nimbara.on_create('character', function(player) if player.id ~= 1 then return end "
      "nimbara.emit_event('{}') {} end, {{{}}}) ",
      event_name, last_statement, options);
}

class NamedCreationTest : public ScriptFixture {
 protected:
  // Returns the handlers' events since the start.
  std::vector<std::string> apply_edit(const std::string& source) {
    reload_script(source);
    cluster_.run_for(3s);
    std::vector<std::string> names = collect_event_names();
    std::erase(names, "script_error");
    return names;
  }

  const std::string unnamed_ = make_creation_handler("unnamed", "");
  const std::string phone_ = make_creation_handler("phone", "name = 'phone'");
  const std::string bank_ = make_creation_handler("bank", "name = 'bank'");
  const std::string failing_phone_ =
      make_creation_handler("phone", "name = 'phone'", "error('no')");
};

TEST_F(NamedCreationTest, AddedHandlerRunsAloneAndOnce) {
  start_with_script(unnamed_);

  EXPECT_THAT(apply_edit(phone_ + unnamed_), ElementsAre("unnamed", "phone"));
  EXPECT_THAT(apply_edit(unnamed_), ElementsAre("unnamed", "phone"));
  EXPECT_THAT(apply_edit(unnamed_ + phone_ + bank_), ElementsAre("unnamed", "phone", "bank"));
}

TEST_F(NamedCreationTest, FirstUnnamedHandlerRunsAfterANamedOne) {
  start_with_script(phone_);

  EXPECT_THAT(apply_edit(phone_ + unnamed_), ElementsAre("phone", "unnamed"));
}

TEST_F(NamedCreationTest, RetryOmitsCompletedHandlersAndIncludesAddedOnes) {
  start_with_script(unnamed_);
  ASSERT_THAT(apply_edit(unnamed_ + failing_phone_), ElementsAre("unnamed"));
  ASSERT_THAT(apply_edit(unnamed_ + failing_phone_ + bank_), ElementsAre("unnamed"));

  EXPECT_THAT(apply_edit(unnamed_ + phone_ + bank_), ElementsAre("unnamed", "phone", "bank"));
}

TEST_F(NamedCreationTest, FailedHandlerRunsWhenItIsRestored) {
  start_with_script(unnamed_);
  ASSERT_THAT(apply_edit(unnamed_ + failing_phone_), ElementsAre("unnamed"));
  ASSERT_THAT(apply_edit(unnamed_), ElementsAre("unnamed"));

  EXPECT_THAT(apply_edit(unnamed_ + phone_), ElementsAre("unnamed", "phone"));
}

TEST_F(NamedCreationTest, NameMustBeUniqueAndShort) {
  const auto get_error = [](const std::string& source) {
    proto::Content content = script::make_content(source);
    const std::vector<script::LoadError> errors = script::validate_scripts(content);
    return errors.empty() ? "" : errors.front().message;
  };

  EXPECT_THAT(get_error(phone_ + phone_),
              testing::HasSubstr("two on_create with the name 'phone'"));
  EXPECT_THAT(get_error(make_creation_handler("a", "name = ('a'):rep(33)")),
              testing::HasSubstr("32"));
  EXPECT_THAT(get_error("for index = 1, 33 do " +
                        make_creation_handler("a", "name = 'n' .. index") + " end"),
              testing::HasSubstr("over 32 named on_create"));
}

}  // namespace
}  // namespace nimbara::simulation
