// Checks the receipts of a Tapseal link. index.d.ts documents the interface, and docs/spec/formats.md specifies every byte.
//
// Read this file first. fetch.js wraps fetch, and exchange.js checks one request and its answer.

import { Accord } from "./accord.js";
import { base64, equal, expect, fromBase64, fromUTF8 } from "./bytes.js";
import { ReceiptError, missingReceipt, orInvalid } from "./errors.js";
import { checkCovers, checkPath, readSaved } from "./exchange.js";
import { wrapFetch } from "./fetch.js";
import { encodeRelease, parseReceipt, verifyProof, verifyRelease, verifySigners } from "./receipt.js";
import { parseRoster } from "./roster.js";

export { ReceiptError };

const statuses = ["committed", "sealed", "expired", "missing", "awaited"];
const members = ["request", "response", "receipt", "proof", "accord"];
const maxRetries = 30;
const maxEarlier = 65; // bounds the work that a console can add to a check that fails
const dateTime = /^\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d(\.\d+)?(Z|[+-]\d\d:\d\d)$/; // RFC 3339

export class Verifier {
  #console; // a URL, or undefined offline
  #id;
  #accord;
  #earlier = []; // the accords before this one, by the console's word; they only ever change why a check fails
  #retired = []; // taps, by the console's word; it only ever has their new answers looked up
  #rechecked = -Infinity; // when #recheck last began to ask
  #rechecking; // its promise
  #roster; // undefined unless #id is that of a roster
  #sites; // then a verifier for each of its sites
  #site; // and in each of those, its entry
  #register; // and the verifier of the roster
  #fetch;
  #coversLegacy; // like checkCovers, for a legacy receipt; only the console's page has the parsers for that

  static async create({ console: address, accordId, fetch = globalThis.fetch, coversLegacy = checkCovers }) {
    expect(globalThis.crypto?.subtle, "checking receipts needs WebCrypto, which a browser gives only to pages served over https");
    expect(accordId, "pin the accord's identity, in accordId: get it from somebody whom you trust");
    expect(/^[0-9a-f]{64}$/i.test(accordId), "an accord's identity is 64 hexadecimal digits");
    const v = new Verifier();
    [v.#id, v.#fetch, v.#coversLegacy] = [accordId.toLowerCase(), fetch, coversLegacy];
    if (!address) return v;
    expect(/^https?:\/\//.test(address), "the console's address must start with https:// or http://");
    v.#console = address.replace(/\/$/, "");
    await v.refresh();
    return v;
  }

  get accord() {
    return this.#accord;
  }

  async refresh() {
    await this.#refresh();
  }

  /** Resolves to true if the office cannot tell whether it has every amendment. */
  async #refresh(signal) {
    if (!this.#console) return false;
    const served = await this.#call("accord", undefined, signal);
    if (served.roster) return this.#learnRoster(served.roster, served.accords).then(() => false);
    const { accord, predecessor, earlier, stale, retired } = served;
    this.#retired = Array.isArray(retired) ? retired : [];
    this.#earlier = [predecessor, earlier].flat().filter(Boolean).slice(0, maxEarlier);
    await this.#learn(accord);
    return stale === true;
  }

  /** Reports whether a receipt is signed with a key that only a new amendment could make valid. */
  async #signerIsUnknown(receipt) {
    try {
      return await verifySigners(this.#accord, parseReceipt(receipt)).then(() => false, () => true);
    } catch {
      return false;
    }
  }

  /** Adopts an accord in base64, from a source that need not be trusted. It never goes back to fewer amendments. */
  async #learn(encoded) {
    const accord = await Accord.parse(fromBase64(encoded));
    expect(accord.id === this.#id, `expected the accord ${this.#id}, but got another one, ${accord.id}`);
    if (!this.#accord || accord.amendments > this.#accord.amendments) this.#accord = accord;
  }

  /**
   * Is like #learn, for a roster.
   * @param {string} encoded
   * @param {(string | null)[]} [accords] of its sites
   */
  async #learnRoster(encoded, accords) {
    const roster = await parseRoster(fromBase64(encoded));
    expect(roster.id === this.#id, `expected ${this.#id}, but got the roster ${roster.id}`);
    if (roster.editions > (this.#roster?.editions ?? 0)) {
      this.#roster = roster;
      this.#sites = roster.sites.map((site, i) => {
        const v = this.#sites?.[i] ?? new Verifier();
        [v.#id, v.#site, v.#console] = [site.id, site, this.#console && site.console];
        [v.#fetch, v.#coversLegacy, v.#register] = [this.#fetch, this.#coversLegacy, this];
        return v;
      });
    }
    // If an accord is missing or wrong, the site's own console is asked when it is needed.
    await Promise.allSettled(this.#sites.map((v, i) => v.#learn(accords?.[i])));
  }

  /**
   * Resolves to the verifier of the site under whose accord a check passes, or to this one if it has no roster.
   * @param {(site: import("./roster.js").Site) => Promise<unknown>} covers
   */
  async #knownSite(covers) {
    for (const v of this.#sites ?? []) if (await covers(v.#site).then(() => true, () => false)) return v;
    expect(!this.#sites, "it is not for this request and response, at any site that the roster is known to have");
    return this;
  }

  /**
   * Is like #knownSite, but fetches new editions and the site's accord if need be.
   * @param {(site: import("./roster.js").Site) => Promise<unknown>} covers
   */
  async #findSite(covers) {
    const known = () => orInvalid(() => this.#knownSite(covers));
    const site = await known().catch(() => this.refresh().then(known));
    if (!site.#accord) await site.refresh();
    return site;
  }

  /**
   * Returns the check for the site of a saved exchange. It first adopts any roster that was saved with that.
   * @param {import("./index.js").Exchange} exchange
   */
  async #coveredBy(exchange) {
    // It may fail, since the verifier may be for the site's own accord.
    if (exchange.signed_roster) await this.#learnRoster(exchange.signed_roster).catch(() => {});
    const lacking = exchange.accord ? (this.#sites ?? []).filter((v) => !v.#accord) : [];
    await Promise.allSettled(lacking.map((v) => v.#learn(exchange.accord))); // It fails for any other site's.
    // Only a legacy receipt needs more of an accord than its identity.
    const accordOf = (site) => this.#sites.find((v) => v.#site === site)?.#accord ?? site;
    return async (site) => this.#covers(accordOf(site), exchange, parseReceipt(exchange.receipt));
  }

  wrapFetch(options) {
    expect(this.#accord || (this.#roster && this.#console), "wrapping fetch needs the accord, and so a console");
    const mayBeStolen = (site, known, release) => site.#mayBeStolen(known, release);
    return wrapFetch(this, { mayBeStolen, findSite: (covers) => this.#findSite(covers), recheck: (site, ...when) => site.#recheck(...when) }, options);
  }

  /** A client that knows a key to be replaced need not wait for its leases to end. But the true tap may have answered as it was being cut off. */
  async #mayBeStolen(known, release) {
    // The retirement of a tap that is no longer listed may have begun by now.
    if (!this.#accord.listsTap(release.signer) && !this.#retired.includes(release.signer)) await this.#recheck(60_000);
    const retired = this.#site?.left || this.#retired.includes(release.signer);
    if (!retired && !(await known.keyWasReplaced(release))) return false;
    const answer = await this.#call("receipts", { releases: [encodeRelease(release)] }).catch(() => null);
    if (!["committed", "sealed"].includes(answer?.receipts?.[0]?.status)) return true;
    if (retired) await this.#recheck(5000); // It still records, so it may have been listed again.
    return false;
  }

  /** Fetches the accord or the roster, unless it has done so within some milliseconds. If that fails, the console's last word stands. */
  #recheck(every, within = 5000) {
    // performance.now() stops in a suspended machine.
    if (Math.abs(Date.now() - this.#rechecked) >= every) {
      this.#rechecked = Date.now();
      this.#rechecking = this.#refresh(AbortSignal.timeout(within)).catch(() => {});
    }
    return this.#rechecking;
  }

  async check(exchange) {
    if (!exchange.receipt) throw missingReceipt();
    const site = await orInvalid(async () => this.#knownSite(await this.#coveredBy(exchange)));
    const checked = await site.#checkUnderAnyKey(exchange);
    if (!checked.provedBy) await site.#checkKey(parseReceipt(exchange.receipt).release);
    return checked;
  }

  /**
   * Rejects if a release that has no proof is signed with a key that has been replaced, or whose tap has retired.
   * @param {ReturnType<typeof parseReceipt>["release"]} release
   */
  async #checkKey(release) {
    const listed = !this.#site?.left && this.#accord.listsTap(release.signer);
    if (listed && !(await this.#accord.keyWasReplaced(release))) return;
    const why = "its key has been replaced, and may have been stolen, and nothing shows that it is on record";
    throw new ReceiptError("unproven", why);
  }

  /** @param {import("./index.js").Exchange} exchange */
  async #checkUnderAnyKey(exchange) {
    if (!exchange.receipt) throw missingReceipt();
    return this.#check(exchange).catch(async (error) => {
      for (const id of this.#earlier) {
        if (!(await this.#isOfEarlierAccord(exchange, id).catch(() => false))) continue;
        const advice = `check its saved proof with no console, under the accord ${id}`;
        throw new ReceiptError("earlier-accord", `not checked, since it is from an accord that has ended: ${advice}`);
      }
      throw error;
    });
  }

  /** Reports whether the exchange's receipt was made under the earlier accord with this id. It may also reject. */
  async #isOfEarlierAccord(exchange, id) {
    const saved = exchange.accord && (await Accord.parse(fromBase64(exchange.accord)));
    const [before, receipt] = [saved?.id === id ? saved : this.#accord.before(id), parseReceipt(exchange.receipt)];
    await verifyRelease(before, receipt.release).catch((error) => {
      if (before === saved) throw error;
      // A successor lacks the keys that had been replaced before the loss. But the leaf has the accord's identity too.
      return this.#covers(before, exchange, receipt);
    });
    return true;
  }

  /**
   * @param {Accord} accord
   * @param {import("./index.js").Exchange} exchange
   * @param {import("./receipt.js").Receipt} receipt
   */
  async #covers(accord, exchange, receipt) {
    const { body, comments } = readSaved(fromUTF8(fromBase64(exchange.response)));
    const covers = receipt.legacy ? this.#coversLegacy : checkCovers;
    return { body, comments, ended: await covers(accord, fromBase64(exchange.request), body, receipt) };
  }

  /**
   * Rejects unless each receipt in a saved stream is the tap's for the text before it.
   * @param {import("./index.js").Exchange} exchange
   * @param {ReturnType<typeof readSaved>} saved
   */
  async #checkComments(exchange, { body, comments }) {
    const [last, request] = [parseReceipt(exchange.receipt), fromBase64(exchange.request)];
    const wrong = "the stream has a comment that is not the tap's receipt for the text before it";
    for (const [i, { text, interim, at, length }] of comments.entries()) {
      const receipt = parseReceipt(text);
      expect(last.legacy ? !interim : receipt.length === length && length <= last.length, wrong);
      if (text === exchange.receipt && !interim && i === comments.length - 1 && !last.legacy) return;
      expect(equal(receipt.salt, last.salt), wrong);
      expect(last.legacy ? text !== comments[i - 1]?.text : at > (comments[i - 1]?.at ?? 0), wrong);
      if (last.legacy && text === exchange.receipt) continue;
      await verifySigners(this.#accord, receipt);
      await (last.legacy ? this.#coversLegacy : checkCovers)(this.#accord, request, body.slice(0, at), receipt);
    }
  }

  #check(exchange) {
    return orInvalid(async () => {
      // Some readers of JSON ignore case, and would find another answer in the line than the one that was checked.
      const isAlias = (name) => !members.includes(name) && members.includes(name.toUpperCase().toLowerCase());
      expect(!Object.keys(exchange).some(isAlias), "an exchange's members must be in lower case");
      if (exchange.accord) await this.#learn(exchange.accord);
      const accord = this.#accord;
      expect(accord, "the exchange was saved without the accord, so checking it needs a console");
      const receipt = parseReceipt(exchange.receipt);
      await verifySigners(accord, receipt);
      const [{ release }, { comments, ...covered }] = [receipt, await this.#covers(accord, exchange, receipt)];
      await this.#checkComments(exchange, { body: covered.body, comments });
      if (typeof exchange.path === "string" && exchange.path.includes("/v1/")) checkPath(exchange.path, receipt);
      const proved = exchange.proof ? await verifyProof(accord, release, fromBase64(exchange.proof)) : {};
      const { model } = JSON.parse(new TextDecoder().decode(fromBase64(exchange.request))); // as every API names it
      return { model, tap: release.signer, ...(this.#site && { site: this.#site.name }), ...covered, ...proved };
    });
  }

  async prove(exchange) {
    if (!exchange.receipt) throw missingReceipt();
    const site = await this.#findSite(await this.#coveredBy(exchange));
    const proved = await site.#prove(exchange);
    if (site === this || proved.status !== "sealed") return proved;
    return { ...proved, exchange: { ...proved.exchange, signed_roster: base64(this.#roster.encoded) } };
  }

  /** @param {import("./index.js").Exchange} exchange */
  async #prove(exchange) {
    // Behind a load balancer, any tap may have answered, even one added since the last refresh.
    const checked = await this.#checkUnderAnyKey(exchange).catch(async (error) => {
      if (!this.#console || !(exchange.proof || (await this.#signerIsUnknown(exchange.receipt)))) throw error;
      const stale = await this.#refresh().catch(() => true);
      return this.#checkUnderAnyKey(exchange).catch(async (again) => {
        const mayBeTrue = stale && again.code === "invalid" && (await this.#signerIsUnknown(exchange.receipt));
        throw mayBeTrue ? new Error("the office cannot say whether a tap has a newer key: try again later") : again;
      });
    });
    if (checked.provedBy) return { ...checked, status: "sealed", exchange };
    const { release } = parseReceipt(exchange.receipt);
    const asked = this.#call("receipts?partial", { releases: [encodeRelease(release)], prove: true });
    // The console of a site that has left may be gone, or be its successor's.
    if (this.#site?.left) await asked.catch(() => this.#checkKey(release));
    const { status, proof } = (await asked).receipts?.[0] ?? {};
    expect(statuses.includes(status), "the office did not answer with a status");
    if (status === "expired") await this.#checkExpired(exchange).then(() => this.#checkKey(release));
    if (status !== "sealed") return { ...checked, status, exchange };
    await this.refresh(); // a proof may be signed with keys that are newer than the receipt
    const proved = await verifyProof(this.#accord, release, fromBase64(proof ?? "")).catch((cause) => {
      throw new Error(`the office says that the receipt is sealed, but does not prove it: ${cause.message}`, { cause });
    });
    return { ...checked, status, ...proved, exchange: { ...exchange, proof, accord: base64(this.#accord.encoded) } };
  }

  /** Rejects if the exchange's record cannot have expired yet. A tenth of the receipt window is allowed for the clocks' errors. */
  async #checkExpired({ sent }) {
    await this.refresh(); // an amendment may have shortened the window
    if (typeof sent === "string" && dateTime.test(sent) && Date.now() - Date.parse(sent) < 0.9 * this.#accord.shortestWindow) {
      throw new ReceiptError("expired-early", "the office calls the receipt expired, but its answer is too new for that: unless your clock is wrong, it is forged, so tell the office");
    }
  }

  async complain(receipt) {
    const { status, epoch } = await this.#call("complaints", { release: encodeRelease(parseReceipt(receipt).release) });
    expect(statuses.includes(status), "the office did not answer with a status");
    return { status, epoch };
  }

  /** Calls the console's public API. If a site's fails, it asks the register whether that has moved. */
  async #call(name, request, signal) {
    const tried = this.#console;
    try {
      return await this.#callOnce(name, request, signal);
    } catch (error) {
      if (this.#register) await this.#register.#recheck(1000);
      if (this.#console === tried) throw error;
      return this.#callOnce(name, request, signal);
    }
  }

  /** Is like #call at one address. It retries while the office limits the rate. */
  async #callOnce(name, request, signal) {
    expect(this.#console, "only the office's console can look a receipt up, and none was given");
    const [fetch, url] = [this.#fetch, `${this.#console}/api/v1/${name}`];
    const post = request && { method: "POST", headers: { "Content-Type": "application/json" }, body: JSON.stringify(request) };
    for (let retries = 0; ; retries++) {
      const response = await fetch(url, { ...post, credentials: "omit", redirect: "error", signal: signal ?? AbortSignal.timeout(60_000) });
      const answer = await response.json().catch(() => null);
      if (response.status === 200 && answer) return answer;
      const reason = answer?.error ?? "Is that the address of the office's console?";
      expect(response.status === 429 && retries < maxRetries, `${url} answered ${response.status}: ${reason}`);
      await new Promise((resolve) => setTimeout(resolve, 1000));
    }
  }
}
