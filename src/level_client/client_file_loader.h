// Keeps a definition's client files in the memory of a gateway, and offers them for download.
#pragma once

#include "core/download_catalog.h"
#include "level_client/chunk_fetcher.h"

namespace nimbara {

// It fetches only the files that it lacks, in batches, scripts and style sheets first. It verifies
// and compresses them on WorkQueue::script_loads.
class ClientFileLoader {
 public:
  ClientFileLoader(Environment& environment, ReplicaLister list_replicas, DownloadCatalog& catalog)
      : environment_(environment),
        fetcher_(environment, std::move(list_replicas)),
        catalog_(catalog) {}

  // Lists the files in the catalog at once; each gets its contents when it has been loaded.
  void request_files(const proto::ClientDirectory& directory);

  [[nodiscard]] ChunkFetcher& get_fetcher() { return fetcher_; }
  [[nodiscard]] Instant poll();

 private:
  enum class State : std::uint8_t { idle, fetching, decoding };
  // By the extension and the hash, because equal bytes may have different content types.
  using LoadedFiles = std::map<std::string, DownloadFile>;
  struct Batch;

  void start_next_batch();
  void start_decoding();
  void finish_decoding();
  void publish_files();

  Environment& environment_;
  ChunkFetcher fetcher_;
  DownloadCatalog& catalog_;
  State state_ = State::idle;
  proto::ClientDirectory directory_;
  DownloadFile manifest_;
  LoadedFiles files_;
  std::shared_ptr<Batch> batch_;  // Null while idle.
};

}  // namespace nimbara
