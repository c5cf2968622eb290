// Dynamically typed values as plain JavaScript values.
import { create } from "@bufbuild/protobuf";
import { configureTextEncoding, getTextEncoding } from "@bufbuild/protobuf/wire";
import * as proto from "./protocol.js";

/** Ids have 64 bits. Two ids compare with `===`. */
export type ObjectId = bigint;

/**
 * An integer that a number can't hold exactly: a boxed bigint, because a bare one is an object id.
 * Test for it with `instanceof BigInt`. Unlike an instance of a class, it survives structuredClone.
 */
// eslint-disable-next-line @typescript-eslint/no-wrapper-object-types
export type LargeInteger = BigInt & Fields;

/** An amount of money. It is a number below 2^53. */
export type Integer = number | LargeInteger;

/** A LargeInteger has the type of Fields without members. */
export type Value = null | boolean | number | string | ObjectId | Value[] | Fields;

export interface Fields {
  [name: string]: Value | undefined;
}

const MAX_NESTING_DEPTH = 32;

const largeIntegers = new Map<bigint, WeakRef<LargeInteger>>();
const largeIntegerRegistry = new FinalizationRegistry<bigint>((value) => {
  if (!largeIntegers.get(value)?.deref()) largeIntegers.delete(value);
});

/** Equal values give the same instance, so the results compare with `===` and work as keys of a Map. */
export function makeLargeInteger(value: bigint): LargeInteger {
  let integer = largeIntegers.get(value)?.deref();
  if (!integer) {
    integer = Object.freeze(Object(value)) as LargeInteger;
    largeIntegers.set(value, new WeakRef(integer));
    largeIntegerRegistry.register(integer, value);
  }
  return integer;
}

/** By default, Protobuf's TextDecoder drops a leading U+FEFF, so that two texts would look equal. */
export function configureTextDecoding(): void {
  const decoder = new TextDecoder("utf-8", { ignoreBOM: true });
  configureTextEncoding({ ...getTextEncoding(), decodeUtf8: (bytes) => decoder.decode(bytes) });
}

export function decodeInteger(value: bigint): Integer {
  const number = Number(value);
  return Number.isSafeInteger(number) ? number : makeLargeInteger(value);
}

export function decodeValue(value: proto.Value | undefined): Value {
  switch (value?.type.case) {
    case undefined:
      return null;
    case "integer":
      return decodeInteger(value.type.value);
    case "list":
      return value.type.value.elements.map(decodeValue);
    case "table":
      return decodeFields(value.type.value.fields);
    default:
      return value?.type.value ?? null;
  }
}

export function decodeFields(fields: proto.Field[]): Fields {
  // Object.fromEntries defines own properties, so a field named __proto__ stays data.
  return Object.fromEntries(fields.map(({ name, value }) => [name, decodeValue(value)]));
}

/** Throws TypeError for anything but a Value, and RangeError for a cycle, or an id or integer beyond 64 bits. */
export function encodeValue(value: Value | undefined, depth = 0): proto.Value {
  return create(proto.ValueSchema, { type: encodeType(value, depth) });
}

function encodeType(value: Value | undefined, depth: number): proto.Value["type"] {
  if (depth > MAX_NESTING_DEPTH) {
    throw new RangeError(`the value is nested deeper than ${MAX_NESTING_DEPTH} levels`);
  }
  if (value === null || value === undefined) return { case: undefined };
  if (typeof value === "boolean") return { case: "boolean", value };
  if (typeof value === "string") return { case: "text", value };
  if (value instanceof BigInt) {
    const integer = BigInt.prototype.valueOf.call(value);
    if (BigInt.asIntN(64, integer) === integer) return { case: "integer", value: integer };
    throw new RangeError(`${integer} exceeds a signed 64-bit integer`);
  }
  if (typeof value === "bigint") {
    if (BigInt.asUintN(64, value) === value) return { case: "object", value };
    throw new RangeError(`the bigint ${value} is not an object id; send an integer as a number or with makeLargeInteger`);
  }
  if (typeof value === "number") {
    return Number.isSafeInteger(value)
      ? { case: "integer", value: BigInt(value) }
      : { case: "number", value };
  }
  if (Array.isArray(value)) {
    const elements = value.map((element) => encodeValue(element, depth + 1));
    return { case: "list", value: create(proto.Value_ListSchema, { elements }) };
  }
  const prototype: unknown = Object.getPrototypeOf(value);
  if (prototype !== null && prototype !== Object.prototype) {
    throw new TypeError("a value must be a primitive, an array or a plain object");
  }
  const fields = Object.keys(value)
    .filter((name) => value[name] !== null && value[name] !== undefined)
    .sort(compareCodePoints)
    .map((name) => ({ name, value: encodeValue(value[name], depth + 1) }));
  return { case: "table", value: create(proto.Value_TableSchema, { fields }) };
}

// The server orders names by UTF-8 bytes, which differs from the order of UTF-16 code units.
function compareCodePoints(first: string, second: string): number {
  let index = 0;
  while (index < first.length && first[index] === second[index]) ++index;
  return (first.codePointAt(index) ?? -1) - (second.codePointAt(index) ?? -1);
}
