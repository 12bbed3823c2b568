# A receipt binds the bytes that were sent

**The problem.** A receipt bound the canonical request and the answer's text. To check one, a client had to parse the request as the tap does, rebuild the text, and encode the response again. That was written in Go, Python and JavaScript for each API, and five more APIs were coming.

## Where the hash of the bytes goes

Vaults rebuild a frame's tree from what they retain, and they never see a client's bytes. So those need a second tree.

| Option | Result |
|---|---|
| Encode after the commit, and sign the second tree's root beside the release | Whoever has stolen a tap's key could sign any bytes against a true release. They would look up as sealed, and convict nobody. Not built |
| A record for the second tree, as a tick has | Twice the frame records. Padding would have to imitate those too. Not built |
| **The frame record's nonce is a hash of the second root** | Chosen. No new record or field, and no change to vaults, openings or padding |

The nonce stays unpredictable, since every leaf has random bytes that are drawn after the frame has come. It has 128 bits. A forger needs a second preimage of one of a lane's nonces. A collision would serve only the lane's own writer, who can put anything in the tree anyway.

We gave up one thing. A receipt's leaf used to be the very leaf that a sample opens. Now only the tap ties the two trees together, as it already did under a release schedule. For the same reason, the soak can tie a leaf to a client only if it is opened. It compares that leaf's size, text and ending with the client's receipt, and the frame's other sizes as a set.

## What follows a receipt

`data: [DONE]`, or a Response's last event, comes after the last receipt. So that receipt has its hash, and the length of what came before.

An error event is harder. A tap that has lost its replicas must end a stream, and can commit nothing more. To let any error-shaped event pass would leave room for a forger's words. So every receipt lists the three failures that may follow it. That is why an encoder's `Failure` has no state, and a Response's error has a fixed sequence number.

The receipt has the path, so a saved line needs none. The prefix is still `ts2.`, because the guide's own script searches for that. We first chose `ts3.`.

## What it costs

The tap's processor seconds, user and system, for 8 s of `tapseal load --seed 7` on one link. The builds ran alternately, on four cores of a busy machine, so single runs differ by a tenth.

| Load | Before | After |
|---|---|---|
| 300 chats a second at 50 tokens a second | 9.50, 8.43, 9.16 | 8.65, 9.63, 8.85 |
| The same, while being profiled | 9.62, 9.98, 9.97, 9.67 | 10.52, 10.54, 10.18, 10.43 |
| 1,200 chats a second, flat out | 3.24, 2.93, 2.76 | 3.04, 3.02, 3.08 |
| 60 agents' calls a second | 1.66, 1.77, 1.76 | 1.70, 1.80, 1.82 |

In the profiles, encoding and the second tree take 4.5% of the tap's time, or about 1 µs of a paced token's 20. The write to the client's socket is most of the rest. A request's body is now hashed twice, raw and canonical.

We guessed that cache misses on the call's buffer were a large part of that. Moving the buffer into the call and prefetching it gave 10.07, 10.87 and 10.90, so we took it out again.

## Keep-alives

Until its first text, a stream gets one fixed comment every 15 s, counted from its admission. Under a schedule that goes out on a tick. The operator chooses only how long the wait lasts, which is already counted.

A probe skips keep-alives at the start of a body, and judges the rest as if the link had been silent. One error event after them counts as an error status would. The packages pass such a refusal on, but write it anew, so that no library finds an answer in it.

An unstreamed answer gets none, since its receipt is in a header.

## Streams that move or wait

The running hash belongs to the call, and not to the exchange. So [a second exchange](resumed-streams.md) can feed the same call once the first has been released. Encoded parts wait in the call, in order, until they are sent. [A slow reader's text](bugs/slow-reader-gets-no-error-event.md) waits unencoded, and joins a later piece.

## Legacy receipts

`internal/oldreceipt` reads them, with no code from `core/openai`, which has changed since. The page must do so in the browser, so the same folder keeps the old JavaScript. A test holds both to exchanges that f980cadb's own server wrote, and to each other on altered requests.
