// The price and public fields with which an Item was received. `buy` and `sell` send them back.
import { create, equals, toBinary } from "@bufbuild/protobuf";
import { type Item, parseState } from "./objects.js";
import * as proto from "./protocol.js";
import { decodeValue, encodeValue, type Value } from "./values.js";
import type { World } from "./world.js";

// Leaves room for the rest of an action of 16,384 bytes.
const MAX_UNHASHED_TERMS_BYTE_COUNT = 16_300;

// A decoded value does not keep its exact type, so the terms come from the received bytes.
const sources = new WeakMap<object, { publicState: Uint8Array; world: World }>();

export function rememberTerms(item: object, publicState: Uint8Array, world: World): void {
  sources.set(item, { publicState, world });
}

/** Returns undefined unless `item` is from an inventory or an inspection. */
function findReceivedTerms(item: unknown): proto.Action_ItemTerms | undefined {
  const source = item instanceof Object ? sources.get(item) : undefined;
  if (!source) return undefined;
  const { price, typeName, fields: saved } = parseState(proto.PublicStateSchema, source.publicState);
  const fields = listPublicFields(source.world, typeName).map(({ name, defaultValue }) => ({
    name,
    value: saved.find((field) => field.name === name)?.value ?? defaultValue,
  }));
  return create(proto.Action_ItemTermsSchema, { price, fields });
}

function listPublicFields(world: World, typeName: string | undefined): proto.FieldDefinition[] {
  const fields = world.content.types.find(({ name }) => name === typeName)?.fields ?? [];
  return fields.filter(({ visibility }) => visibility === proto.FieldDefinition_Visibility.PUBLIC);
}

// Returns `latest` if it decodes to `shown`, because only it has the exact types of nested numbers.
function encodeShownValue(shown: Value, type: proto.FieldDefinition_Type, latest?: proto.Value): proto.Value {
  const encoded = encodeValue(shown);
  if (latest && equals(proto.ValueSchema, encoded, encodeValue(decodeValue(latest)))) return latest;
  if (type !== proto.FieldDefinition_Type.NUMBER || typeof shown !== "number") return encoded;
  return create(proto.ValueSchema, { type: { case: "number", value: shown } });
}

/**
 * Returns the terms that `item` shows, also if it is a copy. What it lacks comes from `latestItem`,
 * the client's current Item with its id.
 */
export function findTerms(item: Partial<Item>, latestItem: Item | undefined, world: World): proto.Action_ItemTerms | undefined {
  const terms = findReceivedTerms(item) ?? findCopiedTerms(item, latestItem, world);
  if (!terms || toBinary(proto.Action_ItemTermsSchema, terms).length <= MAX_UNHASHED_TERMS_BYTE_COUNT) return terms;
  const definitions = listPublicFields(sources.get(item)?.world ?? world, item.typeName ?? latestItem?.typeName);
  return { ...terms, fields: terms.fields.map((field) => compactField(field, definitions)) };
}

// Replaces a value that equals its default by its 64-bit FNV-1a hash, if that is shorter.
function compactField(field: proto.Field, definitions: proto.FieldDefinition[]): proto.Field {
  const defaultValue = definitions.find(({ name }) => name === field.name)?.defaultValue;
  if (!field.value || !defaultValue || !equals(proto.ValueSchema, field.value, defaultValue)) return field;
  const hash = toBinary(proto.ValueSchema, defaultValue)
    .reduce((state, byte) => BigInt.asIntN(64, (state ^ BigInt(byte)) * 0x100000001b3n), 0xcbf29ce484222325n);
  const hashedField = create(proto.FieldSchema, { name: `default:${field.name}`, value: { type: { case: "integer", value: hash } } });
  return toBinary(proto.FieldSchema, hashedField).length < toBinary(proto.FieldSchema, field).length ? hashedField : field;
}

function findCopiedTerms(item: Partial<Item>, latestItem: Item | undefined, world: World): proto.Action_ItemTerms | undefined {
  const latestTerms = findReceivedTerms(latestItem);
  const price = item.price === undefined || item.price === latestItem?.price ? latestTerms?.price : BigInt(item.price);
  if (price === undefined) return undefined;
  const fields = listPublicFields(world, item.typeName ?? latestItem?.typeName).flatMap(({ name, type }) => {
    const latest = latestTerms?.fields.find((field) => field.name === name);
    const shown = item.fields && Object.hasOwn(item.fields, name) ? item.fields[name] : undefined;
    if (shown === undefined) return latest ? [{ name, value: latest.value }] : [];
    return [{ name, value: encodeShownValue(shown, type, latest?.value) }];
  });
  return create(proto.Action_ItemTermsSchema, { price, fields });
}
