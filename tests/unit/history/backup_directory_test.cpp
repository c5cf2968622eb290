// The size limit of a backup directory, and the world files in it.
#include <gmock/gmock.h>

#include <fstream>

#include "operations/backup/backup_settings.h"
#include "operations/backup/city_files.h"
#include "operations/backup/space_limit.h"
#include "storage/files.h"
#include "storage/posix_file_system.h"
#include "tests/support/temporary_directory.h"

namespace nimbara::backup {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;

class BackupDirectoryTest : public testing::Test {
 protected:
  // An increment advances the log by one entry; a full file ends where the previous file does.
  std::string write_backup_file(bool is_full) {
    BackupWriter writer(file_system, backup.get_path() / "temporary");
    proto::BackupManifest manifest;
    manifest.set_is_full(is_full);
    manifest.add_shards()->set_start_index(last_index);
    manifest.mutable_shards(0)->set_end_index(is_full ? last_index : ++last_index);
    std::string error = exporter.export_files(writer, manifest);
    writer.commit(manifest, get_backup_path(++last_number));
    return error;
  }
  void write_backup_files(std::string_view kinds) {
    for (const char kind : kinds) ASSERT_EQ(write_backup_file(kind == 'F'), "");
  }
  void write_city_file(const std::string& path, const std::string& contents) {
    fs::create_directories((city.get_path() / path).parent_path());
    std::ofstream(city.get_path() / path) << contents;
  }
  CityFiles extract_latest_files() {
    const std::vector<BackupChain> chains = list_chains(file_system, backup.get_path());
    return extract_city_files(chains, select_restore_point(chains, {}), {});
  }
  [[nodiscard]] fs::path get_backup_path(std::uint64_t number) const {
    return storage::make_numbered_path(backup.get_path(), number, backup_extension);
  }
  std::vector<std::uint64_t> list_numbers() {
    return storage::list_numbered_files(file_system, backup.get_path(), backup_extension);
  }
  std::uint64_t measure_byte_count(std::uint64_t first_number = 1) {
    std::uint64_t byte_count = 0;
    for (const std::uint64_t number : list_numbers())
      byte_count += number >= first_number ? fs::file_size(get_backup_path(number)) : 0;
    return byte_count;
  }
  // The backup is the only user of a volume of `capacity` bytes.
  SpaceLimiter make_limiter(SpaceLimits limits, std::uint64_t capacity = 1'000'000) {
    SpaceLimiter limiter(file_system, backup.get_path(), limits, [this, capacity](const fs::path&) {
      return capacity - measure_byte_count();
    });
    limiter.read_directory();
    return limiter;
  }

  TemporaryDirectory city;
  TemporaryDirectory backup;
  storage::PosixFileSystem file_system;
  CityFileExporter exporter{city.get_path()};
  std::uint64_t last_number = 0;
  std::uint64_t last_index = 1;
};

TEST_F(BackupDirectoryTest, TheSizeLimitRemovesTheOldestChainsButNeverTheNewest) {
  write_backup_files("FiFiFi");

  EXPECT_TRUE(make_limiter({.max_byte_count = measure_byte_count()}).make_room());
  EXPECT_EQ(list_numbers().size(), 6);
  EXPECT_TRUE(make_limiter({.max_byte_count = measure_byte_count()}).make_room(1));
  EXPECT_THAT(list_numbers(), ElementsAre(3, 4, 5, 6));
  EXPECT_TRUE(make_limiter({.max_byte_count = 1}).make_room());
  EXPECT_THAT(list_numbers(), ElementsAre(5, 6));
}

TEST_F(BackupDirectoryTest, AShortageOfSpaceRemovesChainsOnlyIfThatEndsIt) {
  write_backup_files("FiFiFi");
  const std::uint64_t max_free_byte_count = 1'000'000 - measure_byte_count(5);

  EXPECT_FALSE(make_limiter({.min_free_byte_count = max_free_byte_count}).make_room(0, 1));
  EXPECT_EQ(list_numbers().size(), 6);
  EXPECT_TRUE(make_limiter({.min_free_byte_count = max_free_byte_count}).make_room());
  EXPECT_THAT(list_numbers(), ElementsAre(5, 6));
}

TEST_F(BackupDirectoryTest, AChainEndsAtAQuarterOfTheLimitOrTwiceItsFullFile) {
  write_backup_files("F");
  EXPECT_FALSE(make_limiter({.max_byte_count = 1}).needs_full_file());
  write_backup_files("iii");

  EXPECT_TRUE(make_limiter({.max_byte_count = 4 * measure_byte_count()}).needs_full_file());
  EXPECT_FALSE(make_limiter({.max_byte_count = 5 * measure_byte_count()}).needs_full_file());
}

// Otherwise the newest chain, which is never removed, would pause the backup for good.
TEST_F(BackupDirectoryTest, AChainEndsAtAQuarterOfASmallVolume) {
  write_backup_files("Fiii");
  for (const std::uint64_t chain_count : {4, 5}) {
    SpaceLimiter limiter =
        make_limiter({.min_free_byte_count = 1'000}, 1'000 + chain_count * measure_byte_count());

    ASSERT_TRUE(limiter.make_room());
    EXPECT_EQ(limiter.needs_full_file(), chain_count == 4);
  }
}

TEST_F(BackupDirectoryTest, AChainEndsAfterTheDeletionOfAnyOfItsFiles) {
  for (const int deleted_offset : {0, 1, 2}) {
    const std::uint64_t full_number = last_number + 1;
    write_backup_files("Fii");
    SpaceLimiter limiter = make_limiter({});
    const auto add_increment = [&] {
      write_backup_files("i");
      limiter.add_increment(last_number);
    };
    add_increment();
    EXPECT_FALSE(limiter.needs_full_file());

    fs::remove(get_backup_path(full_number + deleted_offset));
    add_increment();
    EXPECT_TRUE(limiter.needs_full_file()) << deleted_offset;
    add_increment();
    EXPECT_TRUE(limiter.needs_full_file()) << deleted_offset;

    write_backup_files("F");
    limiter.read_directory();
    fs::remove(get_backup_path(last_number - 1));
    add_increment();
    EXPECT_FALSE(limiter.needs_full_file());
  }
}

TEST_F(BackupDirectoryTest, TheDirectoryMayNotBeAmongTheWorldFiles) {
  const auto load_directory = [&](const std::string& path) {
    write_city_file("cluster.toml", "[backup]\ndirectory = '" + path + "'");
    return load_backup_settings(city.get_path()).directory;
  };
  for (const std::string& path : std::vector<std::string>{
           "world/backups", "./client/", "a/../scripts/a", city.get_path() / "world/backups"}) {
    EXPECT_THAT([&] { load_directory(path); },
                testing::ThrowsMessage<std::runtime_error>(
                    testing::HasSubstr("line 2: backup.directory: expected a path outside")));
  }
  for (const char* path : {"worlds", "backups/world", "../world", "/world"})
    EXPECT_EQ(load_directory(path), city.get_path() / path);
}

TEST_F(BackupDirectoryTest, ASizeLimitWithoutAUnitIsRefused) {
  const auto load_limit = [&](const std::string& size) {
    write_city_file("cluster.toml", "[backup]\nmax_size = '" + size + "'");
    return load_backup_settings(city.get_path()).options.space.max_byte_count;
  };
  for (const char* size : {"0", "20", "20000"}) {
    EXPECT_THAT([&] { load_limit(size); },
                testing::ThrowsMessage<std::runtime_error>(
                    testing::HasSubstr("line 2: backup.max_size: expected a size of at least")));
  }
  EXPECT_EQ(load_limit("1 mb"), 1'000'000);
}

TEST_F(BackupDirectoryTest, HasTheWorldAndTheConfigurationButNoDataOrSecret) {
  CityFiles expected_files;
  for (const char* path : {"world.toml", "cluster.toml", "login.toml", "scripts/a/b.lua",
                           "features/jobs/client/a.js", "maps/City.GLB", "maps/data/wall.png"}) {
    write_city_file(path, expected_files[path] = path);
  }
  for (const char* path : {"client_secret", "credentials/login/key.bin", "data/a.bin", ".git/a.png",
                           "scripts/.a.lua.swp", "city.backup", "erasures.txt"}) {
    write_city_file(path, "omitted");
  }
  write_city_file("client/empty.css", expected_files["client/empty.css"] = "");
  write_city_file("a.bin", expected_files["a.bin"] = std::string(2 * block_byte_count + 1, 'x'));
  write_backup_files("F");

  EXPECT_TRUE(extract_latest_files() == expected_files);
}

TEST_F(BackupDirectoryTest, IncrementsHaveEachChangeWhetherOrNotARestoreSkipsAFullFile) {
  write_city_file("world.toml", "1");
  write_city_file("scripts/kept.lua", "kept");
  write_backup_files("Fi");
  EXPECT_FALSE(BackupReader(file_system, get_backup_path(2)).get_manifest().has_file_list());
  write_city_file("world.toml", "22");
  write_city_file("scripts/removed.lua", "");
  write_backup_files("F");
  fs::remove(city.get_path() / "scripts/removed.lua");
  write_backup_files("i");
  const CityFiles expected_files{{"world.toml", "22"}, {"scripts/kept.lua", "kept"}};

  EXPECT_EQ(extract_latest_files(), expected_files);
  fs::remove(get_backup_path(3));
  EXPECT_EQ(extract_latest_files(), expected_files);
}

TEST_F(BackupDirectoryTest, UnreadableWorldFilesAreOmittedRatherThanOutdated) {
  write_city_file("world.toml", "1");
  write_backup_files("F");
  write_city_file("large.bin", "");
  fs::resize_file(city.get_path() / "large.bin", max_city_file_byte_count + 1);

  EXPECT_THAT(write_backup_file(/*is_full=*/false), testing::HasSubstr("has no world files"));
  EXPECT_EQ(extract_latest_files(), CityFiles());
  fs::remove(city.get_path() / "large.bin");
  write_backup_files("i");
  EXPECT_EQ(extract_latest_files(), (CityFiles{{"world.toml", "1"}}));
}

TEST_F(BackupDirectoryTest, APathThatIsNotUtf8IsOmittedAndReported) {
  const CityFiles expected_files{{"world.toml", "1"}, {"maps/caf\xC3\xA9.png", "2"}};
  for (const auto& [path, contents] : expected_files) write_city_file(path, contents);
  write_city_file("maps/caf\xE9.png", "3");

  for (const bool is_full : {true, false}) {
    EXPECT_THAT(write_backup_file(is_full), testing::HasSubstr("maps/caf\xE9.png"));
    EXPECT_EQ(extract_latest_files(), expected_files);
  }
  fs::remove(city.get_path() / "maps/caf\xE9.png");
  write_backup_files("i");
}

TEST_F(BackupDirectoryTest, ARestoreRefusesAPathOutsideTheWorld) {
  for (const char* path : {"../world.toml", "/scripts/a.lua", "scripts/../../a.bin", "data/a"}) {
    BackupWriter writer(file_system, backup.get_path() / "temporary");
    proto::BackupBlock block;
    block.mutable_file_part()->set_path(path);
    writer.write_block(block);
    block.mutable_file_list()->add_paths(path);
    writer.write_block(block);
    proto::BackupManifest manifest;
    manifest.set_is_full(true);
    manifest.set_has_file_list(true);
    manifest.add_shards();
    writer.commit(manifest, get_backup_path(1));

    EXPECT_THROW(extract_latest_files(), DamagedFileError) << path;
  }
}

TEST_F(BackupDirectoryTest, TheSecretsAreTheNamedFilesAndTheTlsKeys) {
  const fs::path outer_file = backup.get_path() / "secret";
  std::ofstream(outer_file) << "outer";
  write_city_file("login.toml", "[providers.a]\nclient_secret_file = './a/../secret'");
  write_city_file("cluster.toml", "[[webhooks]]\nsecret_file = '" + outer_file.string() + "'");
  for (const char* path : {"secret", "credentials/gateway/tls/privkey.pem",
                           "credentials/gateway/token_secret", "credentials/login/signing_key.pem"})
    write_city_file(path, "inner");

  const proto::BackupSecrets secrets = read_secret_files(city.get_path());

  EXPECT_EQ(CityFiles(secrets.files().begin(), secrets.files().end()),
            (CityFiles{{"secret", "inner"},
                       {"credentials/gateway/tls/privkey.pem", "inner"},
                       {"external" + outer_file.string(), "outer"}}));
}

}  // namespace
}  // namespace nimbara::backup
