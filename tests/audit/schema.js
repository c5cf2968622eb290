// The published .proto files. Decoded messages follow the dump's JSON mapping: 64-bit integers and
// enums are strings, and default values are omitted.
import { fileURLToPath } from "node:url";
import protobuf from "protobufjs";

const root = new protobuf.Root();
root.resolvePath = (_, target) => fileURLToPath(new URL(`../../src/${target}`, import.meta.url));
root.loadSync(["backup", "client", "game", "record"].map((name) => `protocol/${name}.proto`), {
  keepCase: true,
});

const types = new Map();
function getType(name) {
  if (!types.has(name)) types.set(name, root.lookupType(`nimbara.proto.${name}`));
  return types.get(name);
}

export const QUANTA_PER_METER = 4096;
export const Kind = root.lookupEnum("Kind").values;
export const ResultCode = root.lookupEnum("ResultCode").values;

export function encodeMessage(name, object) {
  const type = getType(name);
  return Buffer.from(type.encode(type.fromObject(object)).finish());
}

// `bytes` is a Buffer or base64 text. The result's bytes fields are base64 text.
export function decodeMessage(name, bytes = "") {
  const type = getType(name);
  const message = type.decode(typeof bytes === "string" ? Buffer.from(bytes, "base64") : bytes);
  return type.toObject(message, { longs: String, enums: String, bytes: String });
}

export function createReader(buffer) {
  return protobuf.Reader.create(buffer);
}

// Converts a Value message to JavaScript. An object reference becomes its id.
export function convertValue(value = {}) {
  if (value.integer !== undefined) return Number(value.integer);
  if (!value.table) return value.boolean ?? value.number ?? value.text ?? value.object;
  return Object.fromEntries(
    (value.table.fields ?? []).map((field) => [field.name, convertValue(field.value)]),
  );
}

export function decodeValue(bytes) {
  return convertValue(decodeMessage("Value", bytes));
}

// `fields` maps names to Value messages. Returns the Value of that table.
export function makeTableValue(fields) {
  const names = Object.keys(fields).sort();
  return { table: { fields: names.map((name) => ({ name, value: fields[name] })) } };
}
