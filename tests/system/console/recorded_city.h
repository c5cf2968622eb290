// A city of one shard in one thread: the game's rules, the log's state machine and the history.
#pragma once

#include <random>

#include "game/transaction/transaction.h"
#include "operations/console/return_preview.h"
#include "operations/history/service/indexer.h"
#include "storage/posix_file_system.h"
#include "tests/support/temporary_directory.h"

namespace nimbara::console {

// Units by type, and cash under "cash".
using GoodsCounts = std::map<std::string, std::int64_t>;

// It has players, a stash and a shop. Its item types are the stackable coffee and gold, and bag.
class RecordedCity {
 public:
  static constexpr ObjectId stash{1};
  static constexpr ObjectId shop{2};

  explicit RecordedCity(std::uint64_t seed);

  void register_player();
  // Changes the definition, and places a container with cash, which has a bag with cash.
  void place_container();
  // Saves the transaction of `rule`, unless it is refused.
  proto::ResultCode run_rule(ObjectId actor, const std::function<void(game::Transaction&)>& rule);
  // Moves, sends, splits, merges, creates or destroys random goods. A rule may refuse that.
  void change_random_goods();
  proto::ResultCode deliver_message(MessageId id);
  // Drops what the history has not committed, and reads the log again.
  void restart_history();

  // Returns an integer from 0 to `count` - 1.
  [[nodiscard]] std::int64_t draw_integer(std::uint64_t count) {
    return static_cast<std::int64_t>(random_() % count);
  }
  template <typename Element>
  [[nodiscard]] Element draw_element(const std::vector<Element>& elements) {
    return elements.at(draw_integer(elements.size()));
  }

  [[nodiscard]] const ObjectStore& get_store() const { return store_; }
  [[nodiscard]] const std::vector<ObjectId>& get_players() const { return players_; }
  [[nodiscard]] proto::ShardState get_saved_state();
  // Includes the object's own cash, and its contents at any depth.
  [[nodiscard]] GoodsCounts count_held_goods(ObjectId holder) const;
  [[nodiscard]] std::optional<history::ObjectState> find_object(ObjectId id) const;
  [[nodiscard]] history::Database open_history();
  [[nodiscard]] std::vector<history::Entry> read_transfers(std::uint64_t after_sequence);
  [[nodiscard]] ReturnInputs make_inputs();

 private:
  void save_record(proto::Record record);
  // Also copies the objects that the record creates to store_.
  void save_log_record(const proto::Record& record);
  [[nodiscard]] const Authority& get_authority() { return state_->get_shard({}).authority; }

  std::mt19937_64 random_;
  TemporaryDirectory directory_;
  storage::PosixFileSystem file_system_;
  std::optional<history::CityState> state_;
  std::optional<history::Indexer> indexer_;
  std::vector<proto::Record> log_;
  game::Content content_;
  ObjectStore store_;  // The simulation node's.
  Writer writer_{ShardId{}, SessionId{2}, PartitionId{1}, 0};
  std::vector<ObjectId> players_;
};

// Adds the units and the cash of `data`, and leaves no count of 0.
void add_goods(const proto::ObjectData& data, GoodsCounts& counts);

}  // namespace nimbara::console
