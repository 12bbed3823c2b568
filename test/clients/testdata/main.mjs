// Usage: node main.mjs LIBRARY API, with OPENAI_BASE_URL, OPENAI_API_KEY and MODEL in the environment.
//
// Each library's file exports its quick-starts by name, for the API "chat" or "responses". This program
// reads those names from its input, one a line. It runs each, and answers on file descriptor 3 with a line
// of JSON: "" if the quick-start worked, and otherwise the error.
import { writeSync } from "node:fs";
import { createInterface } from "node:readline";
import { inspect } from "node:util";

const [library, api] = process.argv.slice(2);
const quickStarts = (await import(`./${library}.mjs`)).default(api);

for await (const name of createInterface({ input: process.stdin })) {
  let failure = "";
  try {
    await quickStarts[name]();
  } catch (error) {
    failure = inspect(error);
  }
  writeSync(3, JSON.stringify(failure) + "\n");
}
