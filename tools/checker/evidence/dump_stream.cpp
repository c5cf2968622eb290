#include "tools/checker/evidence/dump_stream.h"

#include <fmt/core.h>
#include <google/protobuf/io/zero_copy_stream_impl.h>
#include <google/protobuf/util/delimited_message_util.h>

#include <fstream>
#include <utility>

namespace nimbara::bench {
namespace {

constexpr int read_buffer_byte_count = 1 << 20;

class DumpFile {
 public:
  explicit DumpFile(const std::filesystem::path& path)
      : path_(path), file_(path, std::ios::binary), input_(&file_, read_buffer_byte_count) {
    if (!file_) throw std::runtime_error(fmt::format("cannot open dump {}", path_.string()));
  }

  std::optional<proto::DumpEntry> read_entry() {
    proto::DumpEntry entry;
    bool is_at_end = false;
    if (google::protobuf::util::ParseDelimitedFromZeroCopyStream(&entry, &input_, &is_at_end)) {
      return entry;
    }
    if (is_at_end && !file_.bad()) return std::nullopt;
    throw std::runtime_error(fmt::format("dump {} has a malformed or truncated entry near byte {}",
                                         path_.string(), input_.ByteCount()));
  }

 private:
  std::filesystem::path path_;
  std::ifstream file_;
  google::protobuf::io::IstreamInputStream input_;
};

}  // namespace

DumpStream open_dump_file(const std::filesystem::path& path) {
  return [file = std::make_shared<DumpFile>(path)] { return file->read_entry(); };
}

DumpStream make_dump_stream(std::vector<proto::DumpEntry> entries) {
  return [entries = std::move(entries),
          next_index = std::size_t{0}]() mutable -> std::optional<proto::DumpEntry> {
    if (next_index == entries.size()) return std::nullopt;
    return std::move(entries[next_index++]);
  };
}

DumpStream concatenate_dumps(DumpStream earlier, DumpStream later) {
  std::optional<proto::DumpEntry> head = later();
  if (!head) return earlier;
  return
      [earlier = std::move(earlier), later = std::move(later), head = std::move(head)]() mutable {
        if (!head) return later();
        const std::uint64_t end_index = head->index() + (head->has_checkpoint() ? 1 : 0);
        std::optional<proto::DumpEntry> entry = earlier();
        return entry && entry->index() < end_index ? std::move(entry)
                                                   : std::exchange(head, std::nullopt);
      };
}

}  // namespace nimbara::bench
