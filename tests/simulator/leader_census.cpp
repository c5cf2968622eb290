#include "tests/simulator/leader_census.h"

#include "protocol/shard.pb.h"

namespace nimbara {
namespace {

template <typename Message>
std::string get_type_name(const Message& message) {
  const auto* field = Message::descriptor()->FindFieldByNumber(message.type_case());
  return field != nullptr ? field->name() : "unknown";
}

template <typename Message>
Message parse_message(std::string_view bytes) {
  Message message;
  NIMBARA_CHECK(message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())),
                "{} bytes are not a {}", bytes.size(), Message::descriptor()->name());
  return message;
}

}  // namespace

LeaderCensus::LeaderCensus(SimulatedCity& city) : city_(city) {
  for (const SimulatedCity::Replica& replica : city.replicas) shards_[replica.host] = replica.shard;
  for (const ShardId shard : city.list_shards())
    dump_sizes_[shard] = city.get_log(shard).get_dump().size();
  city.cluster.get_network().observe_message = std::bind_front(&LeaderCensus::count_message, this);
}

LeaderCensus::~LeaderCensus() { city_.cluster.get_network().observe_message = nullptr; }

std::map<ShardId, LeaderCensus::Counts> LeaderCensus::take_counts() {
  for (auto& [shard, size] : dump_sizes_) {
    for (const auto& dump = city_.get_log(shard).get_dump(); size < dump.size(); ++size) {
      if (dump[size].has_record()) ++counts_[shard]["record " + get_type_name(dump[size].record())];
    }
  }
  return std::exchange(counts_, {});
}

void LeaderCensus::count_message(const SimulatedNetwork::SentMessage& message) {
  const auto receiver = shards_.find(&message.receiver);
  const auto sender = shards_.find(&message.sender);
  if (receiver == shards_.end() || (sender != shards_.end() && sender->second == receiver->second))
    return;
  Counts& counts = counts_[receiver->second];
  const auto count_shard_message = [&](const std::string& bytes) {
    ++counts["message shard." + get_type_name(parse_message<proto::ShardMessage>(bytes))];
  };
  if (!message.is_from_dialler) {
    const auto answer = parse_message<proto::FromReplica>(message.bytes);
    if (answer.has_shard_message()) count_shard_message(answer.shard_message());
    return;
  }
  const auto request = parse_message<proto::ToReplica>(message.bytes);
  if (request.has_shard_message()) return count_shard_message(request.shard_message());
  if (!request.has_inputs()) {
    ++counts["message " + get_type_name(request)];
    return;
  }
  if (request.inputs().feed_request() != 0) ++counts["message subscribe"];
  for (const proto::Input& input : request.inputs().inputs())
    ++counts["input " + get_type_name(input)];
}

double sum_counts(const LeaderCensus::Counts& counts, std::string_view prefix) {
  double sum = 0;
  for (const auto& [name, count] : counts) sum += name.starts_with(prefix) ? count : 0;
  return sum;
}

}  // namespace nimbara
