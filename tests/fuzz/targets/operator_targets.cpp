// What operators supply: world files, backup files, erasure lists, join tokens, HTTP forms and
// times, and the responses of their bucket.
#include <zstd.h>

#include <fstream>
#include <ranges>
#include <sstream>

#include "http/http_server.h"
#include "operations/backup/backup_set.h"
#include "operations/bucket/bucket_catalog.h"
#include "operations/bucket/s3_response.h"
#include "operations/history/database/time_text.h"
#include "operations/history/service/erasure_list.h"
#include "operations/launcher/join_token.h"
#include "protocol/join.pb.h"
#include "simulator/memory_file_system.h"
#include "storage/encoding.h"
#include "storage/files.h"
#include "tests/fuzz/targets/support.h"
#include "tests/support/temporary_directory.h"
#include "world/change_planner.h"
#include "world/validation_error.h"

namespace nimbara::fuzz {
namespace {

// Each step is a line of the file that `control` selects.
constexpr std::array world_paths{"world.toml", "world/definitions.toml", "scripts/rules.lua"};

void apply_accepted_record(Authority& authority, const proto::Record& record) {
  const ApplyResult result = authority.apply(get_successor(authority.get_metadata().index), record);
  NIMBARA_CHECK(result.verdict == proto::VERDICT_ACCEPTED, "the log rejects a valid world: {}",
                result.rejection_detail);
}

bool run_world(const Input& input) {
  world::SourceFiles files;
  for (const Step& step : input) {
    files[world_paths[step.control % world_paths.size()]] += step.payload + '\n';
  }
  world::World world;
  try {
    world = world::parse_world(files);
  } catch (const world::InvalidWorld&) {
    return false;
  }
  Authority authority;
  proto::Record record;
  *record.mutable_create_world()->mutable_definition() = world.make_initial_definition();
  apply_accepted_record(authority, record);
  while (const auto plan = world::plan_change(world, *authority.get_metadata().definition)) {
    *record.mutable_change_definition() = plan->change;
    apply_accepted_record(authority, record);
  }
  return true;
}

std::vector<Input> make_world_seeds() {
  Input input;
  for (const auto& [path, text] : world::get_starter_files()) {
    if (!world::is_definition_file(path) && !world::is_script_file(path)) continue;
    const std::uint8_t control = path == world_paths[0] ? 0 : world::is_script_file(path) ? 2 : 1;
    std::istringstream lines(text);
    for (std::string line; std::getline(lines, line);) {
      if (!line.empty() && line[0] != '#') input.push_back({control, line});
    }
  }
  return {input};
}

// The target computes the checksums. A manifest step ends a file, and a raw step is unframed.
enum BackupStep : std::uint8_t { manifest, block, compressed_block, raw, backup_step_count };

std::string compress_bytes(std::string_view bytes) {
  std::string result(ZSTD_compressBound(bytes.size()), '\0');
  result.resize(ZSTD_compress(result.data(), result.size(), bytes.data(), bytes.size(), 1));
  return result;
}

std::vector<std::string> encode_backup_files(const Input& input) {
  std::vector<std::string> files;
  std::uint32_t checksum = 0;
  bool is_file_open = false;
  for (const Step& step : input) {
    if (!std::exchange(is_file_open, true)) files.emplace_back("NIMBBACK");
    const int type = step.control % backup_step_count;
    proto::BackupManifest message;
    if (type == block || type == compressed_block) {
      const std::string bytes = type == block ? compress_bytes(step.payload) : step.payload;
      checksum = storage::compute_checksum(bytes, checksum);
      storage::append_integer(files.back(), static_cast<std::uint32_t>(bytes.size()));
      storage::append_integer(files.back(), checksum);
      files.back() += bytes;
    } else if (type == manifest && message.ParseFromString(step.payload)) {
      message.set_last_checksum(std::exchange(checksum, 0));
      const std::string bytes = storage::encode_envelope("NIMBMANI", message.SerializeAsString());
      files.back() += bytes;
      storage::append_integer(files.back(), static_cast<std::uint32_t>(bytes.size()));
      is_file_open = false;
    } else {
      files.back() += step.payload;
    }
  }
  return files;
}

bool run_backup(const Input& input) {
  // list_chains asks the real file system whether the path is a directory.
  const storage::Path directory = "/tmp";
  storage::MemoryFileSystem file_system;
  file_system.create_directory(directory);
  std::uint64_t number = 0;
  for (const std::string& bytes : encode_backup_files(input)) {
    storage::write_file_atomically(
        file_system, storage::make_numbered_path(directory, ++number, backup::backup_extension),
        bytes);
  }
  try {
    const auto chains = backup::list_chains(file_system, directory);
    std::ignore = backup::describe_restorable_times(chains);
    const backup::RestorePoint point = backup::select_restore_point(chains, std::nullopt);
    for (const backup::BackupReader& file : chains[point.chain_index].files) {
      file.read_blocks([](const proto::BackupBlock& /*block*/) {});
    }
    return true;
  } catch (const std::runtime_error&) {
    return false;
  }
}

std::vector<Input> make_backup_seeds() {
  const Step entries = make_step<proto::BackupBlock>(block, "entries { shards: 0 records: 'a' }");
  return {
      {make_step<proto::BackupBlock>(block, "state { data: 'a' is_last: true }"),
       make_step<proto::BackupManifest>(
           manifest, "format_version: 1 is_full: true shards { end_index: 1 } end_time_us: 1"),
       {compressed_block, compress_bytes(entries.payload)},
       make_step<proto::BackupManifest>(
           manifest, "format_version: 1 shards { start_index: 1 end_index: 2 } end_time_us: 2")}};
}

// The payload is a proto::JoinToken, or with raw_token_bit the token's text.
constexpr std::uint8_t raw_token_bit = 0x01;

bool run_join_token(const Input& input) {
  return std::ranges::all_of(input, [](const Step& step) {
    const bool is_raw = (step.control & raw_token_bit) != 0;
    try {
      std::ignore = decode_join_token(
          is_raw ? step.payload : "nimbara1." + encode_base64_url(step.payload), Role::gateway);
      return true;
    } catch (const std::runtime_error&) {
      return false;
    }
  });
}

std::vector<Input> make_join_token_seeds() {
  const TemporaryDirectory directory;
  net::generate_credentials(directory.get_path());
  const net::Credentials credentials =
      net::issue_credentials(directory.get_path(), Role::gateway, "machine");
  proto::JoinToken message;
  message.add_replica_addresses("a:1");
  message.set_authority_certificate(credentials.authority_certificate);
  message.set_certificate(credentials.certificate);
  message.set_private_key(credentials.private_key);
  message.set_token_secret(credentials.token_secret);
  return {{{0, message.SerializeAsString()}},
          {{raw_token_bit, encode_join_token({{"a:1"}, credentials})}}};
}

std::string encode_form_component(std::string_view text) {
  std::string encoded;
  for (const unsigned char byte : text) encoded += fmt::format("%{:02x}", byte);
  return encoded;
}

// Each step is a form, whose field "at" is a time.
bool run_forms(const Input& input) {
  return std::ranges::all_of(input, [](const Step& step) {
    const HttpRequest::Values values = parse_form(step.payload);
    std::string encoded;
    for (const auto& [name, value] : values) {
      encoded += encode_form_component(name) + '=' + encode_form_component(value) + '&';
    }
    NIMBARA_CHECK(parse_form(encoded) == values, "the form '{}' changes in a round trip", encoded);
    try {
      std::ignore = history::format_time(history::parse_time(get_value(values, "at"), {}));
      return true;
    } catch (const std::invalid_argument&) {
      return false;
    }
  });
}

std::vector<Input> make_form_seeds() {
  return {{{0, "name=a+b%26&empty&at=2027-01-07T22:30:05.5%2B01:00"}}, {{0, "at=99999.5d"}}};
}

// Each step is a line.
bool run_erasure_list(const Input& input) {
  const TemporaryDirectory directory;
  const std::filesystem::path file = history::get_erasure_file(directory.get_path());
  {
    std::ofstream stream(file);
    for (const Step& step : input) stream << step.payload << '\n';
  }
  history::ErasureList list;
  try {
    list = history::read_erasure_list(file);
  } catch (const std::runtime_error&) {
    return false;
  }
  const std::filesystem::path copy = directory.get_path() / "copy.txt";
  history::extend_erasure_list(copy, list);
  NIMBARA_CHECK(std::ranges::equal(std::views::keys(history::read_erasure_list(copy)),
                                   std::views::keys(list)),
                "a copy of the erasure list has other characters");
  return true;
}

std::vector<Input> make_erasure_list_seeds() {
  return {
      {{0, ""}, {0, "2027-01-07T22:30:05Z 17 00c0ffee"}, {0, "5d 18 00000001 00060c6a2b3c4d5e\r"}}};
}

// The steps are the parts of one response.
bool run_bucket_listing(const Input& input) {
  std::string xml;
  for (const Step& step : input) xml += step.payload;
  std::ignore = bucket::describe_error_body(xml);
  const std::optional<bucket::ListingPage> page = bucket::parse_listing(xml);
  if (!page) return false;
  const bucket::BucketCatalog catalog(page->keys);
  std::vector<bucket::FileName> files;
  try {
    files = catalog.list_files(1);
  } catch (const std::runtime_error&) {
    return false;
  }
  NIMBARA_CHECK(bucket::find_first_needed_file(files, 2'000) < files.size(),
                "a restore starts beyond the last file");
  const std::vector<std::string> expired_names =
      catalog.list_expired_objects(1, files.back().end_time_us, 1ms, {});
  NIMBARA_CHECK(std::ranges::count(expired_names, files.back().get_object_name(0)) == 0,
                "the newest file has expired");
  return true;
}

std::vector<Input> make_bucket_listing_seeds() {
  Input input{{0, "<ListBucketResult><IsTruncated>false</IsTruncated>"}};
  for (std::uint32_t number = 1; number <= 6; ++number) {
    const bucket::FileName file{{1, 2, number / 4},
                                number,
                                std::int64_t{1'000} * number,
                                number,
                                static_cast<bucket::FileKind>(number % 3)};
    input.push_back({0, "<Contents><Key>" + file.get_object_name(0) + "</Key></Contents>"});
  }
  input.push_back({0, "</ListBucketResult>"});
  return {input};
}

}  // namespace

std::vector<Target> list_operator_targets() {
  return {{"world", nullptr, run_world, make_world_seeds},
          {"backup", proto::BackupManifest::descriptor(), run_backup, make_backup_seeds},
          {"bucket_listing", nullptr, run_bucket_listing, make_bucket_listing_seeds},
          {"erasure_list", nullptr, run_erasure_list, make_erasure_list_seeds},
          {"join_token", proto::JoinToken::descriptor(), run_join_token, make_join_token_seeds},
          {"form", nullptr, run_forms, make_form_seeds}};
}

}  // namespace nimbara::fuzz
