// Decides what a return takes, and from whom. The functions throw ApiError or
// std::invalid_argument.
#pragma once

#include "console/endpoint.h"
#include "history/content_tracer.h"

namespace nimbara::console {

// What one staff command takes.
struct ReturnSource {
  proto::Object root;
  std::optional<proto::Object> item;    // Absent for cash.
  std::vector<proto::Object> contents;  // Of the item.
  std::int64_t count = 0;               // Units or cash.
  // What moves of the item and its contents; the rest stays with `root`. If absent, all moves.
  std::optional<history::BagGoods> returned_goods;
  std::optional<history::ReturnMark> repaid_transfer;  // See history::UnitSource.
};

// The counts are units or cash.
struct TransferTrace {
  history::Entry transfer;
  std::int64_t lost_count = 0;
  std::int64_t returned_count = 0;
  std::int64_t passed_count = 0;  // See history::Repayments.
  std::int64_t repaid_count = 0;
  std::vector<ReturnSource> sources;            // Together at most the rest of lost_count.
  std::vector<ReturnSource> sources_if_unpaid;  // As if repaid_count were 0.
  bool is_incomplete = false;                   // See history::Repayments. `sources` is then empty.
};

// Finds the goods that `owner` has lost in the history entry `sequence`.
[[nodiscard]] TransferTrace trace_transfer(const Backend& backend, std::uint64_t sequence,
                                           ObjectId owner);

// Sets the target and the Restore of operation.action, and a detail that names the goods and their
// holder. The caller must save the operation before the next call.
void plan_return(Backend& backend, const nlohmann::json& arguments, Operation& operation);

void to_json(nlohmann::json& json, const ReturnSource& source);
void to_json(nlohmann::json& json, const TransferTrace& trace);

}  // namespace nimbara::console
