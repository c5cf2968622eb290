// Logs a guest in, and runs the page. docs/guides/play.md describes it.
import type { Client, GameEvent } from "@nimbara/client";
import { ActionSender } from "./action_sender.js";
import { Availability } from "./availability.js";
import { Chat } from "./chat.js";
import { Controls } from "./controls.js";
import { getElement, setText, showToast } from "./dom.js";
import { Failover } from "./failover.js";
import { Scene } from "./graphics/scene.js";
import { Interactions } from "./interactions.js";
import { startFocusHandling } from "./keyboard.js";
import { createLayout } from "./layout.js";
import { LevelLoader } from "./level.js";
import { startLogin } from "./login.js";
import { drawMinimap, showPosition } from "./minimap.js";
import { Offers } from "./offers.js";
import { Panels } from "./panels.js";
import { Avatar } from "./physics/avatar.js";
import { startPointerAnchor } from "./pointer_anchor.js";
import { StanceControls } from "./stance.js";
import { startWeaponControls } from "./weapons.js";

const PANEL_INTERVAL_MS = 50;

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

function runPage(client: Client, levelLoader: LevelLoader, loginEvents: readonly GameEvent[]): void {
  const avatar = new Avatar(client, levelLoader);
  const scene = new Scene(client, avatar);
  const controls = new Controls(avatar, () => scene.view.heading);
  const availability = new Availability(client);
  const actionSender = new ActionSender(availability);
  const offers = new Offers(client, actionSender);
  const panels = new Panels(client, actionSender);
  const interactions = new Interactions(client, avatar, actionSender, offers, () => panels.findFirstItem());
  startWeaponControls(client, avatar, scene, actionSender, new StanceControls(client, avatar));
  startPointerAnchor();
  startFocusHandling();
  const failover = new Failover(client, availability);
  const chat = new Chat(client, scene, actionSender);
  for (const event of loginEvents) chat.showEvent(event);
  client.on("world", () => showToast("The world was updated"));
  client.on(
    "connection",
    ({ type }) => type === "switched" && showToast("Switched to another gateway"),
  );
  addEventListener("pagehide", () => {
    void client.logout();
    client.abortSession(); // The page will read no further result.
  });

  const getSource = () => [client.world, client.location.instance, levelLoader.level] as const;
  let source = getSource();
  let layout = createLayout(...source);
  let panelTime = 0;
  const drawFrame = () => {
    if (!client.isLoggedIn) return;
    requestAnimationFrame(drawFrame);
    if (getSource().some((value, index) => value !== source[index])) {
      source = getSource();
      layout = createLayout(...source);
    }
    const frameTime = performance.now();
    controls.advanceAvatar(frameTime);
    scene.drawFrame(layout, frameTime);
    const pose = avatar.getPose(client.self, frameTime);
    showPosition(pose, avatar.correctionCount);
    if (frameTime < panelTime) return;
    panelTime = frameTime + PANEL_INTERVAL_MS;
    actionSender.updateStatus(levelLoader.notice);
    offers.updatePanel();
    panels.update(interactions.findHolder(), frameTime);
    interactions.updateHints();
    drawMinimap(client, pose, layout, failover.partitions);
    showStatus(client);
  };
  drawFrame();
}

// Until the chat has started, a submission would load the page again.
getElement("chat-form").addEventListener("submit", (event) => event.preventDefault());

try {
  const client = await startLogin();
  const loginEvents: GameEvent[] = [];
  const unsubscribe = client.on("event", (event) => loginEvents.push(event));
  await client.ready;
  const levelLoader = new LevelLoader(client);
  setText("notice", levelLoader.notice);
  await levelLoader.completion;
  unsubscribe();
  setText("notice", "");
  runPage(client, levelLoader, loginEvents);
  throw await client.ended;
} catch (error) {
  setText("notice", `${(error as Error).message}. Reload the page to try again.`);
}
