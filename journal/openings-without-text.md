# Openings without text

## The problem

A vote's [tags](lazy-checkers.md) show a replay only if they need something that the opening lacks. For a chat, that was the tokens' log-probabilities.
But an embedding is all that its engine says, and the opening had it. [Hiding the lowest bits](traces-of-numbers.md) altered clients' numbers, and hid nothing at half precision. An answer with little metadata had no tags.

We had thought that only an opening in two steps could mend this. That was wrong: a checker never reads the text. It only hashes it, and compares that with the hash of its replay.

## The design

The tap puts the text's hash in place of the text. The trace hashes the replayed text under another domain, which nobody can derive from the first hash.

That needs the request and the answer in separate hashes, since a checker must verify the request without the answer. And the digest must bind all else that the opening says: the two lengths, the finish reason and the token counts.
Otherwise whoever stole a tap's key could post a true answer with another length, and get a mismatch (`TestNoChangeToAPostedOpeningGivesAMismatch`).

| The digest | Blocks of SHA-256 for a token | |
|---|---|---|
| As it was: finish both hashes, blind one with the nonce, and hash the two | 5.3 | 772, 776 and 854 ns |
| A third hash, of the request, in an outer hash with the lengths | 5.3 | Not built. It adds 32 bytes to each open answer |
| The request in the metadata's hash, and the nonce in the outer hash | 4.3 | Not built |
| **The request in the metadata's hash, which the digest continues** | 3.1 | 531, 533 and 559 ns |

The blocks are counted on paper. The times are those of `BenchmarkHashingAPiece`, which includes one node of the tree, on a shared Xeon.
The blinding step had been there for receipts, which have had [their own tree](raw-receipts.md) since.

The ending is in the text hash as well as in the digest. So a replayer still returns two hashes, is never told the token counts, and a false count is still `text-differs`.

## Upgrades

Votes from before and after an upgrade are compared, and one checker's two votes are too. So whatever an earlier release committed must keep its opening, and its trace.

| What says which format applies | Against |
|---|---|
| The epoch's rule set | Records that were committed before the upgrade can be sealed after it, and a follow-up opens older ones. A vault also rebuilds a frame's other leaves without a seal at hand |
| The profile | Every site would have to amend its accord to gain anything |
| Trying both digests | It doubles a vault's hashing, for ever |
| **A bit in the exchange's date** | Chosen. The bit is stored with the request, and with each saved transcript. The two digests have different domains, so a commitment opens in only one format |

Known answers hash the trace, and a profile's digest covers them. They are replayed as legacy exchanges, so every profile stays valid, and there is no new kind of profile.
We had expected to delete `internal/engine/trace.go`. It stays, for the known answers of those profiles and for their pending challenges.

## Little metadata

An engine's trace used to run on to the end of the replay if the metadata covered no token, and where a replay ends depends on how the engine groups tokens. Now it covers exactly the tokens of the metadata, even if that is none, and the text ends where the prefix does. So every whole match has tags.

With one byte of metadata, an engine with slightly wrong weights matches once in 256 tries, and its checker is then named as lazy. That checker is outvoted in the other 255, and its replayer abstains once a known answer fails, so we accept this.

## Privacy and signalling

- The text hash goes only to the checkers, inside the encrypted opening. They could compute the text anyway. After a mismatch they now learn less: they have only the hash of what the client got.
- The digest covers both salts. So neither the office nor a client who has its own salt can test a guess against a record.
- An opening's size no longer follows the length of the text. It still follows the prompt's, and the metadata's.
- The tap computes the text hashes itself, from a text that it has checked. So a vault has no new choice.

## What it cost the tests

The soak compared each opening's text with what a client got. It now hashes the client's text. If the client hung up and got less than the opening covers, it can compare only the lengths.

## What is left

A checker must be able to compare its replay with the hash, so it can compare a guess too. A count takes some thousands of guesses, and a score of half precision 65,536. Each further score multiplies that, and a vector is out of reach.
For scores the trace also needs an engine's answer to two salted inputs. Only an opening in two steps would stop the guess, at the price of a further round in every audit. The other two checkers' replays still decide.

### A second attempt

While the operator is honest, a right guess *is* the answer. So a tag can tell a guess from a replay only if it hashes something that the engine says and the answer lacks, or if the checker must speak before it can test a guess.

| Attempt | Result |
|---|---|
| Hash a count's token ids, which vLLM gives for nothing | Built. The guess no longer gives the trace. But an honest checker behind a proxy that drops the ids gets another trace, and is named as lazy (`TestACountIsReplayedThoughAProxyDropsItsTokens`). A false finding is worse, so it was undone |
| For scores, hash the engine's answer to the real input with a salt added | On paper. The cheat must then do one replay's work in place of two, and still need not do the true one |
| Replicas hold the answer's hash back until a checker has voted on its own replay | On paper. It works, with no further round. But the tap must encrypt each opening in two parts, so every sealed box needs a visit first. It is the next step if the taps' level rises |

`TestACheckerThatGuessesACountCannotTagItsVote` shows the guess.

**An answer of one token has the opposite fault, and no trace mends both.** Its text can be guessed, so its tags must rest on bits of the engine's state that the metadata lacks. A checker with slightly wrong weights has other such bits, and so has one that guessed. Their votes are alike, so either both are named or neither is.
A longer hash in the metadata would make the first rarer. But the metadata is part of each profile's known answers, so every model would have to be declared again. We did not try that.
