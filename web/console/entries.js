// History entries as sentences with links.

import { createBadge, createElement, createTable } from "./dom.js";
import { createObjectLink, createTime, formatPosition, formatValue, isServiceCharacter, makeReplayRoute } from "./format.js";
import { createReturnButtons } from "./return_dialog.js";
import { describeTransfer } from "./transfers.js";

// The hidden service character has a position too, but nothing happens there.
export function hasScene({ name, position, actor }) {
  return position !== undefined && (name.startsWith("transfer.") || !isServiceCharacter(actor));
}

function describeValue(value) {
  if (typeof value?.object === "string") return value.object === "0" ? "none" : createObjectLink({ id: value.object });
  return createElement("bdi", formatValue(value ?? null));
}

export function describeFields(fields) {
  if (fields?.constructor !== Object) return fields !== undefined && describeValue(fields);
  return Object.entries(fields).map(([name, value]) =>
    createElement("span.field", createElement("span.muted", `${name} `), describeValue(value)));
}

// A script may give its own events the built-in names, with any payload.
export function describeEntry(entry) {
  const { name, payload, actor } = entry;
  const subject = actor && [createObjectLink(actor), " "];
  if (name.startsWith("transfer.") && (entry.item || entry.source || entry.destination)) return describeTransfer(entry);
  if (name === "login" || name === "logout") return [subject, name === "login" ? "logged in" : "logged out"];
  if (name === "chat" && payload?.text) {
    const channel = entry.audience?.channel;
    return [subject, channel && createBadge(channel), createElement(payload.is_emote ? "em" : "q", describeValue(payload.text))];
  }
  if (name === "announcement" && payload?.text) {
    return [createElement("b", `${payload.staff_name} `), createElement("q", describeValue(payload.text))];
  }
  if (name.startsWith("staff_") && payload?.command) {
    const { staff_name, command, enabled, target, reason, result } = payload;
    const ending = name === "staff_action" ? "requested" : result === 0 ? "done" : "refused";
    return [createElement("b", `${staff_name} `), `${command} `, enabled === false && "off ", target?.object !== "0" && describeValue(target), ` ${ending}: `, describeValue(reason)];
  }
  return [subject, describeFields(payload)];
}

export function createEntryBadge({ name }) {
  const family = name.split(/[._]/)[0];
  const className = { transfer: "money", chat: "accent", staff: "warning", announcement: "warning", damage: "failure", script: "failure" }[family];
  return createBadge(family === "transfer" ? "transfer" : name.replaceAll("_", " "), typeof className === "string" ? className : "muted");
}

// `objectId` is the object whose history the entries are, if any.
export function createEntryTable(entries, objectId) {
  return createTable(["Time", "Type", "What happened", "Cause", "Scene", ""], entries.map((entry) => [
    createTime(entry.time),
    createEntryBadge(entry),
    describeEntry(entry),
    createElement("span.muted", entry.arguments?.script?.name ?? entry.action),
    hasScene(entry) && createElement("a.scene", { href: makeReplayRoute(entry.position, entry.time_us / 1000, entry.actor?.id), title: "Replay this scene" },
      `▶ ${formatPosition(entry.position)}`),
    "sequence" in entry && createReturnButtons(entry, objectId),
  ]), "No entries.");
}

export function createEntryItem(entry) {
  return createElement("li", createTime(entry.time), createEntryBadge(entry), createElement("p", describeEntry(entry)));
}

export function createDroppedEventWarning(droppedEvents) {
  return droppedEvents.map(({ name, until_us }) =>
    createElement("p.warning", `The ${name} events up to `, createTime(until_us / 1000), " were dropped for their size."));
}

export function createGapWarning(gaps) {
  return gaps.map(({ shard, start_us, end_us }) =>
    createElement("p.warning", `Shard ${shard} has no history from `, start_us ? createTime(start_us / 1000) : "its start", " to ", createTime(end_us / 1000), "."));
}
