// Names, colors and texts, derived from the objects.
import type { ActionResult, Details, Fields, Integer, ObjectId, Value, World } from "@nimbara/client";

export const OWN_COLOR = "#ffd166";
const CASH_FORMAT = new Intl.NumberFormat("en-US");

/** Returns a number in [0, 1) that depends only on the arguments. */
export function hashNumbers(first: number, second = 0, third = 0): number {
  let hash =
    Math.imul(first, 0x9e3779b1) ^ Math.imul(second, 0x85ebca6b) ^ Math.imul(third, 0xc2b2ae35);
  hash = Math.imul(hash ^ (hash >>> 15), 0x2c1b3c6d);
  hash = Math.imul(hash ^ (hash >>> 12), 0x297a2d39);
  return ((hash ^ (hash >>> 15)) >>> 0) / 2 ** 32;
}

export function hashId(id: ObjectId): number {
  return Number(id % 1_000_000_007n);
}

export function selectElement<Element>(
  elements: readonly [Element, ...Element[]],
  fraction: number,
): Element {
  return elements[Math.floor(fraction * elements.length)] ?? elements[0];
}

/** Turns an identifier such as "gold_bar" into "Gold bar". */
export function formatIdentifier(identifier: string): string {
  return identifier.charAt(0).toUpperCase() + identifier.slice(1).replaceAll("_", " ");
}

export function getName(object: Details & { id: ObjectId }): string {
  const { id, kind, name, typeName } = object;
  if (kind !== "player_character") return name || formatIdentifier(typeName || kind.replace(/^(player|npc)_/, ""));
  // The page calls the own character "You".
  return name && !/^\P{L}*you\P{L}*$/iu.test(name) ? name : `Player ${id % 10_000n}`;
}

export function formatCash(amount: Integer | bigint): string {
  return `$${CASH_FORMAT.format(amount.valueOf())}`;
}

function isTable(value: Value): value is Value[] | Fields {
  return typeof value === "object" && value !== null && !(value instanceof BigInt);
}

/** Returns text for a player, such as "Plate: PA1, Is parked: yes". Each table of a list has its own line. */
export function formatValue(value: Value = null): string {
  if (value === null) return "none";
  if (typeof value === "bigint") return `#${value}`;
  if (typeof value === "boolean") return value ? "yes" : "no";
  if (!isTable(value)) return value.toString();
  const parts = Array.isArray(value)
    ? value.map((element: Value) => (isTable(element) ? "\n" : "") + formatValue(element))
    : Object.entries(value).map(([name, element]) => `${formatIdentifier(name)}: ${formatValue(element as Value)}`);
  const joinParts = (text: string, part: string) => text + (part.startsWith("\n") ? "" : text.includes("\n") ? "\n" : ", ") + part;
  return parts.length === 0 ? "none" : parts.reduce(joinParts).replaceAll(" \n", "\n");
}

export function describeRefusal({ code, detail }: ActionResult): string {
  if (code === "refused" && typeof detail === "string") return detail;
  return formatIdentifier(code) + (detail === null ? "" : `: ${formatValue(detail)}`);
}

/** Returns the label and the text of each field that has a label and is not empty. */
export function describeFields({ typeName, fields }: Pick<Details, "typeName" | "fields">, world: World): [string, string][] {
  return [...(world.types.get(typeName)?.fieldLabels ?? [])]
    .filter(([name]) => (fields[name] ?? "") !== "")
    .map(([name, label]) => {
      const value = fields[name];
      return [label, typeof value === "string" && world.types.has(value) ? formatIdentifier(value) : formatValue(value)]; // As for an attachment.
    });
}
