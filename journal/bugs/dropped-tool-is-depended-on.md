# A client took the model's own text for the work of a tool that was dropped

**Found by** a reading of what `core/openai` drops, and then by Claude Code 2.1.361 and Codex 0.183.0 against a scripted engine.

**How it showed.**

- Claude Code searches the web in a request of its own, whose one tool is `web_search`. The link dropped the tool, the model made something up, and Claude Code gave that to its main model as "Web search results".
- A custom tool's grammar was only described, even if the request had no other purpose than to get text that fits it.
- In the Messages API, a last message from the assistant is a prefill, and clients join the answer to it. vLLM and SGLang begin a new message instead.
- Under a model name that it knows, Codex leaves most tools out, and offers a `tool_search` that it runs itself. The link dropped that as if it were hosted, so those tools could never be reached.

**Cause.** We dropped these tools because agents offer them by default, and "no model has to use what it is only offered". That is true only while the request has another purpose.

**Fix.** A request that has no other tool, or whose `tool_choice` names the tool, is refused. The error is written for a model to read, since Claude Code passes it on as the tool's result.
So is a hosted search or image tool beside the client's own functions, unless the client is Codex. We first served those, and wrote that a link cannot tell them from Codex. It can: a recorded request names Codex in its `User-Agent`, and again in the keys of its `client_metadata`, which a proxy passes on.
A prefill is refused unless the profile's engine continues it. A client's own search is served as a function, and so are the references to tools that Claude Code's search returns. [The guide](../../docs/use/clients.md#what-a-link-drops-or-changes) lists all that is dropped or changed.

**Other options.**

| Option | Against |
|---|---|
| Refuse every hosted tool | Codex offers `web_search` in every request |
| Also refuse `tool_choice: "required"` beside a hosted tool | Built, and taken out. The client allowed any of its tools, and gets a true call of one |
| Serve the request, and name the dropped tool in a header | No client reads it |
| Have vLLM continue a last message | A chat's request and a message's are the same behind the tap, and a chat's client expects a new message |
| Refuse a client's `tool_search` | Codex would stop working under those names |

**What remains.** Codex gets answers with no search behind them, and no item that claims one. It offers the tool whether or not its user wants it.
A streamed search call has no events of its own for its pieces, and each piece needs one. So it gets `keepalive`, which OpenAI's library for JavaScript knows, though the published schema does not. We first sent empty deltas of a custom tool, on which that library failed. The one for Python asserts that a function's deltas are for a function.

**Test.** `TestAToolMayBeOfferedButARequestThatDependsOnItIsRefused`, `TestAPrefillIsRefusedUnlessTheEngineContinuesIt` and `TestAClientsSearchGivesTheModelTheToolsThatItFinds`.
The first two failed without the refusals.
