#include "protocol/codec/instance_ids.h"

#include <algorithm>

namespace nimbara {

const proto::InstanceTemplate* find_template_of_copy(const proto::WorldDefinition& definition,
                                                     InstanceId instance) {
  const auto& templates = definition.instance_templates();
  const auto entry = std::ranges::find(templates, to_number(get_range_template(instance)),
                                       &proto::InstanceTemplate::instance);
  return entry == templates.end() ? nullptr : &*entry;
}

InstanceId get_defined_instance(const proto::WorldDefinition& definition, InstanceId instance) {
  return find_template_of_copy(definition, instance) != nullptr ? get_range_template(instance)
                                                                : instance;
}

}  // namespace nimbara
