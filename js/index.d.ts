/** One request and its answer. As JSON, it is one line of the file that `tapseal receipt verify` and the console's page read. */
export interface Exchange {
  /** The request's body, in base64. */
  request: string;
  /** The response's body, without a stream's receipt comments, in base64. */
  response: string;
  /** The last receipt. */
  receipt: string;
  /** The path of the request's URL. The receipt has it too. */
  path?: string;
  /** When the request was sent, by the client's clock, as in RFC 3339. Without it, a forged receipt can pass for an expired one. */
  sent?: string;
  /** A proof of inclusion, and the accord that verifies it. `prove` adds both. */
  proof?: string;
  accord?: string;
  /** It also adds the roster, if the verifier is for one. */
  signed_roster?: string;
}

/**
 * Whether the record that a receipt promises exists. `missing` is concealment, unless the record may have been lost.
 * `awaited` means that the replicas have restarted without the record, and its tap may yet send it again: ask later.
 */
export type Status = "committed" | "sealed" | "expired" | "missing" | "awaited";

/** What a verified proof of inclusion shows. Both members are absent if there is none. */
export interface Proved {
  epoch?: number;
  /** Whose signatures the proof rests on. Under a release schedule, only the office's can be shown. */
  provedBy?: "replicas" | "office";
}

export interface Checked extends Proved {
  model: string;
  tap: string;
  /** The site of that tap, if the verifier is for a roster. */
  site?: string;
  /** The response that the receipt covers. */
  body: string;
  /** False for a stream that was saved before its last event. */
  ended: boolean;
}

/** Says why an answer must not be believed. */
export class ReceiptError extends Error {
  /**
   * `missing`: there was no receipt. `invalid`: it is not for this exchange. `truncated`: a stream stopped early.
   * `earlier-accord`: a saved exchange was not checked, because a loss of the ledger has ended its accord.
   * `expired-early`: the office calls the receipt expired, but its answer is too new for that, so it may be forged.
   * `unproven`: a saved receipt has no proof, and its key has been replaced, so a thief may have made it since.
   * `out-of-date`: replicas did not confirm a new answer's key within an hour of this machine's time. A clock is wrong, or the key is stolen.
   */
  code: "missing" | "invalid" | "truncated" | "earlier-accord" | "expired-early" | "unproven" | "out-of-date";
}

/** Checks receipts against one accord, and follows its amendments. It never sends text, or a receipt's salt, to the office. */
export class Verifier {
  private constructor();

  /**
   * Returns a verifier. If there is a console, it fetches the accord from there. To accept any of an operator's sites,
   * give the address of the office's register, and the roster's identity.
   */
  static create(options: {
    /** The address of the office's console. Leave it out to check saved proofs offline. */
    console?: string;
    /** Pins the accord by its identity. Get that from somebody whom you trust, and never from the operator. */
    accordId: string;
    /** Calls the console. */
    fetch?: typeof fetch;
  }): Promise<Verifier>;

  /** Undefined while the verifier knows only an identity. */
  readonly accord?: { id: string; name: string; amendments: number };

  /**
   * Returns a `fetch` that lets no byte of an answer through until a receipt has been verified for it. A stream still
   * streams. If a receipt is missing or invalid, reading the body fails with a ReceiptError. The call itself does not fail,
   * because client libraries would then send the prompt again.
   *
   * Refusals, and the list of models, have no receipt and pass unchecked. Redirects are refused.
   */
  wrapFetch(options?: {
    fetch?: typeof fetch;
    /** Is given each exchange whose answer came to its end with a valid receipt, before the client sees that it has ended. */
    onVerified?: (exchange: Exchange) => unknown;
  }): typeof fetch;

  /** Checks an exchange, and its proof if it has one, with no network. It rejects with a ReceiptError. */
  check(exchange: Exchange): Promise<Checked>;

  /** Checks an exchange, and asks the office whether it is on record. If it is sealed, the result's exchange has the proof. */
  prove(exchange: Exchange): Promise<Checked & { status: Status; exchange: Exchange }>;

  /** Looks a receipt up. If it is missing, the office also records a finding: concealment, or `receipt-unproven`. */
  complain(receipt: string): Promise<{ status: Status; epoch?: number }>;

  /** Fetches new amendments, which may have given a tap a new key. */
  refresh(): Promise<void>;
}
