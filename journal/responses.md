# The Responses API, without stored state

## The problem

A review tried 48 quick-starts of common client libraries, and 21 worked. The largest cause was that OpenAI's own libraries, the Vercel AI SDK and the Agents SDK
now use `/v1/responses` by default, which a tap did not serve. That API assumes a server that remembers its answers. A tap must keep no text, and the next request may go to another tap.

## A translation

The tap turns a Responses request into the same canonical request as a chat completion, and the answer's events into items. Nothing behind the tap knows that there are two APIs.
One fuzzer holds that the translation can make no prompt that a chat completion could not. Another holds that an answer gives the same next prompt through either API.

Responses are served by `net/http` only, and not by the [short path](http-server.md). We have not measured their throughput.

## A library that sends back only ids

Unless it is told `store: false`, the Vercel AI SDK replaces each earlier message with an `item_reference`. So the second turn of its chatbot quick-start has no text of the first answer.
We read `@ai-sdk/openai` 4.0.145 to see what a server can do about that. Only the first and the last option were built.

| Option | Result |
|---|---|
| Refuse, and name the setting | Its two conversations failed, of 18 quick-starts. |
| Say `"store": false` in the response | The library does not read it. This was our first guess. |
| Give messages no id | Its schema demands a string, and it refers to any string, even an empty one. |
| Drop the reference | The model would silently forget what it said. |
| Remember recent items in the tap | A tap would hold text, and would fail behind a load balancer. |
| Put the text in the message's id | Not in a stream, where the library keeps the id from before the first token. |
| **Follow the message with an empty item whose id holds the text** | All 18 work. |

We call that item a memo. It is a trick, and it has costs: the text is sent again in base64, three times in a stream, and a program sees an extra, empty reasoning part.
So only a client whose `User-Agent` has `ai-sdk` gets memos. We first looked for `ai-sdk/openai/`. The library sends `ai-sdk-openai/` when it streams, and neither when it does not.
A reference without its memo is still refused. A memo needs no signature, because a client could as well send the same text as an ordinary message.

## Checking a receipt

A stream gives each text five times: in deltas, in three closing events, and in the final response. Libraries differ in which they believe, so a receipt that covered only the deltas would
not cover what a program was given. The verifier therefore reads one copy, runs the tap's own encoder on it, and demands the same bytes. A test flips each byte of a response in turn.
The price is that a client must save the body exactly, and that any change to the encoder is a change of format.

Those copies have two more effects. A tap keeps a streamed answer in memory until it ends. And the end of 90 KB of reasoning adds over 256 KiB to the stream at once, which is the limit for
a slow reader, so the largest release no longer counts towards that limit.

## What the real libraries found

There are 90 quick-starts: nine, for five libraries, through two APIs. They are not the review's 48, so the counts do not compare exactly. At the first run 87 worked.
Two failures were the `User-Agent` above. The third was in chat completions: the Agents SDK copies `role` into the text part of a message that it sends back.

The current libraries need Node.js 22, so the test installs Node.js from npm beside them. An earlier test used the last `openai` that ran on Debian's.
