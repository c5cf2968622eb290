// Draws the city around the own character, and finds what the pointer is on.
import type { Client, WorldObject } from "@nimbara/client";
import { Raycaster, Vector2, Vector3 } from "three";
import { createArea, overlaps, type Point } from "../area.js";
import type { ClientFiles } from "../client_files.js";
import { getElement } from "../dom.js";
import type { Layout } from "../layout.js";
import { type Avatar, findOwnVehicle } from "../physics/avatar.js";
import { castRay, type Solids } from "../physics/collider.js";
import { type Figure, Figures, isPerson } from "./figures.js";
import { FollowCamera, VIEW_DISTANCE } from "./follow_camera.js";
import { Labels } from "./labels.js";
import { prepareLevelModel, releaseLevelModel } from "./level_model.js";
import { ModelLayer } from "./model_layer.js";
import { listFigureHits } from "./picking.js";
import { Renderer } from "./renderer.js";
import { Scenery } from "./scenery.js";
import { listTrees, type Tree } from "./trees.js";
import { TypeModels } from "./type_models.js";

const REBUILD_DISTANCE = 50; // In meters, as are the next two.
const TREE_RADIUS = 220;
const CHEST_HEIGHT = 1.2;
const MAX_CLICK_DRIFT_PX = 5; // A press that moves further turns the camera.
const MAX_FRAME_DURATION_S = 0.25;

/** What is static within sight of `center`. */
interface Surroundings {
  layout: Layout;
  center: Vector3;
  solids: Solids;
  trees: Tree[];
}

function createGraphics(canvas: HTMLCanvasElement, { camera, focus }: FollowCamera, client: Client, files: ClientFiles) {
  const renderer = new Renderer(canvas);
  const scenery = new Scenery(renderer.isHighQuality);
  const models = new ModelLayer(camera, focus, renderer.isHighQuality, new TypeModels(client, files, renderer.isHighQuality));
  renderer.scene.add(scenery.group, models.group);
  return { renderer, scenery, models };
}

export class Scene {
  /** The object that the player has clicked. */
  selected?: WorldObject;
  /** Says why nothing is drawn; otherwise empty. The rest of the page works then too. */
  readonly failure: string = "";
  readonly labels = new Labels();
  readonly view: FollowCamera;
  readonly #client: Client;
  readonly #avatar: Avatar;
  readonly #figures: Figures;
  readonly #graphics?: ReturnType<typeof createGraphics>;
  #surroundings?: Surroundings;
  #visibleFigures: Figure[] = [];
  #isDrawing = false;
  #frameTime = performance.now();

  constructor(client: Client, avatar: Avatar, files: ClientFiles) {
    this.#client = client;
    this.#avatar = avatar;
    this.#figures = new Figures(client);
    const canvas = getElement<HTMLCanvasElement>("scene");
    this.view = new FollowCamera(canvas);
    try {
      this.#graphics = createGraphics(canvas, this.view, client, files);
    } catch (error) {
      this.failure = `The city can't be drawn: ${(error as Error).message}`;
    }
    let press: Point = { x: 0, y: 0 };
    canvas.addEventListener("pointerdown", (event) => (press = event));
    canvas.addEventListener("click", (event) => {
      if (Math.hypot(event.x - press.x, event.y - press.y) > MAX_CLICK_DRIFT_PX) return;
      // In a crowd, the most central hit is more likely the intended one than the nearest.
      const [hit] = this.#castPointerRay(event).hits.sort((first, second) => first.axisDistance - second.axisDistance);
      this.selected = hit?.figure.object;
    });
    client.on("remove", (object) => {
      if (object === this.selected) this.selected = undefined;
    });
  }

  /** Returns the first surface or possible victim at a point of the window. */
  findAimPoint(point: Point): { position: Vector3; figure?: Figure } {
    const { ray, surfaceDistance, hits } = this.#castPointerRay(point);
    const hit = hits.find(({ figure: { object } }) => isPerson(object) && object.health > 0 && object !== this.#client.self);
    const position = ray.at(hit?.distance ?? surfaceDistance, new Vector3());
    // The shot comes from another side than the camera's ray, so it is aimed at the victim's axis.
    if (hit) position.set(hit.figure.pose.x, hit.figure.pose.y, position.z);
    return { position, figure: hit?.figure };
  }

  /** Returns the chest of the selected person. */
  findSelectedAimPoint(): { position: Vector3; figure: Figure } | undefined {
    const figure = this.#visibleFigures.find(({ object }) => object === this.selected && object !== this.#client.self && isPerson(object));
    return figure && { position: new Vector3(0, 0, CHEST_HEIGHT).add(figure.pose), figure };
  }

  showTracer(start: Vector3, end: Vector3): void {
    this.#graphics?.models.showTracer(start, end);
  }

  /** Does nothing while the previous frame is unfinished. */
  drawFrame(layout: Layout, now: number): void {
    if (this.#isDrawing) return;
    const client = this.#client;
    const { camera, focus } = this.view;
    const frameDuration = now - this.#frameTime;
    const elapsed = Math.min(MAX_FRAME_DURATION_S, frameDuration / 1000);
    this.#frameTime = now;
    const figures = this.#figures.animateFigures(this.#avatar, now, elapsed);
    const own = figures.find(({ object }) => object === client.self);
    if (!own) return;
    const previous = this.#surroundings;
    const isCurrent = previous?.layout === layout && previous.center.distanceTo(own.pose) < REBUILD_DISTANCE;
    const { solids, trees } = isCurrent ? previous : this.#rebuildSurroundings(layout, new Vector3().copy(own.pose));
    this.view.followPose(own.pose, findOwnVehicle(client) && Math.abs(this.#avatar.speed), solids, elapsed);
    this.#visibleFigures = figures.filter(({ object }) => !object.parent || !client.objects.get(object.parent)?.riders.includes(object.id));
    if (!this.#graphics) return;

    const { renderer, models } = this.#graphics;
    const findFigure = (object?: WorldObject) => this.#visibleFigures.find((figure) => figure.object === object);
    models.updateInstances(this.#visibleFigures, trees, solids, renderer.prepareShadows(focus, !isCurrent));
    models.markFigures(findFigure(client.self), findFigure(this.selected));
    this.#isDrawing = true;
    void renderer
      .drawFrame(camera, frameDuration)
      .then(() => this.labels.drawLabels(figures, own, camera, solids))
      .finally(() => (this.#isDrawing = false));
  }

  #castPointerRay({ x, y }: Point) {
    const raycaster = new Raycaster();
    raycaster.setFromCamera(new Vector2((2 * x) / innerWidth - 1, 1 - (2 * y) / innerHeight), this.view.camera);
    const { ray } = raycaster;
    const surfaceDistance = this.#surroundings ? castRay(this.#surroundings.solids, ray, VIEW_DISTANCE) : 0;
    return { ray, surfaceDistance, hits: listFigureHits(ray, this.#visibleFigures, surfaceDistance) };
  }

  #rebuildSurroundings(layout: Layout, center: Vector3): Surroundings {
    const { level, buildings, bounds, floorHeight } = layout;
    const formerLevel = this.#surroundings?.layout.level;
    if (formerLevel && formerLevel !== level) releaseLevelModel(formerLevel.model);
    if (level && formerLevel !== level) {
      prepareLevelModel(level.model);
      this.#graphics?.renderer.scene.add(level.model);
    }
    const area = createArea(center, VIEW_DISTANCE + REBUILD_DISTANCE);
    this.#graphics?.scenery.rebuildMeshes(layout, area);
    const boxes = buildings
      .filter((building) => overlaps(building, area))
      .map(({ minX, minY, maxX, maxY, height }) => ({ min: { x: minX, y: minY, z: 0 }, max: { x: maxX, y: maxY, z: height } }));
    const trees = listTrees(layout, createArea(center, TREE_RADIUS));
    return (this.#surroundings = { layout, center, solids: { triangles: level?.triangles, boxes, bounds, floorHeight }, trees });
  }
}
