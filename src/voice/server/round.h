// One 20 ms round: decides who hears each speaker, and assembles the listeners' messages from
// frames that are serialized once.
#pragma once

#include <boost/container/static_vector.hpp>
#include <map>

#include "voice/server/roster.h"
#include "voice/server/speaker_table.h"

namespace nimbara::voice {

inline constexpr std::size_t max_nearby_speaker_count = 12;  // Per listener, like the next.
inline constexpr std::size_t max_channel_speaker_count = 8;
// A speaker replaces one that is heard only at less than this fraction of its distance.
inline constexpr double replacement_distance_ratio = 0.8;

// What lasts of a listener from one round to the next.
struct Listener {
  ObjectId character{};
  std::vector<ObjectId> ignored_ids;  // Ascending.
  boost::container::static_vector<ObjectId, max_nearby_speaker_count> nearby_ids;
};

class Round {
 public:
  // Takes the frames of `speakers`, and drops those of a muted or offline character.
  void start_round(SpeakerTable& speakers, const Roster& roster, Instant now);
  // Appends the listener's frames to the serialized FromVoice `message`, and returns their number.
  // Without `is_full_search`, the only new candidates are speakers whose range has just grown.
  std::size_t append_frames(Listener& listener, const Member& member, bool is_full_search,
                            std::string& message);
  [[nodiscard]] std::size_t get_speaker_count() const { return sources_.size(); }

 private:
  struct Frames {
    std::string bytes;
    std::size_t count = 0;
  };
  struct Source {
    ObjectId character{};
    InstanceId instance{};
    Vector3 position;
    double squared_range = 0;  // In quanta.
    Frames nearby_frames;
    // The latest calls of append_frames in which it was a candidate, and was heard on a channel.
    std::uint64_t candidate_visit = 0;
    std::uint64_t channel_visit = 0;
  };
  struct ChannelStream {
    std::size_t source_index = 0;
    Instant start_time;
    Frames frames;
  };
  // The sources whose range may reach a cell.
  struct CellSources {
    std::vector<std::uint32_t> all_indexes;
    std::vector<std::uint32_t> new_indexes;
  };
  struct Candidate {
    double cost = 0;
    std::uint32_t source_index = 0;
    auto operator<=>(const Candidate&) const = default;
  };

  void add_source(ObjectId character, Speaker& speaker, const Member& member);
  void add_to_cells(const Source& source, std::uint32_t range_mm, bool is_new);
  // Returns whether the listener may hear the source, which is then among candidates_.
  bool add_candidate(const Listener& listener, const Member& member, std::uint32_t source_index,
                     double cost_factor);
  void select_nearby_sources(Listener& listener, const Member& member, bool is_full_search);

  std::vector<Source> sources_;
  HashMap<ObjectId, std::uint32_t> source_indexes_;
  HashMap<Cell, CellSources> cells_;
  std::map<std::string, std::vector<ChannelStream>> channels_;  // Each by ascending start_time.
  std::uint64_t visit_ = 0;
  std::vector<Candidate> candidates_;
};

}  // namespace nimbara::voice
