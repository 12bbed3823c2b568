// The building blocks of docs/spec/formats.md: the binary encoding, hashes, Merkle paths and signatures.

/** Throws an Error with the message unless ok is true. */
export function expect(ok, message) {
  if (!ok) throw new Error(message);
}

const encoder = new TextEncoder();
const decoder = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });

/** Encodes text. It refuses a lone surrogate, which would otherwise get the same bytes as U+FFFD. */
export function utf8(text) {
  expect(typeof text === "string" && text.isWellFormed(), "some text is not valid Unicode");
  return encoder.encode(text);
}

/** Decodes text. Its error has words of its own, since each runtime's differ, and people read them. */
export function fromUTF8(bytes) {
  try {
    return decoder.decode(bytes);
  } catch (cause) {
    throw new Error("some text is not valid UTF-8", { cause });
  }
}

export const hex = (bytes) => Array.from(bytes, (b) => b.toString(16).padStart(2, "0")).join("");

export function base64(bytes) {
  let binary = "";
  for (let i = 0; i < bytes.length; i += 0x2000) binary += String.fromCharCode(...bytes.subarray(i, i + 0x2000));
  return btoa(binary);
}

export function fromBase64(text) {
  const binary = atob(text);
  const bytes = new Uint8Array(binary.length);
  for (let i = 0; i < bytes.length; i++) bytes[i] = binary.charCodeAt(i);
  return bytes;
}

export const base64url = (bytes) => base64(bytes).replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");

/** Decodes unpadded base64url, and accepts only the one spelling that base64url gives. */
export function fromBase64url(text) {
  expect(/^[\w-]*$/.test(text) && text.length % 4 !== 1, "not base64url");
  const bytes = fromBase64(text.replaceAll("-", "+").replaceAll("_", "/"));
  expect(base64url(bytes) === text, "not base64url");
  return bytes;
}

/** Joins a list whose parts are strings, bytes, or arrays of numbers that stand for bytes. */
export function join(parts) {
  const lists = parts.map((part) => (typeof part === "string" ? utf8(part) : part));
  const joined = new Uint8Array(lists.reduce((size, list) => size + list.length, 0));
  let at = 0;
  for (const list of lists) {
    joined.set(list, at);
    at += list.length;
  }
  return joined;
}

export const equal = (a, b) => a.length === b.length && a.every((byte, i) => byte === b[i]);

function fixed(size, setter, value) {
  const bytes = new Uint8Array(size);
  new DataView(bytes.buffer)[setter](0, value);
  return bytes;
}

export const u32 = (n) => fixed(4, "setUint32", n);
export const u64 = (n) => fixed(8, "setBigUint64", n);

/** A Reader decodes one structure. It throws at the first malformed field. */
export class Reader {
  #bytes;
  #at = 0;

  constructor(bytes) {
    this.#bytes = bytes;
  }

  /** Decodes all of the bytes with read, and returns its result. */
  static decode(bytes, read) {
    const r = new Reader(bytes);
    const value = read(r);
    expect(r.#at === bytes.length, "trailing bytes");
    return value;
  }

  take(size) {
    expect(size <= this.#bytes.length - this.#at, "truncated data");
    this.#at += size;
    return this.#bytes.subarray(this.#at - size, this.#at);
  }

  u8() {
    return this.take(1)[0];
  }

  u32() {
    return this.take(4).reduce((n, byte) => n * 256 + byte, 0);
  }

  /** Returns a BigInt. */
  u64() {
    return (BigInt(this.u32()) << 32n) | BigInt(this.u32());
  }

  bool() {
    const value = this.u8();
    expect(value <= 1, "a malformed boolean");
    return value === 1;
  }

  hash() {
    return this.take(32);
  }

  name() {
    return fromUTF8(this.take(this.u8()));
  }

  bytes() {
    return this.take(this.u32());
  }

  list(read) {
    const items = [];
    for (let n = this.u32(); n > 0; n--) items.push(read(this));
    return items;
  }

  path() {
    return this.list(() => this.hash());
  }

  /** Returns the object that read returns, with the bytes that it read as the member encoded. */
  span(read) {
    const start = this.#at;
    return { ...read(this), encoded: this.#bytes.subarray(start, this.#at) };
  }

  /** Reads a statement: a body, its signer and a signature. The member signed has the bytes before the signature. */
  statement(readBody) {
    const { encoded, ...fields } = this.span(() => ({ ...readBody(this), signer: this.name() }));
    return { ...fields, signed: encoded, signature: this.take(64) };
  }
}

export const tag = (purpose) => `tapseal/v2/${purpose}\n`;

export const sha256 = async (...parts) => new Uint8Array(await crypto.subtle.digest("SHA-256", join(parts)));
export const leafHash = (...parts) => sha256([0], ...parts);

/** Reports whether path leads from a leaf's hash to the root of a tree of the given size (RFC 9162, section 2.1.3.2). */
export async function includes(root, size, index, hash, path) {
  let [position, last] = [BigInt(index), BigInt(size) - 1n];
  if (position > last) return false;
  for (const sibling of path) {
    if (last === 0n) return false;
    if (position % 2n === 1n || position === last) {
      hash = await sha256([1], sibling, hash);
      while (position % 2n === 0n) [position, last] = [position / 2n, last / 2n];
    } else {
      hash = await sha256([1], hash, sibling);
    }
    [position, last] = [position / 2n, last / 2n];
  }
  return last === 0n && equal(hash, root);
}

/** Reports whether an Ed25519 key signed the message. */
export async function signedBy(publicKey, signature, message) {
  const key = await crypto.subtle.importKey("raw", publicKey, "Ed25519", false, ["verify"]);
  return crypto.subtle.verify("Ed25519", key, signature, message);
}
