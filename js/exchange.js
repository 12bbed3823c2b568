// Checks the bytes of one exchange against its receipt, by the steps under "Receipts" in docs/spec/formats.md.

import { equal, expect, leafHash, sha256, tag, u64, utf8 } from "./bytes.js";
import { checkLeaf, isComplete } from "./receipt.js";

/** @typedef {import("./receipt.js").Receipt} Receipt */

/** Matches the comments that a client can do without. */
export const needless = /^: (keep-alive|tapseal-interim [\w.-]+)$/;

/** @param {Uint8Array} bytes */
function trimmed(bytes) {
  const isText = (/** @type {number} */ byte) => ![9, 10, 13, 32].includes(byte);
  return bytes.subarray(Math.max(bytes.findIndex(isText), 0), bytes.findLastIndex(isText) + 1);
}

/**
 * Throws unless the receipt is for these very bytes, whoever signed it. A stream may stop where the receipt stood. It
 * resolves to whether the response reached its end.
 * @param {import("./accord.js").Accord} accord
 * @param {Uint8Array} request
 * @param {string} body the response, without the tap's comments
 * @param {Receipt} receipt
 */
export async function checkCovers(accord, request, body, receipt) {
  expect(!receipt.legacy,
    `it is of an earlier release: check it with "tapseal receipt verify", or on the console's page`);
  const [asked, response] = [trimmed(request), utf8(body)];
  const [covered, rest] = [response.subarray(0, receipt.length), response.subarray(receipt.length)];
  const preamble = await sha256(accord.domain("receipt"), receipt.preamble);
  await checkLeaf(receipt, await leafHash(tag("sent"), u64(BigInt(asked.length)), asked, covered, preamble,
    receipt.coverage));
  expect(covered.length === receipt.length, "the response is shorter than its receipt says");
  const hash = await sha256(rest);
  const failed = !isComplete(receipt.finish) && receipt.failures.some((failure) => equal(failure, hash.subarray(0,
    16)));
  const ended = failed || equal(hash, receipt.closing);
  expect(ended || rest.length === 0, "what follows the receipt is not the tap's end of this response");
  return ended;
}

/**
 * Throws unless the receipt is for a request to the path. A proxy may have taken a prefix from that.
 * @param {string} path
 * @param {Receipt} receipt
 */
export function checkPath(path, { endpoint }) {
  expect(path.split("?")[0].endsWith(endpoint), `the receipt is for a request to ${endpoint}`);
}

/**
 * Returns a saved response without the tap's comments, and with the line ends that a tap writes. Clients differ in
 * which blank lines they keep. It also returns the receipts in those comments, each with the characters and the bytes
 * of the body before it.
 * @param {string} saved
 */
export function readSaved(saved) {
  /** @type {{text: string, interim: boolean, at: number, length: number}[]} */
  const comments = [];
  const whole = saved.trim();
  if (whole.startsWith("{")) return { body: whole, comments };
  let [body, length] = ["", 0];
  for (const line of whole.split(/\r*\n/).filter((line) => line !== "" && line !== ": keep-alive")) {
    if (length === 0 && line === 'data: {"type":"keepalive"}') continue;
    const [, kind, text] = /^: tapseal-(receipt|interim) ([\w.-]+)$/.exec(line) ?? [];
    if (kind) {
      comments.push({ text, interim: kind === "interim", at: body.length, length });
      continue;
    }
    const event = line + (line.startsWith("event: ") ? "\n" : "\n\n");
    [body, length] = [body + event, length + utf8(event).length];
  }
  return { body, comments };
}

/**
 * Returns the error event with which a stream begins, or undefined. No receipt covers it, so it is written anew, in a
 * form that every client takes for an error and nothing else.
 * @param {string} stream
 */
export function refusalIn(stream) {
  try {
    const { error, code, message, param,
      sequence_number } = JSON.parse(/^(?:event: error\n)?data: ([^\n]*)/.exec(stream)[1]);
    if (error.constructor !== Object || Object.keys(error).length === 0) return undefined;
    return `event: error\ndata: ${JSON.stringify({ type: "error", error, code, message, param, sequence_number })}\n\n`;
  } catch {
    return undefined;
  }
}
