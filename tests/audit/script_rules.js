// What the actions of world/scripts/rules.lua exchange, and when they are refused.

export function findFund(replay) {
  return [...replay.objects.values()].find(({ unique_key }) => unique_key === "fund");
}

// Returns whether the action's handler looks up the fund by its key.
export function isFundAction({ type }) {
  return ["script:deposit", "script:withdraw", "script:fail"].includes(type);
}

// Returns exchanges in the form of game_rules.js.
export function listScriptExchanges(replay, actor, { type, target, fields }) {
  const { item, quantity, amount: cash, recipient } = fields;
  switch (type) {
    case "script:barter":
      return [
        { item, quantity, source: actor.id, destination: target },
        { cash, source: target, destination: actor.id },
      ];
    case "script:deposit":
      return [{ cash, source: actor.id, destination: findFund(replay).id }];
    case "script:withdraw":
      return [{ cash, source: findFund(replay).id, destination: actor.id }];
    case "script:tip":
    case "script:mail":
      return [{ cash, source: actor.id, destination: recipient }];
    default:
      return [];
  }
}

export function listScriptRefusals(replay, actor, { type, fields }) {
  if (type === "script:fail") return ["RESULT_SCRIPT_ERROR"];
  const isHeld = replay.objects.get(fields.item)?.holder === actor.id;
  return type === "script:barter" && !isHeld ? ["RESULT_REFUSED"] : [];
}
