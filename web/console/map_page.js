// The live map, with the latest events. A click offers what can be done at that position.

import { animateFrames, fetchJson, fetchRelief, fetchSnapshot, pollServer, session } from "./api.js";
import { bindContent, createButton, createElement, createFacts, setChildren } from "./dom.js";
import { createEntryItem } from "./entries.js";
import { followEvents } from "./event_feed.js";
import { createObjectLink, formatNumber, formatPosition, makeRecentReplayRoute } from "./format.js";
import { LiveView, pollIntervalMs } from "./map/live_view.js";
import { Kind, describeMissingShards } from "./map/snapshot.js";
import { createOperationButton } from "./operations.js";
import { findNearest, listenForClicks } from "./scene_canvas.js";

function createPositionMenu(position, objectElement) {
  const [x, y] = [position.x, position.y].map((meters) => Math.round(meters * 10) / 10);
  return [
    createElement("b", formatPosition(position)),
    objectElement,
    createElement("a.button", { href: makeRecentReplayRoute({ x, y, instance: 0 }) }, "▶ Replay here"),
    createOperationButton("Teleport…", "teleport", { fixed: { to: null }, initial: { x, y } }),
    createOperationButton("Spawn…", "spawn", { initial: { x, y } }),
  ];
}

export function showMapPage(main, _values, signal) {
  const canvas = createElement("canvas", { ariaLabel: "Map of the city" });
  const menu = createElement("div.menu");
  const totals = createElement("div");
  const events = createElement("ol.entries");
  setChildren(main, createElement("div.stage",
    createElement("div.viewport", canvas, menu, createElement("div.toolbar",
      createElement("span.muted", "Drag to pan, scroll to zoom, click for a replay or an object"),
      createButton("Whole city", () => view.fitCity()))),
    createElement("aside", totals, createElement("h2", "Latest events"), events)));

  const view = new LiveView(canvas, fetchRelief);
  const showTotals = bindContent(totals, createFacts);
  pollServer(signal, pollIntervalMs, async () => {
    view.addSnapshot(await fetchSnapshot());
    await view.updateWorld(async () => (session.world = await fetchJson("world")));
    const { partitions, object_count } = view.snapshots.at(-1).status;
    showTotals({
      "Players online": formatNumber(partitions.reduce((sum, { player_count }) => sum + player_count, 0)),
      Objects: formatNumber(object_count),
    });
    const warning = describeMissingShards(view.snapshots.at(-1));
    if (warning) throw new Error(warning);
  });
  animateFrames(signal, (now) => view.drawFrame(now));
  followEvents(signal, { limit: 40 }, bindContent(events, (entries) => entries.map(createEntryItem)));

  listenForClicks(canvas, view.camera, async (position) => {
    const objectElement = createElement("span");
    setChildren(menu, createPositionMenu(position, objectElement));
    const { ids = [], x, y, kinds } = view.snapshots.at(-1) ?? {};
    const objects = Array.from(ids, (id, index) => ({ id, x: x[index], y: y[index], kind: kinds[index] }));
    const nearest = findNearest(objects.filter(({ kind }) => kind === Kind.player), position, view.camera) ?? findNearest(objects, position, view.camera);
    if (nearest) setChildren(objectElement, createObjectLink(await fetchJson("object", { object: `id:${nearest.id}` })));
  });
}
