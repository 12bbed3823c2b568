# Keeping the bound true

## The problem

Attacks got past the draw in three ways, each with a working program.

- **Filler.** Cached answers, aborted at once, swelled the record. A stolen model was caught in 0 epochs of 6, against 6 of 6 without them.
- **Unended answers.** 600 undeclared answers were left open and the tap was killed. The audit said that at most 0.786% were bad, when 7.2% were.
- **Streams around a live tap.** Probes never streamed.

Only the options that were chosen were built. The others were weighed on paper, and have no numbers. [The drills](runs-of-the-drills.md#is-the-bound-true) have the measurements.

## Filler

Nothing can tell filler from traffic: an accomplice can read every answer to its end. So the rule does not try. It keeps the *density* of samples, in requests and in padded bytes, from falling below
what the parties agreed. Both halves of the draw grow by the larger of the two factors. Growing them apart would save replays, but would change how samples are numbered in every verifier.

The default declares no volume. Any default that no machine reaches would protect nothing, and would look as if it did. Instead the standing and the summary of an accord say that there is none.

## Sharing the ceiling between taps

| Option | For | Against |
|---|---|---|
| An equal share for each link | No communication | Links are uneven, so the busiest of 64 is refused long before the site is full |
| Replicas tell the taps the open epoch's total | Exact | It rests on one replica's word, and a flood on one link closes all of them until the next seal |
| **Half equally, half as in the last seal** | Taps fetch and verify that seal already, and the shares add up | It follows a change only after an epoch, and one link gets little more than half |

A tap charges what it records, not what it admits. Otherwise requests that the engine refuses, which anybody can send, would use up the quota.
Refusing new requests is not enough, since the operator could let open answers run on, so a tap whose bucket overflows also stops taking frames.
Restarts and a mass of answers that end together can still overshoot. The bound stays true then, and the claim is unconfirmed.

## Unended answers

To make them drawable, a tap would have to write a record when each answer begins as well as when it ends. Counting them as bad needs only one counter in the head.

We first meant to count only those in closed lanes. But the operator need not kill the tap: an answer may stay open for an hour, and a bound stated meanwhile would be false.
So answers that are open at the last covered seal count too. That does not add up over epochs. It does cost an honest operator: at the reference load with paced streams, about 170,000 answers are open,
which raises one hour's bound from about 290,000 requests to 460,000. With paced streams and epochs of seconds, it dominates the bound.

## Whose fault

The budget used to count requests that clients cancelled, so a client could put the operator over it. Now only what the operator ends counts. `overloaded` had to leave the operator's column too,
because a flood causes it. That gives a dishonest operator nothing new, since it could already blame the input.

## Probes that stream

An honest tap that dies in the middle of a stream leaves output with no receipt. Asking for a receipt with every release would mark the probe. So only a stream that reached its end can accuse.
A bypass could then cut every stream short, and be excused by the receipts of other probes. So a checker repeats a form of request that has failed.

## What we got wrong

- The first reader took a stream as ended at its last event's data. A test that cuts an honest response at every byte showed that a Responses stream, cut before its final blank line, accused the operator.
- The first filler was unstreamed, as in those attacks. Taps now drop a gateway that aborts an unstreamed answer with output, so the drill had almost no traffic.
