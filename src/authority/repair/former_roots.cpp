#include "authority/repair/former_roots.h"

#include "core/limits.h"

namespace nimbara {
namespace {

// A loan's items have their lent roots as holders.
void add_items(const google::protobuf::RepeatedPtrField<proto::Object>& objects,
               FormerRoots& roots) {
  HashMap<std::uint64_t, std::uint64_t> holders;
  for (const proto::Object& object : objects) {
    if (object.holder() != 0) holders[object.id()] = object.holder();
  }
  for (const auto& [id, holder] : holders) {
    std::uint64_t root = holder;
    for (std::size_t depth = 0; depth < max_holder_depth && holders.contains(root); ++depth)
      root = holders.at(root);
    roots.emplace(id, root);
  }
}

}  // namespace

FormerRoots collect_former_roots(std::span<const proto::ShardState> states,
                                 std::span<const TransferLog> logs) {
  FormerRoots roots;
  for (const proto::ShardState& state : states) {
    add_items(state.objects(), roots);
    for (const proto::Message& message : state.messages()) add_items(message.items(), roots);
  }
  for (const TransferLog& log : logs) {
    for (const auto* routes : {&log.sent, &log.received}) {
      for (const auto& [shard, route] : *routes) {
        for (const auto& [sequence, group] : route.groups) add_items(group.objects(), roots);
        for (const auto& [sequence, entry] : route.messages)
          add_items(entry.message().items(), roots);
      }
    }
  }
  return roots;
}

}  // namespace nimbara
