#include "objects/paged_map.h"

#include <gmock/gmock.h>

#include <map>
#include <random>

#include "objects/rejection.h"

namespace nimbara {
namespace {

using ReferenceMap = std::map<std::string, std::string>;

// So small that a few thousand entries fill several chunks.
constexpr std::size_t page_byte_count = 96;

std::vector<std::string> encode_pages(const PagedMap& map) {
  std::vector<std::string> pages;
  map.visit_pages([&](const MapPage& page) { pages.push_back(page.encode_page()); });
  return pages;
}

PagedMap load_pages(const std::vector<std::string>& pages) {
  PagedMap map(page_byte_count);
  for (const std::string& page : pages) map.append_page(page);
  return map;
}

ReferenceMap read_entries(const PagedMap& map) {
  ReferenceMap entries;
  map.visit_entries("", [&](std::string_view key, std::string_view value) {
    return entries.emplace(key, value).second;
  });
  EXPECT_EQ(map.get_entry_count(), entries.size());
  return entries;
}

void expect_equal_range(const PagedMap& map, const ReferenceMap& expected,
                        const std::string& start_key, const std::string& end_key) {
  std::vector<std::string> expected_keys;
  for (auto entry = expected.lower_bound(start_key);
       entry != expected.end() && entry->first < end_key; ++entry) {
    expected_keys.push_back(entry->first);
  }
  for (const bool is_descending : {false, true}) {
    std::vector<std::string> keys;
    map.visit_keys(start_key, end_key, is_descending, [&](const std::string& key) {
      keys.push_back(key);
      return true;
    });
    if (is_descending) std::ranges::reverse(keys);
    EXPECT_EQ(keys, expected_keys);
  }
}

TEST(PagedMapTest, MatchesStandardMapWhileGrowingAndShrinking) {
  std::mt19937 random(1);
  const auto draw_key = [&] { return std::to_string(random() % 10'000); };
  PagedMap map(page_byte_count);
  ReferenceMap expected;
  for (const unsigned put_percent : {100, 90, 50, 10, 0, 0, 0, 0, 70}) {
    const PagedMap copy = map;
    const ReferenceMap expected_copy = expected;
    PagedMap reloaded = load_pages(encode_pages(map));
    for (int count = 0; count < 15'000; ++count) {
      const std::string key = draw_key();
      ASSERT_EQ(map.contains(key), expected.contains(key));
      ASSERT_EQ(map.find_value(key).value_or("-"), expected.contains(key) ? expected[key] : "-");
      if (random() % 100 < put_percent) {
        expected[key] = std::string(random() % 20, key.back());
        for (PagedMap* edited : {&map, &reloaded}) edited->put_entry(key, expected[key]);
      } else {
        expected.erase(key);
        for (PagedMap* edited : {&map, &reloaded}) edited->erase_entry(key);
      }
      if (count % 50 == 0) map.compress_pages();
      if (count % 500 == 0) expect_equal_range(map, expected, key, draw_key());
    }
    ASSERT_EQ(read_entries(map), expected);
    ASSERT_EQ(read_entries(copy), expected_copy);
    ASSERT_EQ(encode_pages(reloaded), encode_pages(map));
  }
  for (const auto& [key, value] : expected) map.erase_entry(key);
  EXPECT_EQ(map.get_byte_count(), 0);
}

// Each search continues from the previous one, across changes, splits and compressions.
TEST(PagedMapTest, MatchesStandardMapForNeighbouringKeys) {
  std::mt19937 random(1);
  PagedMap map(/*max_page_byte_count=*/128);
  std::map<std::string, std::string> expected;
  for (std::uint32_t step = 0, number = 0; step < 50'000; ++step) {
    number = random() % 40 == 0 ? random() % 2'000 : number + random() % 3;
    // The keys of odd thousands differ only after their first 16 bytes.
    const std::string key = std::string(number / 1'000 % 2 * 16, 'k') + std::to_string(number);
    const std::uint32_t choice = random() % 20;
    if (choice < 7) {
      map.put_entry(key, expected[key] = std::string(random() % 9, 'v'));
    } else if (choice < 12) {
      map.erase_entry(key);
      expected.erase(key);
    } else if (choice == 12) {
      map.compress_pages();
    }
    const auto entry = expected.find(key);
    ASSERT_EQ(map.find_value(key), entry == expected.end()
                                       ? std::nullopt
                                       : std::optional<std::string_view>(entry->second));
    ASSERT_EQ(map.get_entry_count(), expected.size());
  }
}

TEST(PagedMapTest, MergesUnderfullPages) {
  PagedMap map(1'024);
  for (int number = 10'000; number < 20'000; ++number) map.put_entry(std::to_string(number));
  const std::size_t full_page_count = encode_pages(map).size();
  for (int number = 10'000; number < 20'000; ++number) {
    if (number % 100 != 0) map.erase_entry(std::to_string(number));
  }
  EXPECT_LT(encode_pages(map).size(), full_page_count / 10);
}

TEST(PagedMapTest, RejectsMalformedPages) {
  PagedMap map(page_byte_count);
  for (int number = 100; number < 200; ++number) map.put_entry(std::to_string(number), "value");
  const std::vector<std::string> pages = encode_pages(map);
  EXPECT_THROW(load_pages({pages[1], pages[0]}), Rejection);
  EXPECT_THROW(load_pages({pages[0], pages[0]}), Rejection);
  for (std::size_t byte_count = 0; byte_count < pages[0].size(); ++byte_count)
    EXPECT_THROW(read_entries(load_pages({pages[0].substr(0, byte_count)})), Rejection);
}

}  // namespace
}  // namespace nimbara
