#include "operations/backup/backup_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>
#include <zstd.h>

#include "core/limits.h"
#include "protocol/codec/districts.h"
#include "storage/encoding.h"
#include "storage/posix_file_system.h"

namespace nimbara::backup {
namespace {

constexpr std::string_view file_magic = "NIMBBACK";
constexpr std::string_view manifest_magic = "NIMBMANI";
constexpr std::uint32_t backup_format_version = 1;
constexpr int compression_level = 1;
// One large sync at the end would delay the syncs of a replica on the same disk.
constexpr std::uint64_t sync_interval_byte_count = std::uint64_t{4} << 20U;
constexpr std::size_t block_header_byte_count = 8;
constexpr std::size_t max_block_byte_count = 2 * max_peer_message_byte_count;
constexpr std::size_t max_manifest_byte_count = std::size_t{1} << 20U;
constexpr std::int64_t max_time_us = 253'402'300'799'999'999;  // The end of the year 9999.

std::string compress_bytes(std::string_view bytes) {
  std::string result(ZSTD_compressBound(bytes.size()), '\0');
  const std::size_t byte_count =
      ZSTD_compress(result.data(), result.size(), bytes.data(), bytes.size(), compression_level);
  if (ZSTD_isError(byte_count) != 0) throw std::runtime_error(ZSTD_getErrorName(byte_count));
  result.resize(byte_count);
  return result;
}

bool decode_block(std::string_view compressed, proto::BackupBlock& block) {
  const std::uint64_t byte_count = ZSTD_getFrameContentSize(compressed.data(), compressed.size());
  if (byte_count > max_block_byte_count) return false;
  std::string bytes(byte_count, '\0');
  return ZSTD_decompress(bytes.data(), bytes.size(), compressed.data(), compressed.size()) ==
             byte_count &&
         block.ParseFromString(bytes);
}

}  // namespace

void create_private_file(const storage::Path& path) {
  using std::filesystem::perms;
  std::ignore = storage::PosixFileSystem().open_file(path, storage::OpenMode::create);
  std::filesystem::permissions(path, perms::owner_read | perms::owner_write);
}

BackupWriter::BackupWriter(storage::FileSystem& file_system, storage::Path temporary_path)
    : file_system_(file_system), temporary_path_(std::move(temporary_path)) {
  create_private_file(temporary_path_);
  file_ = file_system_.open_file(temporary_path_, storage::OpenMode::overwrite);
  write_bytes(file_magic);
}

BackupWriter::~BackupWriter() {
  std::error_code ignored_error;
  std::filesystem::remove(temporary_path_, ignored_error);
}

void BackupWriter::add_state(ShardId shard, std::string_view state) {
  proto::BackupBlock block;
  proto::BackupBlock::StatePart& part = *block.mutable_state();
  part.set_shard(to_number(shard));
  while (!part.is_last()) {
    part.set_data(std::string(state.substr(0, block_byte_count)));
    state.remove_prefix(part.data().size());
    part.set_is_last(state.empty());
    write_block(block);
  }
}

void BackupWriter::add_entry(ShardId shard, const std::string& record) {
  entries_.mutable_entries()->add_shards(to_number(shard));
  entries_.mutable_entries()->add_records(record);
  entry_byte_count_ += sizeof(std::string) + record.size();
  if (entry_byte_count_ >= block_byte_count) write_entries();
}

void BackupWriter::add_history(std::string bytes) {
  proto::BackupBlock block;
  block.set_history(std::move(bytes));
  write_block(block);
}

void BackupWriter::add_console(std::string bytes) {
  proto::BackupBlock block;
  block.set_console(std::move(bytes));
  write_block(block);
}

void BackupWriter::add_order(proto::BackupBlock::HistoryOrder order) {
  proto::BackupBlock block;
  *block.mutable_history_order() = std::move(order);
  write_block(block);
}

void BackupWriter::commit(proto::BackupManifest manifest, const storage::Path& path) {
  write_entries();
  manifest.set_format_version(backup_format_version);
  manifest.set_console_account(console_account_);
  manifest.set_last_checksum(checksum_);
  std::string bytes = storage::encode_envelope(manifest_magic, manifest.SerializeAsString());
  storage::append_integer(bytes, static_cast<std::uint32_t>(bytes.size()));
  write_bytes(bytes);
  file_->sync();
  file_system_.rename_file(temporary_path_, path);
  file_system_.sync_directory(path.parent_path());
}

void BackupWriter::write_entries() {
  if (std::exchange(entry_byte_count_, 0) != 0) write_block(std::exchange(entries_, {}));
}

void BackupWriter::write_block(const proto::BackupBlock& block) {
  const std::string compressed = compress_bytes(block.SerializeAsString());
  checksum_ = storage::compute_checksum(compressed, checksum_);
  std::string bytes;
  storage::append_integer(bytes, static_cast<std::uint32_t>(compressed.size()));
  storage::append_integer(bytes, checksum_);
  write_bytes(bytes + compressed);
}

void BackupWriter::write_bytes(std::string_view bytes) {
  file_->write_at(offset_, bytes);
  offset_ += bytes.size();
  if (offset_ - synced_offset_ < sync_interval_byte_count) return;
  file_->sync();
  synced_offset_ = offset_;
}

BackupReader::BackupReader(storage::FileSystem& file_system, storage::Path path,
                           InterruptionCheck check_interruption)
    : file_system_(&file_system),
      path_(std::move(path)),
      check_interruption_(std::move(check_interruption)) {
  const auto file = open_file();
  if (read_bytes(*file, 0, file_magic.size()) != file_magic) {
    throw DamagedFileError(path_.string() + " is not a Nimbara backup, or is damaged", path_);
  }
  const std::uint64_t length_offset = file->get_size() - sizeof(std::uint32_t);
  const std::string length_bytes = read_bytes(*file, length_offset, sizeof(std::uint32_t));
  std::string_view length_view = length_bytes;
  const auto length = storage::take_integer<std::uint32_t>(length_view);
  constexpr std::string_view missing_manifest = "it does not end with an intact manifest";
  if (length > max_manifest_byte_count || length + file_magic.size() > length_offset) {
    throw_damage(missing_manifest);
  }
  manifest_offset_ = length_offset - length;
  const std::string bytes = read_bytes(*file, manifest_offset_, length);
  try {
    manifest_.ParseFromString(
        std::string(storage::decode_envelope(manifest_magic, bytes, path_.native())));
  } catch (const storage::DamageError&) {
    throw_damage(missing_manifest);
  }
  if (manifest_.format_version() != backup_format_version) {
    throw std::runtime_error(fmt::format("{} has format version {}; this release supports {}",
                                         path_.string(), manifest_.format_version(),
                                         backup_format_version));
  }
  if (manifest_.shards().empty() || std::cmp_greater(manifest_.shards_size(), max_shard_count)) {
    throw_damage("its manifest has an invalid number of shards");
  }
  if (manifest_.end_time_us() < 0 || manifest_.end_time_us() > max_time_us) {
    throw_damage(fmt::format("its manifest has end_time_us {}", manifest_.end_time_us()));
  }
}

void BackupReader::read_blocks(
    const std::function<void(const proto::BackupBlock&)>& visit_block) const {
  has_block([&](const proto::BackupBlock& block) {
    visit_block(block);
    return false;
  });
}

bool BackupReader::has_block(
    const std::function<bool(const proto::BackupBlock&)>& predicate) const {
  const auto file = open_file();
  std::uint32_t checksum = 0;
  proto::BackupBlock block;
  for (std::uint64_t offset = file_magic.size(); offset < manifest_offset_;) {
    const std::string header = read_bytes(*file, offset, block_header_byte_count);
    std::string_view fields = header;
    const auto length = storage::take_integer<std::uint32_t>(fields);
    const std::uint64_t end = offset + block_header_byte_count + length;
    const bool has_valid_length = end <= manifest_offset_ && length <= max_block_byte_count;
    const std::string compressed = has_valid_length ? read_bytes(*file, end - length, length) : "";
    checksum = storage::compute_checksum(compressed, checksum);
    if (checksum != storage::take_integer<std::uint32_t>(fields) ||
        !decode_block(compressed, block)) {
      throw_damage(fmt::format("the block at offset {} fails its checksum", offset));
    }
    if (check_interruption_) check_interruption_();
    if (predicate(block)) return true;
    offset = end;
  }
  if (checksum != manifest_.last_checksum()) throw_damage("blocks are missing before its manifest");
  return false;
}

std::unique_ptr<storage::File> BackupReader::open_file() const {
  try {
    return file_system_->open_file(path_, storage::OpenMode::read);
  } catch (const storage::IoError& error) {
    if (!std::filesystem::exists(path_)) throw RemovedFileError(error.what());
    // Other causes, such as a lack of descriptors, say nothing about this file.
    if (::faccessat(AT_FDCWD, path_.c_str(), R_OK, AT_EACCESS) == 0) throw;
    throw DamagedFileError(error.what(), path_);
  }
}

// A bad sector is damage of this file only.
std::string BackupReader::read_bytes(storage::File& file, std::uint64_t offset,
                                     std::size_t byte_count) const {
  try {
    return file.read_at(offset, byte_count);
  } catch (const storage::DamageError& error) {
    throw_damage(error.what());
  }
}

void BackupReader::throw_damage(std::string_view cause) const {
  throw DamagedFileError(fmt::format("{} is damaged or truncated: {}", path_.string(), cause),
                         path_);
}

}  // namespace nimbara::backup
