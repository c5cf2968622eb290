// Interleaves random transfers, previews, confirmations, deliveries and crashes of the history. A
// return moves exactly the goods that its preview described, from that holder, or nothing; and the
// returns of a transfer stay within what it moved.
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>
#include <regex>

#include "core/planted_bugs.h"
#include "game/actions/staff.h"
#include "operations/console/api_error.h"
#include "operations/console/return_planner.h"
#include "tests/system/console/recorded_city.h"

namespace nimbara::console {
namespace {

using history::Entry;
using nlohmann::json;
using testing::HasSubstr;

constexpr int step_count = 1'500;

// Reads the text that staff see, like "1 x bag (with 5 cash) (without 2 x gold) from ada".
GoodsCounts parse_description(std::string text) {
  static const std::regex goods_pattern(R"((\d+) (?:x )?(\w+))");
  text.resize(std::min(text.find("(without"), text.find(" from ")));
  GoodsCounts counts;
  for (std::sregex_iterator match(text.begin(), text.end(), goods_pattern), end; match != end;
       ++match) {
    counts[(*match)[2]] += std::stoll((*match)[1]);
  }
  return counts;
}

GoodsCounts add_counts(GoodsCounts counts, const GoodsCounts& added, int sign) {
  for (const auto& [name, count] : added) counts[name] += sign * count;
  std::erase_if(counts, [](const auto& count) { return count.second == 0; });
  return counts;
}

// Whether a return of an item names its transfer.
enum class ReturnMode : std::uint8_t { by_transfer, by_item };

class ReturnRun {
 public:
  // `outcome_counts` gets the number of each outcome of a request and of a command.
  ReturnRun(std::uint64_t seed, std::map<std::string, int>& outcome_counts, ReturnMode mode)
      : city_(seed), outcome_counts_(outcome_counts), mode_(mode) {}

  // Returns the first violation, or "".
  std::string run_steps() {
    for (int step = 0; step < step_count && violation_.empty(); ++step) {
      const std::int64_t choice = city_.draw_integer(200);
      if (choice == 0) {
        city_.restart_history();
      } else if (choice < 35) {
        open_preview(draw_transfer());
      } else if (choice < 75) {
        submit_request();
      } else if (choice < 110) {
        deliver_message();
      } else {
        city_.change_random_goods();
      }
    }
    return violation_;
  }

 private:
  struct Choice {
    ReturnRequest request;
    ObjectId holder{};  // A root.
    ObjectId from{};    // That root, or its item with the cash.
    ObjectId item{};
    GoodsCounts goods;
  };

  void check_property(bool holds, const std::string& violation) {
    if (!holds && violation_.empty()) violation_ = violation;
  }

  std::optional<Entry> draw_transfer() {
    for (const Entry& entry : city_.read_transfers(last_sequence_)) {
      last_sequence_ = entry.sequence;
      if (!history::changes_root(entry) || history::find_return_mark(entry)) continue;
      GoodsCounts& goods = remaining_goods_[entry.sequence] = {{"cash", entry.balance}};
      if (entry.item.id != ObjectId{}) goods[entry.item_type] = entry.quantity;
      transfers_.push_back(entry);
      for (const auto& item : entry.contents.value_or(std::vector<history::ItemGoods>())) {
        goods = add_counts(goods, {{item.type, item.unit_count}, {"cash", item.balance}}, 1);
        transfers_.insert(transfers_.end(), 3, entry);  // A bag needs several returns.
      }
    }
    if (transfers_.empty()) return std::nullopt;
    return transfers_.rbegin()[city_.draw_integer(std::min<std::size_t>(transfers_.size(), 12))];
  }

  void open_preview(const std::optional<Entry>& transfer) {
    if (!transfer) return;
    const ObjectId recipient = transfer->source_root.key.empty()
                                   ? city_.draw_element(city_.get_players())
                                   : transfer->source_root.id;
    if (recipient == transfer->destination_root.id) return;
    Choice choice{{.recipient = recipient, .transfer = transfer->sequence}};
    if (city_.draw_integer(5) == 0) {
      // Without a preview, the request means all goods of the transfer, from its receiver.
      choice.holder = transfer->destination_root.id;
      choice.goods = add_counts({}, remaining_goods_.at(transfer->sequence), 1);
      return choices_.push_back(choice);
    }
    const json preview = preview_return(city_.make_inputs(), choice.request);
    if (preview["sources"].empty()) return;
    json source = preview["sources"][city_.draw_integer(preview["sources"].size())];
    if (mode_ == ReturnMode::by_item && source.contains("item")) {
      choice.request.transfer.reset();
      choice.request.item =
          city_.find_object(ObjectId{std::stoull(source["item"].value("id", ""))});
      source = json(preview_return(city_.make_inputs(), choice.request))["sources"][0];
    }
    choice.request.as_of_sequence = preview["as_of_sequence"].get<std::uint64_t>();
    choice.from = ObjectId{std::stoull(source["from"].value("id", ""))};
    choice.holder = ObjectId{std::stoull(source.value("root", source["from"]).value("id", ""))};
    choice.goods = parse_description(source["description"]);
    if (choice.goods.contains("more")) return;  // The description is abbreviated.
    const bool is_item = source.contains("item");
    const std::int64_t max_count = source[is_item ? "quantity" : "amount"];
    const std::int64_t count = std::min(max_count, 1 + city_.draw_integer(9));
    (is_item ? choice.request.quantity : choice.request.amount) = count;
    choice.request.has_contents = city_.draw_integer(6) != 0 || !choice.request.transfer;
    if (is_item) choice.item = ObjectId{std::stoull(source["item"].value("id", ""))};
    if (count < max_count || !choice.request.has_contents) {
      choice.goods = {{is_item ? source["item"].value("type", "") : "cash", count}};
    }
    choices_.push_back(choice);
    // A second moderator confirms the same preview.
    if (city_.draw_integer(8) == 0) choices_.push_back(choice);
  }

  void submit_request() {
    if (choices_.empty()) return;
    std::swap(choices_[city_.draw_integer(choices_.size())], choices_.back());
    Choice choice = std::move(choices_.back());
    choices_.pop_back();
    if (choice.request.as_of_sequence) {
      choice.request.from = city_.find_object(choice.from);
      if (!choice.request.from) return;
      if (choice.item != ObjectId{}) choice.request.item = city_.find_object(choice.item);
      if (choice.item != ObjectId{} && !choice.request.item) return;
    }
    Operation operation{.id = std::ssize(submitted_choices_)};
    try {
      plan_return(city_.make_inputs(), choice.request, pending_operations_, operation);
    } catch (const ReturnConflict& conflict) {
      ++outcome_counts_[conflict.get_cause() == ReturnConflict::Cause::outdated ? "outdated"
                                                                                : "unconfirmed"];
      return;
    } catch (const ApiError& error) {
      ++outcome_counts_["pending"];
      return check_property(error.get_status() == ErrorStatus::unavailable, error.what());
    } catch (const std::invalid_argument& error) {
      return check_property(
          std::string_view(error.what()).ends_with("returned already"),
          std::string("a previewed choice is refused as invalid: ") + error.what());
    }
    ++outcome_counts_[choice.request.as_of_sequence ? "confirmed" : "untouched"];
    proto::StaffCommand& command = *operation.action.mutable_staff();
    command.set_staff_name("sam");
    command.set_reason("theft");
    const proto::ResultCode code =
        city_.run_rule(RecordedCity::shop, [&](game::Transaction& transaction) {
          transaction.get_record().set_action_sequence(operation.id);
          game::issue_command(transaction, command, ObjectId{operation.action.target()}, {});
        });
    check_property(code == proto::RESULT_OK, "the command is refused: " + get_result_name(code));
    submitted_choices_.push_back(choice);
    pending_operations_.push_back(operation);
  }

  std::map<ObjectId, GoodsCounts> count_goods_by_root() const {
    std::map<ObjectId, GoodsCounts> counts;
    for (const Object& object : city_.get_store().get_elements()) {
      if (object.id != ObjectId{} && object.is_root())
        counts[object.id] = city_.count_held_goods(object.id);
    }
    return counts;
  }

  void deliver_message() {
    std::vector<MessageId> ids;
    for (const auto& [id, message] : city_.get_store().get_messages()) ids.push_back(id);
    if (ids.empty()) return;
    std::ranges::sort(ids);
    const MessageId id = city_.draw_element(ids);
    proto::MessagePayload payload;
    ASSERT_TRUE(payload.ParseFromString(city_.get_store().get_messages().at(id)->payload()));
    std::map<ObjectId, GoodsCounts> expected = count_goods_by_root();
    const bool is_refused = city_.deliver_message(id) != proto::RESULT_OK;
    if (!payload.has_staff()) return;
    const auto operation_id = static_cast<std::int64_t>(payload.staff().action_sequence());
    const Choice& choice = submitted_choices_.at(operation_id);
    const bool is_delivery = payload.staff().is_delivery();
    if (!is_refused) {
      GoodsCounts& goods = expected[is_delivery ? choice.request.recipient : choice.holder];
      goods = add_counts(goods, choice.goods, is_delivery ? 1 : -1);
    }
    check_property(count_goods_by_root() == expected,
                   "a return has moved other goods than " + testing::PrintToString(choice.goods));
    if (!is_refused && !is_delivery) return;
    std::erase_if(pending_operations_,
                  [&](const Operation& operation) { return operation.id == operation_id; });
    if (is_refused) {
      ++outcome_counts_["refused"];
      return;
    }
    ++outcome_counts_[choice.goods.size() > 1 ? "delivered with contents" : "delivered"];
    if (!choice.request.transfer) return;
    GoodsCounts& remaining = remaining_goods_.at(*choice.request.transfer);
    remaining = add_counts(remaining, choice.goods, -1);
    for (const auto& [name, count] : remaining) {
      check_property(count >= 0, "the returns exceed the transfer's " + name);
    }
    // The moderator continues with the rest of the transfer.
    open_preview(*std::ranges::find(transfers_, *choice.request.transfer, &Entry::sequence));
  }

  RecordedCity city_;
  std::map<std::string, int>& outcome_counts_;
  ReturnMode mode_;
  std::uint64_t last_sequence_ = 0;
  std::vector<Entry> transfers_;
  std::map<std::uint64_t, GoodsCounts> remaining_goods_;  // By the transfer's sequence.
  std::vector<Choice> choices_;                           // Not submitted yet.
  std::vector<Choice> submitted_choices_;                 // By operation id.
  std::vector<Operation> pending_operations_;
  std::string violation_;
};

std::string find_violation(std::uint64_t seed_count, std::map<std::string, int>& outcome_counts,
                           ReturnMode mode = ReturnMode::by_transfer) {
  for (std::uint64_t seed = 1; seed <= seed_count; ++seed) {
    const std::string violation = ReturnRun(seed, outcome_counts, mode).run_steps();
    if (!violation.empty()) return fmt::format("seed {}: {}", seed, violation);
  }
  return "";
}

TEST(ReturnPropertyTest, MovesTheConfirmedGoodsOrNothingWithinTheLoss) {
  std::map<std::string, int> outcome_counts;
  ASSERT_EQ(find_violation(/*seed_count=*/5, outcome_counts), "");
  RecordProperty("outcome_counts", testing::PrintToString(outcome_counts));
  for (const char* outcome : {"confirmed", "untouched", "outdated", "unconfirmed", "pending",
                              "refused", "delivered", "delivered with contents"}) {
    EXPECT_GE(outcome_counts[outcome], 5) << outcome;
  }
}

TEST(ReturnPropertyTest, ReturnByItemMovesTheConfirmedGoodsOrNothing) {
  std::map<std::string, int> outcome_counts;
  ASSERT_EQ(find_violation(/*seed_count=*/10, outcome_counts, ReturnMode::by_item), "");
  for (const char* outcome : {"outdated", "refused", "delivered with contents"}) {
    EXPECT_GE(outcome_counts[outcome], 5) << outcome;
  }
}

TEST(ReturnPropertyTest, FindsThePlantedBugs) {
  if (!can_plant_bugs) GTEST_SKIP() << "the build has no planted bugs";
  for (const auto& [bug, violation] : {std::pair{"return_moves_incomplete_bag", "other goods"},
                                       std::pair{"return_ignores_changed_bag", "other goods"},
                                       std::pair{"return_repeats_contents", "exceed"}}) {
    std::map<std::string, int> outcome_counts;
    plant_bug(bug);
    // At least a third of the seeds find each bug.
    const std::string found = find_violation(/*seed_count=*/25, outcome_counts);
    RecordProperty(bug, found);
    EXPECT_THAT(found, HasSubstr(violation)) << bug;
  }
  plant_bug("");
}

}  // namespace
}  // namespace nimbara::console
