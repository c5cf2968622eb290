// The names, listings and settings of a bucket.
#include "operations/bucket/bucket_catalog.h"

#include <gmock/gmock.h>

#include <fstream>

#include "operations/bucket/bucket_settings.h"
#include "operations/bucket/s3_response.h"
#include "tests/support/temporary_directory.h"

namespace nimbara::bucket {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

constexpr std::int64_t hour_us = 3'600'000'000;
constexpr RunName first_run{1, 10, 100};
constexpr RunName second_run{1, 10, 50};

class BucketCatalogTest : public testing::Test {
 protected:
  // One file per hour from `first_hour`, which is also its number and its log index. `kinds` has
  // 'H' for a full file with the history, 'F' for one without, and 'i' for an increment.
  void add_files(RunName run, std::uint64_t first_hour, std::string_view kinds) {
    for (std::uint64_t hour = first_hour; const char kind : kinds) {
      names.push_back(make_file(run, hour++, kind).get_object_name(0));
    }
  }
  static FileName make_file(RunName run, std::uint64_t hour, char kind) {
    return {run, hour, static_cast<std::int64_t>(hour) * hour_us, hour,
            static_cast<FileKind>(std::string_view("iFH").find(kind))};
  }
  // Returns the hours of the files that remain.
  std::vector<std::uint64_t> delete_expired_objects(std::int64_t now_hour, Duration retention,
                                                    const std::set<FileName>& kept_files = {}) {
    for (const std::string& name :
         BucketCatalog(names).list_expired_objects(1, now_hour * hour_us, retention, kept_files)) {
      std::erase(names, name);
    }
    return list_hours();
  }
  std::vector<std::uint64_t> list_hours(const std::string& run_id = {}, std::uint64_t key_id = 1) {
    std::vector<std::uint64_t> hours;
    for (const FileName& file : BucketCatalog(names).list_files(key_id, run_id))
      hours.push_back(file.number);
    return hours;
  }
  std::uint64_t find_first_needed_hour(std::optional<std::int64_t> time_us) {
    const std::vector<FileName> files = BucketCatalog(names).list_files(1);
    return files.at(find_first_needed_file(files, time_us)).number;
  }
  void expect_ambiguity(const RunName& rival) {
    EXPECT_THAT([&] { list_hours(); },
                ThrowsMessage<std::runtime_error>(HasSubstr("--run " + rival.format_id())));
  }

  std::vector<std::string> names;
};

TEST_F(BucketCatalogTest, FindsTheRunOfAnotherMachineButNotThatBeforeARestart) {
  const auto find_file = [&] { return find_concurrent_run(BucketCatalog(names).list_files(1)); };
  add_files(first_run, 1, "Hi");
  EXPECT_EQ(find_file(), std::nullopt);
  add_files(second_run, 3, "Hii");
  EXPECT_EQ(find_file(), std::nullopt);

  add_files(first_run, 3, "ii");
  EXPECT_EQ(find_file(), make_file(first_run, 4, 'i'));
  add_files(first_run, 5, "ii");
  EXPECT_EQ(find_file(), make_file(second_run, 5, 'i'));
}

TEST_F(BucketCatalogTest, IgnoresIncompleteFilesAndForeignNames) {
  add_files(first_run, 1, "Hi");
  FileName file = make_file(first_run, 3, 'H');
  file.part_count = 3;
  names.insert(names.end(), {file.get_object_name(0), file.get_object_name(2), "notes.txt",
                             file.get_object_name(3), file.get_object_name(1) + "0"});

  EXPECT_THAT(list_hours(), ElementsAre(1, 2));
  EXPECT_EQ(BucketCatalog(names).find_missing_part(file), 1);
  EXPECT_FALSE(BucketCatalog(names).has_cut(first_run, 3));
  names.push_back(file.get_object_name(1));
  EXPECT_THAT(list_hours(), ElementsAre(1, 2, 3));
  EXPECT_TRUE(BucketCatalog(names).has_cut(first_run, 3));
}

TEST_F(BucketCatalogTest, ARestoreNeedsTheFilesSinceAFullOneWithTheHistory) {
  add_files(first_run, 1, "HiHiFi");
  add_files(second_run, 10, "FiHi");

  EXPECT_EQ(find_first_needed_hour(std::nullopt), 12);
  EXPECT_EQ(find_first_needed_hour(11 * hour_us), 10);
  EXPECT_EQ(find_first_needed_hour(6 * hour_us), 3);
  EXPECT_EQ(find_first_needed_hour(3 * hour_us - 1), 1);
}

TEST_F(BucketCatalogTest, RefusesToChooseBetweenClustersThatRanAtOnce) {
  const RunName copy{1, 11, 7};
  add_files(first_run, 1, "Hii");
  add_files(copy, 4, "Hi");
  EXPECT_THAT(list_hours(), ElementsAre(1, 2, 3, 4, 5));
  add_files(first_run, 6, "i");

  expect_ambiguity(copy);
  EXPECT_THAT(list_hours(copy.format_id()), ElementsAre(4, 5));
  EXPECT_THAT(list_hours(first_run.format_id()), ElementsAre(1, 2, 3, 6));
}

TEST_F(BucketCatalogTest, RefusesARunThatOnlyAWrongClockMakesTheNewest) {
  add_files(first_run, 5, "Hi");
  FileName file = make_file(second_run, 1, 'H');
  file.end_time_us = 1'000 * hour_us;
  names.push_back(file.get_object_name(0));

  expect_ambiguity(first_run);
}

TEST_F(BucketCatalogTest, RefusesAReplacedKeyAndNeverDeletesItsObjects) {
  const RunName rekeyed_run{2, 10, 100};
  add_files(first_run, 1, "Hi");
  add_files(rekeyed_run, 1, "Hii");
  expect_ambiguity(rekeyed_run);
  add_files(second_run, 10, "HiHiH");

  EXPECT_THAT(delete_expired_objects(14, 1h), ElementsAre(12, 13, 14));
  EXPECT_THAT(list_hours(rekeyed_run.format_id(), 2), ElementsAre(1, 2, 3));
}

TEST_F(BucketCatalogTest, KeepsEveryTimeWithinTheRetention) {
  add_files(first_run, 1, "HiiHi");
  add_files(second_run, 6, "HiHi");
  names.push_back(first_run.get_secrets_object_name());

  EXPECT_THAT(delete_expired_objects(9, 6h), ElementsAre(1, 2, 3, 4, 5, 6, 7, 8, 9));
  EXPECT_THAT(delete_expired_objects(9, 5h), ElementsAre(4, 5, 6, 7, 8, 9));
  EXPECT_EQ(names.size(), 7);
  EXPECT_THAT(delete_expired_objects(9, 2h), ElementsAre(6, 7, 8, 9));
  EXPECT_EQ(names.size(), 4);
}

TEST_F(BucketCatalogTest, KeepsTheLastHistoryAndTheLocalFiles) {
  add_files(first_run, 1, "FiHi");
  add_files(second_run, 6, "FiFi");

  EXPECT_THAT(delete_expired_objects(9, 1h, {make_file(first_run, 1, 'F')}),
              ElementsAre(1, 3, 8, 9));
}

TEST_F(BucketCatalogTest, AClockStepExpiresNothing) {
  add_files(first_run, 1, "HiHi");
  add_files(second_run, 10'000, "Hi");

  EXPECT_THAT(BucketCatalog(names).list_expired_objects(1, 10'001 * hour_us, 24h * 7, {}),
              IsEmpty());
}

TEST(S3ResponseTest, ReadsEscapedKeysAndTheContinuationToken) {
  const auto page = parse_listing(
      R"(<?xml version="1.0"?><ListBucketResult xmlns="x"><Contents><Key>a&amp;b</Key></Contents>)"
      "<Contents><Key>c</Key></Contents><IsTruncated>true</IsTruncated>"
      "<NextContinuationToken>t=</NextContinuationToken></ListBucketResult>");

  ASSERT_TRUE(page);
  EXPECT_THAT(page->keys, ElementsAre("a&b", "c"));
  EXPECT_EQ(page->continuation_token, "t=");
}

TEST(S3ResponseTest, RefusesAListingThatMayBeIncomplete) {
  const std::string start = "<ListBucketResult><IsTruncated>";
  std::string nesting;
  for (int depth = 0; depth < 100'000; ++depth) nesting += "<a>";
  EXPECT_TRUE(parse_listing(start + "false</IsTruncated></ListBucketResult>"));
  for (const std::string& xml :
       {std::string(), std::string("<html>Welcome</html>"), start + "false</IsTruncated>",
        start + "true</IsTruncated></ListBucketResult>", nesting,
        "<!DOCTYPE a>" + start + "false</IsTruncated></ListBucketResult>"}) {
    EXPECT_FALSE(parse_listing(xml)) << xml.substr(0, 100);
  }
}

TEST(BucketSettingsTest, RefusesAnAmbiguousUrlOrEndpoint) {
  EXPECT_EQ(parse_bucket_url("s3://backups/a b/c/").prefix, "a b/c/");
  EXPECT_EQ(parse_bucket_url("s3://backups").prefix, "");
  for (const char* url : {"s3://", "backups", "s3:///a", "s3://b/a//c", "s3://b/..", "s3://a?b"})
    EXPECT_THROW(std::ignore = parse_bucket_url(url), std::runtime_error) << url;
  for (const char* endpoint : {"127.0.0.1:1", "http://127.0.0.1/b", "http://a@127.0.0.1"}) {
    EXPECT_THAT(
        [&] {
          validate_settings({"s3://b", endpoint, "region", "id", "secret"});
        },
        ThrowsMessage<std::runtime_error>(HasSubstr("the endpoint is")));
  }
}

TEST(BucketSettingsTest, NeverReplacesAKeyAndReadsItAsAnEditorSavesIt) {
  const TemporaryDirectory directory;
  BucketSettings settings{"s3://b", "http://127.0.0.1:1", "region",
                          "id",     "se'c\"ret",          std::string(32, '\xAB')};
  save_settings(directory.get_path(), settings);
  std::string text = "\xEF\xBB\xBF";
  for (int index = 0; index < 32; ++index) text += "AB";
  std::ofstream(get_key_file(directory.get_path())) << text << "\r\n\r\n";
  EXPECT_EQ(load_settings(directory.get_path()), settings);

  settings.encryption_key = generate_encryption_key();
  EXPECT_THAT([&] { save_settings(directory.get_path(), settings); },
              ThrowsMessage<std::runtime_error>(HasSubstr("is another key")));
}

}  // namespace
}  // namespace nimbara::bucket
