#include "cli/return_preview_text.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/text_table.h"

namespace nimbara::cli {
namespace {

using nlohmann::json;

std::string format_party(const json& party) {
  return party.value("key", "id:" + party.at("id").get<std::string>());
}

std::string format_entry(const json& entry) {
  std::vector<std::string> goods;
  const auto add_goods = [&](const json& item, const std::optional<std::string>& name) {
    const auto unit_count = std::max<std::int64_t>(item.at("quantity").get<std::int64_t>(), 1);
    if (name) goods.push_back(fmt::format("{} x {}", unit_count, *name));
    if (item.at("balance") != 0) goods.push_back(item["balance"].dump() + " cash");
  };
  add_goods(entry, entry.contains("item") ? std::optional(entry.value("item_name", "item"))
                                          : std::nullopt);
  for (const json& item : entry.value("contents", json::array())) {
    add_goods(item, item.at("name").get<std::string>());
  }
  return fmt::format("entry {}, {} {} {}", entry.at("sequence").dump(), fmt::join(goods, " + "),
                     entry.contains("source_root")
                         ? "from " + format_party(entry["source_root"]) + " to"
                         : "created for",
                     format_party(entry.at("destination_root")));
}

class PreviewText {
 public:
  explicit PreviewText(const json& preview) {
    if (preview.contains("transfer")) {
      add_line("Transfer: {}", format_entry(preview["transfer"]));
      add_stash_totals(preview["transfer"], "  ");
    }
    for (const json& loss : preview.at("losses")) {
      add_line("Returned so far: {} of {} {}", loss.at("returned_count").dump(),
               loss.at("lost_count").dump(),
               loss.contains("item_name") ? "x " + loss.value("item_name", "") : "cash");
    }
    for (const json& entry : preview.at("receipts"))
      add_line("Received since: {}", format_entry(entry));
    for (const json& warning : preview.at("warnings"))
      add_line("Warning: {}", warning.get<std::string>());
    if (preview.at("sources").empty()) add_line("No holder has goods to return.");
    for (const json& source : preview["sources"]) add_source(preview, source);
  }

  [[nodiscard]] const std::string& get_text() const { return text_; }

 private:
  template <typename... Values>
  void add_line(fmt::format_string<Values...> format, Values&&... values) {
    text_ += make_printable(fmt::format(format, std::forward<Values>(values)...)) + "\n";
  }

  void add_stash_totals(const json& subject, std::string_view indentation) {
    for (const json& total : subject.value("stash_totals", json::array())) {
      add_line("{}At that stash, {} stored {} and took {}; staff returned {}", indentation,
               format_party(total.at("player")), total.at("stored_count").dump(),
               total.at("taken_count").dump(), total.at("returned_count").dump());
    }
  }

  void add_source(const json& preview, const json& source) {
    text_ += "\n";
    add_line("Source: up to {}", source.at("description").get<std::string>());
    if (preview.contains("transfer"))
      add_line("  Traced from the transfer: {}", source.at("traced_count").dump());
    add_stash_totals(source, "  ");
    if (const std::vector<std::string> goods = source.at("missing_goods"); !goods.empty()) {
      add_line("  No longer contains: {}", fmt::join(goods, ", "));
    }
    for (const json& arrival : source.at("arrivals")) {
      add_line("  Arrived in {}", format_entry(arrival.at("entry")));
      if (arrival["entry"] != preview.at("transfer")) add_stash_totals(arrival["entry"], "    ");
      for (const json& payment : arrival.at("payments"))
        add_line("    Paid in {}", format_entry(payment));
    }
    const char* parameter = source.contains("item") ? "quantity" : "amount";
    add_line("  Confirm with: --as-of-sequence {}{} --from id:{}{} --{} {}",
             preview.at("as_of_sequence").dump(),
             source.contains("digest") ? " --digest " + source.value("digest", "") : "",
             source.at("from").value("id", ""),
             source.contains("item") ? " --item id:" + source["item"].value("id", "") : "",
             parameter,
             source.at("suggested_count") == 0 ? "COUNT" : source["suggested_count"].dump());
  }

  std::string text_;
};

}  // namespace

std::string format_return_preview(const json& preview) { return PreviewText(preview).get_text(); }

}  // namespace nimbara::cli
