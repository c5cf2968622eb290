import { FromGateway_Close_Reason as Reason } from "./protocol.js";

export type SessionEndReason =
  | "logged_out"
  | "aborted"
  | "replaced"
  | "expired"
  | "token_rejected"
  | "kicked"
  | "banned"
  | "not_allowlisted"
  | "refused"
  | "protocol_error"
  | "login_timeout";

const END_REASONS: Partial<Record<Reason, SessionEndReason>> = {
  [Reason.LOGGED_OUT]: "logged_out",
  [Reason.REPLACED]: "replaced",
  [Reason.EXPIRED]: "expired",
  [Reason.TOKEN_REJECTED]: "token_rejected",
  [Reason.KICKED]: "kicked",
  [Reason.BANNED]: "banned",
  [Reason.NOT_ALLOWLISTED]: "not_allowlisted",
  [Reason.REFUSED]: "refused",
};

/** Returns undefined if the session continues on another connection. */
export function decodeEndReason(reason: Reason): SessionEndReason | undefined {
  return reason === Reason.UNAVAILABLE ? undefined : (END_REASONS[reason] ?? "protocol_error");
}

/** Rejects Client.connect, and every action that has no result when the session ends. */
export class SessionEndedError extends Error {
  override readonly name = "SessionEndedError";

  constructor(
    readonly reason: SessionEndReason,
    readonly detail: string,
  ) {
    super(`the session ended (${reason})${detail && `: ${detail}`}`);
  }
}
