// Dynamically typed values as plain JavaScript values.
import { create } from "@bufbuild/protobuf";
import { configureTextEncoding, getTextEncoding } from "@bufbuild/protobuf/wire";
import * as proto from "./protocol.js";

/** Ids have 64 bits. Two ids compare with `===`. */
export type ObjectId = bigint;

/** A bigint is an object id, or a received integer that a number can't hold exactly. */
export type Value = null | boolean | number | string | bigint | Value[] | Fields;

export interface Fields {
  [name: string]: Value | undefined;
}

const MAX_NESTING_DEPTH = 32;

/** By default, Protobuf's TextDecoder drops a leading U+FEFF, so that two texts would look equal. */
export function configureTextDecoding(): void {
  const decoder = new TextDecoder("utf-8", { ignoreBOM: true });
  configureTextEncoding({ ...getTextEncoding(), decodeUtf8: (bytes) => decoder.decode(bytes) });
}

export function decodeValue(value: proto.Value | undefined): Value {
  switch (value?.type.case) {
    case undefined:
      return null;
    case "integer": {
      const number = Number(value.type.value);
      return Number.isSafeInteger(number) ? number : value.type.value;
    }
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

/** Throws TypeError for anything but a Value, and RangeError for a cycle. */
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
  if (typeof value === "bigint") return { case: "object", value };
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
