// Logs a guest in, and runs the page. docs/play.md describes it.
import { Client, type GameEvent } from "@nimbara/client";
import { ActionSender } from "./action_sender.js";
import { Availability } from "./availability.js";
import { Chat } from "./chat.js";
import { Controls } from "./controls.js";
import { setText, showToast } from "./dom.js";
import { Failover } from "./failover.js";
import { Interactions } from "./interactions.js";
import { startFocusHandling } from "./keyboard.js";
import { requestLauncher } from "./launcher.js";
import { createLayout } from "./layout.js";
import { drawMinimap } from "./minimap.js";
import { Offers } from "./offers.js";
import { Panels } from "./panels.js";
import { startPointerAnchor } from "./pointer_anchor.js";
import { Scene } from "./scene.js";

const PANEL_INTERVAL_MS = 50;
const MAX_FRAME_DURATION_S = 0.25;

// Each tab is a player of its own, and keeps it across reloads.
function getGuestName(): string {
  const requested = new URLSearchParams(location.search).get("name");
  if (requested !== null) return requested;
  const name = sessionStorage.getItem("guest") ?? crypto.randomUUID().slice(0, 8);
  sessionStorage.setItem("guest", name);
  return name;
}

function showStatus(client: Client): void {
  const objects = [...client.objects.values()];
  const playerCount = objects.filter(({ kind }) => kind === "player_character").length;
  const standby = client.standbyGateway ? " + standby" : "";
  setText("world-name", client.world.name || "Nimbara");
  setText(
    "gateway",
    client.activeGateway ? `:${new URL(client.activeGateway).port}${standby}` : "reconnecting",
  );
  setText("view-size", `${playerCount} of ${objects.length} are players`);
}

function runPage(client: Client, loginEvents: readonly GameEvent[]): void {
  const scene = new Scene(client);
  const controls = new Controls(client);
  const availability = new Availability(client);
  const actionSender = new ActionSender(availability);
  const offers = new Offers(client, actionSender);
  const interactions = new Interactions(client, actionSender, offers);
  startPointerAnchor();
  startFocusHandling();
  const panels = new Panels(client, actionSender);
  const failover = new Failover(client, availability);
  const chat = new Chat(client, scene, actionSender);
  for (const event of loginEvents) chat.showEvent(event);
  client.on("world", () => showToast("The world was updated"));
  client.on(
    "connection",
    ({ type }) => type === "switched" && showToast("Switched to another gateway"),
  );
  addEventListener("pagehide", () => void client.logout());

  let source = { world: client.world, instance: client.location.instance };
  let layout = createLayout(source.world, source.instance);
  let frameTime = performance.now();
  let panelTime = 0;
  const drawFrame = () => {
    if (!client.isLoggedIn) return;
    requestAnimationFrame(drawFrame);
    const {
      world,
      location: { instance },
    } = client;
    if (world !== source.world || instance !== source.instance) {
      source = { world, instance };
      layout = createLayout(world, instance);
    }
    const elapsed = Math.min(MAX_FRAME_DURATION_S, (performance.now() - frameTime) / 1000);
    controls.sendMove(elapsed);
    frameTime = performance.now();
    scene.draw(layout, frameTime, Math.abs(controls.speed), elapsed);
    if (frameTime < panelTime) return;
    panelTime = frameTime + PANEL_INTERVAL_MS;
    actionSender.updateStatus();
    offers.updatePanel();
    interactions.updateHints();
    panels.update(interactions.findHolder(), frameTime);
    drawMinimap(client, layout, failover.partitions);
    showStatus(client);
  };
  drawFrame();
}

try {
  const guest = await requestLauncher<{ gateways: string[]; token: string }>("POST", "guest", {
    name: getGuestName(),
  });
  const client = new Client(guest);
  const loginEvents: GameEvent[] = [];
  const unsubscribe = client.on("event", (event) => loginEvents.push(event));
  await client.ready;
  unsubscribe();
  setText("notice", "");
  runPage(client, loginEvents);
  throw await client.ended;
} catch (error) {
  setText("notice", `${(error as Error).message}. Reload the page to try again.`);
}
