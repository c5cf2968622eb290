#include "tools/world/offline_characters.h"

#include <fmt/format.h>

#include "game/transaction/objects.h"
#include "objects/dormant_group.h"
#include "tools/scenario/points.h"
#include "tools/scenario/zones.h"

namespace nimbara::bench {

void add_offline_characters(const Scenario& scenario, proto::CreateWorld& world) {
  const ZoneMap zones(scenario);
  RandomStream random(scenario.seed, "offline characters");
  const Range prices = scenario.inventory.price_range;
  std::uint32_t counter = world.objects_size();
  for (int index = 0; index < scenario.offline.character_count; ++index) {
    const ObjectId id = make_object_id({}, {}, ++counter);
    proto::Object character =
        game::make_character(id, {.position = to_position(zones.draw_point(std::nullopt, random))},
                             scenario.inventory.initial_cash);
    character.set_epoch(1);
    // The accounts of cohorts have a hyphen.
    character.mutable_data()->set_unique_key(fmt::format("account:offline{}", index));
    std::vector objects{from_proto(character)};
    for (int count = scenario.offline.items_per_character; count > 0; --count) {
      const double price = std::floor(random.draw_uniform({prices.min, prices.max + 1}));
      objects.push_back(
          from_proto(game::make_item(make_object_id({}, {}, ++counter), id, std::llround(price))));
    }
    if (auto group = pack_group(std::move(objects))) world.add_dormant_groups(std::move(*group));
  }
}

}  // namespace nimbara::bench
