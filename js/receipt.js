// Receipts, and the proofs of inclusion that back them. See "Receipts" and "Proofs of inclusion" in docs/spec/formats.md.

import {
  Reader, base64, equal, expect, fromBase64url, includes, join, leafHash, sha256, tag as purposeTag, u32, utf8,
} from "./bytes.js";

/** The finish reasons that a client treats specially. A receipt may have any from 0 to 14. */
export const Finish = { open: 0, stop: 1, length: 2, rejected: 14 };

export const isComplete = (finish) => finish === Finish.stop || finish === Finish.length;

const readLane = (r) => `${r.name()}/${r.u64()}`;

const taggedBit = 2 ** 31;
const fewPieces = 8;

/** @param {Reader} r */
function readReleaseBody(r) {
  const { lane, encoded } = r.span(() => ({ lane: readLane(r) }));
  const [index, pieces, root] = [r.u64(), r.u32(), r.hash()];
  const tag = pieces >= taggedBit ? r.take(16) : null;
  expect(!tag || tag.some(Boolean), "empty tag");
  return { lane, encodedLane: encoded, index, pieces: pieces % taggedBit, root, voucherBody: tag && join([encoded,
    tag]) };
}

const readRelease = (r) => r.span(() => r.statement(readReleaseBody));

/** Decodes a receipt, which it does not verify. */
export function parseReceipt(text) {
  expect(!text.startsWith("ts1."), "a receipt of format version 1, which only a release of that version can check");
  expect(!/^ts[3-9]\./.test(text), "a receipt of a later format than this release reads, so upgrade it");
  expect(text.startsWith("ts2."), "not a receipt");
  const bytes = fromBase64url(text.slice("ts2.".length));
  const legacy = bytes[0] !== 0; // of protocol 3 or earlier
  return Reader.decode(bytes.subarray(legacy ? 0 : 1), (r) => {
    const release = readRelease(r);
    const vouchers = release.voucherBody ? r.list(() => r.statement(() => ({}))) : [];
    const [leaf, path] = [r.u32(), r.path()];
    const { encoded: preamble, ...shared } = r.span(() => ({
      salt: r.hash(), endpoint: legacy ? "" : r.name(), failures: legacy ? [] : r.list(() => r.take(16)),
    }));
    const { encoded: coverage, ...covered } = r.span(() => {
      const [blind, finish] = [r.hash(), r.u8()];
      expect(finish <= Finish.rejected, "an unknown code for the finish reason");
      const [prompt, completion, reasoning] = isComplete(finish) ? [r.u32(), r.u32(), r.u32()] : [0, 0, 0];
      const closing = r.take(legacy || finish === Finish.open ? 0 : 32);
      return { blind, finish, usage: { prompt, completion, reasoning }, closing, length: legacy ? 0 : Number(r.u64()) };
    });
    return { legacy, release, vouchers, leaf, path, preamble, coverage, ...shared, ...covered };
  });
}

/** @typedef {ReturnType<typeof parseReceipt>} Receipt */

/** Returns a release as the office takes it. That is all of a receipt that ever leaves this machine. */
export const encodeRelease = (release) => base64(join([["release".length], "release", release.encoded]));

/** Throws unless the tap of the release's lane signed it, with any key that it has had. It resolves to that key. */
export async function verifyRelease(accord, release) {
  expect(release.lane.startsWith(`${release.signer}/`), `the release of lane ${release.lane} is signed by "${release.signer}"`);
  return accord.verify("release", release, "tap", 0n);
}

/**
 * Verifies a receipt's release, and its vouchers if it has any or needs them.
 * @param {import("./accord.js").Accord} accord
 * @param {ReturnType<typeof parseReceipt>} receipt
 */
export async function verifySigners(accord, receipt) {
  await verifyRelease(accord, receipt.release);
  const endsAnswer = receipt.release.voucherBody && receipt.finish !== Finish.open;
  if (receipt.vouchers.length > 0 || endsAnswer) await verifyVouchers(accord, receipt);
}

/**
 * Throws unless two replicas have vouched for the lane and the tag of a release.
 * @param {import("./accord.js").Accord} accord
 * @param {Pick<ReturnType<typeof parseReceipt>, "release" | "vouchers">} receipt
 */
export async function verifyVouchers(accord, { release, vouchers }) {
  const areTwo = vouchers.length === 2 && vouchers[0].signer < vouchers[1].signer;
  expect(release.voucherBody && areTwo, "no two replicas vouch for the receipt's lane");
  for (const voucher of vouchers) {
    await accord.verify("voucher", { ...voucher, signed: join([release.voucherBody, voucher.signed]) }, "replica", 0n);
  }
}

/**
 * Throws unless the tree of the receipt's release has the leaf. That of a legacy receipt has one more, for the sizes.
 * @param {Receipt} receipt
 * @param {Uint8Array} leaf
 */
export async function checkLeaf(receipt, leaf) {
  const { release } = receipt;
  expect(!release.lane.endsWith("/0"), "the receipt is for lane 0, and lanes are numbered from 1");
  expect(receipt.leaf < release.pieces, "the receipt is for no piece of its frame");
  const included = await includes(release.root, release.pieces + Number(receipt.legacy), receipt.leaf, leaf,
    receipt.path);
  const advice = "save both bodies unchanged, and look for a proxy that rewrites them";
  expect(included, `the receipt is not for this request and response: ${advice}`);
}

function readRecord(r) {
  const kind = r.u8();
  r.take(2 + 4 + 2 * 8); // finish, by, conn, first and frame
  const number = r.u64();
  r.take(4 + 8); // size and credit
  const [nonce, digest] = [r.take(16), r.hash()];
  r.take(3 * 8); // Totals
  return { kind, number, nonce, digest };
}

function readTotals(r) {
  const hasWork = r.take(2 * 8)[0] >= 0x80;
  const hasCredit = r.take(8).some((byte) => byte > 0);
  if (hasWork) r.take(8);
  return { hasCredit };
}

export function readEntry(r) {
  const head = r.statement(() => {
    const fields = { lane: readLane(r), size: r.u64(), root: r.hash() };
    r.take((readTotals(r).hasCredit ? 25 : 24) * 8); // the other Counters
    const follow = r.u8();
    for (let extra = follow & 16 ? r.u8() : 0; extra; extra >>= 1) r.take((extra & 1) * 8); // Extra
    r.take((follow & 4 ? 8 : 0) + (follow & 2 ? 8 : 0) + (follow & 1 ? 7 * 8 : 0)); // Rare
    return fields;
  });
  const fromSize = r.u64();
  readTotals(r);
  r.bool(); // closed
  return { head, fromSize };
}

function readInclusionPath(r) {
  return {
    index: r.u64(), record: r.span(readRecord), toLaneRoot: r.path(),
    entry: r.span(readEntry), leaf: r.u32(), leaves: r.u32(), toEpochRoot: r.path(),
    epochRoot: r.hash(), earlier: r.path(),
    cosignatures: r.list(() => r.statement(() => ({ epoch: r.u64(), logRoot: r.hash() }))),
  };
}

function readInclusion(r) {
  expect(r.name() === "inclusion", "not a proof of inclusion");
  return r.statement(() => ({ release: readRelease(r), epoch: r.u64(), path: r.bool() ? readInclusionPath(r) : null }));
}

/**
 * Verifies that a release, which must have been verified itself, is in a published epoch. It returns that epoch, and
 * whose signatures say so: "replicas", or under a release schedule only the "office".
 */
export async function verifyProof(accord, release, encoded) {
  const proof = Reader.decode(encoded, readInclusion);
  expect(equal(proof.release.encoded, release.encoded), "the proof of inclusion is for another receipt");
  await accord.verify("inclusion", proof, "office", proof.epoch);
  const masked = release.index >= 1n << 63n;
  expect(!masked || accord.scheduled, "the release is masked, but the accord has no release schedule");
  expect(masked === (proof.path === null), "a proof of inclusion must have a path, unless its release is masked");
  if (!masked) {
    await checkUnderEpochRoot(release, proof.path);
    await checkCosigned(accord, proof.epoch, proof.path);
  }
  return { epoch: Number(proof.epoch), provedBy: masked ? "office" : "replicas" };
}

async function checkUnderEpochRoot(release, path) {
  const { record, entry, index } = path;
  const isFrameOrTick = record.kind === 1 || record.kind === 4;
  const hasPieces = [release.pieces, Math.max(release.pieces, fewPieces)].includes(Number(record.number));
  const isLegacy = hasPieces && equal(record.digest, release.root);
  const nonce = await sha256(purposeTag("nonce"), release.encodedLane, u32(release.pieces), release.root);
  const promised = isFrameOrTick && (equal(record.nonce, nonce.subarray(0, 16)) || isLegacy);
  expect(promised && entry.head.lane === release.lane && index === release.index, "the proof is for another record than the release's");
  expect(index >= entry.fromSize, "the record is from an earlier epoch");
  const inLane = await includes(entry.head.root, entry.head.size, index, await leafHash(record.encoded), path.toLaneRoot);
  expect(inLane, `the record is not in lane ${release.lane}`);
  const inEpoch = await includes(path.epochRoot, path.leaves, path.leaf, await leafHash(entry.encoded), path.toEpochRoot);
  expect(inEpoch, "the lane is not under the epoch's root");
}

async function checkCosigned(accord, epoch, path) {
  const leaf = await leafHash(path.epochRoot);
  for (const cosignature of path.cosignatures) {
    const isOfThisLog = cosignature.epoch === epoch && epoch > 0n && (await includes(cosignature.logRoot, epoch, epoch - 1n, leaf, path.earlier));
    expect(isOfThisLog, `${cosignature.signer} cosigned another root than that of epoch ${epoch}`);
    const checkpoint = utf8(`tapseal/${accord.id}\n${epoch}\n${base64(cosignature.logRoot)}\n`);
    await accord.verify("cosignature", cosignature, "replica", epoch, checkpoint);
  }
  const signers = new Set(path.cosignatures.map((cosignature) => cosignature.signer)).size;
  expect(signers >= accord.majority, `epoch ${epoch} is cosigned by ${signers} replicas, and needs ${accord.majority}`);
}
