// Draws one frame: ground, level, buildings, partitions, objects, recent events and labels.

import { getSessionColor } from "./colors.js";
import { drawLevel } from "./level_layer.js";
import { ObjectLayer } from "./object_layer.js";
import { formatClockRate, getClockRate, isDilated, isFailure } from "./snapshot.js";

const eventHighlightMs = 3000;
const maxPixelRatio = 2;

export class Renderer {
  #canvas;
  #context;
  #camera;
  #fetchRelief;
  #objects = new ObjectLayer();
  #highlights = [];

  constructor(canvas, camera, fetchRelief) {
    this.#fetchRelief = fetchRelief;
    this.#canvas = canvas;
    this.#context = canvas.getContext("2d");
    this.#camera = camera;
  }

  highlightEvent(event, time) {
    if (event.area) this.#highlights.push({ event, time });
  }

  drawFrame(world, snapshot, progress, now) {
    const pixelRatio = this.#prepareCanvas();
    const { clientWidth, clientHeight } = this.#canvas;
    const project = (area) => this.#camera.projectArea(area, world.bounds);
    this.#drawCity(world, project);
    // The other partitions cover only interiors.
    const cityPartitions = snapshot.status.partitions.filter(({ partition }) => !partition.first_instance);
    for (const { partition } of cityPartitions) {
      this.#drawArea(project(partition.area), getSessionColor(partition.session), 0.08, 0.7);
    }
    this.#objects.draw(snapshot, this.#camera, pixelRatio, progress, now);
    this.#context.drawImage(this.#objects.canvas, 0, 0, clientWidth, clientHeight);
    this.#drawHighlights(project, now);
    for (const partition of cityPartitions) {
      this.#drawLabel(partition, snapshot.status.nodes, project(partition.partition.area));
    }
  }

  #prepareCanvas() {
    const canvas = this.#canvas;
    const pixelRatio = Math.min(devicePixelRatio, maxPixelRatio);
    const width = Math.max(1, Math.round(canvas.clientWidth * pixelRatio));
    const height = Math.max(1, Math.round(canvas.clientHeight * pixelRatio));
    if (this.#objects.canvas.width !== width || this.#objects.canvas.height !== height) {
      Object.assign(canvas, { width, height });
      this.#objects.resize(width, height);
    }
    this.#context.setTransform(pixelRatio, 0, 0, pixelRatio, 0, 0);
    this.#context.clearRect(0, 0, canvas.clientWidth, canvas.clientHeight);
    return pixelRatio;
  }

  #drawCity(world, project) {
    const context = this.#context;
    context.fillStyle = "#0e1420";
    context.fillRect(...project(world.bounds));
    drawLevel(context, this.#camera, world, 0, this.#fetchRelief);
    context.fillStyle = "#1d2638";
    for (const building of world.buildings) {
      if (building.instance === 0) context.fillRect(...project(building.footprint));
    }
  }

  #drawArea([left, top, width, height], color, fillAlpha, borderAlpha) {
    const context = this.#context;
    if (width < 2 || height < 2) return;
    context.save();
    context.fillStyle = context.strokeStyle = color;
    context.globalAlpha = fillAlpha;
    context.fillRect(left, top, width, height);
    context.globalAlpha = borderAlpha;
    context.lineWidth = 1.5;
    context.strokeRect(left + 1, top + 1, width - 2, height - 2);
    context.restore();
  }

  #drawHighlights(project, now) {
    this.#highlights = this.#highlights.filter(({ time }) => now - time < eventHighlightMs);
    for (const { event, time } of this.#highlights) {
      const intensity = Math.min(1, 1 - (now - time) / eventHighlightMs);
      const [color, fillAlpha] = isFailure(event) ? ["#ff4d4d", 0.35] : ["#ffffff", 0.1];
      this.#drawArea(project(event.area), color, fillAlpha * intensity, intensity);
    }
  }

  // The label stays in the visible part of its partition, and loses the name if that is narrow.
  #drawLabel(partition, nodes, [left, top, width, height]) {
    const context = this.#context;
    const { session } = partition.partition;
    const rate = getClockRate(partition);
    const name = nodes.find((node) => node.session === session)?.node_name ?? `session ${session}`;
    const x = Math.max(left, 0) + 6;
    const y = Math.max(top, 0) + 6;
    context.font = "600 11px system-ui, sans-serif";
    const getLabelWidth = (text) => context.measureText(text).width + 12;
    const text = [`${name} · ${formatClockRate(rate)}`, formatClockRate(rate)].find(
      (candidate) => x + getLabelWidth(candidate) < left + width,
    );
    if (!text || y + 20 > top + height) return;
    context.fillStyle = isDilated(rate) ? "#ffb454" : "#0b0f17e0";
    context.beginPath();
    context.roundRect(x, y, getLabelWidth(text), 19, 5);
    context.fill();
    context.fillStyle = isDilated(rate) ? "#0b0f17" : getSessionColor(session);
    context.fillText(text, x + 6, y + 13.5);
  }
}
