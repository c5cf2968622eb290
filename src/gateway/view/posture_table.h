// The postures of the characters in the near tiles, encoded once per round. They are no part of a
// tile's snapshots, because they change with most moves and only the near set gets them.
#pragma once

#include "gateway/proxy/world_proxy.h"
#include "protocol/codec/byte_buffer.h"

namespace nimbara::gateway {

class PostureTable {
 public:
  struct Entry {
    Vector3 position;  // In view units.
    ObjectIndex index = 0;
    std::uint64_t version = 0;  // Unique for one posture of one stay of an object in a tile.
    ByteRange bytes;            // Its part of Frame.postures.
  };

  explicit PostureTable(const WorldProxy& world) : world_(world) {}

  // Invalidates all earlier results.
  void begin_round();
  // Returns the characters of `tile` by ascending x. The result is valid until the next call.
  [[nodiscard]] std::span<const Entry> open_tile(const Tile& tile);
  [[nodiscard]] std::string_view get_bytes(const Entry& entry) const {
    return buffer_.get_bytes(entry.bytes);
  }

 private:
  struct EncodedPosture {
    std::uint32_t serial_number = 0;
    Posture posture;
    std::uint64_t version = 0;
  };
  struct EntryRange {
    std::size_t offset = 0;
    std::size_t count = 0;
  };

  void add_entry(const TileMember& member);

  const WorldProxy& world_;
  std::vector<EncodedPosture> latest_postures_;  // By ObjectIndex.
  std::uint64_t last_version_ = 0;
  // The ranges of the present round.
  HashMap<const Tile*, EntryRange> ranges_;
  std::vector<Entry> entries_;
  ByteBuffer buffer_;
};

}  // namespace nimbara::gateway
