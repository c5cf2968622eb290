// The model of each kind of object, at the origin and facing +x. Lengths are in meters.
import { BoxGeometry, type BufferGeometry, Color, CylinderGeometry, ExtrudeGeometry, Float32BufferAttribute, IcosahedronGeometry, Shape, SphereGeometry, Vector2 } from "three";
import { mergeGeometries, mergeVertices } from "three/addons/utils/BufferGeometryUtils.js";

type Triple = [x: number, y: number, z: number];
/** A CSS color, or the index of one of the instance's four colors. */
type Paint = string | number;
/** A limb turns by `swingFactor` times the instance's swing angle, about a joint at `jointHeight`. */
type Part = [geometry: BufferGeometry, paint: Paint, swingFactor?: number, jointHeight?: number];

const [MAIN, SKIN, HAIR, TROUSERS] = [0, 1, 2, 3];
const GLASS = "#27384f";
const RUBBER = "#1c1e24";
const WOOD = "#9a6b3f";
const BRASS = "#e3bd5c";
const CANVAS = "#fbf6ea";

function createBox(size: Triple, center: Triple): BufferGeometry {
  return new BoxGeometry(...size).translate(...center);
}

function createColumn(bottomRadius: number, topRadius: number, bottom: number, top: number, sideCount = 6, isOpen = true): BufferGeometry {
  return new CylinderGeometry(topRadius, bottomRadius, top - bottom, sideCount, 1, isOpen).rotateX(Math.PI / 2).translate(0, 0, (bottom + top) / 2);
}

/** `outline` has the x and z of each corner of the side view. */
function extrudeOutline(outline: [number, number][], width: number, bevel = 0): BufferGeometry {
  const options = { depth: width, bevelEnabled: bevel > 0, bevelSize: bevel, bevelThickness: bevel, bevelSegments: 1 };
  return new ExtrudeGeometry(new Shape(outline.map((corner) => new Vector2(...corner))), options).rotateX(Math.PI / 2).translate(0, width / 2, 0);
}

function mirrorParts(createParts: (side: number) => Part[]): Part[] {
  return [-1, 1].flatMap(createParts);
}

function mergeParts(parts: Part[]): BufferGeometry {
  return mergeGeometries(
    parts.map(([source, paint, swingFactor = 0, jointHeight = 0]) => {
      const geometry = mergeVertices(source.deleteAttribute("uv"));
      const repeatValue = (value: number[]) => new Float32BufferAttribute(Array<number[]>(geometry.getAttribute("position").count).fill(value).flat(), 3);
      const isFixed = typeof paint === "string";
      return geometry
        .setAttribute("color", repeatValue(new Color(isFixed ? paint : "#fff").toArray()))
        .setAttribute("part", repeatValue([isFixed ? -1 : paint, swingFactor, jointHeight]));
    }),
  );
}

function listPersonParts(): Part[] {
  return [
    [createColumn(0.2, 0.25, 0.84, 1.36).scale(0.62, 1, 1), MAIN],
    [createColumn(0.25, 0.05, 1.36, 1.48).scale(0.62, 1, 1), MAIN],
    [new SphereGeometry(0.165, 7, 5).rotateX(Math.PI / 2).translate(0.01, 0, 1.62), SKIN],
    [new SphereGeometry(0.185, 7, 3, 0, 2 * Math.PI, 0, 1.7).rotateX(Math.PI / 2).rotateY(-0.65).translate(0, 0, 1.63), HAIR],
    ...mirrorParts((side) => [
      [createColumn(0.018, 0.018, 1.61, 1.655, 3).translate(0.15, side * 0.06, 0), RUBBER],
      [createColumn(0.07, 0.11, 0.06, 0.9, 5).translate(0, side * 0.1, 0), TROUSERS, side, 0.88],
      [createColumn(0.09, 0.04, 0, 0.12, 4).scale(1.8, 1, 1).translate(0.04, side * 0.1, 0), RUBBER, side, 0.88],
      [createColumn(0.06, 0.075, 1.06, 1.34, 4).translate(0, side * 0.28, 0), MAIN, -side, 1.36],
      [createColumn(0.075, 0, 1.34, 1.42, 4).translate(0, side * 0.28, 0), MAIN, -side, 1.36],
      [createColumn(0.045, 0.055, 0.76, 1.06, 4).translate(0, side * 0.28, 0), SKIN, -side, 1.36],
    ]),
  ];
}

function listDistantPersonParts(): Part[] {
  return [
    [createColumn(0.27, 0.33, 0.82, 1.44, 4).scale(0.6, 1, 1), MAIN],
    [createColumn(0.33, 0, 1.44, 1.52, 4).scale(0.6, 1, 1), MAIN],
    [createColumn(0.12, 0.19, 1.46, 1.66, 4), SKIN],
    [createColumn(0.2, 0, 1.66, 1.84, 4), HAIR],
    ...mirrorParts((side) => [[createColumn(0.08, 0.13, 0, 0.86, 3).translate(0, side * 0.1, 0), TROUSERS, side, 0.88]]),
  ];
}

function listCarParts(): Part[] {
  const createWheel = (radius: number, width: number, x: number, y: number) => new CylinderGeometry(radius, radius, width, 10).translate(x, y, 0.35);
  return [
    [extrudeOutline([[-2, 0.36], [2, 0.36], [2.03, 0.66], [1.8, 0.78], [0.95, 0.88], [-1.9, 0.88], [-2.03, 0.7]], 1.6, 0.08), MAIN],
    [extrudeOutline([[-1.6, 0.95], [1, 0.95], [0.35, 1.44], [-1.1, 1.44]], 1.48), GLASS],
    [createBox([1.5, 1.54, 0.06], [-0.38, 0, 1.46]), MAIN],
    [createBox([4.3, 1.66, 0.16], [0, 0, 0.36]), "#3a3f4a"],
    [createBox([4.26, 0.45, 0.12], [0, 0, 0.56]), CANVAS],
    ...mirrorParts((side) => [
      [extrudeOutline([[0.9, 0.95], [1.03, 0.95], [0.37, 1.45], [0.27, 1.45]], 0.06).translate(0, side * 0.74, 0), MAIN],
      [extrudeOutline([[-1.63, 0.95], [-1.35, 0.95], [-0.95, 1.45], [-1.12, 1.45]], 0.06).translate(0, side * 0.74, 0), MAIN],
      [createBox([0.1, 0.06, 0.5], [-0.3, side * 0.74, 1.2]), MAIN],
      [createBox([0.12, 0.36, 0.13], [2.06, side * 0.58, 0.66]), "#fff8d8"],
      [createBox([0.12, 0.38, 0.13], [-2.06, side * 0.58, 0.75]), "#d8261f"],
      ...[-1.28, 1.3].flatMap((x): Part[] => [
        [createWheel(0.35, 0.26, x, side * 0.8), RUBBER],
        [new CylinderGeometry(0, 0.21, 0.03, 6, 1, true).rotateX(side < 0 ? Math.PI : 0).translate(x, side * 0.95, 0.35), "#c9cfd8"],
      ]),
    ]),
  ];
}

function listDistantCarParts(): Part[] {
  return [
    [createBox([4.2, 1.76, 0.6], [0, 0, 0.64]), MAIN],
    [createBox([3.2, 1.8, 0.4], [0, 0, 0.2]), RUBBER],
    [createBox([2, 1.5, 0.5], [-0.35, 0, 1.18]), GLASS],
    [createBox([1.8, 1.54, 0.06], [-0.38, 0, 1.46]), MAIN],
  ];
}

function listShopParts(): Part[] {
  const awning: [number, number][] = [[-0.95, 2.1], [0.95, 2.1], [0.95, 2.25], [0, 2.75], [-0.95, 2.25]];
  return [
    [createBox([2.2, 1, 0.85], [0, 0, 0.43]), WOOD],
    [createBox([2.35, 1.15, 0.07], [0, 0, 0.88]), "#d9b98a"],
    ...mirrorParts((side) => [[createColumn(0.05, 0.05, 0.9, 2.1, 4).translate(side * 1.05, 0, 0), WOOD]]),
    ...["#e5534b", "#f5b83d", "#6dbb4f"].map((color, index): Part => [createBox([0.5, 0.7, 0.16], [0.62 * (index - 1), 0, 1]), color]),
    ...[-2, -1, 0, 1, 2].map((index): Part => [extrudeOutline(awning, 0.5).rotateZ(Math.PI / 2).translate(index / 2, 0, 0), index % 2 ? CANVAS : MAIN]),
  ];
}

function listTreeParts(lobes: [radius: number, ...center: Triple][]): Part[] {
  return [
    [createColumn(0.17, 0.1, 0, 3.4, 5), "#6b4a32"],
    ...lobes.map(([radius, ...center]): Part => [new IcosahedronGeometry(radius).rotateZ(5 * radius).translate(...center), MAIN]),
  ];
}

export function createModels() {
  return {
    person: mergeParts(listPersonParts()),
    distantPerson: mergeParts(listDistantPersonParts()),
    car: mergeParts(listCarParts()),
    distantCar: mergeParts(listDistantCarParts()),
    shop: mergeParts(listShopParts()),
    doorFrame: mergeParts([
      [createBox([0.3, 1.3, 0.16], [0, 0, 2.28]), "#5a4636"],
      ...mirrorParts((side) => [[createBox([0.24, 0.14, 2.2], [0, side * 0.55, 1.1]), "#5a4636"]]),
    ]),
    // Its hinge is at the origin.
    doorLeaf: mergeParts([
      [createBox([0.08, 0.96, 2.15], [0, 0.5, 1.1]), MAIN],
      [createBox([0.2, 0.08, 0.08], [0, 0.85, 1.05]), BRASS],
    ]),
    container: mergeParts([
      [extrudeOutline([[-0.45, 0], [0.45, 0], [0.45, 0.6], [0.25, 0.82], [-0.25, 0.82], [-0.45, 0.6]], 1.4), WOOD],
      [createBox([0.94, 1.44, 0.07], [0, 0, 0.55]), BRASS],
      [createBox([0.98, 0.18, 0.22], [0, 0, 0.5]), BRASS],
    ]),
    prop: mergeParts([
      [createBox([0.8, 0.8, 1.3], [0, 0, 0.75]), MAIN],
      [createBox([0.88, 0.88, 0.14], [0, 0, 0.07]), GLASS],
      [createBox([0.84, 0.5, 0.35], [0, 0, 1.05]), GLASS],
      [createBox([0.5, 0.84, 0.35], [0, 0, 1.05]), GLASS],
    ]),
    tree: mergeParts(listTreeParts([[1.6, 0, 0, 4.6], [1.15, 0.95, 0.3, 3.8], [1.1, -0.8, -0.5, 3.9]])),
    distantTree: mergeParts(listTreeParts([[1.85, 0, 0, 4.35]])),
  };
}
