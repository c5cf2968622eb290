// HistoryReader::read_scene.
#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "operations/history/database/entry_rows.h"
#include "operations/history/database/movement_recorder.h"
#include "operations/history/database/schema.h"

namespace nimbara::history {
namespace {

// Shards sample at different moments, so one sample may be missing where an object changes shard.
constexpr std::int64_t max_join_interval_us = 3 * sample_interval_us;
constexpr double max_step_distance_m = 60;  // A longer step between two samples is a teleport.
constexpr double max_coordinate_m = 500'000;

void check_query(const SceneQuery& query) {
  if (!(query.radius_m > 0 && query.radius_m <= max_scene_radius_m)) {
    throw std::invalid_argument(fmt::format("radius_m is {}; expected above 0 and at most {}",
                                            query.radius_m, max_scene_radius_m));
  }
  if (!(std::abs(query.center.x_m) <= max_coordinate_m &&
        std::abs(query.center.y_m) <= max_coordinate_m)) {
    throw std::invalid_argument(
        fmt::format("the center must be within {} m of the origin", max_coordinate_m));
  }
  constexpr std::int64_t max_time_us = std::int64_t{1} << 62;
  if (query.start_us < 0 || query.end_us <= query.start_us || query.end_us > max_time_us ||
      query.end_us - query.start_us > to_microseconds(max_scene_duration)) {
    throw std::invalid_argument(
        fmt::format("end_us must follow start_us by at most {} s", to_seconds(max_scene_duration)));
  }
}

Track decode_track(const proto::MovementWindow::Track& stored, std::int64_t start_us) {
  constexpr double position_unit_m = to_meters(1 << sample_position_shift);
  constexpr double heading_unit_degrees = 360.0 * (1 << sample_heading_shift) / 65'536;
  Track track{{ObjectId{stored.object()}}, stored.kind()};
  Track::Sample sample{start_us};
  const int sample_count = std::min({stored.time_ms_size(), stored.x_size(), stored.y_size(),
                                     stored.z_size(), stored.heading_size()});
  for (int index = 0; index < sample_count; ++index) {
    sample.time_us += std::int64_t{stored.time_ms(index)} * 1'000;
    sample.x_m += stored.x(index) * position_unit_m;
    sample.y_m += stored.y(index) * position_unit_m;
    sample.z_m += stored.z(index) * position_unit_m;
    sample.heading_degrees += stored.heading(index) * heading_unit_degrees;
    track.samples.push_back(sample);
  }
  return track;
}

// Returns the stored tracks of the cells that the scene touches, by object and time.
std::vector<Track> read_stored_tracks(Database& database, const SceneQuery& query) {
  const auto find_cell = [](double meters) { return to_quanta(meters) >> fine_cell_shift; };
  const Location& center = query.center;
  Statement rows = database.prepare(
      "SELECT start_us, tracks FROM movement "
      "WHERE instance = ? AND cell_x = ? AND cell_y = ? AND start_us BETWEEN ? AND ?");
  std::vector<Track> tracks;
  std::size_t sample_count = 0;
  for (int x = find_cell(center.x_m - query.radius_m); x <= find_cell(center.x_m + query.radius_m);
       ++x) {
    for (int y = find_cell(center.y_m - query.radius_m);
         y <= find_cell(center.y_m + query.radius_m); ++y) {
      rows.bind(center.instance, x, y, query.start_us - movement_window_us - max_join_interval_us,
                query.end_us + max_join_interval_us);
      for (proto::MovementWindow window; rows.step();) {
        if (!window.ParseFromString(rows.get_bytes(1))) {
          throw std::runtime_error("a row of the movement table is not a MovementWindow");
        }
        for (const auto& stored : window.tracks()) {
          tracks.push_back(decode_track(stored, rows.get_integer(0)));
          sample_count += tracks.back().samples.size();
        }
        if (sample_count > max_scene_sample_count) {
          throw std::invalid_argument(
              fmt::format("the scene has more than {} samples; shorten the interval or the radius",
                          max_scene_sample_count));
        }
      }
    }
  }
  std::erase_if(tracks, [](const Track& track) { return track.samples.empty(); });
  std::ranges::sort(tracks, {}, [](const Track& track) {
    return std::pair(track.object.id, track.samples.front().time_us);
  });
  return tracks;
}

// Joins the tracks of consecutive windows and cells, and splits them at teleports.
std::vector<Track> join_tracks(const std::vector<Track>& stored_tracks) {
  std::vector<Track> tracks;
  for (const Track& stored : stored_tracks) {
    bool is_continuous =
        !tracks.empty() && tracks.back().object.id == stored.object.id &&
        stored.samples[0].time_us - tracks.back().samples.back().time_us <= max_join_interval_us;
    for (const Track::Sample& sample : stored.samples) {
      if (is_continuous) {
        const Track::Sample& last = tracks.back().samples.back();
        if (sample.time_us <= last.time_us) continue;
        is_continuous =
            std::hypot(sample.x_m - last.x_m, sample.y_m - last.y_m) <= max_step_distance_m;
      }
      if (!std::exchange(is_continuous, true)) tracks.push_back({stored.object, stored.kind});
      tracks.back().samples.push_back(sample);
    }
  }
  return tracks;
}

// Keeps both samples of each step that has an end in the radius and overlaps the interval.
void add_clipped_tracks(const Track& track, const SceneQuery& query, std::vector<Track>& tracks) {
  const auto is_inside = [&](const Track::Sample& sample) {
    return std::hypot(sample.x_m - query.center.x_m, sample.y_m - query.center.y_m) <=
           query.radius_m;
  };
  const auto is_kept = [&](const Track::Sample& first, const Track::Sample& second) {
    return (is_inside(first) || is_inside(second)) && first.time_us <= query.end_us &&
           second.time_us >= query.start_us;
  };
  if (track.samples.size() == 1 && is_kept(track.samples[0], track.samples[0])) {
    tracks.push_back(track);
  }
  bool was_kept = false;
  for (std::size_t index = 1; index < track.samples.size(); ++index) {
    if (!is_kept(track.samples[index - 1], track.samples[index])) {
      was_kept = false;
      continue;
    }
    if (!std::exchange(was_kept, true)) {
      tracks.push_back({track.object, track.kind, {track.samples[index - 1]}});
    }
    tracks.back().samples.push_back(track.samples[index]);
  }
}

}  // namespace

Scene HistoryReader::read_scene(const SceneQuery& query) const {
  check_query(query);
  Database database = open_for_reading(database_file_);
  Scene scene;
  KeyLookup keys(database);
  for (Track& track : join_tracks(read_stored_tracks(database, query))) {
    track.object = keys.make_party(track.object.id);
    add_clipped_tracks(track, query, scene.tracks);
  }
  Statement rows = database.prepare(
      "SELECT * FROM entries WHERE time_us BETWEEN ?1 AND ?2 AND instance = ?3 AND "
      "(x - ?4) * (x - ?4) + (y - ?5) * (y - ?5) <= ?6 * ?6 ORDER BY time_us, sequence LIMIT ?7");
  scene.entries = read_entries(
      database, rows.bind(query.start_us, query.end_us, query.center.instance, query.center.x_m,
                          query.center.y_m, query.radius_m, max_query_entry_count + 1));
  if (scene.entries.size() > max_query_entry_count) {
    throw std::invalid_argument(
        fmt::format("the scene has more than {} entries; shorten the interval or the radius",
                    max_query_entry_count));
  }
  scene.gaps = read_gap_rows(database);
  std::erase_if(scene.gaps, [&](const Gap& gap) {
    return gap.end_us < query.start_us || gap.start_us > query.end_us;
  });
  return scene;
}

// A sample is [time_us, x, y, z, heading].
void to_json(nlohmann::json& json, const Scene& scene) {
  json = {{"tracks", nlohmann::json::array()}, {"entries", scene.entries}, {"gaps", scene.gaps}};
  if (!scene.provisional_entries.empty()) json["provisional_entries"] = scene.provisional_entries;
  for (const Track& track : scene.tracks) {
    nlohmann::json samples;
    for (const Track::Sample& sample : track.samples) {
      samples.push_back(
          {sample.time_us, sample.x_m, sample.y_m, sample.z_m, sample.heading_degrees});
    }
    json["tracks"].push_back(
        {{"object", track.object}, {"kind", track.kind}, {"samples", std::move(samples)}});
  }
}

}  // namespace nimbara::history
