// A restore keeps the sequences of a history that recorded no registrations or placements.
#include <gmock/gmock.h>

#include "operations/backup/history_order.h"
#include "storage/posix_file_system.h"
#include "tests/support/temporary_directory.h"

namespace nimbara::backup {
namespace {

using testing::ElementsAre;
using testing::Pair;

// Record 1 is a registration, and record 2 a login. The original history had entries for
// `recorded_indexes`. Returns the restored names by sequence.
std::map<std::uint64_t, std::string> restore_entries(const std::vector<int>& recorded_indexes) {
  const TemporaryDirectory directory;
  storage::PosixFileSystem file_system;
  proto::BackupBlock::HistoryOrder order;
  for (const int index : recorded_indexes) {
    proto::BackupBlock::HistoryOrder::Row& row = *order.add_rows();
    row.set_sequence(order.rows_size());
    row.set_log_index(index);
    row.set_ordinal(-1);
  }
  order.add_ordered_indexes(2);
  proto::BackupManifest manifest;
  manifest.add_shards()->set_end_index(2);
  BackupWriter backup_writer(file_system, directory.get_path() / "temporary");
  backup_writer.add_order(order);
  backup_writer.commit(manifest, directory.get_path() / "city.backup");

  const BackupReader backup(file_system, directory.get_path() / "city.backup");
  const std::filesystem::path database_file = history::get_database_file(directory.get_path());
  history::HistoryWriter writer(database_file);
  OrderImporter importer({&backup, 1}, writer);
  EXPECT_TRUE(importer.is_next_record({}, LogIndex{1}));
  importer.write_entry({.log_index = LogIndex{1},
                        .ordinal = -1,
                        .is_transfer = true,
                        .name = "transfer.create",
                        .is_created_by_log = true});
  importer.write_entry({.log_index = LogIndex{2}, .ordinal = -1, .name = "login"});
  writer.commit({});

  std::map<std::uint64_t, std::string> names;
  for (const history::Entry& entry :
       history::HistoryReader(database_file).read_feed({0, {"*"}}).entries) {
    names[entry.sequence] = entry.name;
  }
  return names;
}

TEST(OrderImportTest, RestoresACreationOnlyIfTheOriginalHistoryHadIt) {
  EXPECT_THAT(restore_entries({1, 2}), ElementsAre(Pair(1, "transfer.create"), Pair(2, "login")));
  EXPECT_THAT(restore_entries({2}), ElementsAre(Pair(1, "login")));
}

}  // namespace
}  // namespace nimbara::backup
