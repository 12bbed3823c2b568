# What a profile must pin, test and rewrite

Two independent tests found three kinds of fault in the adapter. An engine convicted its honest owner, a client's 200 meant something else, or a sound request was called bad. These are the choices behind [their fixes](bugs/README.md).

## SGLang

It joins tokens when it is busy, and [what it reports depends on that](bugs/busy-sglang-convicted.md).

| Option | Result |
|---|---|
| Hash only the tokens that have text | Not built. Its parsers of calls and reasoning still get the joined text, which is what made vLLM's answers differ |
| Patch it, as we do vLLM | Not built. By its source, outputs wait in a list that one long function drains, and outside the incremental mode their text is filled in late. We could not have run the patch |
| Refuse SGLang | It would also stop a site that has patched its own, and leave pending samples without a replayer |
| **End the answer at a joined event, and drop the server** | Chosen. A stock SGLang then fails safely, but it fails. It now [stays in service](bugs/full-engine-left-service.md), and only the answer ends |

A slow reader was our first idea for provoking a join. Socket buffers take megabytes before the server notices, so the check holds up the server's event loop in place of that.

## Servers that name no weights

A new profile [states its server's checksum](bugs/checksum-was-not-in-the-profile.md). We weighed refusing every server that then names none.
That would stop each site whose proxy or router drops the header, with weights that are right, and SGLang has no checksum at all. Both recipes name it by default, and nginx passes it on. So such a server is used, and both commands warn.
It remains [a limit](../docs/limits.md#answers), with a server that differs only in rare batches.

## Whether to join system messages

Many templates refuse a system message between turns.

| Option | Against |
|---|---|
| Always join them | Each reminder from an agent would defeat the prefix cache, also under templates that need no help |
| Ask again, joined, after a rejection | A rejection can come from a shortage. The gateway would then join where the checker does not, and convict |
| A new feature in `accepts` | Taps refuse an accord with a feature that they do not know, so every sealed box would need a visit |
| **Join unless the profile has the known answer with a late message** | Chosen. The test's prompt becomes a part of the format |

## Earlier profiles

What a dialect sends cannot change, so every changed request is in `llama.cpp/4`, `vllm/5` or `sglang/5`. A gateway may always reject more, so earlier profiles get the rest at once: joined events, a missing call, and who is blamed for a failure.
