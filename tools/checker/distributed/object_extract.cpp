#include "tools/checker/distributed/object_extract.h"

#include "tools/checker/distributed/mailbox.h"
#include "tools/checker/distributed/run_codec.h"

namespace nimbara::bench {
namespace {

struct ViewedDetails {
  std::size_t first_run_index = 0;
  bool is_present = false;
  bool has_pose = false;
  std::uint32_t layers = 0;
  InstanceId instance{};
  std::uint32_t kind = 0;
  std::vector<std::uint64_t> links;
  std::uint64_t last_action_sequence = 0;
  std::uint32_t public_state_hash = 0;
};

// An extract is the object's number in the city and a frame with this, the runs, and the inputs.
struct ExtractHeader {
  ObjectId id{};
  std::vector<SavedGrant> grants;
  std::vector<ShardStay> stays;
  std::vector<ViewedDetails> details;
  std::optional<ClientHistory> client;
};

std::vector<ViewedDetails> list_viewed_details(const std::vector<VersionRun>& runs) {
  std::vector<ViewedDetails> list;
  for (std::size_t index = 0; index < runs.size(); ++index) {
    const SavedDetails& details = *runs[index].details;
    if (index > 0 && runs[index - 1].details == &details) continue;
    list.push_back({index,
                    details.is_present,
                    details.has_pose,
                    details.layers,
                    details.instance,
                    details.data.kind(),
                    {details.data.links().begin(), details.data.links().end()},
                    details.data.input().last_action_sequence(),
                    details.public_state_hash});
  }
  return list;
}

void restore_details(const std::vector<ViewedDetails>& list, std::vector<VersionRun>& runs,
                     Timeline& timeline) {
  FieldReader::require(!list.empty() && list.front().first_run_index == 0);
  auto viewed = list.begin();
  for (std::size_t index = 0; index < runs.size(); ++index) {
    if (viewed != list.end() && viewed->first_run_index == index) {
      SavedDetails& details = timeline.details.emplace_back();
      details.is_present = viewed->is_present;
      details.has_pose = viewed->has_pose;
      details.layers = viewed->layers;
      details.instance = viewed->instance;
      details.data.set_kind(viewed->kind);
      details.data.mutable_links()->Assign(viewed->links.begin(), viewed->links.end());
      details.data.mutable_input()->set_last_action_sequence(viewed->last_action_sequence);
      details.public_state_hash = viewed->public_state_hash;
      ++viewed;
    }
    runs[index].details = &timeline.details.back();
  }
}

// Moves are periodic, so a time is the difference from the previous interval.
void write_inputs(const std::vector<ObservableInput>& inputs, FieldWriter& writer) {
  writer.write_number(inputs.size());
  ObservableInput previous;
  Duration previous_interval{};
  for (const ObservableInput& input : inputs) {
    const Duration interval = input.scheduled_time - previous.scheduled_time;
    writer.write_number(input.round - previous.round);
    writer.write_difference(
        static_cast<std::int64_t>(to_number(input.tick) - to_number(previous.tick)));
    writer.write_difference((interval - std::exchange(previous_interval, interval)).count());
    writer.write_value(input.fault_time == previous.fault_time ? std::nullopt
                                                               : std::optional(input.fault_time));
    writer.write_value(input.category);
    writer.write_value(input.is_near_handoff);
    writer.write_value(input.is_cross_owner);
    previous = input;
  }
}

std::vector<ObservableInput> read_inputs(FieldReader& reader) {
  std::vector<ObservableInput> inputs(reader.read_number());
  ObservableInput previous;
  Duration interval{};
  for (ObservableInput& input : inputs) {
    input.round = previous.round + reader.read_number();
    input.tick = Tick{to_number(previous.tick) + reader.read_difference()};
    interval += Duration{reader.read_difference()};
    input.scheduled_time = previous.scheduled_time + interval;
    input.fault_time = reader.read_value<std::optional<Instant>>().value_or(previous.fault_time);
    reader.read_field(input.category);
    reader.read_field(input.is_near_handoff);
    reader.read_field(input.is_cross_owner);
    previous = input;
  }
  return inputs;
}

}  // namespace

std::string make_extract(const RunContext& context, const ObservableInputs& inputs,
                         ObjectNumber number) {
  const ObjectTimeline& object = context.timeline.objects[number];
  ExtractHeader header{object.id, object.grants, object.stays, list_viewed_details(object.runs)};
  const ClientFacts* client = context.find_client(number);
  if (client != nullptr) {
    header.client = {
        .character = object.id,
        .cohort = client->history->cohort,
        .network_profile = client->history->network_profile,
        .impairment = {.propagation_delay = client->history->impairment.propagation_delay},
        .connection_events = client->history->connection_events};
  }
  FieldWriter writer;
  writer.write_value(header);
  write_runs(context.timeline, object.runs, writer);
  if (client != nullptr) write_inputs(inputs[context.client_indexes.at(number)], writer);
  const std::string frame = compress_bytes(writer.take_bytes());
  writer.write_number(number);
  writer.write_value(frame);
  return writer.take_bytes();
}

ObservableInputs load_extracts(const std::vector<std::string>& extracts, Timeline& timeline,
                               History& history) {
  // The order of the numbers decides between equally near objects.
  std::map<std::uint64_t, std::string_view> frames;
  for (const std::string& extract : extracts) {
    FieldReader reader(extract);
    const std::uint64_t number = reader.read_number();
    FieldReader::require(frames.emplace(number, reader.read_bytes()).second);
  }
  HashMap<ObjectId, std::size_t> client_indexes;
  for (std::size_t index = 0; index < history.clients.size(); ++index)
    client_indexes[history.clients[index].character] = index;
  ObservableInputs inputs(history.clients.size());
  for (const auto& [number, frame] : frames) {
    const std::string bytes = decompress_bytes(frame);
    FieldReader reader(bytes);
    auto header = reader.read_value<ExtractHeader>();
    std::vector<VersionRun> runs = read_runs(timeline, reader);
    restore_details(header.details, runs, timeline);
    timeline.object_numbers[header.id] = timeline.objects.size();
    timeline.objects.push_back(
        {header.id, std::move(runs), std::move(header.grants), std::move(header.stays)});
    if (!header.client) continue;
    const auto [entry, is_new] = client_indexes.try_emplace(header.id, history.clients.size());
    if (is_new) {
      history.clients.push_back(std::move(*header.client));
      inputs.emplace_back();
    }
    inputs[entry->second] = read_inputs(reader);
  }
  return inputs;
}

}  // namespace nimbara::bench
