#include "operations/console/return_source.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <utility>

#include "game/items/goods.h"
#include "game/items/returned_goods.h"
#include "operations/console/city_reader.h"

namespace nimbara::console {
namespace {

// It leaves room in an action and in a message payload for the rest of the command.
constexpr std::size_t max_content_list_byte_count = 15'000;
constexpr std::size_t max_listed_count = 10;

using Contents = proto::StaffCommand::Restore::Contents;

std::int64_t count_units(const proto::Object& item) {
  return std::max<std::int64_t>(item.data().quantity(), 1);
}

std::string describe_item(const ReturnSource& source) {
  std::string text = fmt::format("{} x {}", source.count, get_object_name(*source.item));
  if (source.count < count_units(*source.item)) return text;  // A split leaves the contents.
  const std::vector<std::string> moved_goods = describe_contents(source, /*are_moved=*/true);
  const std::vector<std::string> kept_goods = describe_contents(source, /*are_moved=*/false);
  if (!moved_goods.empty()) text += fmt::format(" (with {})", join_goods(moved_goods));
  if (kept_goods.empty()) return text;
  return fmt::format("{} (without {})", text,
                     source.has_inferred_contents ? "later additions" : join_goods(kept_goods));
}

Contents list_goods(const ReturnSource::MovedGoods& moved_goods) {
  Contents contents;
  for (std::uint64_t previous_id = 0; const auto& [id, goods] : moved_goods) {
    contents.add_id_deltas(to_number(id) - std::exchange(previous_id, to_number(id)));
    contents.add_quantities(goods.unit_count);
    contents.add_balances(goods.balance);
  }
  return contents;
}

bool moves_all_goods(const ReturnSource& source) {
  const auto is_moved = [&](const proto::Object& item) {
    const auto goods = source.moved_goods->find(ObjectId{item.id()});
    return goods != source.moved_goods->end() && goods->second == get_item_goods(item);
  };
  return is_moved(*source.item) && std::ranges::all_of(source.contents, is_moved);
}

}  // namespace

history::ItemGoods get_item_goods(const proto::Object& item) {
  return history::make_item_goods(ObjectId{item.id()}, item.data());
}

std::string get_object_name(const proto::Object& object) {
  const nlohmann::json summary = summarize_object(object);
  if (summary.contains("character")) {
    return fmt::format("{} (character {})", summary["account"].get<std::string>(),
                       summary["character"].get<int>());
  }
  for (const char* field : {"account", "name", "key", "type"}) {
    if (summary.contains(field)) return summary[field];
  }
  return fmt::format("{} {}", get_kind_name(object.data().kind()), object.id());
}

ReturnSource make_item_source(const history::ObjectState& item) {
  if (item.holders.empty()) {
    throw std::invalid_argument(fmt::format("object {} is not held by anything", item.object.id()));
  }
  return {item.holders.back(), item.object, item.contents, count_units(item.object)};
}

ReturnSource make_cash_source(const history::ObjectState& holder) {
  const std::int64_t balance = holder.object.data().balance();
  if (holder.holders.empty()) return {.root = holder.object, .count = balance};
  return {.root = holder.holders.back(), .count = balance, .cash_holder = holder.object};
}

void select_present_goods(ReturnSource& source) {
  if (!source.item) return;
  ReturnSource::MovedGoods& moved_goods = source.moved_goods.emplace();
  history::ItemGoods goods = get_item_goods(*source.item);
  if (source.count < goods.unit_count) {  // A split leaves the contents.
    goods.balance = 0;
  } else {
    for (const proto::Object& item : source.contents) {
      moved_goods[ObjectId{item.id()}] = get_item_goods(item);
    }
  }
  goods.unit_count = source.count;
  moved_goods[goods.id] = goods;
}

std::string digest_source(const ReturnSource& source) {
  ReturnSource::MovedGoods goods{{ObjectId{source.item->id()}, get_item_goods(*source.item)}};
  for (const proto::Object& item : source.contents)
    goods[ObjectId{item.id()}] = get_item_goods(item);
  return fmt::format("{:016x}",
                     game::digest_bytes(fmt::format("{} {}", source.root.id(),
                                                    list_goods(goods).SerializeAsString())));
}

std::vector<std::string> describe_contents(const ReturnSource& source, bool are_moved) {
  std::vector<std::pair<std::string, std::int64_t>> counts;  // By unit, such as "x Ring".
  const auto add_count = [&](const std::string& unit, std::int64_t count,
                             std::int64_t moved_count) {
    count = are_moved ? moved_count : count - moved_count;
    if (count > 0) counts.emplace_back(unit, count);
  };
  const auto get_moved_goods = [&](const proto::Object& item) -> history::ItemGoods {
    if (!source.moved_goods) return get_item_goods(item);
    const auto goods = source.moved_goods->find(ObjectId{item.id()});
    return goods == source.moved_goods->end() ? history::ItemGoods() : goods->second;
  };
  add_count("cash", source.item->data().balance(), get_moved_goods(*source.item).balance);
  for (const proto::Object& item : source.contents) {
    const history::ItemGoods goods = get_moved_goods(item);
    add_count("x " + get_object_name(item), count_units(item), goods.unit_count);
    add_count("cash", item.data().balance(), goods.balance);
  }
  // Many equal stacks would otherwise hide the other goods.
  if (counts.size() > max_listed_count) {
    std::map<std::string, std::int64_t> sums;
    for (const auto& [unit, count] : counts) sums[unit] = history::add_counts(sums[unit], count);
    counts.assign(sums.begin(), sums.end());
  }
  std::vector<std::string> goods;
  goods.reserve(counts.size());
  for (const auto& [unit, count] : counts) goods.push_back(fmt::format("{} {}", count, unit));
  return goods;
}

std::string describe_source(const ReturnSource& source) {
  return fmt::format("{}{} from {}",
                     source.item ? describe_item(source) : fmt::format("{} cash", source.count),
                     source.cash_holder ? " in " + get_object_name(*source.cash_holder) : "",
                     get_object_name(source.root));
}

std::string describe_goods(const std::optional<history::ItemGoods>& item, std::int64_t count) {
  return item ? fmt::format("{} x {}", count, item->name.empty() ? "item" : item->name)
              : fmt::format("{} cash", count);
}

std::string join_goods(std::vector<std::string> goods) {
  if (const std::size_t count = goods.size(); count > max_listed_count) {
    goods.resize(max_listed_count);
    goods.push_back(fmt::format("{} more", count - max_listed_count));
  }
  return fmt::to_string(fmt::join(goods, ", "));
}

void set_restored_goods(const ReturnSource& source, proto::StaffCommand::Restore& restore) {
  if (source.cash_holder) {
    restore.mutable_contents()->add_id_deltas(source.cash_holder->id());
    restore.mutable_contents()->add_quantities(count_units(*source.cash_holder));
    restore.mutable_contents()->add_balances(source.count);
  }
  if (!source.item) return restore.set_amount(source.count);
  restore.set_item(source.item->id());
  restore.set_quantity(source.count);
  if (!source.moved_goods) return;
  const Contents& contents = *restore.mutable_contents() = list_goods(*source.moved_goods);
  if (contents.ByteSizeLong() <= max_content_list_byte_count) return;
  if (!moves_all_goods(source)) {
    throw std::invalid_argument(fmt::format(
        "the list of the {} contents of item id:{} exceeds {} bytes; return it by `item` without "
        "`transfer`",
        contents.id_deltas_size() - 1, restore.item(), max_content_list_byte_count));
  }
  restore.set_contents_digest(game::digest_returned_goods(contents));
  restore.clear_contents();
}

}  // namespace nimbara::console
