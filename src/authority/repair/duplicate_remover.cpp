#include "authority/repair/duplicate_remover.h"

#include <fmt/core.h>

#include <algorithm>
#include <deque>
#include <ranges>

#include "authority/apply/message_router.h"
#include "authority/repair/loan_merge.h"
#include "core/limits.h"
#include "core/planted_bugs.h"

namespace nimbara {
namespace {

// A shard's store, a group in transit, or a message. Each has an id at most once.
struct Container {
  std::uint32_t shard = 0;
  ObjectList objects;
  std::optional<proto::Message> message;  // Without its items.
  bool is_discarded = false;              // Only a message.
  bool is_arrival = false;                // A message that only a log has.
  bool is_merged = false;                 // Discarded, but nothing is dropped with it.
  std::map<std::uint64_t, std::vector<const proto::Object*>> contents;  // By holder.
};

// Orders the copies of an item. The greatest copy stays.
struct ItemRank {
  bool is_root_kept = false;
  std::uint64_t tick = 0;  // The highest of the item and the items that hold it.
  bool is_log_complete = false;
  auto operator<=>(const ItemRank&) const = default;
};

std::string describe_goods(const proto::Object& object) {
  return fmt::format("balance {}, quantity {}", object.data().balance(), object.data().quantity());
}

class DuplicateRemover {
 public:
  explicit DuplicateRemover(std::vector<proto::ShardState>& states) : states_(states) {}

  std::vector<std::string> remove_duplicates(const Arrivals& arrivals) && {
    deleted_copies_ = arrivals.deleted_copies;
    collect_containers();
    for (const proto::SealedGroup& group : arrivals.groups) add_arriving_group(group);
    for (const proto::ForwardedMessage& forwarded : arrivals.messages) {
      add_message(forwarded.destination_shard(), forwarded.message());
      containers_.back().is_arrival = true;
    }
    select_roots();
    select_messages();
    select_loans(arrivals);
    for (const auto& [id, lending] : arrivals.lost_lendings)
      merge_loan(lending, arrivals.deleted_ids);
    select_items();
    for (const auto& [shard, items] : arrivals.retained_items) add_retained_items(shard, items);
    for (const Container& container : containers_) write_container(container);
    return std::move(losses_);
  }

 private:
  struct RootCopy {
    proto::Object* object = nullptr;
    Container* container = nullptr;
  };
  struct ItemCopy {
    const proto::Object* object = nullptr;
    ItemRank rank;
  };

  void collect_containers() {
    std::vector<TransferState> transfers;
    for (proto::ShardState& state : states_) {
      const std::uint32_t shard = state.definition().shard();
      transfers.push_back(load_transfer_state(state));
      add_container(shard, std::exchange(*state.mutable_objects(), {}));
      for (proto::Message& message : std::exchange(*state.mutable_messages(), {}))
        add_message(shard, std::move(message));
    }
    for (const proto::ShardState& state : states_) {
      const ShardId source{state.definition().shard()};
      for (const proto::SealedGroup& group : state.sealed_groups()) {
        if (group.sequence() == 0 ||
            !transfers[group.destination_shard()].has_imported_group(source, group.sequence())) {
          add_arriving_group(group);
        }
      }
      for (const proto::ForwardedMessage& forwarded : state.forwarded_messages()) {
        const std::uint32_t shard = forwarded.destination_shard();
        if (forwarded.has_message() &&
            forwarded.sequence() > transfers[shard].get_last_imported_sequence(source)) {
          add_message(shard, forwarded.message());
        }
      }
    }
  }

  Container& add_container(std::uint32_t shard, ObjectList objects) {
    Container& container = containers_.emplace_back(Container{shard, std::move(objects)});
    index_contents(container);
    return container;
  }

  static void index_contents(Container& container) {
    container.contents.clear();
    for (const proto::Object& object : container.objects)
      container.contents[object.holder()].push_back(&object);
  }

  void add_message(std::uint32_t shard, proto::Message message) {
    Container& container = add_container(shard, std::exchange(*message.mutable_items(), {}));
    container.message = std::move(message);
  }

  // Like an import into a district without nodes.
  void add_arriving_group(const proto::SealedGroup& group) {
    for (proto::Object& object :
         add_container(group.destination_shard(), group.objects()).objects) {
      if (object.holder() == 0) object.set_session(to_number(genesis_session));
    }
    proto::ShardState& state = states_[group.destination_shard()];
    if (std::ranges::count(state.sessions(), to_number(genesis_session), &proto::Session::id) > 0)
      return;
    proto::Session& session = *state.add_sessions();
    session.set_id(to_number(genesis_session));
    session.set_is_closed(true);
  }

  [[nodiscard]] bool is_deleted(const Container& container, const proto::Object& object) const {
    return deleted_copies_.contains({container.shard, object.id()});
  }

  // A fenced shard has granted nothing since its loss, so the highest epoch is the latest.
  void select_roots() {
    for (Container& container : containers_) {
      for (proto::Object& object : container.objects) {
        if (container.message || object.holder() != 0 || is_deleted(container, object)) continue;
        RootCopy& kept = roots_[object.id()];
        if (kept.object == nullptr || object.epoch() > kept.object->epoch())
          kept = {&object, &container};
      }
    }
  }

  // A message has been consumed if one of its items has a later copy. If its target is still in the
  // message's shard, that was a lost record, so the target has yet to get the other goods.
  void select_messages() {
    HashMap<std::uint64_t, std::uint64_t> latest_ticks;
    for (const Container& container : containers_) {
      for (const proto::Object& object : container.objects)
        latest_ticks[object.id()] = std::max(latest_ticks[object.id()], object.tick());
    }
    const auto get_rank = [&](const Container& container) {
      return std::tuple(container.message->is_recovered(), container.message->is_returned(),
                        !states_[container.shard].is_fenced());
    };
    std::map<std::uint64_t, const Container*> latest_copies;
    for (const Container& container : containers_) {
      if (!container.message) continue;
      const Container*& latest = latest_copies[container.message->id()];
      if (latest == nullptr || get_rank(container) > get_rank(*latest)) latest = &container;
    }
    const auto is_outdated = [&](const proto::Object& item) {
      return item.tick() < latest_ticks.at(item.id());
    };
    for (Container& container : containers_) {
      if (!container.message) continue;
      const auto target = roots_.find(container.message->target());
      const bool has_target =
          target != roots_.end() && target->second.container->shard == container.shard;
      container.is_discarded = latest_copies.at(container.message->id()) != &container ||
                               (!container.message->has_loan() && !has_target &&
                                std::ranges::any_of(container.objects, is_outdated));
      if (container.message->has_loan() && !container.is_discarded)
        latest_loans_[container.message->id()] = &container;
    }
  }

  // Keeps the latest loan for which a group is locked, and unlocks the groups without one.
  void select_loans(const Arrivals& arrivals) {
    for (const auto& [id, container] : latest_loans_ | std::views::reverse) {
      const proto::Message& message = *container->message;
      const auto is_awaiting_loan = [&](const proto::Object& lent) {
        const auto root = roots_.find(lent.id());
        return root != roots_.end() && !awaited_loans_.contains(lent.id()) &&
               is_locked_for_loan(root->second.object->data(), lent.data(), message);
      };
      container->is_discarded = arrivals.lost_lendings.contains(id) ||
                                !std::ranges::all_of(message.loan().lent_roots(), is_awaiting_loan);
      if (container->is_discarded) continue;
      for (const proto::Object& lent : message.loan().lent_roots())
        awaited_loans_[lent.id()] = container;
    }
    for (const auto& [id, root] : roots_) {
      if (root.object->data().borrower() == 0 || awaited_loans_.contains(id)) continue;
      root.object->mutable_data()->clear_borrower();
      losses_.push_back(
          fmt::format("the loan of object {} is lost; it is unlocked without its items", id));
    }
  }

  // The first member that has a copy stands for those that lost records have created. It may be
  // locked for an earlier loan, which then has its present state.
  void merge_loan(const proto::Message& lending, const HashSet<std::uint64_t>& deleted_ids) {
    const auto loan = latest_loans_.find(lending.id());
    const ObjectList& members = lending.loan().lent_roots();
    const auto lender = std::ranges::find_if(members, [&](const proto::Object& member) {
      return find_present_state(member.id()).object != nullptr;
    });
    if (loan == latest_loans_.end() || lender == members.end()) return;
    const RootCopy lender_copy = find_present_state(lender->id());
    if (lender_copy.object == nullptr) return;
    for (const proto::Object& member : members) {
      proto::Object* copy = find_present_state(member.id()).object;
      proto::Object& root = copy != nullptr ? *copy : *lender_copy.object;
      const std::int64_t amount = get_balance_change(loan->second->message->loan(), member.id());
      losses_.push_back(fmt::format("object {} gets the outcome of loan {} (amount {} of {})",
                                    root.id(), lending.id(), amount - add_money(root, amount),
                                    amount));
    }
    Container& output = *lender_copy.container;
    ObjectList unknown_items = merge_loan_items(
        lending.items(), std::exchange(loan->second->objects, {}), deleted_ids, lender->id(),
        output.message ? output.message->loan().roots() : output.objects, output.objects);
    // An item of a surviving state is never dropped without a copy.
    if (!loan->second->is_arrival) loan->second->objects = std::move(unknown_items);
    loan->second->is_merged = true;
    index_contents(*loan->second);
    index_contents(output);
  }

  // Returns the kept copy of `root`, or the copy in the loan for which that is locked.
  [[nodiscard]] RootCopy find_present_state(std::uint64_t root) {
    const auto loan = awaited_loans_.find(root);
    if (loan == awaited_loans_.end()) return roots_.contains(root) ? roots_.at(root) : RootCopy{};
    ObjectList& copies = *loan->second->message->mutable_loan()->mutable_roots();
    const auto copy = std::ranges::find(copies, root, &proto::Object::id);
    return copy == copies.end() ? RootCopy{} : RootCopy{&*copy, loan->second};
  }

  // A debit also takes from the messages that `root` has yet to get. Returns the rest of `amount`.
  std::int64_t add_money(proto::Object& root, std::int64_t amount) {
    proto::ObjectData& data = *root.mutable_data();
    data.set_balance(add_within_range(data.balance(), amount));
    for (Container& container : containers_) {
      if (amount < 0 && container.message && !container.is_discarded &&
          container.message->target() == root.id())
        container.message->set_amount(add_within_range(container.message->amount(), amount));
    }
    return amount;
  }

  void select_items() {
    for (const Container& container : containers_) rank_items(container);
  }

  void rank_items(const Container& container) {
    for (const auto& [holder, is_kept] : list_top_holders(container)) {
      rank_contents(
          container, holder,
          {.is_root_kept = is_kept, .is_log_complete = !states_[container.shard].is_fenced()});
    }
  }

  // Lost records have given them to an unknown holder, or have deleted them. Copies from different
  // times may hold each other, which the limit of the depth resolves.
  void add_retained_items(std::uint32_t shard, std::span<const proto::Object> items) {
    HashMap<std::uint64_t, std::uint64_t> holders;
    for (const proto::Object& item : items) {
      if (!items_.contains(item.id())) holders[item.id()] = item.holder();
    }
    ObjectList objects;
    for (const proto::Object& item : items) {
      if (!holders.contains(item.id())) continue;
      std::size_t depth = 0;
      for (std::uint64_t id = item.id(); holders.contains(id) && depth < max_holder_depth + 1;
           ++depth)
        id = holders.at(id);
      if (!holders.contains(item.holder()) || depth > max_holder_depth) holders[item.id()] = 0;
      (*objects.Add() = item).set_holder(holders.at(item.id()));
    }
    Container& container = add_container(shard, std::move(objects));
    container.message.emplace();
    container.is_discarded = container.is_merged = true;
    rank_items(container);
  }

  void rank_contents(const Container& container, std::uint64_t holder,
                     const ItemRank& holder_rank) {
    for (const proto::Object* item : get_contents(container, holder)) {
      ItemRank rank = holder_rank;
      rank.tick = std::max(rank.tick, item->tick());
      if (is_deleted(container, *item)) {
        rank.is_root_kept = false;
      } else if (ItemCopy& kept = items_[item->id()]; kept.object == nullptr || rank > kept.rank) {
        kept = {item, rank};
      }
      rank_contents(container, item->id(), rank);
    }
  }

  // Returns the holders that are no items, each with whether this copy of it stays.
  [[nodiscard]] std::map<std::uint64_t, bool> list_top_holders(const Container& container) const {
    std::map<std::uint64_t, bool> holders;
    if (container.message) {
      holders[0] = !container.is_discarded;
      for (const proto::Object& root : container.message->loan().roots())
        holders[root.id()] = !container.is_discarded;
      return holders;
    }
    for (const proto::Object* root : get_contents(container, 0))
      holders[root->id()] = !is_deleted(container, *root) && roots_.at(root->id()).object == root;
    return holders;
  }

  static std::span<const proto::Object* const> get_contents(const Container& container,
                                                            std::uint64_t holder) {
    const auto entry = container.contents.find(holder);
    if (entry == container.contents.end()) return {};
    return entry->second;
  }

  void write_container(const Container& container) {
    proto::ShardState& state = states_[container.shard];
    ObjectList* output = state.mutable_objects();
    if (!container.message) {
      for (const proto::Object* root : get_contents(container, 0)) write_root(container, *root);
    } else if (!container.is_discarded) {
      output = (*state.add_messages() = *container.message).mutable_items();
    } else if (!container.is_merged) {
      const proto::Message& message = *container.message;
      losses_.push_back(
          fmt::format("shard {} drops the outdated {} {} from object {} to object {} (amount {})",
                      container.shard, message.has_loan() ? "loan" : "message", message.id(),
                      message.sender(), message.target(), message.amount()));
    }
    for (const auto& [holder, is_kept] : list_top_holders(container))
      write_contents(container, holder, is_kept ? output : nullptr);
  }

  void write_root(const Container& container, const proto::Object& root) {
    if (is_deleted(container, root)) return report_deletion(container, root);
    const proto::Object* kept = roots_.at(root.id()).object;
    if (kept != &root) return report_duplicate(container, root, *kept);
    proto::Object& output = *states_[container.shard].add_objects() = root;
    auto& links = *output.mutable_data()->mutable_links();
    const auto has_left = [&](std::uint64_t id) {
      return !roots_.contains(id) || roots_.at(id).container != &container;
    };
    links.erase(std::ranges::remove_if(links, has_left).begin(), links.end());
  }

  // `output` is null if this copy of `holder` is discarded.
  void write_contents(const Container& container, std::uint64_t holder, ObjectList* output) {
    const bool is_holder_kept = output != nullptr;
    for (const proto::Object* item : get_contents(container, holder)) {
      if (is_deleted(container, *item)) {
        report_deletion(container, *item);
        write_contents(container, item->id(), nullptr);
        continue;
      }
      const proto::Object* kept = items_.at(item->id()).object;
      if (kept != item && !is_bug_planted("repair_keeps_duplicate_items")) {
        report_duplicate(container, *item, *kept);
        write_contents(container, item->id(), nullptr);
        continue;
      }
      if (output == nullptr)
        output = add_undeliverable_message(states_[container.shard]).mutable_items();
      proto::Object& copy = *output->Add() = *item;
      if (!is_holder_kept) {
        copy.clear_holder();
        losses_.push_back(
            fmt::format("item {} ({}) is only in a dropped holder, and goes to a recovery account",
                        item->id(), describe_goods(*item)));
      }
      write_contents(container, item->id(), output);
    }
  }

  void report_duplicate(const Container& container, const proto::Object& dropped,
                        const proto::Object& kept) {
    losses_.push_back(fmt::format("shard {} drops its copy of object {} ({}); the other has {}",
                                  container.shard, dropped.id(), describe_goods(dropped),
                                  describe_goods(kept)));
  }

  void report_deletion(const Container& container, const proto::Object& dropped) {
    losses_.push_back(
        fmt::format("shard {} drops its copy of object {} ({}), which another shard has deleted",
                    container.shard, dropped.id(), describe_goods(dropped)));
  }

  std::vector<proto::ShardState>& states_;
  decltype(Arrivals::deleted_copies) deleted_copies_;
  std::deque<Container> containers_;
  std::map<std::uint64_t, RootCopy> roots_;  // The copies that stay, as in items_.
  HashMap<std::uint64_t, ItemCopy> items_;
  std::map<std::uint64_t, Container*> latest_loans_;  // By id, which rises with each lending.
  HashMap<std::uint64_t, Container*> awaited_loans_;  // By lent root.
  std::vector<std::string> losses_;
};

}  // namespace

ObjectId allocate_log_id(proto::ShardState& state) {
  state.set_last_counter(state.last_counter() + 1);
  return make_object_id(ShardId{state.definition().shard()}, {}, state.last_counter());
}

proto::Message& add_undeliverable_message(proto::ShardState& state) {
  proto::Message& message = *state.add_messages();
  message.set_id(to_number(allocate_log_id(state)));
  message.set_is_returned(true);
  return message;
}

std::vector<std::string> remove_duplicates(std::vector<proto::ShardState>& states,
                                           const Arrivals& arrivals) {
  return DuplicateRemover(states).remove_duplicates(arrivals);
}

}  // namespace nimbara
