#include "history/entry.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "history/time_text.h"

namespace nimbara::history {

std::string get_entry_id(const Entry& entry) {
  return fmt::format("{:016x}-{}-{}{}", entry.log_id, to_number(entry.log_index),
                     entry.ordinal < 0 ? 'o' : 'e', std::abs(entry.ordinal));
}

std::string format_return_mark(const ReturnMark& mark,
                               const std::optional<ReturnMark>& repaid_transfer) {
  nlohmann::json payload{{"returned_transfer", {{"id", mark.id}, {"sequence", mark.sequence}}},
                         {"recipient", std::to_string(to_number(mark.recipient))}};
  if (repaid_transfer) {
    payload["repaid_transfer"] = {{"id", repaid_transfer->id},
                                  {"sequence", repaid_transfer->sequence},
                                  {"owner", std::to_string(to_number(repaid_transfer->recipient))}};
  }
  return format_json(payload);
}

std::optional<ReturnMark> find_repaid_transfer(const Entry& entry) {
  if (!entry.is_transfer || entry.payload.empty()) return std::nullopt;
  const nlohmann::json transfer = nlohmann::json::parse(entry.payload)["repaid_transfer"];
  if (transfer.is_null()) return std::nullopt;
  return ReturnMark{transfer.at("id"), transfer.at("sequence"),
                    ObjectId{std::stoull(transfer.at("owner").get<std::string>())}};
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

void to_json(nlohmann::json& json, const Party& party) {
  json = {{"id", std::to_string(to_number(party.id))}};
  if (!party.key.empty()) json["key"] = party.key;
}

void to_json(nlohmann::json& json, const Deposit& deposit) {
  json = deposit.depositor;
  json["quantity"] = deposit.quantity;
}

void to_json(nlohmann::json& json, const Entry& entry) {
  json = {{"id", get_entry_id(entry)},
          {"sequence", entry.sequence},
          {"shard", to_number(entry.shard)},
          {"log_index", to_number(entry.log_index)},
          {"time", format_time(entry.time_us)},
          {"time_us", entry.time_us},
          {"name", entry.name}};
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
  if (!entry.depositors.empty()) json["depositors"] = entry.depositors;
  if (entry.is_transfer) {
    json["balance"] = entry.balance;
    json["quantity"] = entry.quantity;
  }
}

std::string format_json(const nlohmann::json& json) {
  return json.dump(-1, ' ', /*ensure_ascii=*/false, nlohmann::json::error_handler_t::replace);
}

}  // namespace nimbara::history
