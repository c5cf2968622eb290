#include "gateway/view/client_view.h"

#include "protocol/codec/varint.h"

namespace nimbara::gateway {
namespace {

// A client that gets no frames accumulates handle changes. Beyond this count, an object that
// changes its block leaves the view instead, and enters it again later.
constexpr std::size_t max_relocation_count = 65'536;

// `records` has a size and a record for each of `elements`.
void append_records(ViewHandle first_handle, ElementMask elements, std::string_view records,
                    std::string& bytes) {
  constexpr std::size_t max_handle_byte_count = 3;
  const std::size_t start = bytes.size();
  bytes.resize(start + records.size() + std::popcount(elements) * max_handle_byte_count);
  char* end = bytes.data() + start;
  VarintReader reader(records);
  visit_elements(elements, [&](std::uint32_t element) {
    const std::string_view record = reader.read_bytes(reader.read_varint());
    end = write_varint(record.size(), write_varint(first_handle + element, end));
    end += record.copy(end, record.size());
  });
  bytes.resize(end - bytes.data());
}

}  // namespace

std::size_t ClientView::count_objects() const {
  std::size_t object_count = 0;
  for (const ViewedBlock& viewed : blocks_) object_count += std::popcount(viewed.in_view);
  return object_count;
}

void ClientView::replace_cells(std::vector<Topic> cells) {
  for (const Topic& cell : cells) {
    if (!std::ranges::binary_search(cells_, cell)) {
      add_blocks(&world_.get_blocks().add_viewer(cell), nullptr);
    }
  }
  bool has_dropped_cell = false;
  for (const Topic& cell : cells_) {
    if (std::ranges::binary_search(cells, cell)) continue;
    world_.get_blocks().remove_viewer(cell);
    has_dropped_cell = true;
  }
  cells_ = std::move(cells);
  if (!has_dropped_cell || cells_.empty()) return;
  for (const ViewedBlock& viewed : blocks_) {
    if (viewed.block != nullptr && !std::ranges::binary_search(cells_, viewed.block->cell)) {
      dropped_block_numbers_.push_back(get_block_number(viewed));
    }
  }
}

void ClientView::read_changes(ViewWorkspace& workspace) {
  prefetch_range(blocks_);
  workspace.enter_round(world_.get_round_number());
  workspace.block_numbers.resize(std::as_const(world_).get_blocks().get_id_limit());
  workspace.pending_block_numbers.clear();
  // By index, because add_blocks may reallocate.
  for (std::uint32_t number = 0; number < blocks_.size(); ++number) {
    ViewedBlock& viewed = blocks_[number];
    if (viewed.block == nullptr) continue;
    const ObjectBlock& block = *viewed.block;
    workspace.block_numbers[block.id] = number;
    viewed.changed |= block.changed & viewed.in_view;
    if (((block.departed | block.needs_details | block.needs_record) & viewed.in_view) != 0) {
      workspace.pending_block_numbers.push_back(number);
      __builtin_prefetch(&sent_blocks_[number], 1);
    }
    if (block.has_new_next && std::ranges::binary_search(cells_, block.cell) &&
        std::ranges::count(blocks_, block.next, &ViewedBlock::block) == 0) {
      add_blocks(block.next, &workspace);
    }
  }
  for (const std::uint32_t number : workspace.pending_block_numbers) {
    ViewedBlock& viewed = blocks_[number];
    SentBlock& sent = sent_blocks_[number];
    // The elements that have arrived meanwhile were unused, so the block's masks lack them.
    sent.needs_details |= viewed.block->needs_details & viewed.in_view;
    sent.needs_record |= viewed.block->needs_record & viewed.in_view;
    follow_departures(viewed, workspace);
  }
  release_dropped_blocks();
}

ViewedBlock* ClientView::find_block(const ObjectBlock* block, const ViewWorkspace& workspace) {
  if (block == nullptr) return nullptr;
  const std::uint32_t number = workspace.block_numbers[block->id];
  return number < blocks_.size() && blocks_[number].block == block ? &blocks_[number] : nullptr;
}

void ClientView::remove_objects(ViewedBlock& viewed, ElementMask elements) {
  if (elements == 0) return;
  visit_elements(elements, [&](std::uint32_t element) {
    handle_changes_.push_back({get_handle(viewed, element)});
  });
  viewed.in_view &= ~elements;
  clear_changes(viewed, elements);
  if (viewed.in_view == 0) sent_blocks_[get_block_number(viewed)] = {};
}

void ClientView::write_frame(ViewWorkspace& workspace, proto::Frame& frame) {
  for (const auto [source, destination] : handle_changes_) {
    frame.add_vacated_handles(source);
    frame.add_destination_handles(destination);
  }
  handle_changes_.clear();
  std::vector<std::uint32_t>& numbers = workspace.pending_block_numbers;
  numbers.clear();
  for (ViewedBlock& viewed : blocks_) {
    viewed.selected = viewed.get_outgoing();
    if (viewed.selected == 0) continue;
    __builtin_prefetch(&sent_blocks_[numbers.emplace_back(get_block_number(viewed))], 1);
  }
  for (const std::uint32_t number : numbers) sent_blocks_[number].states.prefetch_overrides();
  for (const std::uint32_t number : numbers) write_block(blocks_[number], workspace, frame);
  workspace.rows.finish_frame(*frame.mutable_rows());
}

void ClientView::clear_changes(ViewedBlock& viewed, ElementMask elements) {
  SentBlock& sent = sent_blocks_[get_block_number(viewed)];
  viewed.changed &= ~elements;
  sent.needs_details &= ~elements;
  sent.needs_record &= ~elements;
}

// Adds `first` and the blocks after it in its cell.
void ClientView::add_blocks(const ObjectBlock* first, ViewWorkspace* workspace) {
  for (const ObjectBlock* block = first; block != nullptr; block = block->next) {
    if (unused_block_numbers_.empty()) {
      if (blocks_.size() == max_view_block_count) return;
      unused_block_numbers_.push_back(static_cast<std::uint32_t>(blocks_.size()));
      blocks_.emplace_back();
      sent_blocks_.emplace_back();
    }
    const std::uint32_t number = unused_block_numbers_.back();
    unused_block_numbers_.pop_back();
    blocks_[number] = {.block = block};
    if (workspace != nullptr) workspace->block_numbers[block->id] = number;
  }
}

void ClientView::follow_departures(ViewedBlock& source, const ViewWorkspace& workspace) {
  for (const ObjectBlock::Departure& departure : source.block->departures) {
    const ElementMask source_mask = to_mask(departure.element);
    if ((source.in_view & source_mask) == 0) continue;
    ViewedBlock* destination = find_block(departure.destination.block, workspace);
    const bool is_relocation =
        destination != nullptr && handle_changes_.size() < max_relocation_count;
    if (is_relocation) {
      const std::uint32_t element = departure.destination.element;
      const auto copy_bit = [&](ElementMask from, ElementMask& to) {
        to |= (from >> departure.element & 1U) << element;
      };
      const SentBlock& sent_source = sent_blocks_[get_block_number(source)];
      SentBlock& sent = sent_blocks_[get_block_number(*destination)];
      sent.states.override_state(element,
                                 RowFields(sent_source.states.get_state(departure.element)));
      copy_bit(source.in_view, destination->in_view);
      copy_bit(source.changed, destination->changed);
      copy_bit(sent_source.needs_details, sent.needs_details);
      copy_bit(sent_source.needs_record, sent.needs_record);
    }
    remove_objects(source, source_mask);
    if (is_relocation) {
      handle_changes_.back().destination =
          static_cast<std::int32_t>(get_handle(*destination, departure.destination.element));
    }
  }
}

void ClientView::release_dropped_blocks() {
  for (const std::uint32_t number : dropped_block_numbers_) {
    remove_objects(blocks_[number], blocks_[number].in_view);
    unused_block_numbers_.push_back(number);
    blocks_[number] = {};
  }
  dropped_block_numbers_.clear();
}

void ClientView::write_records(const ViewedBlock& viewed, ElementMask records, ElementMask details,
                               RecordCache& cache, std::string& bytes) const {
  const ObjectStore& store = world_.get_store();
  const ObjectBlock& block = *viewed.block;
  if (records == block.occupied) {
    append_records(get_handle(viewed, 0), records, cache.get_block_records(world_, block), bytes);
    return;
  }
  visit_elements(records | details, [&](std::uint32_t element) {
    const Object& object = store.get_elements()[block.indexes[element]];
    append_records(get_handle(viewed, 0), to_mask(element),
                   (records & to_mask(element)) != 0 ? cache.get_record(world_, object)
                                                     : cache.get_details(world_, object),
                   bytes);
  });
}

void ClientView::write_block(ViewedBlock& viewed, ViewWorkspace& workspace, proto::Frame& frame) {
  const ObjectStore& store = world_.get_store();
  const ElementMask outgoing = std::exchange(viewed.selected, 0);
  auto& [sent, needs_details, needs_record] = sent_blocks_[get_block_number(viewed)];
  const ElementMask records = outgoing & (needs_record | ~viewed.in_view);
  if (const ElementMask details = outgoing & needs_details & ~records; (records | details) != 0) {
    write_records(viewed, records, details, workspace.records, *frame.mutable_records());
  }
  viewed.in_view |= outgoing;
  clear_changes(viewed, outgoing);
  const bool is_whole_block = viewed.changed == 0;
  const BlockSnapshot& snapshot = viewed.block->get_contents(store).snapshot;
  workspace.rows.add_rows(get_block_number(viewed), outgoing & ~records, sent, *snapshot,
                          is_whole_block, *frame.mutable_rows());
  if (is_whole_block) {
    sent.replace_states(snapshot);
  } else {
    sent.override_states(outgoing, *snapshot);
  }
}

}  // namespace nimbara::gateway
