# An operator's accounts

## The problem

A trial put a small API gateway between Tapseal and its engine. Its 402 and 404 reached clients as 503, and counted against the operator. Its `Retry-After: 37` became 1.
Only `Authorization` arrived, so a request could not be traced or tied to the id that its client saw. And the firewall left no way in for keys, and none out for usage.

## Refusals

Whatever the operator chooses about a refusal, it can signal with.

| Option | Bits in each refusal | |
|---|---|---|
| Pass on the status, the message and `Retry-After` | Unbounded | The tap would no longer write every byte |
| A field for the wait, of up to an hour | 12 more | A new field in pieces, records and vaults, and a new price |
| **Five more finish reasons** | Under 4 in all | They are recorded, held for their tick and charged like any other refusal |

A client could tell 9 kinds of error apart, and can now tell 14. A schedule already charged for 16, and a test now counts them. Without a schedule, a refusal carries 0.6 bits more than it did, beside all that its timing does.
Vaults keep a piece's finish reason in four bits, which had room for exactly five more.

That left three waits. We first took a second, a minute and an hour, but rounding 61 seconds up to an hour punishes the client. With 1, 10 and 60, a client that comes back too soon is only refused again.
A 429 with no `Retry-After` still means that the engine is full.

The new reasons are blamed on the input, as a wrong key was. An operator can claim them falsely, as it could that one. They show the replicas and the office why a request was refused, but not whose it was.

## Headers

Nine headers are passed on, by name. Passing all would let a client reach an engine's own switches, which no replay sees, and so get an honest operator accused.
They are not hashed or retained, and a replay sends none. The server's limit of 16 KiB on a request's headers bounds them, as it did `Authorization` alone.

- **Can they predict a sample?** No. Samples are drawn after the seal, from keys that the operator lacks. The id is a hash of a salt that the gateway had already.
- **Can they reveal a probe?** Only behind the tap, where the answer is recorded whatever the operator does. Whoever could route around a tap sees every header anyway. A probe's template can carry any of them.
- **The client's address is not passed on.** Nothing in the audit needs it, and limits can go by key.
- **Nor is the client's `X-Request-Id`.** vLLM names its requests by that header, so it carries the tap's id. Clients have `X-Client-Request-Id`.

In a benchmark on a busy AMD EPYC, parsing a Python client's twelve headers took 0.7 to 1.1 µs before, and 0.8 to 1.0 after. Encoding and decoding a request for the link went from 1.7 to 3.1 µs, with no more allocations.
A whole request costs about 850 µs.

## Keys and usage

| Option | |
|---|---|
| The tap relays a list of keys in, and usage records out | A new protocol in the sealed box, and a way out for bytes that nobody replays |
| **Signed keys, and a meter outside that reads receipts** | Nothing new. The counts leave already, and the tap signs them |

The price is that a key cannot be revoked inside, a cancelled stream has no counts, and the meter sees the timing of every answer. [The guide](../docs/operate/api-gateway.md) has the recipe.

## A stalled tap

A tap that was paused during an upload woke to a deadline that had passed, and answered 408. Trying the read again would not do, since net/http cancels a request after a failed read.
So a timeout that is noticed more than a second late now gives 503. A pause that ends within that second still gives 408, which libraries retry too.
