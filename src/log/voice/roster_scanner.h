// Reads the shard's online characters for voice servers, in slices between the leader's other work.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "authority/apply/authority.h"
#include "protocol/voice_peer.pb.h"

namespace nimbara::shard {

class RosterScanner {
 public:
  explicit RosterScanner(const Authority& authority) : authority_(authority) {}

  [[nodiscard]] bool is_scanning() const { return is_scanning_; }
  void start_scan();
  // Reads a few hundred characters. The scan ends with the last of them.
  void advance_scan(Instant now);
  // Writes the result of the latest scan, which must have ended.
  void write_reply(std::uint64_t known_version, proto::RosterReply& reply) const;

 private:
  struct Entry {
    std::uint64_t scan_version = 0;    // The latest scan that has found the character online.
    std::uint64_t change_version = 0;  // The latest scan that has changed `member`.
    // `member` derives from these two. The data is immutable, so its address identifies it.
    Epoch epoch{};
    std::shared_ptr<const proto::ObjectData> data;
    std::string member;  // A serialized RosterMember.
  };
  struct Departure {
    ObjectId character{};
    Instant expiry_time;
  };

  void read_character(const Object& character);
  void finish_scan(Instant now);

  const Authority& authority_;
  bool is_scanning_ = false;
  std::uint64_t version_ = 0;
  std::vector<ObjectId> unread_ids_;
  HashMap<ObjectId, Entry> entries_;
  std::size_t read_count_ = 0;  // In the scan of version_, like the next two.
  std::vector<ObjectId> changed_ids_;
  std::string positions_;
  std::vector<Departure> departures_;
};

}  // namespace nimbara::shard
