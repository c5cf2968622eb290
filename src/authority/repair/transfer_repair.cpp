#include "authority/repair/transfer_repair.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "authority/state/cut_verification.h"
#include "protocol/codec/districts.h"
#include "protocol/game.pb.h"

namespace nimbara {
namespace {

// A survivor's unsaved records may have given a sequence to another entry than the lost ones did.
bool is_same_entry(const proto::SealedGroup& first, const proto::SealedGroup& second) {
  return get_outbox_key(first) == get_outbox_key(second);
}

bool is_same_entry(const proto::ForwardedMessage& first, const proto::ForwardedMessage& second) {
  return first.message().id() == second.message().id();
}

template <typename Entry>
bool has_other_entry(const std::map<std::uint64_t, Entry>& entries, const Entry& entry) {
  const auto other = entries.find(entry.sequence());
  return other != entries.end() && !is_same_entry(other->second, entry);
}

struct RouteSequences {
  std::uint64_t last_sent = 0;
  std::uint64_t last_imported = 0;  // Every entry up to it is imported.
  std::set<std::uint64_t> later_imported;
};

// Returns false if an unmatched entry is trimmed, or precedes the sequences of rules version 3.
template <typename Entry>
bool add_route_entries(const std::map<std::uint64_t, Entry>& sent,
                       const std::map<std::uint64_t, Entry>& received,
                       const RouteSequences& sequences, GoodsLedger& ledger) {
  const auto is_imported = [&](std::uint64_t sequence) {
    return sequence <= sequences.last_imported || sequences.later_imported.contains(sequence);
  };
  const auto is_known = [&](std::uint64_t sequence) {
    const bool is_sent = sequence <= sequences.last_sent;
    return is_sent == is_imported(sequence) || (is_sent ? sent : received).contains(sequence);
  };
  const auto [first, last] = std::minmax(sequences.last_sent, sequences.last_imported);
  for (std::uint64_t sequence = first + 1; sequence <= last; ++sequence) {
    if (!is_known(sequence)) return false;
  }
  if (sent.contains(0) || !std::ranges::all_of(sequences.later_imported, is_known)) return false;
  for (const auto& [sequence, entry] : sent) {
    if (!is_imported(sequence) || has_other_entry(received, entry))
      ledger.add_entry(entry, GoodsLedger::Source::surviving);
  }
  for (const auto& [sequence, entry] : received) {
    if (is_imported(sequence) && (sequence > sequences.last_sent || has_other_entry(sent, entry)))
      ledger.add_entry(entry, GoodsLedger::Source::lost_sending);
  }
  return true;
}

std::string describe_message(const proto::Message& message) {
  std::vector<std::uint64_t> item_ids;
  for (const proto::Object& item : message.items()) item_ids.push_back(item.id());
  return fmt::format("{} {} from object {} to object {} (amount {}, items {})",
                     message.has_loan() ? "loan" : "message", message.id(), message.sender(),
                     message.target(), message.amount(), item_ids);
}

// The transactions of a lost borrower have changed both sides, but only the lent one is known.
void report_lost_borrower(const proto::Message& message, std::vector<std::string>& repairs) {
  const proto::Loan& loan = message.loan();
  for (const proto::Object& root : loan.roots()) {
    const auto lent = std::ranges::find(loan.lent_roots(), root.id(), &proto::Object::id);
    if (lent == loan.lent_roots().end() || lent->data().balance() == root.data().balance())
      continue;
    repairs.push_back(fmt::format(
        "a lost transaction of object {} has changed the balance of object {} by {:+}, which stays",
        message.sender(), root.id(), root.data().balance() - lent->data().balance()));
  }
}

// Takes up to `debt` from `sender`, and then from the messages that it has yet to get.
std::int64_t collect_debt(proto::ShardState& state, proto::Object& sender, std::int64_t debt) {
  std::int64_t paid_amount = 0;
  const auto pay_from = [&](std::int64_t balance) {
    const std::int64_t amount = std::min(debt - paid_amount, balance);
    paid_amount += amount;
    return balance - amount;
  };
  sender.mutable_data()->set_balance(pay_from(sender.data().balance()));
  for (proto::Message& message : *state.mutable_messages()) {
    if (message.target() == sender.id()) message.set_amount(pay_from(message.amount()));
  }
  return paid_amount;
}

// Returns the copy that will replace the locked `root`, or null if a transaction has deleted it.
proto::Object* find_lent_copy(std::span<proto::ShardState> states, const proto::Object& root) {
  for (proto::ShardState& state : states) {
    for (proto::Message& message : *state.mutable_messages()) {
      if (!message.has_loan()) continue;
      auto& copies = *message.mutable_loan()->mutable_roots();
      const auto copy = std::ranges::find(copies, root.id(), &proto::Object::id);
      if (copy != copies.end()) return &*copy;
    }
  }
  return nullptr;
}

}  // namespace

// A message from before rules version 6 has no epoch, so every departure counts as later.
bool TransferRepair::LostSendings::has_sender_left(const proto::Message& message) const {
  const auto epoch = root_epochs.find(message.sender());
  return epoch != root_epochs.end() && epoch->second > message.sender_epoch();
}

// A lender that has stayed lacks the outcome of its loan, and a sender that has left lacks its
// goods.
bool TransferRepair::LostSendings::needs_return(const proto::Message& sent,
                                                const proto::Message& returned) const {
  return returned.is_returned() && !sent.is_returned() && sent.has_loan() != has_sender_left(sent);
}

TransferRepair::TransferRepair(std::span<const AuthoritySnapshot> shards,
                               std::vector<TransferLog> logs)
    : shards_(shards), logs_(std::move(logs)), lost_sendings_(shards.size()) {
  logs_.resize(shards.size());
  for (std::uint32_t source = 0; source < shards.size(); ++source) {
    logs_[source].add_outbox(get_transfers(ShardId{source}));
    for (std::uint32_t destination = 0; destination < shards.size(); ++destination)
      collect_lost_sendings(ShardId{source}, ShardId{destination});
  }
}

void TransferRepair::collect_lost_sendings(ShardId source, ShardId destination) {
  const TransferLog::Route& sent = logs_[to_number(source)].sent[destination];
  const TransferLog::Route& received = logs_[to_number(destination)].received[source];
  const proto::ShardSequences& sequences = get_transfers(source).get_sequences(destination);
  LostSendings& lost = lost_sendings_[to_number(source)];
  for (const auto& [sequence, group] : received.groups) {
    if (sequence == 0 ||
        (sequence <= sequences.last_sealed_group() && !has_other_entry(sent.groups, group)))
      continue;
    for (const proto::Object& object : group.objects()) {
      if (object.holder() != 0) {
        ++lost.item_counts[object.id()];
        lost.items.try_emplace(object.id(), &object, object.holder());
      } else if (object.epoch() >= lost.root_epochs[object.id()]) {
        lost.root_epochs[object.id()] = object.epoch();
        lost.imported_sequences[object.id()] = received.imported_sequences.at(sequence);
      }
    }
  }
  for (const auto& [sequence, forwarded] : received.messages) {
    if (forwarded.has_message() &&
        sequence <= get_transfers(destination).get_last_imported_sequence(source) &&
        (sequence > sequences.last_forwarded() || has_other_entry(sent.messages, forwarded))) {
      lost.messages[forwarded.message().id()] = &forwarded.message();
      ++lost.message_counts[forwarded.message().id()];
      for (const proto::Object& item : forwarded.message().items()) {
        ++lost.item_counts[item.id()];
        lost.items.try_emplace(item.id(), &item, forwarded.message().sender());
      }
    }
  }
}

bool TransferRepair::is_import_lost(ShardId source, const proto::SealedGroup& group) {
  if (group.sequence() == 0) return false;
  const ShardId destination{group.destination_shard()};
  const bool is_in_outbox = get_transfers(source).sealed_groups.contains(get_outbox_key(group));
  if (!get_transfers(destination).has_imported_group(source, group.sequence()))
    return !is_in_outbox;
  const auto& received = logs_[to_number(destination)].received[source].groups;
  if (received.contains(group.sequence())) return has_other_entry(received, group);
  // The import is trimmed, and may be another group's. A second copy would be removed again.
  return is_in_outbox && get_transfers(destination).get_sequences(source).observed_term() >
                             get_served_position(shards_[to_number(source)].metadata).term();
}

bool TransferRepair::is_import_lost(ShardId source, const proto::ForwardedMessage& forwarded) {
  const ShardId destination{forwarded.destination_shard()};
  if (forwarded.sequence() > get_transfers(destination).get_last_imported_sequence(source))
    return !get_transfers(source).forwarded_messages.contains({destination, forwarded.sequence()});
  return has_other_entry(logs_[to_number(destination)].received[source].messages, forwarded);
}

bool TransferRepair::add_unmatched_entries(GoodsLedger& ledger, std::vector<std::string>& repairs) {
  bool is_complete = true;
  for (ShardId source{}; to_number(source) < shards_.size(); source = get_successor(source)) {
    for (ShardId destination{}; to_number(destination) < shards_.size();
         destination = get_successor(destination)) {
      const TransferLog::Route& sent = logs_[to_number(source)].sent[destination];
      const TransferLog::Route& received = logs_[to_number(destination)].received[source];
      const proto::ShardSequences& outbox = get_transfers(source).get_sequences(destination);
      const proto::ShardSequences& inbox = get_transfers(destination).get_sequences(source);
      const RouteSequences groups{
          outbox.last_sealed_group(),
          inbox.last_imported_group(),
          {inbox.later_imported_groups().begin(), inbox.later_imported_groups().end()}};
      if (!add_route_entries(sent.groups, received.groups, groups, ledger) ||
          !add_route_entries(sent.messages, received.messages,
                             {outbox.last_forwarded(), inbox.last_imported()}, ledger)) {
        repairs.push_back(fmt::format(
            "the stored logs don't reach back to every lost transfer from shard {} to shard {}, so "
            "any object, item or money of those may be lost, and the totals are not checked",
            to_number(source), to_number(destination)));
        is_complete = false;
        if (inbox.last_imported() > outbox.last_forwarded() ||
            groups.last_imported > groups.last_sent ||
            groups.later_imported.upper_bound(groups.last_sent) != groups.later_imported.end()) {
          unread_source_shards_.insert(to_number(source));
        }
      }
    }
  }
  return is_complete;
}

// Returns whether lost records have sent each root of `group` to a shard that has imported it.
bool TransferRepair::has_moved_on(const proto::SealedGroup& group) const {
  return std::ranges::all_of(group.objects(), [&](const proto::Object& object) {
    return object.holder() != 0 || std::ranges::any_of(lost_sendings_, [&](const auto& lost) {
             const auto epoch = lost.root_epochs.find(object.id());
             return epoch != lost.root_epochs.end() && epoch->second >= object.epoch();
           });
  });
}

// Returns whether the target of `forwarded` has left its destination in lost records, unless that
// departure precedes the import of the message, or its sending.
bool TransferRepair::may_have_consumed(ShardId source, const proto::ForwardedMessage& forwarded) {
  const ShardId destination{forwarded.destination_shard()};
  const LostSendings& lost = lost_sendings_[to_number(destination)];
  const auto departure = lost.root_epochs.find(forwarded.message().target());
  if (departure == lost.root_epochs.end()) return false;
  const std::vector<std::uint64_t>& sequences = lost.imported_sequences.at(departure->first);
  if (to_number(source) < sequences.size() && forwarded.sequence() > sequences[to_number(source)])
    return false;
  const auto is_departure = [&](const proto::Object& object) {
    return object.id() == departure->first && object.epoch() == departure->second;
  };
  const TransferLog::Route& received = logs_[to_number(source)].received[destination];
  const LogIndex sending_index =
      logs_[to_number(source)].sent[destination].message_indexes[forwarded.sequence()];
  return std::ranges::none_of(received.groups, [&](const auto& entry) {
    return received.group_indexes.at(entry.first) <= sending_index &&
           std::ranges::any_of(entry.second.objects(), is_departure);
  });
}

void TransferRepair::add_consumed_message(std::uint32_t shard, const proto::Message& message) {
  if (!message.is_returned())
    consumed_messages_.push_back({shard, message.target(), message.payload()});
}

void TransferRepair::collect_lost_lendings(Arrivals& arrivals) const {
  for (std::uint32_t shard = 0; shard < shards_.size(); ++shard) {
    arrivals.deleted_ids.insert(logs_[shard].deleted_ids.begin(), logs_[shard].deleted_ids.end());
    const LostSendings& lost = lost_sendings_[shard];
    for (const auto& [id, message] : lost.messages) {
      if (message->has_loan() && !message->is_returned() &&
          message->loan().lender_shard() == shard && !lost.has_sender_left(*message) &&
          std::ranges::count(shards_[shard].messages, id, &proto::Message::id) == 0) {
        arrivals.lost_lendings[id] = *message;
      }
    }
  }
}

void TransferRepair::collect_deleted_copies(Arrivals& arrivals) const {
  for (std::uint32_t shard = 0; shard < shards_.size(); ++shard) {
    for (std::uint32_t other_shard = 0; other_shard < shards_.size(); ++other_shard) {
      if (other_shard == shard) continue;
      const TransferLog& log = logs_[other_shard];
      const auto check_object = [&](std::uint64_t id) {
        if (log.deleted_own_ids.contains(id) || log.deleted_ids.contains(id))
          arrivals.deleted_copies.emplace(shard, id);
      };
      for (const auto& [id, epoch] : lost_sendings_[shard].root_epochs) check_object(id);
      for (const auto& [id, count] : lost_sendings_[shard].item_counts) check_object(id);
    }
  }
}

std::vector<proto::Object> TransferRepair::list_retained_items(ShardId shard,
                                                               const SkippedItems& items) const {
  const HashMap<std::uint64_t, int>& sent_counts = lost_sendings_[to_number(shard)].item_counts;
  std::map<std::uint64_t, proto::Object> retained_items;
  for (const auto& [id, copies] : items) {
    const auto sent_count = sent_counts.find(id);
    // Lost records may have created an item of this shard. Otherwise it has another copy.
    const std::size_t entry_count =
        copies.size() + (get_object_shard(ObjectId{id}) == shard ? 1 : 0);
    if (sent_count == sent_counts.end() || std::cmp_less(sent_count->second, entry_count))
      retained_items[id] = **std::ranges::max_element(copies, {}, &proto::Object::tick);
  }
  std::vector<proto::Object> objects;
  objects.reserve(retained_items.size());
  for (auto& [id, item] : retained_items) objects.push_back(std::move(item));
  return objects;
}

Arrivals TransferRepair::collect_lost_imports(std::vector<std::string>& repairs) {
  Arrivals arrivals;
  std::map<ShardId, SkippedItems> skipped_items;
  collect_lost_lendings(arrivals);
  collect_deleted_copies(arrivals);
  for (ShardId source{}; to_number(source) < shards_.size(); source = get_successor(source)) {
    for (const auto& [destination, sent] : logs_[to_number(source)].sent) {
      for (const auto& [sequence, group] : sent.groups) {
        if (!is_import_lost(source, group)) continue;
        if (has_moved_on(group)) {
          for (const proto::Object& object : group.objects()) {
            if (object.holder() != 0) skipped_items[destination][object.id()].push_back(&object);
          }
          continue;
        }
        arrivals.groups.push_back(group);
        repairs.push_back(fmt::format("shard {} gets the group of object {} as it left shard {}",
                                      to_number(destination), group.objects(0).id(),
                                      to_number(source)));
      }
      for (const auto& [sequence, forwarded] : sent.messages) {
        if (!forwarded.has_message() || !is_import_lost(source, forwarded)) continue;
        const std::uint64_t id = forwarded.message().id();
        const auto& passed_messages = lost_sendings_[to_number(destination)].messages;
        const auto passed = passed_messages.find(id);
        const auto skip_items = [&items = skipped_items[destination],
                                 &message = forwarded.message()] {
          for (const proto::Object& item : message.items()) items[item.id()].push_back(&item);
        };
        // A return that follows its sender may come back after lost records have sent it.
        const bool has_come_back =
            --lost_sendings_[to_number(destination)].message_counts[id] < 0 &&
            forwarded.message().is_returned() && !forwarded.message().has_loan();
        // Lost records have passed it on, or have sent what it returns.
        if (lost_sendings_[to_number(source)].messages.contains(id) ||
            (passed != passed_messages.end() && !has_come_back &&
             !lost_sendings_[to_number(destination)].needs_return(*passed->second,
                                                                  forwarded.message()))) {
          paid_message_ids_.insert(id);
          if (passed == passed_messages.end()) continue;
          report_lost_borrower(*passed->second, repairs);
          skip_items();
          continue;
        }
        if (!forwarded.message().has_loan() && may_have_consumed(source, forwarded)) {
          repairs.push_back(
              fmt::format("the {} is lost unless its target had it before it left shard {}",
                          describe_message(forwarded.message()), to_number(destination)));
          add_consumed_message(to_number(destination), forwarded.message());
          skip_items();
          continue;
        }
        // The lender gets only the changes of a loan whose lending is lost, so the other items
        // count as never sent.
        if (forwarded.message().has_loan() && passed != passed_messages.end()) {
          for (const proto::Object& item : forwarded.message().items())
            --lost_sendings_[to_number(destination)].item_counts[item.id()];
        }
        arrivals.messages.push_back(forwarded);
        repairs.push_back(fmt::format("shard {} gets the {} again", to_number(destination),
                                      describe_message(forwarded.message())));
      }
    }
  }
  for (const auto& [shard, items] : skipped_items)
    arrivals.retained_items[to_number(shard)] = list_retained_items(shard, items);
  return arrivals;
}

void TransferRepair::erase_sent_messages(std::span<proto::ShardState> states,
                                         std::vector<std::string>& repairs) {
  for (std::uint32_t shard = 0; shard < states.size(); ++shard) {
    auto& messages = *states[shard].mutable_messages();
    const auto is_sent = [&](proto::Message& message) {
      // The lender's lock decides which copy of a loan stays.
      if (message.has_loan()) return false;
      if (lost_sendings_[shard].messages.contains(message.id())) {
        paid_message_ids_.insert(message.id());
        repairs.push_back(fmt::format("shard {} drops the {}, which it has sent on", shard,
                                      describe_message(message)));
        return true;
      }
      // A departure forwards the pending messages, so this one was consumed before it. Its items
      // stay in it unless they have later copies.
      if (!lost_sendings_[shard].root_epochs.contains(message.target())) return false;
      repairs.push_back(fmt::format("the target of the {} has had it before it left shard {}",
                                    describe_message(message), shard));
      add_consumed_message(shard, message);
      message.clear_amount();
      return message.items().empty();
    };
    messages.erase(std::remove_if(messages.begin(), messages.end(), is_sent), messages.end());
  }
}

std::vector<KeptEffects::CreatedItem> TransferRepair::list_created_items(
    std::span<const proto::ShardState> states) const {
  std::vector<KeptEffects::CreatedItem> created_items;
  for (std::uint32_t shard = 0; shard < states.size(); ++shard) {
    auto items = lost_sendings_[shard].items;
    const auto erase_items = [&](const auto& objects) {
      for (const proto::Object& object : objects) items.erase(object.id());
    };
    erase_items(states[shard].objects());
    for (const proto::Message& message : states[shard].messages()) erase_items(message.items());
    // An older item may have left in a surviving record, and returned in a lost one.
    for (const auto& [destination, sent] : logs_[shard].sent) {
      for (const auto& [sequence, group] : sent.groups) erase_items(group.objects());
      for (const auto& [sequence, entry] : sent.messages) erase_items(entry.message().items());
    }
    for (const auto& [id, sending] : items) {
      const auto& [item, sender] = sending;
      proto::PublicState state;
      if (get_object_shard(ObjectId{id}) == ShardId{shard} &&
          state.ParseFromString(item->data().public_state()) && !state.type_name().empty()) {
        created_items.push_back({id, shard, sender, state.type_name(), item->data().quantity()});
      }
    }
  }
  return created_items;
}

KeptEffects TransferRepair::list_kept_effects() const {
  KeptEffects effects{.sending_shards = unread_source_shards_,
                      .consumed_messages = consumed_messages_,
                      .is_incomplete = !unread_source_shards_.empty()};
  for (std::uint32_t shard = 0; shard < lost_sendings_.size(); ++shard) {
    const LostSendings& lost = lost_sendings_[shard];
    if (!lost.messages.empty() || !lost.root_epochs.empty()) effects.sending_shards.insert(shard);
    for (const auto& [id, epoch] : lost.root_epochs) effects.root_ids.insert(id);
    for (const auto& [id, message] : lost.messages) {
      if (!message->is_returned()) effects.payloads.push_back(message->payload());
    }
  }
  return effects;
}

void TransferRepair::debit_senders(std::span<proto::ShardState> states,
                                   std::vector<std::string>& repairs) const {
  for (std::uint32_t shard = 0; shard < states.size(); ++shard) {
    const LostSendings& lost = lost_sendings_[shard];
    std::map<std::uint64_t, std::int64_t> debts;  // By sender.
    for (const auto& [id, message] : lost.messages) {
      if (message->amount() <= 0 || message->is_returned() || message->is_recovered() ||
          get_object_shard(ObjectId{id}) != ShardId{shard} || paid_message_ids_.contains(id) ||
          lost.has_sender_left(*message))
        continue;
      std::int64_t& debt = debts[message->sender()];
      debt += std::min(message->amount(), INT64_MAX - debt);
    }
    for (proto::Object& sender : *states[shard].mutable_objects()) {
      const auto debt = debts.find(sender.id());
      if (debt == debts.end()) continue;
      proto::Object* payer =
          sender.data().borrower() == 0 ? &sender : find_lent_copy(states, sender);
      const std::int64_t amount =
          payer == nullptr ? 0 : collect_debt(states[shard], *payer, debt->second);
      repairs.push_back(fmt::format("object {} pays {} of the {} that it has sent to other shards",
                                    sender.id(), amount, debt->second));
    }
  }
}

}  // namespace nimbara
