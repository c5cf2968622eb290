#include "operations/import/row_order.h"

#include <fmt/format.h>

#include <boost/graph/compressed_sparse_row_graph.hpp>
#include <boost/graph/strong_components.hpp>

#include "operations/import/row_source.h"

namespace nimbara::data_import {
namespace {

constexpr std::size_t max_cycle_object_count = 16'384;

// Returns a number for each row. It is equal within a cycle, and otherwise above those of the new
// rows that the row needs.
std::vector<std::size_t> number_components(const RowSet& set, const ImportPlan& plan) {
  HashMap<std::string_view, std::optional<std::size_t>> named_rows;
  for (const Reference& reference : set.references) named_rows[reference.row_key];
  for (const std::size_t index : plan.new_row_indexes) {
    const auto entry = named_rows.find(set.rows[index].row_key);
    if (entry != named_rows.end()) entry->second = index;
  }
  std::vector<std::pair<std::size_t, std::size_t>> edges;
  for (const std::size_t index : plan.new_row_indexes) {
    for (const std::uint32_t reference : set.rows[index].reference_indexes) {
      if (const auto target = named_rows[set.references[reference].row_key])
        edges.emplace_back(index, *target);
    }
    // An account's characters must have consecutive numbers at all times.
    const auto character = plan.characters.find(index);
    if (character != plan.characters.end() && character->second.previous_row_index)
      edges.emplace_back(index, *character->second.previous_row_index);
  }
  const boost::compressed_sparse_row_graph<> graph(boost::edges_are_sorted, edges.begin(),
                                                   edges.end(), set.rows.size());
  std::vector<std::size_t> components(set.rows.size());
  boost::strong_components(graph, boost::make_iterator_property_map(
                                      components.begin(), get(boost::vertex_index, graph)));
  return components;
}

}  // namespace

std::vector<OrderedRow> order_rows(const RowSet& set, const ImportPlan& plan) {
  std::vector<OrderedRow> rows;
  rows.reserve(plan.new_row_indexes.size());
  for (const std::size_t index : plan.new_row_indexes) rows.push_back({index});
  if (set.references.empty()) return rows;
  const std::vector<std::size_t> components = number_components(set, plan);
  const auto get_component = [&](const OrderedRow& row) { return components[row.row_index]; };
  std::ranges::stable_sort(rows, {}, get_component);
  std::size_t object_count = 0;
  std::size_t byte_count = 0;
  for (std::size_t index = 0; index < rows.size(); ++index) {
    const Row& row = set.rows[rows[index].row_index];
    const bool is_in_cycle =
        index > 0 && get_component(rows[index]) == get_component(rows[index - 1]);
    object_count = (is_in_cycle ? object_count : 0) + row.object_count;
    byte_count = (is_in_cycle ? byte_count : 0) + row.objects.size();
    const bool fits_record =
        object_count <= max_cycle_object_count && byte_count <= max_row_byte_count;
    rows[index].joins_previous_row = is_in_cycle && fits_record;
    if (!is_in_cycle || fits_record || !set.runs_on_create) continue;
    throw InvalidImport({set.make_error(
        row.origin,
        fmt::format("this row's object fields are in a cycle of more than {} objects or {} bytes, "
                    "so --run-on-create would run before all of them exist",
                    max_cycle_object_count, max_row_byte_count))});
  }
  return rows;
}

}  // namespace nimbara::data_import
