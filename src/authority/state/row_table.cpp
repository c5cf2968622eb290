#include "authority/state/row_table.h"

#include <boost/endian/buffers.hpp>
#include <cstring>

namespace nimbara {
namespace {

struct EncodedEntry {
  boost::endian::little_uint32_buf_t counter;
  char is_created;
};

std::string encode_entry(std::string_view row_key, RowTable::Entry entry) {
  const EncodedEntry encoded{boost::endian::little_uint32_buf_t(entry.counter),
                             static_cast<char>(entry.is_created)};
  return std::string(row_key).append(reinterpret_cast<const char*>(&encoded), sizeof(encoded));
}

}  // namespace

std::optional<RowTable::Entry> RowTable::find_entry(std::string_view row_key) const {
  std::optional<Entry> entry;
  const std::string end_key = std::string(row_key).append(sizeof(EncodedEntry), '\xff');
  pages_.visit_keys(row_key, end_key, /*is_descending=*/false, [&](const std::string& key) {
    if (key.size() != row_key.size() + sizeof(EncodedEntry)) return false;
    EncodedEntry encoded{};
    std::memcpy(&encoded, &key[row_key.size()], sizeof(encoded));
    entry = {encoded.counter.value(), encoded.is_created != 0};
    return false;
  });
  return entry;
}

void RowTable::put_entry(std::string_view row_key, Entry entry) {
  const std::optional<Entry> previous = find_entry(row_key);
  if (previous) pages_.erase_entry(encode_entry(row_key, *previous));
  pages_.put_entry(encode_entry(row_key, entry));
}

}  // namespace nimbara
