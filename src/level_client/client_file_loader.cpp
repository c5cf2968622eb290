#include "level_client/client_file_loader.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "assets/client_directory.h"

namespace nimbara {
namespace {

using File = proto::ClientDirectory::File;

constexpr std::size_t batch_chunk_count = 64;  // A batch then takes about 1 s.

std::string format_hash_field(const std::string& field) {
  return assets::format_hash(assets::decode_hash(field));
}

std::string make_file_key(const File& file) {
  return file.path().substr(file.path().rfind('.') + 1) + file.asset().hash();
}

DownloadFile make_manifest(const proto::ClientDirectory& directory) {
  nlohmann::json hashes = nlohmann::json::object();
  for (const File& file : directory.files())
    hashes[file.path()] = format_hash_field(file.asset().hash());
  return assets::make_download_file("manifest.json", hashes.dump());
}

std::pair<bool, std::uint64_t> get_load_rank(const File* file) {
  const assets::FileFormat* format = assets::find_file_format(file->path());
  const bool is_code = format != nullptr && format->use == assets::FileFormat::Use::code;
  return {!is_code, file->asset().byte_count()};
}

}  // namespace

// The background thread owns it from start_decoding until is_finished.
struct ClientFileLoader::Batch {
  void decode_files() {
    try {
      for (const auto& [key, file] : files) {
        results[key] =
            assets::make_download_file(file.path(), assets::assemble_asset(file.asset(), chunks));
      }
      if (directory) manifest = make_manifest(*directory);
    } catch (const std::runtime_error& exception) {
      error = exception.what();
    }
    chunks.clear();
  }

  std::map<std::string, File> files;
  std::optional<proto::ClientDirectory> directory;  // Present if the manifest is missing.
  assets::ChunkMap chunks;
  LoadedFiles results;
  DownloadFile manifest;
  std::optional<std::string> error;
  bool is_finished = false;
};

void ClientFileLoader::request_files(const proto::ClientDirectory& directory) {
  if (directory.hash() == directory_.hash()) return;
  directory_ = directory;
  manifest_ = {};
  auto unused_files = std::make_shared<LoadedFiles>(std::exchange(files_, {}));
  for (const File& file : directory_.files())
    files_.insert(unused_files->extract(make_file_key(file)));
  publish_files();
  // Unmapping a large file takes milliseconds.
  environment_.run_in_background(
      WorkQueue::script_loads, [unused_files] { unused_files->clear(); }, [] {});
  start_next_batch();
}

Instant ClientFileLoader::poll() {
  if (state_ == State::decoding && batch_->is_finished) finish_decoding();
  if (state_ == State::fetching && fetcher_.is_complete()) start_decoding();
  return fetcher_.poll();
}

void ClientFileLoader::start_next_batch() {
  std::vector<const File*> missing_files;
  for (const File& file : directory_.files()) {
    if (!files_.contains(make_file_key(file))) missing_files.push_back(&file);
  }
  std::ranges::sort(missing_files, {}, get_load_rank);
  batch_ = std::make_shared<Batch>();
  if (manifest_.contents == nullptr && !directory_.files().empty()) batch_->directory = directory_;
  std::set<assets::Hash> hashes;
  for (const File* file : missing_files) {
    if (!hashes.empty() && hashes.size() + file->asset().chunk_hashes_size() > batch_chunk_count)
      break;
    batch_->files[make_file_key(*file)] = *file;
    for (const std::string& hash : file->asset().chunk_hashes())
      hashes.insert(assets::decode_hash(hash));
  }
  fetcher_.request_chunks(hashes);
  if (batch_->files.empty() && !batch_->directory) batch_.reset();
  state_ = batch_ ? State::fetching : State::idle;
}

void ClientFileLoader::start_decoding() {
  state_ = State::decoding;
  batch_->chunks = fetcher_.take_chunks();
  const std::weak_ptr<Batch> reference = batch_;
  environment_.run_in_background(
      WorkQueue::script_loads,
      [reference] {
        if (const auto batch = reference.lock()) batch->decode_files();
      },
      [reference] {
        if (const auto batch = reference.lock()) batch->is_finished = true;
      });
}

void ClientFileLoader::finish_decoding() {
  const std::shared_ptr<Batch> batch = std::exchange(batch_, nullptr);
  state_ = State::idle;
  if (batch->error) return spdlog::error("cannot load the client files: {}", *batch->error);
  files_.merge(batch->results);
  if (batch->directory) manifest_ = batch->manifest;
  publish_files();
  start_next_batch();
  if (state_ == State::idle)
    spdlog::info("loaded the client files; their count is {}", directory_.files_size());
}

void ClientFileLoader::publish_files() {
  const auto make_prefix = [](const std::string& hash) {
    return "play/files/" + format_hash_field(hash) + '/';
  };
  const std::string directory_prefix = make_prefix(directory_.hash());
  DownloadCatalog::Files downloads;
  if (!directory_.files().empty()) downloads[directory_prefix + "manifest.json"] = manifest_;
  for (const File& file : directory_.files()) {
    const auto loaded = files_.find(make_file_key(file));
    const DownloadFile download = loaded == files_.end() ? DownloadFile{} : loaded->second;
    downloads[directory_prefix + file.path()] = download;
    downloads[make_prefix(file.asset().hash()) + file.path()] = download;
  }
  catalog_.replace_files(DownloadCatalog::Group::client_files, std::move(downloads));
}

}  // namespace nimbara
