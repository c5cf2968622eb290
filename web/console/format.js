// Names, links, times and amounts.

import { fetchJson, session } from "./api.js";
import { createElement } from "./dom.js";

const accountPrefix = "account:";
const characterNumberSeparator = "\x1f";
const replayLeadMs = 20_000;
const maxNameRequestCount = 100;
const nameRefreshIntervalMs = 5000;
let namesById = new Map(); // Each has its `name` and `fetchTime`.
let unnamedLabels = []; // Pairs of an id and the element that awaits its name.
const numberFormat = new Intl.NumberFormat("en");

export function formatNumber(number) {
  return numberFormat.format(number);
}

export function formatCash(amount) {
  return `${amount < 0 ? "-" : ""}$${formatNumber(Math.abs(amount))}`;
}

export function formatClock(time) {
  return new Date(time).toLocaleTimeString("en-GB");
}

export function createTime(time) {
  const date = new Date(time);
  const day = date.toDateString() === new Date().toDateString() ? "" : `${date.toLocaleDateString("sv")} `;
  return createElement("time", { title: date.toISOString() }, day + formatClock(date));
}

export function formatPosition({ x, y, instance }) {
  return `${Math.round(x)}, ${Math.round(y)}${instance ? ` in instance ${instance}` : ""}`;
}

// A table becomes "name: value, …", and a table inside another is in parentheses.
export function formatValue(value, isNested = false) {
  if (value === null) return "none";
  const isList = Array.isArray(value);
  if (typeof value !== "object" || value instanceof Number) return String(value);
  if (typeof value.object === "string" && Object.keys(value).length === 1) return `id:${value.object}`;
  const parts = Object.entries(value).map(([name, element]) => `${isList ? "" : `${name}: `}${formatValue(element, true)}`);
  if (parts.length === 0) return "none";
  return isNested ? `(${parts.join(", ")})` : parts.join(", ");
}

export function isServiceCharacter(party) {
  return party?.key === accountPrefix + session.service_account || party?.account === session.service_account;
}

// Returns undefined for a party of a history entry that is no player.
export function parseAccountKey({ key }) {
  if (!key?.startsWith(accountPrefix)) return undefined;
  const [account, character = 1] = key.slice(accountPrefix.length).split(characterNumberSeparator);
  return { account, character: Number(character) };
}

// `object` is an object of the API, or a party of a history entry.
export function getObjectName(object) {
  const { id, account, character, key, name, type, kind } = { ...object, ...parseAccountKey(object) };
  if (isServiceCharacter({ account, key })) return "the console";
  if (character > 1) return `${account} (character ${character})`;
  return account || name || key || type || `${kind?.replace("_", " ") ?? "object"} ${id}`;
}

export function makeRoute(page, values) {
  return `#/${page}?${new URLSearchParams(values)}`;
}

// An erasure may have removed any of them.
export function forgetNames() {
  namesById = new Map();
}

// A label whose name can't be fetched keeps its text.
async function fetchMissingNames() {
  const names = namesById; // An answer from before forgetNames must not fill the new map.
  const labels = unnamedLabels;
  unnamedLabels = [];
  const ids = [...new Set(labels.map(([id]) => id))].slice(0, maxNameRequestCount);
  const { objects } = await fetchJson("summaries", { ids }).catch(() => ({ objects: [] }));
  for (const object of objects) names.set(object.id, { name: getObjectName(object), fetchTime: performance.now() });
  for (const [id, element] of labels) element.textContent = names.get(id)?.name ?? element.textContent;
}

// <bdi> keeps the direction marks in a name from reordering the text around it.
export function createObjectLink(object, label) {
  const isNamed = label || object.key || object.kind;
  const cached = isNamed ? undefined : namesById.get(object.id);
  const element = createElement("bdi", label ?? cached?.name ?? getObjectName(object));
  const isCurrent = isNamed || performance.now() - cached?.fetchTime < nameRefreshIntervalMs;
  if (!isCurrent && unnamedLabels.push([object.id, element]) === 1) queueMicrotask(fetchMissingNames);
  return createElement("a", { href: makeRoute("object", { id: object.id }) }, element);
}

// The replay starts shortly before `time`, and is paused at it.
export function makeReplayRoute({ x, y, instance }, time, focus = "") {
  const start = new Date(time - replayLeadMs).toISOString();
  return makeRoute("replay", { x: x.toFixed(1), y: y.toFixed(1), instance, start, offset: replayLeadMs / 1000, focus });
}

export function makeRecentReplayRoute({ x, y, instance }, focus = "") {
  return makeRoute("replay", { x: Math.round(x), y: Math.round(y), instance, focus });
}
