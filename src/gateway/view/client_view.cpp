#include "gateway/view/client_view.h"

#include "protocol/varint.h"

namespace nimbara::gateway {
namespace {

// A client that gets no frames accumulates handle changes. Beyond this count, an object that
// changes its block leaves the view instead, and enters it again later.
constexpr std::size_t max_relocation_count = 65'536;

void clear_elements(ViewedBlock& viewed, ElementMask elements) {
  viewed.changed &= ~elements;
  viewed.needs_details &= ~elements;
  viewed.needs_record &= ~elements;
}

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
  for (const Topic& cell : cells_) {
    if (std::ranges::binary_search(cells, cell)) continue;
    world_.get_blocks().remove_viewer(cell);
    has_dropped_blocks_ = true;
  }
  cells_ = std::move(cells);
  if (!has_dropped_blocks_ || cells_.empty()) return;
  for (ViewedBlock& viewed : blocks_) {
    viewed.is_dropped =
        viewed.block != nullptr && !std::ranges::binary_search(cells_, viewed.block->cell);
  }
}

void ClientView::read_changes(ViewWorkspace& workspace) {
  prefetch_range(blocks_);
  workspace.enter_round(world_.get_round_number());
  workspace.block_numbers.resize(std::as_const(world_).get_blocks().get_id_limit());
  workspace.departure_block_numbers.clear();
  // By index, because add_blocks may reallocate.
  for (std::uint32_t number = 0; number < blocks_.size(); ++number) {
    ViewedBlock& viewed = blocks_[number];
    if (viewed.block == nullptr) continue;
    const ObjectBlock& block = *viewed.block;
    workspace.block_numbers[block.id] = number;
    if (block.is_modified && viewed.in_view != 0) {
      viewed.changed |= block.changed & viewed.in_view;
      viewed.needs_details |= block.needs_details & viewed.in_view;
      viewed.needs_record |= block.needs_record & viewed.in_view;
      if ((block.departed & viewed.in_view) != 0) {
        workspace.departure_block_numbers.push_back(number);
        __builtin_prefetch(&sent_states_[number]);
      }
    }
    if (block.next != nullptr && !viewed.has_next && !viewed.is_dropped) {
      viewed.has_next = true;
      add_blocks(block.next, &workspace);
    }
  }
  for (const std::uint32_t number : workspace.departure_block_numbers) {
    follow_departures(blocks_[number], workspace);
  }
  if (std::exchange(has_dropped_blocks_, false)) release_dropped_blocks();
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
  clear_elements(viewed, elements);
  if (viewed.in_view == 0) sent_states_[get_block_number(viewed)] = {};
}

void ClientView::write_frame(ViewWorkspace& workspace, proto::Frame& frame) {
  for (const auto [source, destination] : handle_changes_) {
    frame.add_vacated_handles(source);
    frame.add_destination_handles(destination);
  }
  handle_changes_.clear();
  std::vector<std::uint32_t>& numbers = workspace.outgoing_block_numbers;
  numbers.clear();
  for (ViewedBlock& viewed : blocks_) {
    viewed.selected = viewed.get_outgoing();
    if (viewed.selected == 0) continue;
    prefetch_range(std::span(&sent_states_[numbers.emplace_back(get_block_number(viewed))], 1));
  }
  for (const std::uint32_t number : numbers) sent_states_[number].prefetch_overrides();
  for (const std::uint32_t number : numbers) write_block(blocks_[number], workspace, frame);
  workspace.rows.finish_frame(*frame.mutable_rows());
}

// Adds `first` and the blocks after it in its cell.
void ClientView::add_blocks(const ObjectBlock* first, ViewWorkspace* workspace) {
  for (const ObjectBlock* block = first; block != nullptr; block = block->next) {
    if (unused_block_numbers_.empty()) {
      if (blocks_.size() == max_view_block_count) return;
      unused_block_numbers_.push_back(static_cast<std::uint32_t>(blocks_.size()));
      blocks_.emplace_back();
      sent_states_.emplace_back();
    }
    const std::uint32_t number = unused_block_numbers_.back();
    unused_block_numbers_.pop_back();
    blocks_[number] = {.block = block, .has_next = block->next != nullptr};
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
      const RowFields state = sent_states_[get_block_number(source)].get_state(departure.element);
      sent_states_[get_block_number(*destination)].override_state(departure.destination.element,
                                                                  state);
      for (const auto mask : {&ViewedBlock::in_view, &ViewedBlock::changed,
                              &ViewedBlock::needs_details, &ViewedBlock::needs_record}) {
        if ((source.*mask & source_mask) != 0) {
          destination->*mask |= to_mask(departure.destination.element);
        }
      }
    }
    remove_objects(source, source_mask);
    if (is_relocation) {
      handle_changes_.back().destination =
          static_cast<std::int32_t>(get_handle(*destination, departure.destination.element));
    }
  }
}

void ClientView::release_dropped_blocks() {
  for (ViewedBlock& viewed : blocks_) {
    if (!viewed.is_dropped) continue;
    remove_objects(viewed, viewed.in_view);
    unused_block_numbers_.push_back(get_block_number(viewed));
    viewed = {};
  }
}

void ClientView::write_records(const ViewedBlock& viewed, ElementMask records, ElementMask details,
                               RecordCache& cache, std::string& bytes) const {
  const ObjectStore& store = world_.get_store();
  const ObjectBlock& block = *viewed.block;
  if (records == block.occupied) {
    append_records(get_handle(viewed, 0), records, cache.get_block_records(store, block), bytes);
    return;
  }
  visit_elements(records | details, [&](std::uint32_t element) {
    const Object& object = store.get_elements()[block.indexes[element]];
    append_records(
        get_handle(viewed, 0), to_mask(element),
        (records & to_mask(element)) != 0 ? cache.get_record(object) : cache.get_details(object),
        bytes);
  });
}

void ClientView::write_block(ViewedBlock& viewed, ViewWorkspace& workspace, proto::Frame& frame) {
  const ObjectStore& store = world_.get_store();
  const ElementMask outgoing = std::exchange(viewed.selected, 0);
  const ElementMask records = outgoing & (viewed.needs_record | ~viewed.in_view);
  if (const ElementMask details = outgoing & viewed.needs_details & ~records;
      (records | details) != 0) {
    write_records(viewed, records, details, workspace.records, *frame.mutable_records());
  }
  viewed.in_view |= outgoing;
  clear_elements(viewed, outgoing);
  const bool is_whole_block = viewed.changed == 0;
  const BlockSnapshot& snapshot = viewed.block->get_contents(store).snapshot;
  SentStates& sent = sent_states_[get_block_number(viewed)];
  workspace.rows.add_rows(get_block_number(viewed), outgoing & ~records, sent, *snapshot,
                          is_whole_block, *frame.mutable_rows());
  if (is_whole_block) {
    sent.replace_states(snapshot);
  } else {
    sent.override_states(outgoing, *snapshot);
  }
}

}  // namespace nimbara::gateway
