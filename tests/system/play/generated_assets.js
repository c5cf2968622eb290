// Models, an icon and a sound for the tests of client files. They follow glTF's axes: y is up, and a model faces +z.
import { crc32, deflateSync } from "node:zlib";

// [name, parent, position relative to the parent, [center, size] of its box]
const JOINTS = [
  ["Hips", undefined, [0, 0.9, 0]],
  ["Spine", "Hips", [0, 0, 0], [[0, 0.3, 0], [0.42, 0.6, 0.24]]],
  ["mixamorig:Head", "Spine", [0, 0.6, 0], [[0, 0.15, 0], [0.26, 0.3, 0.26]]],
  ...[["L", 1], ["R", -1]].flatMap(([side, sign]) => [
    [`Leg.${side}`, "Hips", [0.11 * sign, 0, 0], [[0, -0.45, 0], [0.18, 0.9, 0.2]]],
    [`Arm.${side}`, "Spine", [0.29 * sign, 0.55, 0], [[0, -0.3, 0], [0.13, 0.6, 0.15]]],
    [`Hand.${side}`, `Arm.${side}`, [0, -0.6, 0]],
    // With these, the skeleton has as many joints as a typical game character.
    ...Array.from({ length: 24 }, (_, index) => [`Finger${index}.${side}`, `Hand.${side}`, [0, -0.01, 0]]),
  ]),
];

const swingLimbs = (angle) => JOINTS.filter(([name]) => /^(Leg|Arm|Finger)/.test(name)).map(([name]) => {
  const sign = name.endsWith("L") === name.startsWith("Leg") ? 1 : -1;
  return [name, [0, angle, 0, -angle, 0].map((value) => sign * value)];
});
// The angles about the x axis of each joint, at equal intervals.
const CLIPS = {
  Idle: { duration: 2, tracks: swingLimbs(0.04) },
  Walk: { duration: 0.8, tracks: swingLimbs(0.6) },
  Run: { duration: 0.5, tracks: swingLimbs(1) },
  Bow: { duration: 1, tracks: [["Spine", [1.5, 1.5]]] },
};

class GltfBuilder {
  json = { asset: { version: "2.0" }, scene: 0, scenes: [{ nodes: [] }], nodes: [], meshes: [], materials: [], accessors: [], bufferViews: [] };
  binary = Buffer.alloc(0);

  addAccessor(ArrayType, type, rows) {
    const bytes = Buffer.from(ArrayType.from(rows.flat()).buffer);
    const bufferView = this.json.bufferViews.push({ buffer: 0, byteOffset: this.binary.length, byteLength: bytes.length }) - 1;
    this.binary = Buffer.concat([this.binary, bytes]);
    const reduceColumns = (reduce) => rows[0].map((_, column) => Math.fround(reduce(...rows.map((row) => row[column]))));
    const componentType = ArrayType === Float32Array ? 5126 : 5121;
    return this.json.accessors.push({ bufferView, componentType, type, count: rows.length, min: reduceColumns(Math.min), max: reduceColumns(Math.max) }) - 1;
  }

  // Each box is [center, size, joint index]. Returns the index of the mesh's node.
  addBoxes(boxes, color, materialName = "") {
    const vertices = boxes.flatMap(([center, size, joint]) => [0, 1, 2].flatMap((axis) => [1, -1].flatMap((sign) =>
      [[-1, -1], [1, -1], [1, 1], [-1, -1], [1, 1], [-1, 1]].map(([u, v]) => {
        const rotateAxes = (values) => [0, 1, 2].map((index) => values[(index - axis + 3) % 3]);
        return { joint, normal: rotateAxes([sign, 0, 0]), position: rotateAxes([sign, sign * u, v]).map((value, index) => center[index] + (value * size[index]) / 2) };
      }))));
    const isSkinned = boxes[0][2] !== undefined;
    const attributes = {
      POSITION: this.addAccessor(Float32Array, "VEC3", vertices.map(({ position }) => position)),
      NORMAL: this.addAccessor(Float32Array, "VEC3", vertices.map(({ normal }) => normal)),
      ...(isSkinned && {
        JOINTS_0: this.addAccessor(Uint8Array, "VEC4", vertices.map(({ joint }) => [joint, 0, 0, 0])),
        WEIGHTS_0: this.addAccessor(Float32Array, "VEC4", vertices.map(() => [1, 0, 0, 0])),
      }),
    };
    const material = this.json.materials.push({ name: materialName, pbrMetallicRoughness: { baseColorFactor: [...color, 1] } }) - 1;
    const mesh = this.json.meshes.push({ primitives: [{ attributes, material }] }) - 1;
    this.json.scenes[0].nodes.push(this.json.nodes.push({ mesh, ...(isSkinned && { skin: 0 }) }) - 1);
    return this;
  }

  // Call it first. Returns the box of each joint that has one, by name.
  addSkeleton(joints) {
    const origins = new Map([[undefined, [0, 0, 0]]]);
    const boxes = new Map();
    joints.forEach(([name, parent, translation, box], index) => {
      const addOrigin = (vector, originName) => vector.map((value, axis) => value + origins.get(originName)[axis]);
      origins.set(name, addOrigin(translation, parent));
      const children = joints.flatMap((joint, childIndex) => (joint[1] === name ? [childIndex] : []));
      this.json.nodes.push({ name, translation, ...(children.length > 0 && { children }) });
      if (box) boxes.set(name, [addOrigin(box[0], name), box[1], index]);
    });
    const inverses = joints.map(([name]) => [1, 0, 0, 0, 0, 1, 0, 0, 0, 0, 1, 0, ...origins.get(name).map((value) => -value), 1]);
    this.json.skins = [{ joints: joints.map((_, index) => index), inverseBindMatrices: this.addAccessor(Float32Array, "MAT4", inverses) }];
    this.json.scenes[0].nodes.push(0);
    return boxes;
  }

  addClips(clips) {
    this.json.animations = Object.entries(clips).map(([name, { duration, tracks }]) => ({
      name,
      channels: tracks.map(([joint], sampler) => ({ sampler, target: { node: this.json.nodes.findIndex((node) => node.name === joint), path: "rotation" } })),
      samplers: tracks.map(([, angles]) => ({
        input: this.addAccessor(Float32Array, "SCALAR", angles.map((_, index) => [(duration * index) / (angles.length - 1)])),
        output: this.addAccessor(Float32Array, "VEC4", angles.map((angle) => [Math.sin(angle / 2), 0, 0, Math.cos(angle / 2)])),
      })),
    }));
    return this;
  }

  encodeGltf(binaryUri) {
    return JSON.stringify({ ...this.json, buffers: [{ byteLength: this.binary.length, uri: binaryUri }] });
  }

  encodeGlb() {
    const text = this.encodeGltf();
    const json = Buffer.from(text.padEnd(4 * Math.ceil(text.length / 4)));
    const encodeWords = (...words) => Buffer.from(Uint32Array.from(words).buffer);
    return Buffer.concat([
      encodeWords(0x46546c67, 2, 28 + json.length + this.binary.length, json.length, 0x4e4f534a), json,
      encodeWords(this.binary.length, 0x4e4942), this.binary,
    ]);
  }
}

/** A skinned person with 57 joints and the clips Idle, Walk, Run and Bow. */
export function makePerson(color) {
  const builder = new GltfBuilder();
  return builder.addBoxes([...builder.addSkeleton(JOINTS).values()], color).addClips(CLIPS);
}

/** Clothing with a part of the person's skeleton, whose joints so have other indexes. */
export function makeJacket(color) {
  const builder = new GltfBuilder();
  const boxes = builder.addSkeleton(JOINTS.filter(([name]) => /^(Hips|Spine|Arm)/.test(name)));
  return builder.addBoxes([...boxes.values()].map(([center, size, joint]) => [center, size.map((side) => side + 0.04), joint]), color);
}

export function makeHat(color) {
  return new GltfBuilder().addBoxes([[[0, 0.3, 0], [0.5, 0.04, 0.5]], [[0, 0.5, 0], [0.3, 0.4, 0.3]]], color);
}

/** A cube of 1 m that stands on its origin. */
export function makeCube(color) {
  return new GltfBuilder().addBoxes([[[0, 0.5, 0], [1, 1, 1]]], color);
}

/** A PNG file with one row of pixels, each of which is [red, green, blue]. */
export function makeImage(...pixels) {
  const encodeWord = (value) => Buffer.from(value.toString(16).padStart(8, "0"), "hex");
  const encodeChunk = (type, ...parts) => {
    const bytes = Buffer.concat([Buffer.from(type), ...parts]);
    return [encodeWord(bytes.length - type.length), bytes, encodeWord(crc32(bytes))];
  };
  return Buffer.concat([
    Buffer.from("89504e470d0a1a0a", "hex"),
    ...encodeChunk("IHDR", encodeWord(pixels.length), encodeWord(1), Buffer.from([8, 2, 0, 0, 0])),
    ...encodeChunk("IDAT", deflateSync(Buffer.from([0, ...pixels.flat()]))),
    ...encodeChunk("IEND"),
  ]);
}

/** The field `color` tints its body. */
export function makeTruck() {
  return new GltfBuilder().addBoxes([[[0, 1.2, -0.6], [1.9, 1.8, 3]]], [1, 1, 1], "color").addBoxes([[[0, 0.9, 1.5], [1.8, 1.2, 1.2]]], [0.1, 0.1, 0.1]);
}

export const ICON = '<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 8 8"><path d="M2 1h4v5h2v1H0V6h2z" fill="#0c0"/></svg>';

/** A WAV file with a tone of 0.1 s. */
export function makeTone() {
  const [sampleRate, sampleCount] = [8000, 800];
  const header = Buffer.from("RIFF....WAVEfmt ....................data....");
  [[4, 36 + sampleCount], [16, 16], [20, 0x10001], [24, sampleRate], [28, sampleRate], [32, 0x80001], [40, sampleCount]]
    .forEach(([offset, value]) => header.writeUInt32LE(value, offset));
  return Buffer.concat([header, Buffer.from(Array.from({ length: sampleCount }, (_, index) => 128 + 100 * Math.sin(index / 3)))]);
}

/** Client files and tables that give the characters a model, with clothing that `/wear` puts on. */
export function makeWardrobeFiles() {
  const hat = makeHat([0, 1, 0]);
  return {
    "client/models/person.glb": makePerson([1, 0, 1]).encodeGlb(),
    "client/models/jacket.glb": makeJacket([0, 1, 1]).encodeGlb(),
    "client/models/top hat.gltf": hat.encodeGltf("top%20hat.bin"),
    "client/models/top hat.bin": hat.binary,
    "client/models/truck.glb": makeTruck().encodeGlb(),
    "client/icons/hat.svg": ICON,
    "client/sounds/sip.wav": makeTone(),
    "world/wardrobe.toml": `
[types.character]
model = "client/models/person.glb"
clips = { idle = "Idle", walk = "Walk", run = "Run", crouch = "Bow" }
attachments = { hat = "mixamorig:Head", top = "Spine" }
fields.hat = { type = "text", visibility = "public", label = "Hat" }
fields.top = { type = "text", visibility = "public" }

[types]
top_hat = { kind = "item", price = 30, model = "client/models/top hat.gltf", icon = "client/icons/hat.svg" }
jacket = { kind = "item", price = 50, model = "client/models/jacket.glb" }
tea = { kind = "item", price = 2, healing = 1, sounds.use = "client/sounds/sip.wav" }
truck = { kind = "vehicle", model = "client/models/truck.glb", sounds.move = "client/sounds/sip.wav", fields.color = { type = "text", visibility = "public" } }
`,
    "scripts/wardrobe.lua": `
local FIELDS = {top_hat = "hat", jacket = "top"}
nimbara.define_action("wear", function(player, arguments)
  if not nimbara.find_item(player, arguments.item) then nimbara.refuse("buy it first") end
  player.fields[FIELDS[arguments.item]] = arguments.item
end)
`,
  };
}
