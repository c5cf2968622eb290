#include "gateway/view/row_writer.h"

namespace nimbara::gateway {
namespace {

// A group's column headers take about as many bytes as six rows.
constexpr int min_shared_row_count = 16;

}  // namespace

void RowWriter::add_rows(std::uint32_t block_number, ElementMask elements, const SentStates& sent,
                         const BlockColumn<RowFields>& states, bool is_whole_block,
                         std::string& rows) {
  const ElementMask shared = elements & ~sent.get_overridden();
  if (is_whole_block && std::popcount(shared) >= min_shared_row_count) {
    append_row_selector(block_number, shared, /*is_last=*/true, rows);
    const BlockColumn<RowFields>& before = *sent.get_snapshot();
    rows += shared_columns_.get_bytes({&before, shared}, [&](std::string& bytes) {
      prefetch_range(before);
      prefetch_range(states);
      shared_changes_.clear();
      visit_elements(shared, [&](std::uint32_t element) {
        shared_changes_.emplace_back() = subtract_fields(states[element], before[element]);
      });
      append_row_columns(shared_changes_, bytes);
    });
    elements &= ~shared;
  }
  if (elements == 0) return;
  selectors_.push_back({block_number, elements});
  sent.visit_states(elements, [&](std::uint32_t element, const RowFields& state) {
    changes_.emplace_back() = subtract_fields(states[element], state);
  });
}

void RowWriter::finish_frame(std::string& rows) {
  if (selectors_.empty()) return;
  for (const Selector& selector : selectors_) {
    append_row_selector(selector.block_number, selector.elements, &selector == &selectors_.back(),
                        rows);
  }
  append_row_columns(changes_, rows);
  selectors_.clear();
  changes_.clear();
}

}  // namespace nimbara::gateway
