// The world fields of the latest frame that had them.
import { create, equals, fromBinary } from "@bufbuild/protobuf";
import * as proto from "./protocol.js";
import { decodeFields, type Fields } from "./values.js";

export class WorldFieldTracker {
  fields: Fields = {};
  #table = create(proto.Value_TableSchema);

  /** Returns whether a field has changed. */
  applyFrame({ welcome, worldFields }: proto.Frame): boolean {
    if (!welcome && !worldFields) return false;
    const table = fromBinary(proto.Value_TableSchema, worldFields ?? new Uint8Array());
    if (equals(proto.Value_TableSchema, table, this.#table)) return false;
    this.#table = table;
    this.fields = decodeFields(table.fields);
    return true;
  }
}
