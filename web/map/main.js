// Polls the server while the page is visible.

import { LiveView, pollIntervalMs } from "./live_view.js";
import { updatePanel } from "./panel.js";
import { describeMissingShards } from "./snapshot.js";

const notice = document.getElementById("notice");
const view = new LiveView(document.getElementById("map"), async () => (await fetchResource("level")).arrayBuffer());

async function fetchResource(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(5000) }).catch(() => {
    throw new Error("the map's server does not answer");
  });
  if (!response.ok) throw new Error(await response.text());
  return response;
}

async function updateSnapshot() {
  view.addSnapshot(await (await fetchResource("snapshot")).arrayBuffer());
  await view.updateWorld(async () => (await fetchResource("world")).json());
  updatePanel(view.snapshots.at(-1), view.snapshots[0]);
  notice.textContent = describeMissingShards(view.snapshots.at(-1));
}

async function pollServer() {
  const startTime = performance.now();
  try {
    if (!document.hidden) await updateSnapshot();
  } catch (error) {
    notice.textContent = `No live data: ${error.message}`;
  }
  setTimeout(pollServer, startTime + pollIntervalMs - performance.now());
}

function drawFrame(now) {
  requestAnimationFrame(drawFrame);
  view.drawFrame(now);
}

document.getElementById("fit").addEventListener("click", () => view.fitCity());
pollServer();
requestAnimationFrame(drawFrame);
