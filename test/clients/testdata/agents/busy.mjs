// Asks a link with Node's own fetch, from several loops, until its input closes. It prints what became of the requests.
const outcomes = {};
let stopped = false;
process.stdin.on("end", () => (stopped = true)).resume();

/** @param {boolean} stream @param {number} pause milliseconds between requests */
async function loop(stream, pause) {
  const body = JSON.stringify({ model: "nano", messages: [{ role: "user", content: "Hello" }], stream });
  while (!stopped) {
    const outcome = await fetch(process.argv[2], { method: "POST", body })
      .then(async (response) => ((await response.text()).includes('"stop"') ? "whole" : `status ${response.status}`))
      .catch((error) => String(error.cause?.message ?? error));
    outcomes[outcome] = (outcomes[outcome] ?? 0) + 1;
    if (pause > 0) await new Promise((resolve) => setTimeout(resolve, pause));
  }
}

await Promise.all([0, 0, 0, 0, 5, 50, 300, 1500].flatMap((pause) => [loop(true, pause), loop(false, pause)]));
console.log(JSON.stringify(outcomes));
