// Runs jobs for the Go tests in test/clients, which hold this package and the Go one to the same cases. It reads
// {"console", "accordId", "jobs"} as JSON, and writes a list with each job's outcome. checking_test.go describes both.

import { json } from "node:stream/consumers";

import { coversLegacy } from "../../internal/oldreceipt/page/index.js";
import { ReceiptError, Verifier } from "../index.js";

const { jobs, legacy, ...config } = await json(process.stdin);
const verifier = await Verifier.create(legacy ? { ...config, coversLegacy } : config);

async function send({ url, body, agent, firstOnly, until }, outcome) {
  const fetch = verifier.wrapFetch({ onVerified: (exchange) => (outcome.exchange = exchange) });
  const response = await fetch(url, { method: body ? "POST" : "GET", body, headers: { "User-Agent": agent ?? "test" } }).catch((cause) => {
    throw new Error(`the call itself failed, so a library would send the prompt again: ${cause.message}`);
  });
  for await (const text of response.body.pipeThrough(new TextDecoderStream())) {
    outcome.read += text;
    if (firstOnly || (until && outcome.read.includes(until))) break;
  }
}

async function run(job, outcome) {
  if (job.url) return send(job, outcome);
  const { status, epoch, exchange } = job.prove ? await verifier.prove(job.exchange) : await verifier.check(job.exchange);
  Object.assign(outcome, { status, epoch, exchange });
}

const outcomes = [];
const now = Date.now;
for (const job of jobs) {
  Date.now = () => now() + 1000 * (job.clockAhead ?? 0);
  const [outcome, began] = [{ read: "" }, performance.now()];
  await run(job, outcome).catch((error) => {
    Object.assign(outcome, { failure: error instanceof ReceiptError ? error.code : "other", detail: error.stack });
  });
  outcomes.push({ ...outcome, milliseconds: performance.now() - began });
}
console.log(JSON.stringify(outcomes));
