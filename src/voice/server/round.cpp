#include "voice/server/round.h"

#include "protocol/codec/voice_limits.h"

namespace nimbara::voice {
namespace {

constexpr int speaker_cell_shift = 17;  // 32 m.
// Only the bursts of several speakers at their limits reach it.
constexpr std::size_t max_message_byte_count = 32'768;

double convert_to_quanta(std::uint32_t length_mm) { return length_mm / 1e3 * quanta_per_meter; }

bool is_ignored(const Listener& listener, ObjectId speaker) {
  return speaker == listener.character || std::ranges::binary_search(listener.ignored_ids, speaker);
}

// `path` has only the field of that name. Concatenated FromVoice messages are their union.
void append_frame(ObjectId character, const proto::Speech& speech, const proto::VoiceFrame& path,
                  std::string& bytes) {
  proto::FromVoice message;
  proto::VoiceFrame& frame = *message.add_frames() = path;
  frame.set_speaker(to_number(character));
  frame.set_sequence(speech.sequence());
  frame.set_opus(speech.opus());
  message.AppendToString(&bytes);
}

}  // namespace

void Round::start_round(SpeakerTable& speakers, const Roster& roster, Instant now) {
  sources_.clear();
  source_indexes_.clear();
  cells_.clear();
  channels_.clear();
  speakers.remove_silent_speakers(now);
  for (auto& [character, speaker] : speakers.get_speakers()) {
    const Member* member = roster.find_member(character);
    if (member != nullptr && !member->is_muted && now - speaker.frame_time < speaker_hangover) {
      add_source(character, speaker, *member);
    } else {
      speaker.range_mm = 0;
    }
    speaker.frames.clear();
  }
  for (auto& [channel, streams] : channels_) {
    std::ranges::sort(streams, {}, [&](const ChannelStream& stream) {
      return std::pair(stream.start_time, sources_[stream.source_index].character);
    });
  }
}

void Round::add_source(ObjectId character, Speaker& speaker, const Member& member) {
  const std::uint32_t former_range_mm = speaker.range_mm;
  if (!speaker.frames.empty()) {
    // No frame may carry further than its own mode, nor reach a channel that it does not name.
    speaker.range_mm = max_voice_range_mm;
    speaker.radio_channel.clear();
    for (const proto::Speech& speech : speaker.frames) {
      speaker.range_mm = std::min(speaker.range_mm, member.get_range(speech.mode()));
      if (!speech.radio_channel().empty()) speaker.radio_channel = speech.radio_channel();
    }
  }
  const std::size_t index = sources_.size();
  source_indexes_.emplace(character, static_cast<std::uint32_t>(index));
  const double range = convert_to_quanta(speaker.range_mm);
  Source& source =
      sources_.emplace_back(Source{character, member.instance, member.position, range * range});
  proto::VoiceFrame path;
  path.set_range_mm(speaker.range_mm);
  for (const proto::Speech& speech : speaker.frames)
    append_frame(character, speech, path, source.nearby_frames.bytes);
  source.nearby_frames.count = speaker.frames.size();
  add_to_cells(source, speaker.range_mm, speaker.range_mm > former_range_mm);

  for (const std::string& channel : member.channels) {
    const bool is_call = is_call_channel(channel);
    if (!is_call && channel != speaker.radio_channel) continue;
    Frames& frames =
        channels_[channel].emplace_back(ChannelStream{index, speaker.start_time}).frames;
    path.set_channel(channel);
    for (const proto::Speech& speech : speaker.frames) {
      if (!is_call && speech.radio_channel() != channel) continue;
      append_frame(character, speech, path, frames.bytes);
      ++frames.count;
    }
  }
}

void Round::add_to_cells(const Source& source, std::uint32_t range_mm, bool is_new) {
  const auto range = static_cast<std::int64_t>(std::ceil(convert_to_quanta(range_mm)));
  const auto get_coordinate = [](std::int64_t quanta) {
    return static_cast<std::int32_t>(quanta >> speaker_cell_shift);
  };
  const std::uint32_t index = source_indexes_.at(source.character);
  const Vector3& center = source.position;
  for (auto x = get_coordinate(center.x - range); x <= get_coordinate(center.x + range); ++x) {
    for (auto y = get_coordinate(center.y - range); y <= get_coordinate(center.y + range); ++y) {
      CellSources& cell = cells_[{source.instance, x, y}];
      cell.all_indexes.push_back(index);
      if (is_new) cell.new_indexes.push_back(index);
    }
  }
}

bool Round::add_candidate(const Listener& listener, const Member& member,
                          std::uint32_t source_index, double cost_factor) {
  Source& source = sources_[source_index];
  const double x = static_cast<double>(source.position.x) - member.position.x;
  const double y = static_cast<double>(source.position.y) - member.position.y;
  const double z = static_cast<double>(source.position.z) - member.position.z;
  const double squared_distance = x * x + y * y + z * z;
  if (squared_distance >= source.squared_range || source.instance != member.instance ||
      source.candidate_visit == visit_ || is_ignored(listener, source.character)) {
    return false;
  }
  source.candidate_visit = visit_;
  candidates_.push_back({squared_distance * cost_factor, source_index});
  return true;
}

void Round::select_nearby_sources(Listener& listener, const Member& member, bool is_full_search) {
  candidates_.clear();
  const auto cell = cells_.find(
      get_cell({.instance = member.instance, .position = member.position}, speaker_cell_shift));
  if (cell == cells_.end()) return listener.nearby_ids.clear();
  bool has_lost_source = false;
  for (const ObjectId id : listener.nearby_ids) {
    const auto entry = source_indexes_.find(id);
    has_lost_source |= entry == source_indexes_.end() ||
                       !add_candidate(listener, member, entry->second,
                                      replacement_distance_ratio * replacement_distance_ratio);
  }
  const bool has_vacancy =
      has_lost_source && listener.nearby_ids.size() == max_nearby_speaker_count;
  for (const std::uint32_t index :
       is_full_search || has_vacancy ? cell->second.all_indexes : cell->second.new_indexes) {
    add_candidate(listener, member, index, 1);
  }
  if (candidates_.size() > max_nearby_speaker_count) {
    std::nth_element(candidates_.begin(), candidates_.begin() + max_nearby_speaker_count,
                     candidates_.end());
    candidates_.resize(max_nearby_speaker_count);
  }
  listener.nearby_ids.clear();
  for (const Candidate& candidate : candidates_)
    listener.nearby_ids.push_back(sources_[candidate.source_index].character);
}

std::size_t Round::append_frames(Listener& listener, const Member& member, bool is_full_search,
                                 std::string& message) {
  ++visit_;
  std::size_t frame_count = 0;
  const auto append = [&](const Frames& frames) {
    if (message.size() + frames.bytes.size() > max_message_byte_count) return;
    message += frames.bytes;
    frame_count += frames.count;
  };
  std::size_t stream_count = 0;
  for (const std::string& channel : member.channels) {
    const auto entry = channels_.find(channel);
    if (entry == channels_.end()) continue;
    for (const ChannelStream& stream : entry->second) {
      if (stream_count == max_channel_speaker_count) break;
      Source& source = sources_[stream.source_index];
      if (source.channel_visit == visit_ || is_ignored(listener, source.character)) continue;
      source.channel_visit = visit_;
      ++stream_count;
      append(stream.frames);
    }
  }
  select_nearby_sources(listener, member, is_full_search);
  for (const Candidate& candidate : candidates_) {
    const Source& source = sources_[candidate.source_index];
    if (source.channel_visit != visit_) append(source.nearby_frames);
  }
  return frame_count;
}

}  // namespace nimbara::voice
