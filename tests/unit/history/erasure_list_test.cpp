#include "operations/history/service/erasure_list.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <fstream>

#include "tests/support/temporary_directory.h"

namespace nimbara::history {
namespace {

const std::string first_line = "2027-01-07T22:30:05Z 17 00c0ffee";
const std::string second_line = "2027-01-08T10:00:00Z 18 134e433e";

ErasureList read_text(const std::string& text) {
  const TemporaryDirectory directory;
  const std::filesystem::path file = get_erasure_file(directory.get_path());
  std::ofstream(file, std::ios::binary) << text;
  return read_erasure_list(file);
}

TEST(ErasureListTest, ReadsEveryLineEndingAndByteOrderMark) {
  for (const char* separator : {"\n", "\r\n", "\r", " \r\n\r\n", "\n\xEF\xBB\xBF"}) {
    const ErasureList list =
        read_text(fmt::format("\xEF\xBB\xBF{}{}{}", first_line, separator, second_line));
    EXPECT_EQ(list.size(), 2U);
    EXPECT_TRUE(list.contains({ObjectId{17}, 0xc0ffee}));
    EXPECT_TRUE(list.contains({ObjectId{18}, 0x134e433e}));
  }
}

TEST(ErasureListTest, RefusesTwoEntriesOnOneLine) {
  EXPECT_THAT([] { return read_text("\r\n" + first_line + " " + second_line); },
              testing::ThrowsMessage<std::runtime_error>(
                  testing::HasSubstr("erasures.txt:2: expected one TIME ID CHECKSUM")));
}

}  // namespace
}  // namespace nimbara::history
