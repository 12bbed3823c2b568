// The roster: the list of an operator's sites. See "Rosters" in docs/spec/formats.md.

import { Reader, equal, expect, hex, join, sha256, signedBy, tag } from "./bytes.js";

/** @typedef {ReturnType<typeof readSite>} Site */

/** @param {Reader} r */
function readSite(r) {
  const [name, id, console, , left] = [r.name(), r.take(32), r.name(), r.u64(), r.u64() > 0n, r.u64()];
  return { name, id: hex(id), console, left, domain: (/** @type {string} */ purpose) => join([tag(purpose), id]) };
}

/** @param {Reader} r */
function readEdition(r) {
  const body = r.span(() => ({
    number: r.u64(), previous: r.take(32), name: r.name(), register: r.name(), keys: [r.take(32), r.take(32)],
    sites: r.list(readSite),
  }));
  return { ...body, signatures: [r.take(64), r.take(64)] };
}

/**
 * Decodes a roster, and verifies its editions. The caller must compare its id with one that it trusts.
 * @param {Uint8Array} encoded
 * @returns {Promise<{ id?: string, editions: number, sites: Site[], encoded: Uint8Array }>}
 */
export async function parseRoster(encoded) {
  const editions = Reader.decode(encoded, (r) => r.list(readEdition));
  let [id, digest] = [undefined, new Uint8Array(32)];
  for (const [i, e] of editions.entries()) {
    const before = editions[i - 1] ?? e;
    const kept = e.sites.length > 0 && before.sites.every((site, k) => site.id === e.sites[k]?.id);
    const follows = e.number === BigInt(i + 1) && equal(e.previous, digest) && kept;
    expect(follows, `edition ${e.number} does not follow the one before`);
    const message = join([tag("roster"), e.encoded]);
    for (const [k, key] of before.keys.entries()) {
      expect(await signedBy(key, e.signatures[k], message), `edition ${e.number} lacks a party's signature`);
    }
    digest = await sha256(message);
    id ??= hex(digest);
  }
  return { id, editions: editions.length, sites: editions.at(-1)?.sites ?? [], encoded };
}
