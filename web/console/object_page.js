// One player or object: its state, contents, operations and history.

import { fetchJson, pollServer, session } from "./api.js";
import { bindContent, createBadge, createButton, createCard, createElement, createFacts, createTable, setChildren } from "./dom.js";
import { createDroppedEventWarning, createEntryTable, createGapWarning, describeFields } from "./entries.js";
import { createObjectLink, createTime, formatCash, formatPosition, getObjectName, makeRecentReplayRoute, makeRoute } from "./format.js";
import { createOperationButton } from "./operations.js";
import { createNamedReturnButton } from "./return_dialog.js";

const pageEntryCount = 50;
const refreshIntervalMs = 1000;

function createPlayerButtons({ id, account, character: number = 1, characters, is_online, is_frozen, is_muted, is_allowlisted, ban }) {
  const character = characters.length > 1 ? number : null;
  const subject = getObjectName({ account, character });
  const create = (label, endpoint, fixed) => createOperationButton(label, endpoint, { subject, fixed: { account, character, ...fixed } });
  const createForUser = (label, endpoint, fixed) => createOperationButton(label, endpoint, { subject: account, fixed: { account, ...fixed } });
  return [
    create(is_frozen ? "Unfreeze" : "Freeze", "freeze", { enabled: !is_frozen }),
    create(is_muted ? "Unmute" : "Mute", "mute", { enabled: !is_muted }),
    create("Revive", "revive"),
    createForUser(is_allowlisted ? "Remove from allowlist" : "Allowlist", "allowlist", { enabled: !is_allowlisted }),
    create("Channel…", "membership"),
    createNamedReturnButton("Return goods", `to ${subject}`, { account, character }),
    create("Mint…", "mint"),
    characters[number - 1]?.status === "deleted" && create("Undelete", "undelete"),
    is_online && create("Kick", "kick"),
    ban ? [createForUser("Extend ban", "ban", { extends: true }), createForUser("Unban", "unban")] : createForUser("Ban", "ban", { extends: null }),
    createForUser("Erase user", "erase", { character_id: id }),
  ];
}

function createButtons(object) {
  const options = { subject: getObjectName(object), fixed: { object: `id:${object.id}` } };
  return [
    object.hasPosition && "spectate" in session.endpoints &&
      createElement("a.button", { href: makeRoute("spectate", { id: object.id }) }, "Spectate"),
    object.hasPosition && createOperationButton("Teleport", "teleport", options),
    object.account && createPlayerButtons(object),
    object.holder && createNamedReturnButton("Return", `${options.subject} from ${getObjectName(object.holders.at(-1))}`,
      { item: `id:${object.id}`, amount: null, from: `id:${object.holders.at(-1).id}` }),
    object.hasPosition && object.kind !== "player" && createOperationButton("Delete", "delete", options),
  ];
}

function createHeading(object) {
  return [
    createElement("h1", createElement("bdi", getObjectName(object)),
      object.kind === "player" ? createBadge(...(object.is_online ? ["online", "good"] : ["offline"])) : createBadge(object.type ?? object.kind),
      object.ban && createBadge("banned", "failure"),
      object.characters?.some(({ id, status }) => id === object.id && status === "deleted") && createBadge("deleted", "failure"),
      object.is_frozen && createBadge("frozen", "accent"),
      object.is_allowlisted && createBadge("allowlisted")),
    object.ban && createElement("p.failure", "Banned until ", createTime(object.ban.until), `: ${object.ban.reason}`),
    createElement("div.buttons", createButtons(object)),
  ];
}

function createObjectFacts({ id, key, name, balance, health, quantity, position, holders, channels, characters, fields }) {
  return [
    createFacts({
      Cash: formatCash(balance),
      Health: health,
      Units: quantity,
      Position: position && createElement("a", { href: makeRecentReplayRoute(position, id), title: "Replay the last minute" }, formatPosition(position)),
      "Held by": holders.length > 0 ? holders.map((holder, index) => [index > 0 && " in ", createObjectLink(holder)]) : undefined,
      Name: name,
      Characters: characters?.length > 1
        ? characters.map((character) => createElement("div", createObjectLink(character), " ", createElement("bdi", character.name ?? ""), ` ${character.status ?? ""}`))
        : undefined,
      Key: key,
      Channels: channels?.join(", ") || undefined,
      Id: id,
    }),
    createElement("p", describeFields(fields)),
  ];
}

function createContentsTable({ id, contents }) {
  return createTable(["Item", "Units", "Inside", "Fields"], contents.map((item) => [
    createObjectLink(item),
    item.quantity,
    item.holder !== id && createObjectLink(contents.find((bag) => bag.id === item.holder)),
    describeFields(item.fields),
  ]), "Nothing.");
}

export function showObjectPage(main, { id }, signal) {
  const [heading, facts, contents, history] = ["div.heading", "div", "div.scroller", "div"].map((selector) => createElement(selector));
  const stateCards = createElement("div.columns", createCard("State", facts), createCard("Inventory", contents));
  const stashInput = createElement("input", { type: "checkbox", checked: true, onchange: () => updateHistory() });
  const stashFilter = createElement("div", { hidden: true }, createElement("label.inline.filter", stashInput, "Withdrawals from stashes that this player has stored goods in"));
  setChildren(main, createElement("div.page", heading, stateCards, createCard("History", stashFilter, history)));
  const showHeading = bindContent(heading, (object) => object.error
    ? [createElement("h1", `Object ${id}`), createElement("p.muted", object.error)]
    : createHeading(object));
  const showFacts = bindContent(facts, createObjectFacts);
  const showContents = bindContent(contents, createContentsTable);
  pollServer(signal, refreshIntervalMs, async () => {
    const object = await fetchJson("object", { object: `id:${id}` }).catch((error) => {
      if (error.status !== 404) throw error;
      return { error: error.message };
    });
    // The heading omits what changes often, so that its buttons stay.
    const holders = object.holders?.map((holder) => ({ ...holder, position: null }));
    showHeading({ ...object, holders, hasPosition: "position" in object, position: null, balance: null, health: null, contents: null, fields: null });
    stashFilter.hidden = !object.account;
    stateCards.hidden = "error" in object;
    if (stateCards.hidden) return;
    showFacts(object);
    showContents({ id: object.id, contents: object.contents });
  });

  const cursors = []; // The `before` of each older page that is open.
  const showHistory = bindContent(history, ({ entries, provisional_entries = [], has_more, has_more_provisional, gaps, dropped_events }) => [
    createGapWarning(gaps),
    createDroppedEventWarning(dropped_events),
    provisional_entries.length > 0 && createElement("p.warning", "A district is down, and its last entries may be missing."),
    has_more_provisional && createElement("p.warning", `Of the entries since that outage, only the latest ${provisional_entries.length} are shown.`),
    createEntryTable([...entries, ...provisional_entries].toReversed(), id),
    createElement("div.buttons",
      cursors.length > 0 && createButton("Newer", () => (cursors.pop(), updateHistory())),
      has_more && entries.length > 0 && createButton("Older", () => (cursors.push(entries[0].sequence), updateHistory()))),
  ]);
  const updateHistory = async () =>
    showHistory(await fetchJson("history", { object: `id:${id}`, limit: pageEntryCount, before: cursors.at(-1), with_stashes: stashInput.checked }));
  pollServer(signal, refreshIntervalMs, updateHistory);
}
