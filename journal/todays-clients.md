# Keeping real agents from getting stuck

**The problem.** An agent sends its whole history in every request. So one block that a link refuses ends the conversation for good, however clear the error is to a person.
We took Codex 0.183.0 and Claude Code 2.1.361 through each of their tools, with a scripted engine behind a real link. Plain turns had passed for months. These did not.

| Who | What happened | Now |
|---|---|---|
| Claude Code | It read a PDF. Every later turn got 400, and so did `/compact` | The refusal says "does not support PDFs". It then takes the document out, and tells its model to use `pdftotext` |
| Claude Code | It read a picture that the model does not take, or that the engine rejects | The refusal says "could not process image", with the same effect |
| Codex | It looked at a picture, with a model that takes none | The model reads a sentence in the picture's place |
| Codex | It set a goal, which it sends as a tool's result that answers no call | The result gets a call of its own |
| Codex, with only a base URL | Its context filled, and it asked the server to compact | The model writes a summary, which comes back as the compaction item |
| Codex | Its body passed `max_body` | It gets `context_length_exceeded`, so `/compact` works |
| Codex | The first token took over five minutes, and it asked again and again | Every sixteenth keep-alive is an event |

## Words first

A refusal that the client understands changes no request's meaning, so we tried that first. A proxy gave each candidate to the real program.

| To | The error said | It went on |
|---|---|---|
| Claude Code, for a picture | "does not accept images", "does not support images", "does not support image input" | No |
| | "could not process image" | **Yes** |
| Claude Code, for a PDF | "does not support PDF input", "does not support PDFs", "could not process PDF" | **Yes** |
| Codex, for a picture | "does not accept images", "does not represent a valid image" | No. The second tells its user to remove the picture, but the next turn has it again |
| Codex, for a large body | 413 | No, and `/compact` fails too |
| | 400 with `context_length_exceeded` | **After `/compact`,** which leaves out the oldest items until the rest fit |

We expected that code to make Codex compact by itself at its next turn. It does not, in one process or after a resume.
An engine's refusal has the words about pictures even if it had another cause, since the tap cannot know. Claude Code then tries once without them.

## Where no words help

| Question | Chosen | The others |
|---|---|---|
| Whose pictures may become a sentence? | Only Codex's, which offers every model its viewer unasked | Anybody's: a program that asks about a picture would get 200 and a useless answer. Only those in a tool's result: one that the user pastes would still end the thread |
| What is a result with no call? | A call, and then the result | A user's message would give a tool's text the user's authority, and some templates take none straight after a result |
| What is in a compaction item? | The model's summary, in the clear | To encrypt it would need a key that outlives taps, and hide nothing from the client. To refuse it leaves only a new thread |
| How does Codex hear a keep-alive? | A fixed event, every four minutes, which no receipt covers | One every 15 s would make earlier verifiers refuse every saved stream that waited at all. One that receipts cover would come before any receipt, and probes would have to know when |

The model is known only once the request has been parsed, so a request that loses its pictures is parsed twice.
No history is replaced unless the summary ended properly and has text. Codex fails that turn otherwise, and keeps its thread.
The event follows from a stream's admission and its client, so the operator gains no choice. Claude Code counts comments, and waited 400 s.

## What outlived the first fixes

**A picture that the engine itself rejects** still ended a Codex thread, since `/compact` sent it too.

| Option | Against |
|---|---|
| The tap tries again without the pictures | Every later turn would fail first, and the operator could choose which requests lose theirs |
| Leave out a picture that no answer follows | An interrupted turn looks the same, and would lose its picture |
| Say that the context is full | It is not, and Codex would drop all the history before the picture |
| **No model sees a picture in a compaction, and the refusal says to type `/compact`** | Chosen. A summary then rests on what the model had said of its pictures |

That mended three of four real runs. With only a base URL, Codex keeps its user's own pictures ahead of the summary, so those are left out too.

**After a restart, Claude Code left a refused PDF out,** and its model read only "PDF file read". We took that for the client's own doing. But behind a proxy that accepted the PDF, it kept it across the restart.
So a PDF that its tool has read is no longer refused. The model reads a sentence in its place, in every turn. One that its user attaches is still refused, so that the user hears of it. For a refused picture, its own note does survive a restart.

## Node and HTTP/2

Node 26's `fetch` offers HTTP/2, and does worse there than over HTTP/1.1.

| | HTTP/2 | HTTP/1.1 |
|---|---|---|
| An unstreamed answer takes over 300 s | [It ignores interim responses](bugs/long-unstreamed-answer-times-out.md), and gives up | It waits with undici 8.10, but not with 8.14 |
| Two taps drain in turn, under 16 busy loops | 1 of 6,557 requests failed, in 10 drains | None of 7,973, in 20 |

The second row is one run each of `TestNodeLosesNoRequestWhileTapsRestartInTurn`. Node could not send that request's headers, probably since GOAWAY had just arrived, and `fetch` never sends a body twice.

We expected HTTP/1.1 to mend the first row too. A real run with Node 26.15 still gave up at 300 s: its parser no longer restarts the timer at an interim response, and only a final status does. A status of 200 would have to go before the receipt exists.

One final status remains: a redirect to the answer that is still being made. Against a small server, Node 26.15.1 followed a 303 at 160 s, and had its answer at 320, where interim responses failed at 301.
But it came back on a new connection, so behind a balancer it would reach any tap, and taps share nothing. Our own packages refuse a redirect, which a bypass could use. We did not build it.
So this stays open for that Node. It gets its own timeout's error, as it would from an engine with no tap.

Node lists HTTP/1.1 first in its handshake, and TLS servers usually go by their own order.

| Option | Against |
|---|---|
| Go by every client's order | Python's httpx lists HTTP/1.1 first too, even when its user has asked for HTTP/2 |
| A trailer for the receipt, and early headers | `fetch` cannot read trailers, and a refusal would have no status |
| **Go by that order if the cipher suites are Node's** | Chosen. If they change, Node gets HTTP/2 as before. Its streams cost a tap [what HTTP/1.1 costs](client-loops.md), as they do up to Node 24 |
