// Checks that a new answer's key is still in force. See "Leases" in docs/spec/formats.md.

import { Reader, expect, fromBase64url, join, utf8 } from "./bytes.js";
import { ReceiptError } from "./errors.js";

const leaseTerm = 3600; // seconds
/**
 * A true tap's leases are seldom older than two minutes. From this many milliseconds on, a client asks the console whether the key has
 * been replaced, and so need not give a thief the whole hour. It asks no more often than that, since its own clock may be fast.
 */
export const suspectAfter = 600_000;
const lastDate = 2 ** 37; // in the year 6325, so that a liar's date can be printed
const mostReplicas = 6;

/** @param {string} header */
function parseLeases(header) {
  const leases = Reader.decode(fromBase64url(header), (r) => r.list(() => r.statement(() => ({ date: Math.min(Number(r.u64()), lastDate) }))));
  const inOrder = leases.every((lease, i) => i === 0 || leases[i - 1].signer < lease.signer);
  expect(inOrder && leases.length <= mostReplicas, "the header Tapseal-Lease is malformed");
  return leases;
}

/**
 * Throws unless a response's header has two replicas' leases of a tap's key. If only their dates are at fault, it throws a ReceiptError.
 * It resolves to the age of the older of them when the request was sent, in milliseconds, and whether any other lease has an unknown key.
 * @param {import("./accord.js").Accord} accord
 * @param {string | null} header
 * @param {string} tap
 * @param {Uint8Array} key
 * @param {string} sent when the request was, as in RFC 3339
 */
export async function checkLeases(accord, header, tap, key, sent) {
  expect(header, "the answer has no header Tapseal-Lease: look for a proxy that drops it, or a tap of an earlier release");
  const others = [];
  const ages = [];
  const leases = parseLeases(header);
  for (const lease of leases) {
    const statement = { ...lease, signed: join([[utf8(tap).length], tap, key, lease.signed]) };
    const isValid = await accord.verify("lease", statement, "replica", Infinity).then(() => true, () => false);
    if (!isValid) continue;
    const age = Date.parse(sent) - 1000 * lease.date;
    if (Math.abs(age) >= 1000 * leaseTerm) others.push(lease.date);
    else ages.push(age);
  }
  if (ages.length >= 2) return { age: Math.max(ages[0], ages[1]), unknown: ages.length + others.length < leases.length };
  expect(ages.length + others.length >= 2, "no two replicas confirm that its key is in force");
  const date = new Date(1000 * others.sort((a, b) => a - b)[others.length >> 1]).toISOString().replace(".000", "");
  throw new ReceiptError("out-of-date", `the receipt is invalid: its key was not confirmed within an hour of the request: a replica confirmed it at ${date}, ` +
    `and this machine's clock said ${sent}. If that clock is right, the key may be stolen, so tell the office`);
}
