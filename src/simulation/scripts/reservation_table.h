// What the waiting jobs of one partition have read, as far as a change would outdate their answers.
//
// A job whose answer another transaction has outdated reserves its parties, its searches and its
// world fields. Younger writers of those wait, so the oldest job always ends. A reservation lasts
// only briefly after each request, so a shard that is down delays no writer for long. While a
// player's write waits, background jobs start no reservation that would prolong that.
#pragma once

#include <map>
#include <vector>

#include "script/bindings/read_scope.h"
#include "simulation/writer/party_pin.h"

namespace nimbara::simulation {

// What a transaction changes.
struct WriteSet {
  [[nodiscard]] static WriteSet collect(game::Transaction& transaction);

  std::vector<ObjectId> ids;
  std::vector<Object> visible_states;  // Before and after each creation, deletion and teleport.
  std::vector<std::string> world_field_names;
  std::vector<std::string> created_type_names;
};

class ReservationTable {
 public:
  // What a transaction may change, and a job number, which orders jobs by age.
  enum class ResourceType : std::uint8_t { object, cell, world_field, created_type };
  using Resource = std::pair<ResourceType, std::uint64_t>;
  using Key = std::pair<Resource, std::uint64_t>;

  struct Reader {
    std::uint64_t job_number = 0;
    const PartyPin* pin = nullptr;
    std::vector<script::ReadScope> scopes;  // Those of its held inputs.
    std::set<std::string> type_names;       // It reserves the creation of such objects.
    Instant reservation_end_time;
    bool has_outdated_scope = false;
  };

  enum class WriterType : std::uint8_t { player, creation, background };
  struct Writer {
    std::uint64_t job_number = 0;
    WriterType type{};
  };

  // Remove a reader before its parties or its scopes change.
  void add_reader(Reader& reader, Instant now);
  void remove_reader(const Reader& reader);
  [[nodiscard]] bool is_empty() const { return reservations_.empty() && scope_readers_.empty(); }

  // Returns whether an older job has reserved a part of `writes`. The writer then has to ask again.
  [[nodiscard]] bool blocks_write(const WriteSet& writes, Writer writer, Instant now);
  // Call it for each committed handler.
  void mark_outdated_scopes(const WriteSet& writes);
  // Returns whether an older job has reserved something that `reader` has read.
  [[nodiscard]] bool has_older_reservation(const Reader& reader, Instant now);
  // Returns the players' writes that wait to change something that `reader` has read.
  [[nodiscard]] std::vector<Key> collect_waiting_writes(const Reader& reader, Instant now) const;
  [[nodiscard]] bool is_write_waiting(const Key& key, Instant now) const;

 private:
  using Index = std::map<Key, Reader*>;

  // Returns whether `predicate` holds for a reservation of `resource` by a job below `job_number`.
  bool has_reservation(const Resource& resource, std::uint64_t job_number, Instant now,
                       const std::function<bool(const Reader&)>& predicate);

  Index reservations_;
  Index scope_readers_;                    // Until their scope is outdated.
  std::map<Key, Instant> waiting_writes_;  // With the time at which each counts as abandoned.
  Instant cleanup_time_;
};

}  // namespace nimbara::simulation
