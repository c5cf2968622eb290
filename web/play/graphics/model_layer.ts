// Selects the visible objects and trees and their level of detail, and fills the models' batches.
import type { Pose } from "@nimbara/client";
import { BoxGeometry, type Camera, CircleGeometry, Color, Float32BufferAttribute, Frustum, Group, Matrix4, Mesh, MeshBasicMaterial, Quaternion, RingGeometry, Sphere, Vector3 } from "three";
import { OWN_COLOR } from "../appearance.js";
import { findGround, type Solids } from "../physics/collider.js";
import { type Figure, isPerson, isVehicle } from "./figures.js";
import { createMaterial } from "./materials.js";
import { createPalette, ModelBatch } from "./model_batch.js";
import { createModels } from "./models.js";
import { SHADOW_RADIUS } from "./renderer.js";
import type { Tree } from "./trees.js";
import type { Outfit, TypeModels } from "./type_models.js";

// In meters from the camera, for a person. They grow with the square root of a model's size.
const DISTANCES = { low: { detailed: 24, visible: 110 }, high: { detailed: 70, visible: 220 } };
const MIN_PERSON_DISTANCE = 1.3; // A nearer one would fill the view.
const LOCKED_DOOR_PALETTE = createPalette("#b5443c");
const UNLOCKED_DOOR_PALETTE = createPalette("#2f7d68");
const OPEN_DOOR_ANGLE = 1.75;
const TRACER_DURATION_MS = 150;
const LYING_TRANSFORM = new Matrix4().makeRotationY(-Math.PI / 2).setPosition(0.9, 0, 0.15);
const UP = new Vector3(0, 0, 1);

type Batches = Record<keyof ReturnType<typeof createModels>, ModelBatch>;

function createContactShadows(): ModelBatch {
  const geometry = new CircleGeometry(1, 8).translate(0, 0, 0.05);
  const colors = Array.from({ length: geometry.getAttribute("position").count }, (_, index) => [0, 0, 0.02, index === 0 ? 0.65 : 0]);
  geometry.setAttribute("color", new Float32BufferAttribute(colors.flat(), 4));
  return new ModelBatch(geometry, new MeshBasicMaterial({ vertexColors: true, transparent: true, depthWrite: false }));
}

function createMarker(color: string): Mesh {
  return new Mesh(new RingGeometry(0.88, 1, 32).translate(0, 0, 0.06), createMaterial({ color: new Color(color) }));
}

export class ModelLayer {
  readonly group = new Group();
  readonly #batches: Batches;
  readonly #contactShadows = createContactShadows();
  readonly #markers = [createMarker(OWN_COLOR), createMarker("#58a6ff")];
  readonly #tracer = new Mesh(new BoxGeometry(0.05, 0.05, 1).translate(0, 0, 0.5), createMaterial({ color: new Color("#8fdcff") }));
  readonly #distances;
  readonly #camera: Camera;
  readonly #typeModels: TypeModels;
  readonly #frustum = new Frustum();
  readonly #bounds = new Sphere();
  readonly #transform = new Matrix4();
  readonly #roll = new Matrix4();
  readonly #scale = new Vector3();
  #includesShadowCasters = false;
  #tracerEndTime = 0;

  constructor(camera: Camera, focus: Vector3, isHighQuality: boolean, typeModels: TypeModels) {
    this.#typeModels = typeModels;
    this.#camera = camera;
    this.#distances = DISTANCES[isHighQuality ? "high" : "low"];
    const material = createMaterial({ isModel: true, vertexColors: true });
    const fadingMaterial = createMaterial({ isModel: true, vertexColors: true, focus });
    const entries = Object.entries(createModels()).map(([name, geometry]) => {
      const batch = new ModelBatch(geometry, ["tree", "shop", "doorFrame", "doorLeaf"].includes(name) ? fadingMaterial : material);
      batch.mesh.castShadow = isHighQuality || ["tree", "distantTree", "shop"].includes(name);
      this.group.add(batch.mesh);
      return [name, batch] as const;
    });
    this.#batches = Object.fromEntries(entries) as Batches;
    this.group.add(this.#contactShadows.mesh, this.#tracer, typeModels.group, ...this.#markers);
  }

  /** With `includesShadowCasters`, it also adds what is outside the view, but near enough to cast a shadow. */
  updateInstances(figures: Figure[], trees: Tree[], solids: Solids, includesShadowCasters: boolean): void {
    this.#includesShadowCasters = includesShadowCasters;
    this.#frustum.setFromProjectionMatrix(this.#transform.multiplyMatrices(this.#camera.projectionMatrix, this.#camera.matrixWorldInverse));
    const now = performance.now();
    this.#tracer.visible = now < this.#tracerEndTime;
    for (const figure of figures) this.#addFigure(figure, solids, now);
    for (const tree of trees) {
      const detail = this.#selectDetail(tree, 3.5 * tree.scale);
      if (detail === "hidden") continue;
      const transform = this.#setTransform(tree).scale(new Vector3().setScalar(tree.scale));
      this.#batches[detail === "full" ? "tree" : "distantTree"].addInstance(transform, tree.palette);
    }
    for (const batch of [...Object.values(this.#batches), this.#contactShadows]) batch.commitInstances();
    this.#typeModels.commitInstances();
  }

  showTracer(start: Vector3, end: Vector3): void {
    this.#tracer.position.copy(start);
    this.#tracer.lookAt(end);
    this.#tracer.scale.z = start.distanceTo(end);
    this.#tracerEndTime = performance.now() + TRACER_DURATION_MS;
  }

  /** Draws a ring around each of the two. */
  markFigures(own: Figure | undefined, selected: Figure | undefined): void {
    this.#markers.forEach((marker, index) => {
      const figure = [own, selected][index];
      marker.visible = figure !== undefined;
      if (!figure) return;
      const radius = (isPerson(figure.object) ? 0.6 : 2.4) + 0.15 * index;
      marker.position.copy(figure.pose);
      marker.scale.set(radius, radius, 1);
    });
  }

  #selectDetail({ x, y, z }: Pose, radius: number): "hidden" | "reduced" | "full" {
    this.#bounds.center.set(x, y, z + radius);
    this.#bounds.radius = 1.5 * radius;
    const distance = this.#bounds.center.distanceTo(this.#camera.position);
    const isRelevant = (this.#includesShadowCasters && distance < SHADOW_RADIUS) || this.#frustum.intersectsSphere(this.#bounds);
    if (!isRelevant || distance > this.#distances.visible * Math.sqrt(radius)) return "hidden";
    return distance > this.#distances.detailed * Math.sqrt(radius) ? "reduced" : "full";
  }

  #setTransform({ x, y, z, heading }: Pose, up?: Vector3): Matrix4 {
    this.#transform.makeRotationZ(heading);
    if (up && up.z < 1) this.#transform.premultiply(new Matrix4().makeRotationFromQuaternion(new Quaternion().setFromUnitVectors(UP, up)));
    return this.#transform.setPosition(x, y, z);
  }

  #addFigure(figure: Figure, solids: Solids, now: number): void {
    const { object, pose, palette } = figure;
    const { kind } = object;
    if (figure.outfitVersion !== this.#typeModels.version) {
      figure.outfit = this.#typeModels.findOutfit(object);
      figure.outfitVersion = this.#typeModels.version;
    }
    const { outfit } = figure;
    const batches = this.#batches;
    const detail = this.#selectDetail(pose, Math.max(isVehicle(object) || kind === "shop" ? 2.5 : 1, isPerson(object) ? 0 : 2 * (outfit?.radius ?? 0)));
    if (detail === "hidden") return;
    if (kind === "door") return outfit ? this.#addOutfit(figure, outfit, this.#setTransform(pose), now) : this.#addDoor(figure);
    const ground = detail === "full" ? findGround(solids, new Vector3().copy(pose)) : undefined;
    if (ground) {
      const size = isVehicle(object) ? new Vector3(3.4, 1.8, 1) : isPerson(object) ? new Vector3(0.55, 0.55, 1) : new Vector3(1.3, 1.3, 1);
      this.#contactShadows.addInstance(this.#setTransform({ ...pose, z: ground.height }, ground.normal).scale(size), palette);
    }
    const transform = this.#setTransform(pose, isVehicle(object) ? ground?.normal : undefined);
    if (isPerson(object)) {
      if (this.#bounds.center.distanceTo(this.#camera.position) <= MIN_PERSON_DISTANCE) return;
      // A model without the clip lies or crouches as a built-in figure does.
      if (object.health > 0) transform.multiply(this.#roll.makeRotationX(object.posture.roll));
      else if (!outfit?.clips.has("incapacitated")) transform.multiply(LYING_TRANSFORM);
      if (!outfit?.clips.has("crouch")) transform.scale(this.#scale.set(1, 1, figure.heightScale));
    }
    if (outfit) {
      this.#addOutfit(figure, outfit, transform, now);
    } else if (isVehicle(object)) {
      batches[ground ? "car" : "distantCar"].addInstance(transform, palette);
    } else if (kind === "shop" || kind === "container" || kind === "prop") {
      batches[kind].addInstance(transform, palette);
    } else if (isPerson(object)) {
      batches[ground ? "person" : "distantPerson"].addInstance(transform, palette, figure.strideAmplitude * Math.sin(figure.stridePhase), figure.armAngle);
    }
  }

  #addOutfit({ object, speed, clipPhase, clipPlayer, palette }: Figure, { clips, batches }: Outfit, transform: Matrix4, now: number): void {
    clipPlayer.advanceClip(clips, object, speed, now, clipPhase);
    for (const batch of batches) batch.addInstance(transform, clipPlayer, palette[0]);
  }

  #addDoor({ object, pose, palette }: Figure): void {
    const size = new Vector3(1, object.doorWidth, 1);
    const transform = this.#setTransform(pose);
    this.#batches.doorFrame.addInstance(transform.clone().scale(size), palette);
    transform.multiply(new Matrix4().makeRotationZ(object.isOpen ? OPEN_DOOR_ANGLE : 0).setPosition(0, -size.y / 2, 0)).scale(size);
    this.#batches.doorLeaf.addInstance(transform, object.isLocked ? LOCKED_DOOR_PALETTE : UNLOCKED_DOOR_PALETTE);
  }
}
