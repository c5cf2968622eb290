// The ground, the roads, the zones and the buildings around the player, as one mesh per material.
import type { Building, Rectangle } from "@nimbara/client";
import { BufferGeometry, Color, Float32BufferAttribute, Group, LinearMipmapNearestFilter, Mesh, type Texture } from "three";
import { hashNumbers, selectElement } from "../appearance.js";
import { addMargin, createArea, intersectAreas, overlaps, subtractArea } from "../area.js";
import { APRON_WIDTH, type Layout, type Road, SIDEWALK_WIDTH } from "../layout.js";
import { createMaterial } from "./materials.js";
import { createFacadeTexture, createStorefrontTexture, createTileTexture, type HslColor, WINDOWS_PER_TEXTURE } from "./textures.js";

const WALL_COLORS: HslColor[] = [[12, 52, 56], [36, 62, 68], [205, 32, 60], [165, 26, 56], [350, 36, 66], [44, 30, 82]];
const GROUND_TEXTURE_WIDTH = 8; // In meters, as are the rest.
const LAYER_SPACING = 0.004;
const SEAM_OVERLAP = 0.5;
const KERB_WIDTH = 0.3;
const MAX_SQUARE_WIDTH = 100; // Roads cross a wider zone, and end at a narrower one.
const DASH_PERIOD = 6;
const CROSSWALK_DEPTH = 3;
const MARKING_INSET = 170; // From the edge of the scenery, where markings would be too small to see.
const FLOOR_HEIGHT = 3.4;
const WINDOW_SPACING = 3;

/** The quads of one material. */
class Surface {
  readonly mesh: Mesh;
  readonly texture?: Texture;
  #coordinates: number[] = [];
  #textureCoordinates: number[] = [];

  constructor(paint: Texture | string) {
    if (typeof paint !== "string") this.texture = paint;
    this.mesh = new Mesh(new BufferGeometry(), createMaterial(typeof paint === "string" ? { color: new Color(paint) } : { map: paint }));
  }

  addFloor({ minX, minY, maxX, maxY }: Rectangle, z: number): void {
    for (const [x, y] of [[minX, minY], [maxX, minY], [maxX, maxY], [minX, minY], [maxX, maxY], [minX, maxY]] as const) {
      this.#coordinates.push(x, y, z);
      this.#textureCoordinates.push(x / GROUND_TEXTURE_WIDTH, y / GROUND_TEXTURE_WIDTH);
    }
  }

  /** The texture repeats `repeatCount` times from `bottom` to `top`. */
  addWalls({ minX, minY, maxX, maxY }: Rectangle, bottom: number, top: number, repeatCount = 1): void {
    const addWall = (fromX: number, fromY: number, toX: number, toY: number) => {
      const windowCount = Math.round(Math.hypot(toX - fromX, toY - fromY) / WINDOW_SPACING);
      for (const [along, up] of [[0, 0], [1, 0], [1, 1], [0, 0], [1, 1], [0, 1]] as const) {
        this.#coordinates.push(along ? toX : fromX, along ? toY : fromY, up ? top : bottom);
        this.#textureCoordinates.push((along * windowCount) / WINDOWS_PER_TEXTURE, up * repeatCount);
      }
    };
    addWall(minX, minY, maxX, minY);
    addWall(maxX, minY, maxX, maxY);
    addWall(maxX, maxY, minX, maxY);
    addWall(minX, maxY, minX, minY);
  }

  /** Replaces the mesh's geometry with the quads that were added since the last call. */
  commitQuads(): void {
    this.mesh.geometry.dispose();
    this.mesh.geometry = new BufferGeometry()
      .setAttribute("position", new Float32BufferAttribute(this.#coordinates, 3))
      .setAttribute("uv", new Float32BufferAttribute(this.#textureCoordinates, 2));
    this.mesh.geometry.computeVertexNormals();
    this.mesh.visible = this.#coordinates.length > 0;
    this.#coordinates = [];
    this.#textureCoordinates = [];
  }
}

function listMarkings(road: Road, roads: Road[], area: Rectangle) {
  // A vertical road is a horizontal one with x and y exchanged.
  const orient = (rectangle: Rectangle): Rectangle => {
    const { minX, minY, maxX, maxY } = rectangle;
    return road.isVertical ? { minX: minY, minY: minX, maxX: maxY, maxY: maxX } : rectangle;
  };
  const { minY, maxY } = orient(road);
  const visible = orient(area);
  const crossings = roads.filter((other) => other.isVertical !== road.isVertical).map(orient);
  const dashes: Rectangle[] = [];
  const stripes: Rectangle[] = [];
  for (let x = Math.floor(visible.minX / DASH_PERIOD) * DASH_PERIOD; x < visible.maxX; x += DASH_PERIOD) {
    if (crossings.some(({ minX, maxX }) => x > minX - DASH_PERIOD && x < maxX + DASH_PERIOD)) continue;
    dashes.push(orient(createArea({ x, y: (minY + maxY) / 2 }, DASH_PERIOD / 4, 0.1)));
  }
  for (const { minX, maxX } of crossings) {
    for (let y = minY + 0.9; y < maxY - 0.5; y += 1.15) {
      for (const x of [minX - 2, maxX + 2]) stripes.push(orient(createArea({ x, y }, CROSSWALK_DEPTH / 2, 0.3)));
    }
  }
  return { dashes, stripes };
}

function createGroundLayers() {
  const grass = createTileTexture([96, 38, 49], 2.5, 8, 8, 0);
  const paving = createTileTexture([32, 36, 72], 6, 32, 16, 1);
  const pavement = createTileTexture([220, 6, 68], 3, 32, 32, 1);
  // From the top to the bottom.
  return {
    garden: new Surface(grass),
    square: new Surface(paving),
    dashes: new Surface("#f0cf6b"),
    stripes: new Surface("#e9e6dc"),
    asphalt: new Surface("#484b55"),
    kerb: new Surface("#d5d7dc"),
    sidewalk: new Surface(pavement),
    park: new Surface(grass),
    yard: new Surface(paving),
    apron: new Surface(pavement),
    grass: new Surface(grass),
    parquet: new Surface(createTileTexture([28, 42, 56], 8, 64, 8, 1)),
    water: new Surface("#3a86a8"),
  };
}

export class Scenery {
  readonly group = new Group();
  readonly #layers = createGroundLayers();
  readonly #facades = WALL_COLORS.map((color) => new Surface(createFacadeTexture(color))) as [Surface, ...Surface[]];
  readonly #storefronts = new Surface(createStorefrontTexture());
  readonly #bricks = new Surface(createTileTexture([14, 44, 56], 10, 16, 8, 1));
  readonly #cornices = new Surface("#ece6d8");
  readonly #roofs = new Surface("#7d828c");
  readonly #surfaces = [...this.#facades, this.#storefronts, this.#bricks, this.#cornices, this.#roofs];

  constructor(isHighQuality: boolean) {
    for (const { mesh } of this.#surfaces) mesh.castShadow = true;
    this.#surfaces.push(...Object.values(this.#layers));
    for (const { mesh, texture } of this.#surfaces) {
      Object.assign(texture ?? {}, isHighQuality ? { anisotropy: 8 } : { minFilter: LinearMipmapNearestFilter });
      this.group.add(mesh);
    }
  }

  rebuildMeshes(layout: Layout, area: Rectangle): void {
    const buildings = layout.buildings.filter((building) => overlaps(building, area));
    this.#addGround({ ...layout, buildings }, area);
    for (const building of buildings) this.#addBuilding(building);
    for (const surface of this.#surfaces) surface.commitQuads();
  }

  #addGround({ bounds, buildings, zones, roads, isOutdoors, floorHeight }: Layout, area: Rectangle): void {
    const layers = this.#layers;
    const order = Object.values(layers);
    const land = intersectAreas(area, bounds);
    const getHeight = (layer: Surface) => floorHeight - LAYER_SPACING * (order.indexOf(layer) + 1);
    // A software renderer also shades hidden pixels, so each layer omits what the higher ones cover.
    const covers: Rectangle[] = [];
    const addAreas = (layer: Surface, rectangles: Rectangle[], margin = 0) => {
      for (const rectangle of rectangles.filter((candidate) => overlaps(candidate, land, margin))) {
        const whole = intersectAreas(addMargin(rectangle, margin), land);
        const parts = covers.reduce((rest, cover) => (overlaps(whole, cover) ? rest.flatMap((part) => subtractArea(part, cover)) : rest), [whole]);
        for (const part of parts) layer.addFloor(intersectAreas(addMargin(part, SEAM_OVERLAP), whole), getHeight(layer));
        covers.push(whole);
      }
    };
    const addZones = (green: Surface, paved: Surface, isWide: boolean) => {
      const selection = zones.filter(({ minX, maxX }) => maxX - minX > MAX_SQUARE_WIDTH === isWide);
      addAreas(green, selection.filter(({ name }) => /park$|garden/.test(name)));
      addAreas(paved, selection);
    };
    for (const part of subtractArea(area, addMargin(land, -1))) layers.water.addFloor(part, getHeight(layers.water));
    if (!isOutdoors) return addAreas(layers.parquet, [land]);
    addZones(layers.garden, layers.square, false);
    addAreas(layers.asphalt, roads);
    addAreas(layers.kerb, roads, KERB_WIDTH);
    addAreas(layers.sidewalk, roads, SIDEWALK_WIDTH);
    addZones(layers.park, layers.yard, true);
    addAreas(layers.apron, buildings, APRON_WIDTH);
    addAreas(layers.grass, [land]);
    const markedArea = intersectAreas(addMargin(area, -MARKING_INSET), addMargin(land, -DASH_PERIOD));
    const markedRoads = roads.filter((road) => overlaps(road, markedArea));
    for (const road of markedRoads) {
      const markings = listMarkings(road, markedRoads, markedArea);
      for (const name of ["dashes", "stripes"] as const) {
        for (const marking of markings[name]) layers[name].addFloor(marking, getHeight(layers[name]));
      }
    }
  }

  #addBuilding(building: Building): void {
    const { minX, minY, maxX, maxY, height } = building;
    const isWall = height < FLOOR_HEIGHT + 1 || Math.min(maxX - minX, maxY - minY) < WINDOW_SPACING;
    const eavesHeight = height - (isWall ? 0.12 : 0.6);
    if (isWall) {
      this.#bricks.addWalls(building, 0, eavesHeight, height / GROUND_TEXTURE_WIDTH);
    } else {
      const floorCount = Math.round((eavesHeight - FLOOR_HEIGHT) / FLOOR_HEIGHT);
      this.#storefronts.addWalls(building, 0, FLOOR_HEIGHT);
      selectElement(this.#facades, hashNumbers(minX, minY)).addWalls(building, FLOOR_HEIGHT, eavesHeight, floorCount / WINDOWS_PER_TEXTURE);
      this.#roofs.addFloor(addMargin(building, -0.5), height + 0.03);
    }
    const cornice = addMargin(building, isWall ? 0.05 : 0.25);
    this.#cornices.addWalls(cornice, eavesHeight, height);
    this.#cornices.addFloor(cornice, height);
    this.#cornices.addFloor({ ...cornice, minX: cornice.maxX, maxX: cornice.minX }, eavesHeight); // It faces down.
  }
}
