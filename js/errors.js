/**
 * A ReceiptError says why an answer must not be believed. Its code is "missing" if there was no receipt, "invalid" if
 * a receipt or a proof is not for this exchange, "truncated" if a stream stopped before its last event, "earlier-accord" if
 * a saved exchange was not checked because a loss of the ledger has ended its accord, or "expired-early" if the office calls a
 * receipt expired whose answer is too new for that. It is "unproven" for a saved receipt under a replaced key, with no proof,
 * and "out-of-date" for a new answer whose key the replicas did not confirm within an hour of this machine's time.
 */
export class ReceiptError extends Error {
  name = "ReceiptError";

  constructor(code, message, options) {
    super(message, options);
    this.code = code;
  }
}

export const missingReceipt = () => new ReceiptError("missing", "the answer has no receipt, so it may have gone around the audit");

/** Runs a check, and turns any way in which it fails into a ReceiptError. */
export async function orInvalid(check) {
  try {
    return await check();
  } catch (cause) {
    if (cause.code === "out-of-date") throw cause;
    throw new ReceiptError("invalid", `the receipt is invalid: ${cause.message}`, { cause });
  }
}
