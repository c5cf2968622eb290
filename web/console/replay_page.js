// Replays the tracks, chat and transfers around a position.

import { animateFrames, fetchJson, pollServer, session } from "./api.js";
import { createButton, createElement, setChildren } from "./dom.js";
import { createEntryItem, createGapWarning, hasScene } from "./entries.js";
import { createObjectLink, formatClock, makeRoute } from "./format.js";
import { quantaPerMeter } from "./map/snapshot.js";
import { countBefore, getSceneFrame } from "./playback.js";
import { SceneCanvas } from "./scene_canvas.js";

const maxListedEntryCount = 2000;
const recordingDelayMs = 10_000; // Movement is saved in windows of some seconds.
const speeds = [0.25, 0.5, 1, 2, 4, 10];

function readQuery({ x, y, instance = 0, radius = 40, seconds = 60, start }) {
  const { min_x, min_y, max_x, max_y } = session.world.bounds;
  return {
    x: Number(x ?? Math.round((min_x + max_x) / 2 / quantaPerMeter)),
    y: Number(y ?? Math.round((min_y + max_y) / 2 / quantaPerMeter)),
    instance: Number(instance),
    radius: Number(radius),
    seconds: Number(seconds),
    start: start ?? new Date(Date.now() - seconds * 1000).toISOString(),
  };
}

function createQueryForm(query, focus) {
  const localStart = new Date(query.start).toLocaleString("sv").replace(" ", "T");
  const createField = (name, properties) =>
    createElement("label", createElement("span", name), createElement("input", { name, type: "number", step: "any", required: true, value: query[name], ...properties }));
  const form = createElement("form.query",
    createField("start", { type: "datetime-local", step: 1, value: localStart }),
    ["seconds", "x", "y", "radius", "instance"].map((name) => createField(name)),
    createElement("button.primary", "Load"));
  form.onsubmit = (event) => {
    event.preventDefault();
    const values = Object.fromEntries(new FormData(form));
    location.hash = makeRoute("replay", { ...values, focus, start: new Date(values.start).toISOString() });
  };
  return form;
}

// Owns the current time, in seconds from the scene's start.
class Timeline {
  #slider;
  #marks = createElement("div.marks");
  #clock = createElement("output");
  #button = createButton("Play", () => this.#setPlaying(!this.#isPlaying), "primary");
  #speed = createElement("select", { ariaLabel: "Speed" }, speeds.map((speed) => createElement("option", { value: speed, selected: speed === 1 }, `${speed}×`)));
  #isPlaying = false;
  #seconds = 0;
  #frameTime = 0;
  #scene;

  constructor(scene) {
    this.#scene = scene;
    this.#slider = createElement("input", { type: "range", max: (scene.end_us - scene.start_us) / 1e6, step: 0.05, ariaLabel: "Time" });
    this.#slider.oninput = () => this.seekTo(this.#slider.valueAsNumber);
    this.element = createElement("div.timeline", this.#button, this.#clock, createElement("div.track", this.#marks, this.#slider), this.#speed);
  }

  markEntries(entries) {
    const { start_us, end_us } = this.#scene;
    setChildren(this.#marks, entries.map(({ time_us, name }) => {
      const mark = createElement(name === "chat" ? "i.accent" : name.startsWith("transfer.") ? "i.money" : "i.muted");
      mark.style.left = `${(100 * (time_us - start_us)) / (end_us - start_us)}%`;
      return mark;
    }));
  }

  seekTo(seconds) {
    this.#seconds = this.#slider.value = Math.min(seconds, Number(this.#slider.max));
    this.#clock.value = formatClock(this.#scene.start_us / 1000 + this.#seconds * 1000);
  }

  // Returns the time to show, in microseconds since 1970.
  advanceTo(frameTime) {
    if (this.#isPlaying) this.seekTo(this.#seconds + ((frameTime - this.#frameTime) / 1000) * this.#speed.value);
    if (this.#isPlaying && this.#isAtEnd()) this.#setPlaying(false);
    this.#frameTime = frameTime;
    return this.#scene.start_us + this.#seconds * 1e6;
  }

  #isAtEnd() {
    return this.#seconds >= Number(this.#slider.max);
  }

  #setPlaying(isPlaying) {
    if (isPlaying && this.#isAtEnd()) this.seekTo(0);
    this.#isPlaying = isPlaying;
    this.#button.textContent = isPlaying ? "Pause" : "Play";
  }
}

export async function showReplayPage(main, { focus = "", ...values }, signal) {
  const query = readQuery(values);
  const canvas = createElement("canvas", { ariaLabel: "The replayed scene" });
  const viewport = createElement("div.viewport", canvas);
  const summary = createElement("div.muted", "Loading…");
  const filter = createElement("input", { type: "checkbox" });
  const list = createElement("ol.entries.seekable");
  setChildren(main, createElement("div.stage", viewport,
    createElement("aside", createElement("h1", "Scene replay"), createQueryForm(query, focus), summary,
      focus && createElement("label.inline", filter, "Only the entries of ", createObjectLink({ id: focus })), list)));

  let scene = await fetchJson("scene", query).catch((error) => setChildren(summary, createElement("p.failure", error.message)));
  if (!scene || signal.aborted) return;
  const timeline = new Timeline(scene);
  timeline.seekTo(Number(values.offset ?? 0) + 0.001);
  viewport.append(timeline.element);
  let entries = [];
  let items = [];
  let pastCount = 0;

  function showScene(newScene) {
    const isFocused = ({ actor, source_root, destination_root }) => [actor, source_root, destination_root].some((party) => party?.id === focus);
    const allEntries = [...newScene.entries, ...(newScene.provisional_entries ?? [])].sort((first, second) => first.time_us - second.time_us);
    scene = { ...newScene, entries: allEntries.filter((entry) => hasScene(entry) && (!filter.checked || isFocused(entry))) };
    filter.onchange = () => showScene(newScene);
    const objectCount = new Set(scene.tracks.map(({ object }) => object.id)).size;
    setChildren(summary, createGapWarning(scene.gaps), createElement("h2",
      `Players and vehicles: ${objectCount} · Entries: ${scene.entries.length}`,
      scene.entries.length > maxListedEntryCount && `, the first ${maxListedEntryCount} listed`));
    const newEntries = scene.entries.slice(0, maxListedEntryCount);
    if (newEntries.length === entries.length && newEntries.at(-1)?.id === entries.at(-1)?.id) return;
    entries = newEntries;
    items = entries.map((entry) => Object.assign(createEntryItem(entry), {
      onclick: () => timeline.seekTo((entry.time_us - scene.start_us) / 1e6 + 0.001),
    }));
    setChildren(list, items);
    timeline.markEntries(entries);
    pastCount = 0;
  }

  showScene(scene);
  const isRecent = () => scene.end_us / 1000 > Date.now() - recordingDelayMs;
  let isIncomplete = isRecent();
  pollServer(signal, 2000, async () => {
    if (!isIncomplete) return;
    const wasRecent = isRecent();
    showScene(await fetchJson("scene", query));
    isIncomplete = wasRecent;
  });

  const sceneCanvas = new SceneCanvas(canvas, session.world, (actor) => (location.hash = makeRoute("object", { id: actor.id })));
  sceneCanvas.fitCircle(query, query.radius);
  animateFrames(signal, (frameTime) => {
    const time = timeline.advanceTo(frameTime);
    sceneCanvas.drawFrame({ center: query, radius: query.radius, ...getSceneFrame(scene, time, focus) });
    const count = countBefore(entries, ({ time_us }) => time_us <= time);
    if (count === pastCount) return;
    pastCount = count;
    items.forEach((item, index) => item.classList.toggle("past", index < count));
    items[count - 1]?.scrollIntoView({ block: "nearest" });
  });
}
