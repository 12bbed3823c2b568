// The accord: the agreement that lists every node's key. See "The accord" and "Statements" in docs/spec/formats.md.

import { Reader, expect, hex, join, sha256, signedBy, tag } from "./bytes.js";

/** Reads a set of terms, and keeps what a client needs of them. */
function readTerms(r) {
  const name = r.name();
  r.take(32); // nonce
  const operator = r.take(32);
  r.take(3 * 32); // opening_key, draw_key and checkers_draw_key
  const durations = Array.from({ length: 9 }, () => r.u64()); // the policy's, in nanoseconds
  r.take(2 * 4); // its samples and max_body
  const maxTokens = r.u32();
  r.take(4 + 5 * 8 + 4); // its budgets and volume
  r.take(r.u32() > 0 ? 45 : 36); // Compute, which has two more fields if it declares accelerators
  const [parts] = r.take(1);
  expect(parts < 4, "the policy has unknown parts");
  const scheduled = (parts & 1) !== 0;
  if (scheduled) r.take(47);
  if (parts & 2) r.list(() => [r.name(), r.u64()]); // its optional keys
  const models = r.list(() => [r.name(), skipProfile(r)]);
  const nodes = r.list(readNode);
  const edits = models.length + nodes.length === 0 ? readEdits(r) : undefined;
  return { name, operator, receiptWindow: Number(durations[4]) / 1e6, maxTokens, scheduled, nodes, edits };
}

/**
 * Reads what an amendment has in place of the lists of models and nodes.
 * @param {Reader} r
 * @returns {{base: Uint8Array, nodes: {start: number, count: number, added: object[]}[]}}
 */
function readEdits(r) {
  const base = r.hash();
  r.list(skipProfile);
  r.list(() => [r.take(2 * 4), r.list(() => [r.name(), r.hash()])]); // the runs of models
  return { base, nodes: r.list(() => ({ start: r.u32(), count: r.u32(), added: r.list(readNode) })) };
}

function skipProfile(r) {
  r.name(); // engine
  r.take(3 * 32); // weights, tokenizer and template
  for (let i = 0; i < 3; i++) r.name(); // build, flags and hardware
  r.u32(); // context
  r.list(() => r.name()); // accepts
  r.take(2 + 2 * 8); // the limits on metadata, and the work of a token
  r.list(() => [r.bytes(), r.take(3 * 4 + 1), r.bytes(), r.hash()]); // known answers
}

function readNode(r) {
  const node = { name: r.name(), role: r.name(), key: r.take(32) };
  r.name(); // addr
  r.name(); // public
  r.list(() => r.name()); // gateways
  r.name(); // party
  return node;
}

function readAmendment(r) {
  return r.statement(() => ({
    proposal: r.span(() => ({ number: r.u64(), from: r.u64(), terms: readTerms(r) })),
    agreement: r.take(64),
  }));
}

/** An Accord is some first terms, with the amendments that have been verified against them. */
export class Accord {
  #id;
  #versions; // the first terms and then each amendment's, with the epoch from which they apply

  /** Decodes an accord, and verifies its amendments. The caller must compare its id with one that it trusts. */
  static async parse(encoded) {
    const [first, amendments] = Reader.decode(encoded, (r) => [r.span(readTerms), r.list(readAmendment)]);
    const a = new Accord();
    a.#id = await sha256(tag("accord"), first.encoded);
    a.#versions = [{ from: 0n, terms: first, hash: a.#id }];
    for (const amendment of amendments) await a.#amend(amendment);
    return Object.assign(a, { encoded, id: hex(a.#id), name: first.name, maxTokens: first.maxTokens, scheduled: first.scheduled, amendments: amendments.length });
  }

  async #amend(amendment) {
    const { number, from, terms, encoded } = amendment.proposal;
    const last = this.#versions.at(-1);
    expect(number === BigInt(this.#versions.length) && from > last.from, `amendment ${number} does not follow the one before`);
    await this.verify("amendment", amendment, "office", from);
    const agreed = await signedBy(last.terms.operator, amendment.agreement, join([this.domain("agreement"), encoded]));
    expect(agreed, `the operator did not sign amendment ${number}`);
    if (terms.edits) {
      const [runs, old] = [terms.edits.nodes, last.terms.nodes];
      expect(hex(terms.edits.base) === hex(last.hash), `amendment ${number} was made for other terms`);
      const kept = runs.reduce((sum, run) => sum + run.count, 0);
      const fit = kept <= old.length && runs.every((run) => run.start + run.count <= old.length);
      expect(fit, `amendment ${number} keeps more nodes than there were`);
      terms.nodes = runs.flatMap((run) => old.slice(run.start, run.start + run.count).concat(run.added));
    }
    this.#versions.push({ from, terms, hash: await sha256(tag("version"), last.hash, encoded) });
  }

  /** Returns what is known here of the accord that this one succeeded: its identity, and the keys that were taken over from it. */
  before(id) {
    const a = new Accord();
    [a.#id, a.#versions] = [id.match(/../g).map((byte) => parseInt(byte, 16)), this.#versions.slice(0, 1)];
    return a;
  }

  domain(purpose) {
    return join([tag(purpose), this.#id]);
  }

  /** The shortest receipt window that the accord has had, in milliseconds. */
  get shortestWindow() {
    return Math.min(...this.#versions.map((version) => version.terms.receiptWindow));
  }

  /** How many replicas form a quorum. */
  get majority() {
    return Math.floor(this.#versions[0].terms.nodes.filter((node) => node.role === "replica").length / 2) + 1;
  }

  /** Reports whether the latest terms list a tap. */
  listsTap(name) {
    return this.#versions.at(-1).terms.nodes.some((node) => node.name === name && node.role === "tap");
  }

  /**
   * Reports whether a release is signed with an earlier key than the last that is listed for its tap. Such a key may have been
   * stolen, and its own tap is cut off within a second or so. A tap that is retired keeps its key, since it serves on for a while.
   */
  async keyWasReplaced(release) {
    const listed = this.#versions.flatMap((version) => version.terms.nodes).filter((node) => node.name === release.signer && node.role === "tap");
    const earlier = new Map(listed.map((node) => [hex(node.key), node.key]));
    if (listed.length > 0) earlier.delete(hex(listed.at(-1).key));
    for (const key of earlier.values()) {
      if (await signedBy(key, release.signature, join([this.domain("release"), release.signed]))) return true;
    }
    return false;
  }

  /**
   * Throws unless the statement's signer has the role, and signed it with the key that it had in the epoch or a later one.
   * A cosignature signs a message of its own, in place of its encoding. It resolves to the key.
   */
  async verify(kind, statement, role, epoch, message = join([this.domain(kind), statement.signed])) {
    const inForce = this.#versions.findLastIndex((version) => version.from <= epoch);
    const nodes = this.#versions.slice(inForce).flatMap((version) => version.terms.nodes);
    const keys = nodes.filter((node) => node.name === statement.signer && node.role === role).map((node) => [hex(node.key), node.key]);
    for (const key of new Map(keys).values()) {
      if (await signedBy(key, statement.signature, message)) return key;
    }
    throw new Error(`the ${kind} lacks a valid signature by "${statement.signer}" as ${role}`);
  }
}
