// Wraps fetch, so that no byte of an answer gets through until a receipt has been verified for it.

import { base64, equal, fromUTF8, utf8 } from "./bytes.js";
import { ReceiptError, missingReceipt, orInvalid } from "./errors.js";
import { checkCovers, checkPath, needless, refusalIn } from "./exchange.js";
import { checkLeases, suspectAfter } from "./lease.js";
import { Finish, isComplete, parseReceipt, verifyRelease, verifyVouchers } from "./receipt.js";

const receiptComment = ": tapseal-receipt ";

/** The most characters that are held for one stream. It is far above the longest answer. */
const maxStream = 256 << 20;

/**
 * How many times as long as a check took, a stream waits before its next one. Each check covers the whole exchange so far,
 * so checking every receipt would take quadratic time. Instead a check takes the latest receipt, which covers all the text
 * before it. The last check never waits.
 */
const restFactor = 4;

/**
 * Puts 64 random spaces and tabs after the brace that opens a body, unless it has them already. They mean nothing in
 * JSON, but a receipt binds them, so no earlier answer to the same request can pass.
 * @param {Uint8Array} body
 */
function withNonce(body) {
  const at = body.findIndex((byte) => ![9, 10, 13, 32].includes(byte)) + 1;
  const blanks = body.subarray(at, at + 64).filter((byte) => byte === 9 || byte === 32);
  if (body[at - 1] !== 0x7b || blanks.length === 64) return body;
  const marked = new Uint8Array(body.length + 64);
  marked.set(body.subarray(0, at));
  marked.set(crypto.getRandomValues(new Uint8Array(64)).map((byte) => (byte & 1 ? 9 : 32)), at);
  marked.set(body.subarray(at), at + 64);
  return marked;
}

/**
 * See Verifier.wrapFetch in index.d.ts. mayBeStolen judges a release's key by an accord, and asks the office if need
 * be. findSite resolves to the verifier of the site under whose accord a check passes. recheck fetches a site's accord again, and never rejects.
 */
export function wrapFetch(verifier, { mayBeStolen, findSite, recheck }, { fetch = globalThis.fetch, onVerified } = {}) {
  return async (input, init) => {
    const original = new Request(input, init);
    const body = withNonce(new Uint8Array(await original.arrayBuffer()));
    const headers = new Headers(original.headers);
    headers.delete("Content-Length");
    headers.set("Tapseal-Receipts", "every-release");
    // A redirect could lead to the one path whose body is not checked, so none is followed.
    const { method, url } = original;
    const signal = init?.signal ?? input.signal;
    const sent = new Date(Date.now()).toISOString().replace(/\.\d+/, "");
    const known = verifier.accord;
    const response = await fetch(url, { ...init, method, headers, signal, body: body.length > 0 ? body : undefined, redirect: "manual" });
    const listsModels = method === "GET" && /\/v1\/models(\/|$)|\/health$/.test(new URL(url).pathname);
    if (response.status >= 400 || (response.status === 200 && listsModels)) return response;
    if (response.status !== 200) {
      await response.body?.cancel();
      // If the call itself failed, a library would take that for a network error, and send the prompt again.
      return withBody(new Response(null, { headers: { "Content-Type": "application/json" } }), { texts: { next: () => Promise.reject(missingReceipt()) } });
    }
    const leases = response.headers.get("Tapseal-Lease");
    const check = checkerFor({ findSite, mayBeStolen, recheck }, { request: body, path: new URL(url).pathname, sent, leases, known }, onVerified);
    const streamed = response.headers.get("Content-Type")?.startsWith("text/event-stream");
    return withBody(response, streamed ? verifiedStream(response.body, check) : verifiedWhole(response, check));
  };
}

/**
 * Returns a function that checks the response to a request as far as it has come. If last is set, it must have ended.
 * known is the accord that the verifier had when the request was sent. first is a stream's first receipt.
 */
function checkerFor({ findSite, mayBeStolen, recheck }, { request, path, sent, leases, known }, onVerified) {
  let verifier;
  let leased = new Uint8Array(); // the key whose leases have been checked; a stream may outlast them
  return async (body, receipt, last, first = receipt) => {
    if (!receipt) throw missingReceipt();
    const parsed = await orInvalid(() => parseReceipt(receipt));
    verifier ??= await orInvalid(() => findSite((site) => checkCovers(site, request, body, parsed)));
    const { release, vouchers } = parsed;
    const needsOwn = vouchers.length > 0 || parsed.finish !== Finish.open;
    const verifySigners = async () => {
      const key = await verifyRelease(verifier.accord, release);
      await verifyVouchers(verifier.accord, { release, vouchers: needsOwn ? vouchers : parseReceipt(first).vouchers });
      return key;
    };
    // An amendment may have given a signer a new key. If that cannot be fetched, the error says that the key is unknown.
    const key = await verifySigners().catch(() => verifier.refresh().catch(() => {}).then(() => orInvalid(verifySigners)));
    const ended = await orInvalid(() => {
      checkPath(path, parsed);
      return checkCovers(verifier.accord, request, body, parsed);
    });
    if (!equal(key, leased)) {
      const checkKey = () => checkLeases(verifier.accord, leases, release.signer, key, sent);
      const { age, unknown } = await checkKey().catch(() => recheck(verifier, 1000).then(() => orInvalid(checkKey))); // Replicas may have new keys.
      if (age >= suspectAfter) known = await recheck(verifier, suspectAfter, 2000).then(() => verifier.accord);
      if (unknown) recheck(verifier, 60_000); // Not awaited. The console may be down by the time that an answer depends on that key.
      leased = key;
    }
    if (await mayBeStolen(verifier, known ?? verifier.accord, release)) {
      throw new ReceiptError("invalid", "the receipt is invalid: its key has been replaced or retired, and the office does not say that the answer is on record");
    }
    if (!last) return;
    if (!ended) throw new ReceiptError("truncated", "the stream stopped before its last event");
    await onVerified?.({ request: base64(request), response: base64(utf8(body)), receipt, path, sent });
  };
}

/** Returns a copy of a response whose body is the texts that a source yields. Cancelling that calls the source's cancel. */
function withBody(response, { texts, cancel }) {
  const body = new ReadableStream({
    async pull(controller) {
      const { value, done } = await texts.next();
      if (done) controller.close();
      else controller.enqueue(utf8(value));
    },
    cancel,
  });
  const headers = new Headers(response.headers);
  headers.delete("Content-Length");
  headers.delete("Content-Encoding");
  const copy = new Response(body, { status: response.status, statusText: response.statusText, headers });
  return Object.defineProperty(copy, "url", { value: response.url });
}

function verifiedWhole(response, check) {
  async function* texts() {
    const bytes = await response.arrayBuffer();
    const body = await orInvalid(() => fromUTF8(bytes));
    await check(body, response.headers.get("Tapseal-Receipt"), true);
    yield body;
  }
  return { texts: texts() };
}

function verifiedStream(source, check) {
  const inbox = new Inbox(source);
  async function* texts() {
    try {
      for (let verified = 0; ; ) {
        await inbox.news();
        const { text, covered, receipt, stopped, failure } = inbox;
        const last = stopped && !failure;
        const refusal = last && !receipt && refusalIn(text);
        if (refusal) {
          yield refusal;
          return;
        }
        // A client may stop reading at the event that says why the answer ended. So that waits until the exchange can be saved.
        const body = last ? text : text.slice(0, endsAnswer(receipt) ? verified : covered);
        const began = performance.now();
        if (last || body.length > verified) await check(body, receipt, last, inbox.first);
        inbox.restUntil = performance.now() + restFactor * (performance.now() - began);
        if (body.length > verified) yield body.slice(verified);
        if (failure) throw failure;
        if (last) return;
        verified = body.length;
      }
    } finally {
      await inbox.cancel();
    }
  }
  return { texts: texts(), cancel: () => inbox.cancel() };
}

function endsAnswer(receipt) {
  try {
    return isComplete(parseReceipt(receipt).finish);
  } catch {
    return false; // the check will say what is wrong with it
  }
}

/** An Inbox receives a stream as fast as it comes, so that the tap never finds the client slow. */
class Inbox {
  text = ""; // the events so far, without the receipts' comments
  first = ""; // the first receipt, which has the vouchers
  receipt = ""; // the latest
  covered = 0; // how much of text came before that receipt
  stopped = false;
  failure = null; // why it stopped, unless the body simply ended
  restUntil = 0; // until this time, a new receipt is not news

  #reader;
  #hasNewReceipt = false;
  #wake = () => {};

  constructor(source) {
    this.#reader = source.getReader();
    this.#receive()
      .catch((error) => (this.failure = error))
      .finally(() => {
        this.stopped = true;
        this.#wake();
      });
  }

  async #receive() {
    const decoder = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });
    for (let partial = "", done = false; !done; ) {
      const next = await this.#reader.read();
      done = next.done;
      partial += await orInvalid(() => decoder.decode(next.value, { stream: !done }));
      if (this.text.length + partial.length > maxStream) throw new ReceiptError("invalid", "the stream is longer than any answer");
      const blocks = partial.split("\n\n");
      partial = blocks.pop();
      for (const block of blocks) this.#add(block);
      if (done) this.text += partial;
    }
  }

  #add(block) {
    if (needless.test(block)) return;
    if (!block.startsWith(receiptComment)) {
      this.text += `${block}\n\n`;
      return;
    }
    [this.receipt, this.covered, this.#hasNewReceipt] = [block.slice(receiptComment.length), this.text.length, true];
    this.first ||= this.receipt;
    this.#wake();
  }

  /** Waits until the stream has stopped, or there is a new receipt and the rest is over. */
  async news() {
    while (!this.stopped) {
      const rest = this.restUntil - performance.now();
      if (this.#hasNewReceipt && rest <= 0) break;
      let timer;
      await new Promise((resolve) => {
        this.#wake = resolve;
        if (this.#hasNewReceipt) timer = setTimeout(resolve, rest);
      });
      clearTimeout(timer);
    }
    this.#hasNewReceipt = false;
  }

  /** Hangs up. The stream then counts as failed, so that what has come is not mistaken for all of it. */
  async cancel() {
    if (!this.stopped) this.failure ??= new Error("the stream was cancelled");
    await this.#reader.cancel().catch(() => {}); // it rejects only if the stream has failed already
  }
}
