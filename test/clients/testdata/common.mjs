// What the quick-starts of all the libraries ask, and how their results are checked.
import assert from "node:assert/strict";
import { z } from "zod";

export const model = process.env.MODEL;

export const question = "Tell me about river.";
export const followUp = "Tell me about mountain.";
export const weatherQuestion = "What is the weather in Oslo?";
export const eventText = "Alice and Bob are going to a science fair on Friday.";
export const image =
  "data:image/png;base64,iVBORw0KGgoAAAANSUhEUgAAAAEAAAABCAYAAAAfFcSJAAAADUlEQVR42mP8z8BQDwAEhQGAhKmMIQAAAABJRU5ErkJggg==";

export const CalendarEvent = z.object({ name: z.string(), date: z.string(), participants: z.array(z.string()) });

export const weather = {
  name: "get_weather",
  description: "Get the weather in a city.",
  parameters: z.object({ city: z.string() }),
};

export const getWeather = ({ city }) => `It is sunny in ${city}.`;

export function wantText(text) {
  assert.equal(typeof text, "string");
  assert.notEqual(text, "");
}

// join returns all the text in a stream. pick finds the text in each of its elements.
export async function join(stream, pick = (text) => text) {
  let text = "";
  for await (const element of stream) text += pick(element) ?? "";
  return text;
}
