// Checks the attacks against the exported record of each hit. docs/guides/combat.md has the promises.
import { getOrInsert } from "../audit/support.js";
import { MAX_HEALTH } from "./world.js";

// An unaimed attack in one room or in the open must hit. An aimed one may be too old for the rewind.
export function checkCombat({ actions, cities }, report) {
  for (const [cityIndex, { export: { startTime, hits, messageTargets } }] of cities.entries()) {
    const attacks = new Map(actions.filter((action) => action.name === "attack" && action.code === "ok" && action.cityIndex <= cityIndex)
      .map((action) => [action.values.weapon, action]));
    const [hitWeapons, healthsByTarget] = [new Set(), new Map()];
    for (const { weapon, target, health } of hits) {
      const attack = attacks.get(weapon);
      const reportHit = (check) => report(check, attack?.sendTime ?? startTime, `weapon ${weapon} hits ${target}; its attack is ${JSON.stringify(attack)}`);
      if (hitWeapons.has(weapon) || attack?.values.target !== target) reportHit("extra_hit");
      else if (attack.values.isObstructed) reportHit("obstructed_hit");
      hitWeapons.add(weapon);
      getOrInsert(healthsByTarget, target, () => []).push(health);
    }
    for (const [weapon, attack] of attacks) {
      const { target, isAimed, isObstructed } = attack.values;
      const mayBePending = attack.cityIndex === cityIndex && messageTargets.some((message) => message.target === target);
      if (!hitWeapons.has(weapon) && !isAimed && !isObstructed && !mayBePending) report("lost_hit", attack.sendTime, `export ${cityIndex} has no hit of ${JSON.stringify(attack)}`);
    }
    for (const [target, healths] of healthsByTarget) {
      const index = healths.sort((first, second) => second - first).findIndex((health, hitCount) => health !== MAX_HEALTH - hitCount);
      if (index >= 0) report("damage", startTime, `${target} has the health ${healths[index]} after ${index} hits; expected ${MAX_HEALTH - index}`);
    }
  }
}
