// The world definition in meters, with the defaults of the custom fields.
import { equals, fromBinary } from "@bufbuild/protobuf";
import { decodeRectangle, QUANTA_PER_METER, type Rectangle } from "./geometry.js";
import { decodeLevel, formatHash, type Level } from "./level.js";
import * as proto from "./protocol.js";
import { decodeValue, type Fields } from "./values.js";

/** The built-in behaviour of an object, such as "player_character" or "door". */
export type Kind = Lowercase<keyof typeof proto.Kind>;

/** A solid box that stands on the ground. */
export interface Building extends Rectangle {
  instance: number;
  height: number;
}

export interface Zone extends Rectangle {
  name: string;
  instance: number;
  /** It includes `minZ` and excludes `maxZ`. Both are infinite unless the world's files set them. */
  minZ: number;
  maxZ: number;
}

/** How a type is presented. Each path is that of a client file; an absent one is empty. */
export interface Appearance {
  modelPath: string;
  iconPath: string;
  /** The name of the model's animation, by state. */
  clips: ReadonlyMap<string, string>;
  /** Paths, by occasion. */
  sounds: ReadonlyMap<string, string>;
  /** The name of the model's node, by the field that names the attached type. */
  attachments: ReadonlyMap<string, string>;
}

/** A custom object kind or an item definition. */
export interface ObjectType {
  name: string;
  kind: Kind;
  maxStackSize: number;
  /** In m/s, if the type replaces its kind's limit. */
  maxSpeed: number | undefined;
  canFly: boolean;
  publicDefaults: Fields;
  controllerDefaults: Fields;
  /** By the name of the field. */
  fieldLabels: ReadonlyMap<string, string>;
  appearance: Appearance;
}

/** An instance that the world's files define. */
export interface DefinedInstance {
  id: number;
  name: string;
  /** Scripts create copies of it. */
  isTemplate: boolean;
}

export interface World {
  name: string;
  bounds: Rectangle;
  stepDurationMs: number;
  interactionRadius: number;
  /** No move gains height above it. */
  flightCeiling: number;
  /** By id, with the city as 0. It lacks the copies of templates; see `getDefinedInstance`. */
  instances: ReadonlyMap<number, DefinedInstance>;
  buildings: readonly Building[];
  /** By the id of a defined instance. */
  levels: ReadonlyMap<number, Level>;
  zones: readonly Zone[];
  types: ReadonlyMap<string, ObjectType>;
  channels: readonly { name: string; isOpen: boolean }[];
  /** Names the current version of the client files, in hexadecimal; empty without any. */
  clientDirectoryHash: string;
  /** As received. */
  definition: proto.WorldDefinition;
  content: proto.Content;
}

/** The type that applies to every player character. */
export const CHARACTER_TYPE_NAME = "character";

// The id of a copy is that of its template times this count, plus a serial number.
const MAX_COPY_COUNT = 2 ** 24;

/** Returns the instance whose name, level, buildings and zones apply in `instance`: the template of a copy, or else itself. */
export function getDefinedInstance(world: World, instance: number): DefinedInstance {
  const template = world.instances.get(Math.floor(instance / MAX_COPY_COUNT));
  return template?.isTemplate ? template : (world.instances.get(instance) ?? { id: instance, name: "", isTemplate: false });
}

/** Returns the level of `instance`, which may be a copy of a template. */
export function findLevel(world: World, instance: number): Level | undefined {
  return world.levels.get(getDefinedInstance(world, instance).id);
}

export function decodeKind(kind: number): Kind {
  return (proto.Kind[kind]?.toLowerCase() ?? "unknown") as Kind;
}

function decodeAppearance(appearance?: proto.Appearance): Appearance {
  const decodeEntries = (entries: proto.Appearance_Entry[] = []) => new Map(entries.map(({ key, value }) => [key, value]));
  return {
    modelPath: appearance?.modelPath ?? "",
    iconPath: appearance?.iconPath ?? "",
    clips: decodeEntries(appearance?.clips),
    sounds: decodeEntries(appearance?.sounds),
    attachments: decodeEntries(appearance?.attachments),
  };
}

function decodeType(type: proto.TypeDefinition): ObjectType {
  const { PUBLIC, CONTROLLER } = proto.FieldDefinition_Visibility;
  const collectDefaults = (visibility: proto.FieldDefinition_Visibility) =>
    Object.fromEntries(
      type.fields
        .filter((field) => field.visibility === visibility)
        .map((field) => [field.name, decodeValue(field.defaultValue)]),
    );
  return {
    name: type.name,
    kind: decodeKind(type.kind),
    maxStackSize: Number(type.maxStackSize) || 1,
    maxSpeed: type.maxSpeedMmPerS / 1000 || undefined,
    canFly: type.canFly,
    publicDefaults: collectDefaults(PUBLIC),
    controllerDefaults: collectDefaults(CONTROLLER),
    fieldLabels: new Map(type.fields.filter(({ label }) => label).map(({ name, label }) => [name, label])),
    appearance: decodeAppearance(type.appearance),
  };
}

export function decodeWorld(definition: proto.WorldDefinition): World {
  const content = fromBinary(proto.ContentSchema, definition.content);
  return {
    name: content.name,
    bounds: decodeRectangle(definition.bounds),
    stepDurationMs: 1000 / (definition.tickHz || 1),
    interactionRadius: definition.interactionRadiusM,
    flightCeiling: definition.flightCeilingM,
    instances: new Map(
      [{ id: 0, name: "city", isTemplate: false }, ...content.instances].map(({ id, name, isTemplate }) => [id, { id, name, isTemplate }]),
    ),
    buildings: definition.buildings.map(({ instance, footprint, height }) => ({
      ...decodeRectangle(footprint),
      instance,
      height: height / QUANTA_PER_METER,
    })),
    levels: new Map(definition.levels.map((level) => [level.instance, decodeLevel(level)])),
    zones: content.zones.map(({ name, instance, area, minZ, maxZ }) => ({
      ...decodeRectangle(area),
      name,
      instance,
      minZ: (minZ ?? -Infinity) / QUANTA_PER_METER,
      maxZ: (maxZ ?? Infinity) / QUANTA_PER_METER,
    })),
    types: new Map(content.types.map((type) => [type.name, decodeType(type)])),
    channels: content.channels.map(({ name, isOpen }) => ({ name, isOpen })),
    clientDirectoryHash: formatHash(definition.clientDirectory?.hash),
    definition,
    content,
  };
}

export function areWorldsEqual(first: World, second: World): boolean {
  return equals(proto.WorldDefinitionSchema, first.definition, second.definition);
}
