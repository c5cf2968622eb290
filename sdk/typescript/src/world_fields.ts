// The world fields of a session. No value returns to an older one when the gateway changes.
import { equals, fromBinary } from "@bufbuild/protobuf";
import * as proto from "./protocol.js";
import { decodeFields, type Fields } from "./values.js";

interface Entry {
  epoch: bigint;
  version: bigint;
  field: proto.Field;
}

export class WorldFieldTracker {
  fields: Fields = {};
  #entries = new Map<string, Entry>();

  /** Returns whether a field has changed. */
  applyFrame(frame: proto.Frame): boolean {
    if (!frame.welcome && !frame.worldFields) return false;
    const previousEntries = this.#entries;
    this.#entries = new Map(frame.areWorldFieldsPartial ? previousEntries : []);
    const { fields } = fromBinary(proto.Value_TableSchema, frame.worldFields ?? new Uint8Array());
    const epoch = frame.worldFieldEpoch;
    let hasChanged = false;
    for (const [index, field] of fields.entries()) {
      const version = frame.worldFieldVersions[index] ?? 0n;
      const previous = previousEntries.get(field.name);
      const isOlder = previous && (epoch === previous.epoch ? version < previous.version : epoch < previous.epoch);
      this.#entries.set(field.name, isOlder ? previous : { epoch, version, field });
      hasChanged ||= !previous || (!isOlder && !equals(proto.FieldSchema, field, previous.field));
    }
    if (!hasChanged && this.#entries.size === previousEntries.size) return false;
    this.fields = decodeFields([...this.#entries.values()].map((entry) => entry.field));
    return true;
  }
}
