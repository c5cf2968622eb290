#include "tests/unit/authority/authority_fixture.h"

namespace nimbara {
namespace {

class ConsoleTableTest : public AuthorityTest {
 protected:
  proto::Verdict apply_change(const std::string& text) {
    return apply_text("change_console { " + text + " }").verdict;
  }
  [[nodiscard]] std::string get_value(const std::string& key) const {
    return authority.get_state().console.get_value(key);
  }
};

TEST_F(ConsoleTableTest, AppliesAChangeOnlyAtItsExpectedValue) {
  const std::string first = "writes { key: 'h' value: '1' } writes { key: 'a' value: 'x' }";
  EXPECT_EQ(apply_change(first), proto::VERDICT_ACCEPTED);
  EXPECT_EQ(apply_change(first), proto::VERDICT_DUPLICATE);
  EXPECT_EQ(apply_change("writes { key: 'h' value: '2' } writes { key: 'a' value: 'y' }"),
            proto::VERDICT_STALE_EPOCH);
  EXPECT_EQ(get_value("a"), "x");

  EXPECT_EQ(apply_change("expected_value: '1' writes { key: 'h' value: '2' } writes { key: 'a' }"),
            proto::VERDICT_ACCEPTED);
  EXPECT_EQ(apply_change(first), proto::VERDICT_STALE_EPOCH);
  EXPECT_EQ(authority.get_state().console.get_pages().get_entry_count(), 1U);
}

TEST_F(ConsoleTableTest, InvalidWriteChangesNothing) {
  EXPECT_EQ(apply_change(""), proto::VERDICT_MALFORMED);
  EXPECT_EQ(apply_change("writes { key: 'h' value: '1' } writes { value: 'x' }"),
            proto::VERDICT_LIMIT_EXCEEDED);
  EXPECT_EQ(get_value("h"), "");
}

TEST_F(ConsoleTableTest, CheckpointHasEveryEntry) {
  for (int index = 0; index < 1'000; ++index)
    apply_change(fmt::format("writes {{ key: 'o{0}' value: 'operation {0:064}' }}", index));

  const Authority loaded(authority.take_snapshot().to_packed_proto());

  EXPECT_EQ(loaded.get_state().console.get_pages().get_entry_count(), 1'000U);
  EXPECT_EQ(loaded.get_state().console.get_value("o777"), get_value("o777"));
}

}  // namespace
}  // namespace nimbara
