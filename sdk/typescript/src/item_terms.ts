// The price and public fields with which an Item was received. `buy` and `sell` send them back.
import { create } from "@bufbuild/protobuf";
import { parseState } from "./objects.js";
import * as proto from "./protocol.js";
import type { World } from "./world.js";

// A decoded value does not keep its exact type, so the terms come from the received bytes.
const sources = new WeakMap<object, { publicState: Uint8Array; world: World }>();

export function rememberTerms(item: object, publicState: Uint8Array, world: World): void {
  sources.set(item, { publicState, world });
}

/** Returns undefined unless `item` is from an inventory or an inspection. */
export function findTerms(item: unknown): proto.Action_ItemTerms | undefined {
  const source = item instanceof Object ? sources.get(item) : undefined;
  if (!source) return undefined;
  const { price, typeName, fields: saved } = parseState(proto.PublicStateSchema, source.publicState);
  const type = source.world.content.types.find(({ name }) => name === typeName);
  const fields = type?.fields
    .filter(({ visibility }) => visibility === proto.FieldDefinition_Visibility.PUBLIC)
    .map(({ name, defaultValue }) => ({
      name,
      value: saved.find((field) => field.name === name)?.value ?? defaultValue,
    }));
  return create(proto.Action_ItemTermsSchema, { price, fields });
}
