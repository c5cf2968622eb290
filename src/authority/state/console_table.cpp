#include "authority/state/console_table.h"

#include "objects/rejection.h"

namespace nimbara {

std::string ConsoleTable::get_value(std::string_view key) const {
  return std::string(pages_.find_value(key).value_or(""));
}

void ConsoleTable::visit_entries(
    std::string_view prefix,
    const std::function<void(std::string_view, std::string_view)>& visitor) const {
  pages_.visit_entries(prefix, [&](std::string_view key, std::string_view value) {
    if (key.starts_with(prefix)) visitor(key, value);
    return key.starts_with(prefix);
  });
}

proto::Verdict ConsoleTable::apply_change(const proto::ChangeConsole& change) {
  if (change.writes().empty()) throw_rejection(proto::VERDICT_MALFORMED, "writes is empty");
  for (const proto::ChangeConsole::Write& write : change.writes()) {
    if (write.key().empty() || write.key().size() > max_console_key_byte_count ||
        write.value().size() > max_console_value_byte_count) {
      throw_rejection(proto::VERDICT_LIMIT_EXCEEDED,
                      "a write has a key of {} bytes and a value of {}; expected 1 to {}, and at "
                      "most {}",
                      write.key().size(), write.value().size(), max_console_key_byte_count,
                      max_console_value_byte_count);
    }
  }
  const std::string saved_value = get_value(change.writes(0).key());
  if (saved_value == change.writes(0).value()) return proto::VERDICT_DUPLICATE;
  if (saved_value != change.expected_value())
    throw_rejection(proto::VERDICT_STALE_EPOCH, "the first write's key lacks expected_value");
  apply_writes(change);
  return proto::VERDICT_ACCEPTED;
}

void ConsoleTable::apply_writes(const proto::ChangeConsole& change) {
  for (const proto::ChangeConsole::Write& write : change.writes()) {
    if (!write.value().empty()) {
      pages_.put_entry(write.key(), write.value());
    } else if (pages_.contains(write.key())) {
      pages_.erase_entry(write.key());
    }
  }
  pages_.compress_pages();
}

void ConsoleTable::load_pages(const proto::ShardState& state) {
  for (const std::string& page : state.console_pages()) pages_.append_page(page);
}

}  // namespace nimbara
