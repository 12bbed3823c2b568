// Runs the tool runner of Anthropic's library with its defaults, as helpers.py does in Python.
import assert from "node:assert/strict";
import Anthropic from "@anthropic-ai/sdk";
import { betaZodTool } from "@anthropic-ai/sdk/helpers/beta/zod";
import { z } from "zod";

const [baseURL, model, content] = process.argv.slice(2);
const cities = [];
const run = ({ city }) => (cities.push(city), "Sun.");
const tools = [betaZodTool({ name: "get_weather", description: "", inputSchema: z.object({ city: z.string() }), run })];
for (const stream of [false, true]) {
  const body = { model, max_tokens: 99, tools, messages: [{ role: "user", content }], stream };
  const last = await new Anthropic({ baseURL, apiKey: "any" }).beta.messages.toolRunner(body).runUntilDone();
  assert.equal(last.content[0].text, "Done.");
}
assert.deepEqual(cities, ["Oslo", "Oslo"]);
