#include "operations/history/database/entry.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "operations/history/database/time_text.h"

namespace nimbara::history {

std::string get_entry_id(const Entry& entry) {
  return fmt::format("{:016x}-{}-{}{}", entry.log_id, to_number(entry.log_index),
                     entry.ordinal < 0 ? 'o' : 'e', std::abs(entry.ordinal));
}

std::string format_return_mark(const ReturnMark& mark) {
  return format_json({{"returned_transfer", {{"id", mark.id}, {"sequence", mark.sequence}}},
                      {"recipient", std::to_string(to_number(mark.recipient))}});
}

std::optional<ReturnMark> find_return_mark(const Entry& entry) {
  if (!entry.is_transfer || entry.payload.empty()) return std::nullopt;
  const nlohmann::json payload = nlohmann::json::parse(entry.payload);
  const nlohmann::json& transfer = payload.at("returned_transfer");
  return ReturnMark{transfer.at("id"), transfer.at("sequence"),
                    ObjectId{std::stoull(payload.at("recipient").get<std::string>())}};
}

bool changes_root(const Entry& entry) {
  constexpr std::array names{"transfer.move", "transfer.units", "transfer.cash",
                             "transfer.deliver"};
  return entry.is_transfer && std::ranges::count(names, entry.name) > 0 &&
         entry.source_root.id != entry.destination_root.id;
}

std::int64_t get_unit_count(const Entry& transfer) {
  return std::max<std::int64_t>(transfer.quantity, 1);
}

ObjectId get_receiving_stack(const Entry& transfer) {
  return transfer.name == "transfer.units" ? transfer.destination.id : transfer.item.id;
}

std::vector<ItemGoods> list_moved_items(const Entry& transfer) {
  if (transfer.item.id == ObjectId{}) return {};
  std::vector<ItemGoods> items{{get_receiving_stack(transfer), transfer.item_name,
                                transfer.item_type, get_unit_count(transfer), transfer.balance}};
  if (transfer.contents) std::ranges::copy(*transfer.contents, std::back_inserter(items));
  return items;
}

std::int64_t count_moved_cash(const Entry& transfer) {
  std::int64_t cash = transfer.balance;
  if (!transfer.contents) return cash;
  for (const ItemGoods& item : *transfer.contents) cash = add_counts(cash, item.balance);
  return cash;
}

bool has_unrecorded_contents(const Entry& transfer) {
  return !transfer.contents && transfer.item.id != ObjectId{} && changes_root(transfer) &&
         transfer.name != "transfer.units";
}

std::int64_t add_counts(std::int64_t first, std::int64_t second) {
  return std::min(first, std::numeric_limits<std::int64_t>::max() - second) + second;
}

void to_json(nlohmann::json& json, const Party& party) {
  json = {{"id", std::to_string(to_number(party.id))}};
  if (!party.key.empty()) json["key"] = party.key;
}

void to_json(nlohmann::json& json, const ItemGoods& item) {
  json = {{"id", std::to_string(to_number(item.id))},
          {"name", item.name},
          {"type", item.type},
          {"quantity", item.unit_count},
          {"balance", item.balance}};
}

void to_json(nlohmann::json& json, const StashTotal& total) {
  json = {{"player", total.player},
          {"stored_count", total.stored_count},
          {"taken_count", total.taken_count},
          {"returned_count", total.returned_count}};
}

void to_json(nlohmann::json& json, const Entry& entry) {
  json = {{"id", get_entry_id(entry)},
          {"sequence", entry.sequence},
          {"shard", to_number(entry.shard)},
          {"log_index", to_number(entry.log_index)},
          {"time", format_time(entry.time_us)},
          {"time_us", entry.time_us},
          {"name", entry.name}};
  if (entry.is_provisional) json.erase("sequence");
  if (const auto& location = entry.location) {
    json["position"] = {{"instance", to_number(location->instance)},
                        {"x", location->x_m},
                        {"y", location->y_m},
                        {"z", location->z_m}};
  }
  for (const auto& [name, party] :
       {std::pair{"actor", &entry.actor}, std::pair{"item", &entry.item},
        std::pair{"source", &entry.source}, std::pair{"source_root", &entry.source_root},
        std::pair{"destination", &entry.destination},
        std::pair{"destination_root", &entry.destination_root}}) {
    if (party->id != ObjectId{}) json[name] = *party;
  }
  for (const auto& [name, text] :
       {std::pair{"arguments", &entry.arguments}, std::pair{"payload", &entry.payload},
        std::pair{"audience", &entry.audience}}) {
    if (!text->empty()) json[name] = nlohmann::json::parse(*text);
  }
  if (!entry.action.empty()) json["action"] = entry.action;
  if (!entry.item_name.empty()) json["item_name"] = entry.item_name;
  if (entry.message != MessageId{}) json["message"] = std::to_string(to_number(entry.message));
  if (entry.contents && !entry.contents->empty()) json["contents"] = *entry.contents;
  if (!entry.stash_totals.empty()) json["stash_totals"] = entry.stash_totals;
  if (entry.return_state != ReturnState::none) {
    json["return_state"] = entry.return_state == ReturnState::partial ? "partial" : "complete";
  }
  if (entry.is_transfer) {
    json["balance"] = entry.balance;
    json["quantity"] = entry.quantity;
  }
}

std::string format_json(const nlohmann::json& json) {
  return json.dump(-1, ' ', /*ensure_ascii=*/false, nlohmann::json::error_handler_t::replace);
}

}  // namespace nimbara::history
