#include "log/directory/login_queue.h"

#include <boost/multi_index/key.hpp>
#include <boost/multi_index/ordered_index.hpp>
#include <boost/multi_index/ranked_index.hpp>
#include <boost/multi_index_container.hpp>

#include "core/check.h"

namespace nimbara::shard {
namespace {

namespace multi_index = boost::multi_index;

constexpr int character_index = 1;
constexpr int expiry_index = 2;

}  // namespace

struct LoginOrder {
  bool operator()(const WaitingLogin& first, const WaitingLogin& second) const {
    return std::tie(second.may_use_reserved_slot, second.priority, first.arrival) <
           std::tie(first.may_use_reserved_slot, first.priority, second.arrival);
  }
};

struct LoginQueue::Entries
    : boost::multi_index_container<
          WaitingLogin,
          multi_index::indexed_by<
              multi_index::ranked_non_unique<multi_index::identity<WaitingLogin>, LoginOrder>,
              multi_index::ordered_unique<multi_index::key<&WaitingLogin::character>>,
              multi_index::ordered_non_unique<multi_index::key<&WaitingLogin::expiry_time>>>> {};

LoginQueue::LoginQueue() : entries_(std::make_unique<Entries>()) {}

LoginQueue::~LoginQueue() = default;

std::size_t LoginQueue::put_login(WaitingLogin login) {
  erase_login(login.character);
  return entries_->rank(entries_->insert(std::move(login)).first) + 1;
}

void LoginQueue::erase_login(ObjectId character) {
  entries_->get<character_index>().erase(character);
}

void LoginQueue::erase_expired_logins(Instant now) {
  auto& index = entries_->get<expiry_index>();
  index.erase(index.begin(), index.upper_bound(now));
}

const WaitingLogin& LoginQueue::get_first_login() const { return *entries_->begin(); }

WaitingLogin LoginQueue::take_first_login() {
  NIMBARA_CHECK(!entries_->empty(), "the login queue is empty");
  return std::move(entries_->extract(entries_->begin()).value());
}

const WaitingLogin* LoginQueue::find_login(ObjectId character) const {
  const auto& index = entries_->get<character_index>();
  const auto entry = index.find(character);
  return entry == index.end() ? nullptr : &*entry;
}

std::size_t LoginQueue::get_length() const { return entries_->size(); }

}  // namespace nimbara::shard
