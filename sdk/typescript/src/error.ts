import { type Error as ErrorDetail, Outcome } from "./generated/sunreach/v1/common_pb.js";

/** Describes a call that did not end with Outcome.OK. */
export class SunreachError extends Error {
  override readonly name = "SunreachError";
  /** A stable code, such as "insufficient_funds". It is empty for Outcome.PENDING, and "unknown" for Outcome.UNKNOWN. */
  readonly code: string;

  constructor(
    readonly outcome: Outcome,
    /** The server's explanation, with retryAfterMs and the code's values. */
    readonly detail: ErrorDetail | undefined,
    /** The idempotency key of a write, with which to retry it. */
    readonly key: string = "",
    /** Why the last attempt failed. It says nothing about the effect of a write whose outcome is unknown or pending. */
    readonly lastAttemptDetail: ErrorDetail | undefined = detail,
  ) {
    const explanation = detail ? ` code=${detail.code}: ${detail.message}` : ": the result is not yet decided";
    super(`outcome=${Outcome[outcome].toLowerCase()}${explanation}`);
    this.code = detail?.code ?? "";
  }
}
