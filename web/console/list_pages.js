// The pages that are one table: players, search results, events and the staff log.

import { fetchJson, pollServer, session } from "./api.js";
import { bindContent, createBadge, createCard, createElement, createTable, setChildren } from "./dom.js";
import { createEntryTable, describeFields } from "./entries.js";
import { followEvents } from "./event_feed.js";
import { createObjectLink, createTime, formatNumber, formatPosition, makeRoute } from "./format.js";
import { createOperationButton, createResultBadge } from "./operations.js";

const maxPlayerRowCount = 300;
const logRowCount = 100;
const eventFilters = { Events: "", Chat: "chat,announcement", Transfers: "transfer.*", Logins: "login,logout", Everything: "*" };

// Returns the function that shows a value.
function createListPage(main, title, buttons, render) {
  const content = createElement("div");
  setChildren(main, createElement("div.page",
    createElement("div.heading", createElement("h1", title), createElement("div.buttons", buttons)),
    createCard("", content)));
  return bindContent(content, render);
}

function createObjectTable(objects, emptyText) {
  return createTable(["Name", "Kind", "Position", "Id", ""], objects.map((object) => [
    createObjectLink(object),
    [createBadge(object.type ?? object.kind), object.status === "deleted" && [" ", createBadge("deleted", "failure")]],
    object.position && formatPosition(object.position),
    createElement("span.muted", object.id),
    object.position && "spectate" in session.endpoints && createElement("a", { href: makeRoute("spectate", { id: object.id }) }, "Spectate"),
  ]), emptyText);
}

export function showPlayersPage(main, _values, signal) {
  const buttons = [createOperationButton("Allowlist an account…", "allowlist"), createOperationButton("Issue a token…", "token")];
  const show = createListPage(main, "Online players", buttons, (players) => [
    createObjectTable(players.slice(0, maxPlayerRowCount), "Nobody is online. The search also finds offline players."),
    players.length > maxPlayerRowCount && createElement("p.empty", `${formatNumber(players.length - maxPlayerRowCount)} more. Use the search to find one.`),
  ]);
  pollServer(signal, 3000, async () => show((await fetchJson("players")).players));
}

export async function showSearchPage(main, { text }) {
  const show = createListPage(main, `Search: ${text}`, [], (objects) => createObjectTable(objects, "No player, key or id matches."));
  show((await fetchJson("search", { text })).objects);
}

export function showEventsPage(main, { names = "" }, signal) {
  const buttons = Object.entries(eventFilters).map(([label, filter]) =>
    createElement("a.button", { href: makeRoute("events", { names: filter }), ariaCurrent: filter === names ? "page" : null }, label));
  followEvents(signal, { names, limit: 200, isBackfilled: true }, createListPage(main, "Latest events", buttons, createEntryTable));
}

function createOperationRow({ time, staff_name, command, arguments: { reason, ...values }, result, detail, object }) {
  const convertId = (value) => (/^id:\d+$/.test(value) ? { object: value.slice("id:".length) } : value);
  const fields = Object.fromEntries(Object.entries(values).map(([name, value]) =>
    [name, ["object", "item", "from", "to", "target"].includes(name) ? convertId(value) : value]));
  return [
    createTime(time),
    createElement("b", staff_name),
    values.account ? createElement("a", { href: makeRoute("search", { text: values.account }) }, command) : command,
    [describeFields(fields), object && createObjectLink({ id: object })],
    createElement("bdi", reason),
    [createResultBadge(result), describeFields(detail)],
  ];
}

export function showLogPage(main, { before }, signal) {
  const show = createListPage(main, "Staff log", [createOperationButton("Invoke a script action…", "invoke")], (operations) => [
    createTable(["Time", "Staff", "Command", "Arguments", "Reason", "Result"], operations.map(createOperationRow), "No operations."),
    operations.length === logRowCount &&
      createElement("div.buttons", createElement("a.button", { href: makeRoute("log", { before: operations.at(-1).id }) }, "Older")),
  ]);
  pollServer(signal, 1000, async () => show((await fetchJson("log", { before, limit: logRowCount })).operations));
}
