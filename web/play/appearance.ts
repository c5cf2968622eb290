// Names, colors and texts, derived from the objects.
import type { ActionResult, Details, Integer, ObjectId, Value } from "@nimbara/client";

export const OWN_COLOR = "#ffd166";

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

export function getTextColor(text: string): string {
  const hue = [...text].reduce((sum, character) => sum + 137 * character.charCodeAt(0), 0) % 360;
  return `hsl(${hue} 75% 70%)`;
}

export function getName(object: Details & { id: ObjectId }): string {
  if (object.name) return object.name;
  if (object.kind === "player_character") return `Player ${object.id % 10_000n}`;
  const name = (object.typeName || object.kind.replace(/^(player|npc)_/, "")).replaceAll("_", " ");
  return name.charAt(0).toUpperCase() + name.slice(1);
}

export function formatCash(amount: Integer | bigint): string {
  return `$${amount.toLocaleString("en-US")}`;
}

/** A table becomes `name: value, …`, in which a table has parentheses and a text quotes. */
export function formatValue(value: Value | undefined, isNested = false): string {
  if (value === null || value === undefined) return "none";
  if (typeof value === "bigint") return `#${value}`;
  if (typeof value === "string" && isNested) return `"${value}"`;
  if (typeof value !== "object" || value instanceof BigInt) return value.toString();
  const parts = Array.isArray(value)
    ? value.map((element: Value) => formatValue(element, true))
    : Object.entries(value).map(([name, element]) => `${name}: ${formatValue(element as Value, true)}`);
  if (parts.length === 0) return "none";
  return isNested ? `(${parts.join(", ")})` : parts.join(", ");
}

export function describeRefusal({ code, detail }: ActionResult): string {
  const text = code.replaceAll("_", " ");
  return (
    text.charAt(0).toUpperCase() +
    text.slice(1) +
    (detail === null ? "" : `: ${formatValue(detail)}`)
  );
}

export function describeFields({ fields }: Details): string {
  return Object.entries(fields)
    .map(([name, value]) => `${name}: ${formatValue(value)}`)
    .join(", ");
}
