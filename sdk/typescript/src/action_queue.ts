// The actions that have no result. Each is sent once per connection, and applies exactly once.
import { create, type MessageInitShape, toBinary } from "@bufbuild/protobuf";
import type { Request } from "./gateway_connection.js";
import { InputPacer } from "./input_pacer.js";
import { parseState } from "./objects.js";
import * as proto from "./protocol.js";
import { decodeValue, type ObjectId, type Value } from "./values.js";

export type ActionMessage = MessageInitShape<typeof proto.ActionSchema>;

type WithoutPrefix<Name> = Name extends `RESULT_${infer Rest}` ? Lowercase<Rest> : never;

/** Such as "ok", "out_of_range" or "refused". */
export type ResultCode = WithoutPrefix<keyof typeof proto.ResultCode> | "unknown";

/** The saved outcome of an action. A refused action has changed nothing. */
export interface ActionResult {
  /** 0 if the client had too many actions without a result, and did not send this one. */
  sequence: number;
  isOk: boolean;
  code: ResultCode;
  /** The object that the action created. */
  object: ObjectId | undefined;
  /** A script's return value, or the reason of its refusal. */
  detail: Value;
}

/** Consecutive serialized actions without a result. */
export interface ActionBacklog {
  firstSequence: number;
  actions: Uint8Array[];
}

interface PendingAction {
  bytes: Uint8Array;
  resolve?: (result: ActionResult) => void;
  reject?: (error: Error) => void;
}

const WINDOW_SIZE = 64;
const MAX_ACTION_BYTE_COUNT = 16_384;
const MAX_BATCH_BYTE_COUNT = 32_768; // One further action may follow.
const MAX_SEND_INTERVAL_MS = 750;
const UNSENT_RESULT = create(proto.ActionResultSchema, { code: proto.ResultCode.RESULT_RATE_LIMITED });

function decodeResult({ sequence, code, object, detail }: proto.ActionResult): ActionResult {
  const name = (proto.ResultCode[code]?.replace("RESULT_", "").toLowerCase() ??
    "unknown") as ResultCode;
  return {
    sequence: Number(sequence),
    isOk: name === "ok",
    code: name,
    object: object || undefined,
    detail: decodeValue(parseState(proto.ValueSchema, detail)),
  };
}

export class ActionQueue {
  readonly #sendRequest: (request: Request) => void;
  readonly #actions: PendingAction[]; // From #firstSequence on.
  readonly #pacer = new InputPacer(MAX_SEND_INTERVAL_MS, this.flushActions.bind(this));
  #firstSequence: number;
  #unsentSequence = 0;
  #maxCount = Infinity;
  #endError?: Error;

  constructor(sendRequest: (request: Request) => void, backlog?: ActionBacklog) {
    this.#sendRequest = sendRequest;
    this.#actions = backlog?.actions.map((bytes) => ({ bytes })) ?? [];
    this.#firstSequence = backlog?.firstSequence ?? 0;
  }

  get hasSentAll(): boolean {
    return this.#actions.length <= WINDOW_SIZE;
  }

  /** Drops the backlog if the city has lost earlier actions, on which it may depend. Returns its results then. */
  acceptLogin(lastSequence: number): ActionResult[] {
    if (this.#actions.length === 0) this.#firstSequence = lastSequence + 1;
    if (this.#firstSequence < 1) throw new Error(`backlog.firstSequence is ${this.#firstSequence}, but sequences start at 1`);
    if (this.#firstSequence <= lastSequence + 1) return [];
    const results = this.#actions.splice(0).map((action, index) => {
      const sequence = BigInt(this.#firstSequence + index);
      const result = decodeResult(create(proto.ActionResultSchema, { sequence, code: proto.ResultCode.RESULT_UNAVAILABLE }));
      action.resolve?.(result);
      return result;
    });
    this.#firstSequence = lastSequence + 1;
    return results;
  }

  addAction(action: ActionMessage): Promise<ActionResult> {
    const bytes = toBinary(proto.ActionSchema, create(proto.ActionSchema, action));
    if (bytes.length > MAX_ACTION_BYTE_COUNT) {
      throw new RangeError(`the action has ${bytes.length} bytes, above ${MAX_ACTION_BYTE_COUNT}`);
    }
    const result = new Promise<ActionResult>((resolve, reject) => {
      if (this.#endError) reject(this.#endError);
      else if (this.#actions.length >= this.#maxCount) resolve(decodeResult(UNSENT_RESULT));
      else this.#actions.push({ bytes, resolve, reject });
    });
    // The caller may ignore the result: the end of the session is reported by an event too.
    result.catch(() => undefined);
    this.sendActions();
    return result;
  }

  /** Like flushActions, but it waits while the results are late. */
  sendActions(): void {
    this.#pacer.requestSend();
  }

  /** Sends the actions in the window that the active connection has not carried. */
  flushActions(): void {
    const acknowledgedSequence = BigInt(this.#firstSequence - 1);
    const firstIndex = Math.max(0, this.#unsentSequence - this.#firstSequence);
    this.#unsentSequence = this.#firstSequence + firstIndex;
    const batches: { sequence: bigint; action: Uint8Array; laterActions: Uint8Array[] }[] = [];
    let byteCount = Infinity;
    for (const { bytes } of this.#actions.slice(firstIndex, WINDOW_SIZE)) {
      const sequence = BigInt(this.#unsentSequence++);
      if (byteCount < MAX_BATCH_BYTE_COUNT) {
        batches.at(-1)?.laterActions.push(bytes);
      } else {
        batches.push({ sequence, action: bytes, laterActions: [] });
        byteCount = 0;
      }
      byteCount += bytes.length;
    }
    if (batches.length > 0) this.#pacer.recordSend(this.#unsentSequence - 1);
    for (const batch of batches) this.#sendRequest({ case: "action", value: { ...batch, acknowledgedSequence } });
  }

  resendActions(): void {
    this.#unsentSequence = 0;
    this.flushActions();
  }

  /** Removes the actions that the frame shows as applied, and returns the results that are new. */
  acceptResults(frame: proto.Frame): ActionResult[] {
    if (frame.welcome) this.#maxCount = Number(frame.welcome.maxPendingActionCount) || Infinity;
    const results = [];
    let appliedSequence = Number(frame.welcome?.lastActionSequence ?? 0);
    for (const result of frame.results.map(decodeResult)) {
      appliedSequence = Math.max(appliedSequence, result.sequence);
      const action = this.#actions[result.sequence - this.#firstSequence];
      action?.resolve?.(result);
      if (action) results.push(result);
    }
    if (appliedSequence >= this.#firstSequence) {
      this.#actions.splice(0, appliedSequence + 1 - this.#firstSequence);
      this.#firstSequence = appliedSequence + 1;
      this.#pacer.recordConfirmation(appliedSequence);
    }
    return results;
  }

  /** Rejects the pending actions and all later ones. */
  rejectActions(error: Error): void {
    this.#endError = error;
    this.#pacer.cancelSend();
    for (const action of this.#actions) action.reject?.(error);
  }

  exportActions(): ActionBacklog {
    return { firstSequence: this.#firstSequence, actions: this.#actions.map(({ bytes }) => bytes) };
  }
}
