// The public page that checks a receipt. All the checking is done by the package in js/, which sends the office only
// the release of a receipt. Whatever comes from a user or a file is put in the page as text, never as markup.

import { base64, utf8 } from "/js/bytes.js";
import { ReceiptError, Verifier } from "/js/index.js";
import { coversLegacy } from "/js/legacy/index.js";
import { parse } from "/js/legacy/json.js";

const maxLines = 200;
const receiptComments = /(?<![^\n]): tapseal-receipt ([^\n]*)/g; // not ^ and $, which also match at a U+2028 in the text

const byID = (id) => document.getElementById(id);

/** The colour, heading and explanation of each outcome. */
const outcomes = {
  sealed: ["info", "On record", ({ epoch, provedBy }) => provedBy === "replicas"
    ? `The receipt covers your request and answer. This browser has verified that they are part of epoch ${epoch}, which a majority of the neutral replicas signed.`
    : `The receipt covers your request and answer. The office has signed that they are part of epoch ${epoch}. This accord's release schedule allows no fuller proof.`],
  committed: ["warn", "Valid, with no proof yet", () =>
    "The receipt covers your request and answer, and the office says that they are recorded. Check again once their epoch is published, to get a proof."],
  awaited: ["warn", "Valid, with no proof yet", () =>
    "The receipt covers your request and answer. The replicas have restarted without its record, and wait for its tap to send that again. Check again later."],
  expired: ["unknown", "Valid, but too old to look up", () =>
    "The receipt covers your request and answer. The replicas have since deleted the records of that time, so nobody can say whether it was among them. If you got the answer only just now, the receipt is forged: tell the office."],
  "expired-early": ["bad", "Too new to have expired", () =>
    "This receipt names a record that is long gone, and yet its answer is new. Unless your clock is wrong, the receipt is forged. Please tell the office."],
  unproven: ["warn", "Not proved", () =>
    "This receipt is too old to look up, and its key has been replaced. Whoever stole that key could have made it."],
  missing: ["bad", "Not on record", () =>
    "The operator's tap signed this receipt, but its answer is not on record. That is concealment. Please report it: the office will not see your text."],
  invalid: ["bad", "Not valid", ({ message }) => `${message[0].toUpperCase()}${message.slice(1)}.`],
  unreadable: ["unknown", "Not checked", ({ message }) => message],
  unknown: ["unknown", "Not checked", ({ message }) => `The check could not be finished: ${message}`],
};

function element(name, properties, ...children) {
  const e = Object.assign(document.createElement(name), properties);
  e.append(...children);
  return e;
}

/** Checks one exchange, and never throws. The result has its status, and the exchange with any new proof. */
async function judge(verifier, line) {
  let exchange;
  try {
    parse(line); // which refuses a name that is there twice, since readers differ in which they take
    exchange = { ...JSON.parse(line) };
  } catch {
    return { status: "invalid", message: "this line is not a saved exchange" };
  }
  if (!("request" in exchange && "response" in exchange)) {
    return { status: "unreadable", message: "This is not a saved exchange. To check a bare request and response, paste them into the boxes." };
  }
  if (!exchange.receipt) {
    return { status: "unreadable", message: "This exchange has no receipt. Look for one in the answer's header Tapseal-Receipt, or at the end of a stream. If the answer really came without one, tell the office." };
  }
  try {
    return await verifier.prove(exchange);
  } catch (error) {
    if (["expired-early", "unproven"].includes(error.code)) return { status: error.code };
    return { status: error instanceof ReceiptError && error.code !== "earlier-accord" ? "invalid" : "unknown", message: error.message };
  }
}

function show(verifier, result, label) {
  const [tone, heading, explain] = outcomes[result.status];
  const item = element("li", { className: tone }, element("h3", {}, label + heading), element("p", {}, explain(result)));
  if (result.tap) {
    item.append(element("p", {}, element("strong", {}, "A receipt does not show which model made the answer."),
      " The inspectors test that on a random sample, and this page does not have their results."));
    const summary = `The response that came through ${result.tap}, to a request for ${result.model}` +
      (result.ended ? "" : ", as far as it was saved");
    item.append(element("details", { translate: false }, element("summary", {}, summary), element("pre", {},
      result.body)));
  }
  if (result.status === "missing") item.append(reportButton(verifier, result.exchange.receipt));
  byID("results").append(item);
}

function reportButton(verifier, receipt) {
  const reply = element("span", { role: "status" });
  const onclick = () => verifier.complain(receipt).then(
    ({ status }) => (reply.textContent = status === "missing" ? " Reported. The office will record a finding." : ` The office now finds it ${status}.`),
    (error) => (reply.textContent = ` Not reported: ${error.message}`),
  );
  return element("p", {}, element("button", { onclick }, "Report it to the office"), reply);
}

/** Checks the lines of a file, shows the results, and offers the file again with the new proofs. */
async function checkAll(lines, otherwise) {
  const [summary, save] = [byID("summary"), byID("save")];
  if (lines.length === 0 || lines.length > maxLines) throw new Error(`this page takes from 1 to ${maxLines} exchanges. For more, use the command below.`);
  const verifier = await Verifier.create({ console: location.origin, accordId: byID("accord").textContent,
    coversLegacy });
  let sealed = 0;
  const saved = [];
  for (const [i, line] of lines.entries()) {
    let result = await judge(verifier, line);
    if (result.status === "invalid" && otherwise) {
      const other = await judge(verifier, otherwise());
      if (other.status !== "invalid") result = other;
    }
    show(verifier, result, lines.length > 1 ? `${i + 1}. ` : "");
    saved.push(`${result.status === "sealed" ? JSON.stringify(result.exchange) : line}\n`);
    if (result.status === "sealed") sealed++;
  }
  summary.textContent = `${sealed} of ${lines.length} proved to be on record.`;
  URL.revokeObjectURL(save.href);
  Object.assign(save, { href: URL.createObjectURL(new Blob(saved, { type: "application/jsonl" })), hidden: sealed === 0 });
}

function setEnabled(enabled) {
  for (const control of document.querySelectorAll("#file, #check button")) control.disabled = !enabled;
  for (const box of document.querySelectorAll("#check textarea")) box.readOnly = !enabled;
}

/**
 * Runs one check at a time. readLines returns the exchanges, each as a line of JSON. otherwise, if it is given, returns
 * another form that the only exchange may have had.
 */
async function run(readLines, otherwise) {
  setEnabled(false);
  byID("results").replaceChildren();
  [byID("outcome").hidden, byID("save").hidden, byID("summary").textContent] = [false, true, "Checking…"];
  byID("outcome").focus();
  try {
    await checkAll(await readLines(), otherwise);
  } catch (error) {
    byID("summary").textContent = `Nothing was checked: ${error.message}`;
  }
  setEnabled(true);
}

/**
 * Returns a file's exchanges, whether it has one on each line, an array of them, or one that is indented.
 * @param {string} text
 * @returns {string[]}
 */
function linesOf(text) {
  if (/^\s*(\[|\{[ \t]*[\r\n])/.test(text)) {
    const exchanges = [JSON.parse(text)].flat();
    parse(text); // as in judge
    return exchanges.map((exchange) => JSON.stringify(exchange));
  }
  return text.split(/[\r\n]/).map((line) => line.trim().replace(/\},$/, "}")).filter(Boolean);
}

/**
 * Returns the pasted exchange as a line. A box turns every line end into a line feed, whatever the request was sent with.
 * @param {string} lineEnd
 * @returns {string}
 */
function pasted(lineEnd) {
  const [request, response] = [byID("request").value, byID("response").value];
  if (!request.trim() || !response.trim()) throw new Error("paste both the request and the response, since a receipt is a proof about them.");
  const typed = byID("receipt").value.replace(/^[\s<:]*tapseal-receipt:?/i, "").replace(/\s/g, "");
  const receipt = typed || [...response.matchAll(receiptComments)].at(-1)?.[1];
  const [sent, answered] = [request.replaceAll("\n", lineEnd), response.replace(receiptComments, "")];
  return JSON.stringify({ request: base64(utf8(sent)), response: base64(utf8(answered)), receipt });
}

byID("check").addEventListener("submit", (event) => {
  event.preventDefault();
  run(() => [pasted("\n")], () => pasted("\r\n"));
});
byID("check").addEventListener("input", () => (byID("outcome").hidden = true)); // It was about another text.
byID("file").addEventListener("change", async ({ target }) => {
  const [file] = target.files;
  if (file) await run(async () => linesOf(await file.text()));
  target.value = ""; // so that choosing the same file checks it again
});
setEnabled(true);
