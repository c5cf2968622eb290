#include "tools/checker/checks/view_receipts.h"

#include <algorithm>

#include "tools/history/view_log.h"

namespace nimbara::bench {
namespace {

void add_removal(std::vector<Receipt>& receipts, Instant time) {
  if (!receipts.empty() && !receipts.back().is_removal) {
    receipts.push_back({time, receipts.back().tick, true});
  }
}

}  // namespace

HashMap<ObjectId, std::vector<Receipt>> collect_receipts(const ClientHistory& client) {
  std::vector<std::pair<ObjectId, std::vector<Receipt>>> objects;
  ViewLogReader reader(client.view_chunks);
  while (const std::optional<ViewEvent> event = reader.read_event()) {
    if (event->type == ViewEvent::Type::reset) {
      for (auto& [id, receipts] : objects) add_removal(receipts, event->time);
    }
    if (event->state == nullptr) continue;
    if (event->object_number >= objects.size()) objects.resize(event->object_number + 1);
    auto& [id, receipts] = objects[event->object_number];
    id = event->state->id;
    if (event->type == ViewEvent::Type::removal) {
      add_removal(receipts, event->time);
      continue;
    }
    if (!receipts.empty() && receipts.back().is_removal && receipts.back().time == event->time) {
      receipts.pop_back();
    }
    receipts.push_back({event->time, event->state->tick});
  }
  return {std::make_move_iterator(objects.begin()), std::make_move_iterator(objects.end())};
}

const Receipt* ReceiptCursor::seek_update(Tick tick) {
  while (tick_index_ < receipts_.size() && receipts_[tick_index_].tick < tick) ++tick_index_;
  return tick_index_ < receipts_.size() ? &receipts_[tick_index_] : nullptr;
}

const Receipt* ReceiptCursor::find_update(Tick tick) const {
  const auto receipt = std::ranges::lower_bound(receipts_, tick, {}, &Receipt::tick);
  return receipt == receipts_.end() ? nullptr : &*receipt;
}

const Receipt* ReceiptCursor::seek_time(Instant time) {
  while (time_index_ < receipts_.size() && receipts_[time_index_].time <= time) ++time_index_;
  return time_index_ == 0 ? nullptr : &receipts_[time_index_ - 1];
}

Instant ReceiptCursor::get_final_removal_time() const {
  return !receipts_.empty() && receipts_.back().is_removal ? receipts_.back().time : Instant::max();
}

}  // namespace nimbara::bench
