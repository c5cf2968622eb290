#include <gmock/gmock.h>

#include "operations/history/service/history_writer.h"
#include "tests/support/temporary_directory.h"

namespace nimbara::history {
namespace {

using testing::ElementsAre;

TEST(KeySearchTest, FindsAnyPartInAnyCaseWithTheBestMatchFirst) {
  const std::vector<std::string> keys{"account:abobo",  "account:bobby",  "account:guest:bob",
                                      "account:Viktor", "account:Élodie", "plate:NIM-001"};
  const TemporaryDirectory directory;
  const auto file = get_database_file(directory.get_path());
  HistoryWriter writer(file);
  for (std::size_t index = 0; index < keys.size(); ++index) {
    writer.add_key(ObjectId{index}, keys[index], 0);
  }
  writer.commit({});
  const auto find_keys = [&](const std::string& text) {
    std::vector<std::string> found_keys;
    for (const ObjectId id : HistoryReader(file).search_keys(text)) {
      found_keys.push_back(keys.at(to_number(id)));
    }
    return found_keys;
  };

  EXPECT_THAT(find_keys("bob"), ElementsAre("account:guest:bob", "account:bobby", "account:abobo"));
  EXPECT_THAT(find_keys("viktor"), ElementsAre("account:Viktor"));
  EXPECT_THAT(find_keys("account:v"), ElementsAre("account:Viktor"));
  EXPECT_THAT(find_keys("élo"), ElementsAre("account:Élodie"));
  EXPECT_THAT(find_keys("nim-0"), ElementsAre("plate:NIM-001"));
  for (const char* text : {"count", "%"}) EXPECT_THAT(find_keys(text), ElementsAre()) << text;
}

}  // namespace
}  // namespace nimbara::history
