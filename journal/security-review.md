# Security review

The code was read as an attacker would: the tap and its HTTP server, every gRPC method against each
role that may call it, the console, and the formats. The attackers were clients, the operator's gateways and vaults, one lying checker,
the office, and a thief of a tap's key. Replicas were taken to be honest, as the [threat model](../docs/inspect/threat-model.md) does.
It was one reading, of under an hour. The Raft loop, the vault's store and the deployment tools were fuzzed where they decode, but not read.

We found no way to release uncommitted text, to predict or dodge the draw, to change a verdict, or to show plaintext to the office.
No signed format had to change. The faults were at the edges: limits that nobody enforced, and libraries that did more than was assumed.

## Fixed

Most serious first. Each test was seen to fail without its fix.

| | Fault | Fix | Test |
|---|---|---|---|
| 1 | **Restarts could stop all sealing for good.** Only a seal closes a lane, and a seal is one transaction of at most 1 MiB that lists them all. With 2,400 lanes and the longest names it was 1.27 MB, and nothing could shrink it again, not even an amendment. A stolen key would do, and by arithmetic so would 64 honest taps that each crashed once a minute for an hour. | Each tap has an equal share of 1,024 open lanes, and at least two. Beyond it, the tap waits for the next seal. | `TestNoNumberOfRestartsMakesASealTooLargeToWrite` |
| 2 | **Request smuggling.** A tap sends a refusal at once and then drops the body. If the client stalled until that timed out, `net/http` kept the connection and served the rest of the body as a request. Behind a proxy that shares connections, one user could get another's answer. | A body that was not read to its end closes the connection. | `TestTheRestOfARefusedBodyIsNeverTakenForARequest` |
| 3 | **A way out for data, with no verdict.** Two reveals of one challenge in one call had both blobs stored. One was judged. A colluding checker could fetch the other, up to 64 MiB, by its hash. | A replica gives out only the blob that the challenge's reveal names. | `TestACheckerGetsOnlyTheBlobThatARevealNames` |
| 4 | Replicas compared blobs by the exclusive or of their hashes. A vault can find a set that cancels (124 blobs in the test), which a replica that missed it would never copy. | A SHA-256 of the names in order. | `TestChosenBlobsCannotHideFromASummary` |
| 5 | The webhook followed redirects. A post became a GET of a login page, and the finding counted as delivered. | It follows none. | `TestARedirectIsNotADelivery` |
| 6 | With no token, the console took an nginx with default settings on its own machine for a local user. | It knows more proxies' headers, and refuses HTTP/1.0. This is still a guess: set a token. | `TestOffLoopbackTheConsoleNeedsTheToken` |
| 7 | A bypass could pass for a dark link with one odd JSON field, which clients ignore and Go's struct decoding does not. | A probe reads the answer as a client does. | `TestOnlyOutputWithoutTheTapsReceiptIsEvidence` |
| 8 | A blob could be three times the size of any opening. | The policy bounds it. | `TestABlobLargerThanAnyOpeningIsRefused`, `TestTheLargestOpeningIsNotTooLarge` |
| 9 | A replica decoded and verified an offered fact before it looked at its kind or size. 4 MiB of empty names allocated 338 MB, and a summary could repeat one cosignature without limit. | Size and kind come first. | `TestAnOfferIsRefusedBeforeItCostsMuch` |
| 10 | A role was checked only after its message was decoded, and a list of empty elements grows twelvefold in decoding. | The role is checked on the call's headers. A large message's fields are counted first. | `TestAWrongRoleIsRefusedBeforeItsMessageIsRead`, `TestAMessageOfMillionsOfFieldsIsNotDecoded` |
| 11 | A tap decoded millions of empty pieces from one frame before it refused them. | The count is checked first. | `TestAFrameOfTooManyPiecesIsRefusedUnread` |
| 12 | A Raft message of a negative type panicked inside the library. Only a replica could send one. | It is refused. | `FuzzMessage`, which found it in 10 s |

We expected the smuggling to be in our own HTTP loop. That loop held, because it hands over whatever it is unsure of. The fault was
in how we called `net/http`, whose full-duplex mode gives up a check that it otherwise makes.

## Left as it is

Three were taken up afterwards: calls between nodes are now [rationed](rations.md), a probe over plain HTTP [cannot accuse](gaps.md#who-removed-the-receipt),
and a checker can probe with a customer's requests. These remain.

- **A vault or a tap's key can fill the replicas' disks.** Honest openings can be that large, if the prompts are.
- **Probes are unstreamed.** A stream that is cut has no receipt, so only whole ones could count, and a bypass need never finish one. No probe
  at all sees a bypass that serves only accomplices.
- **The operator can grind bits into receipts**, because it can compute every hash in one before it sends the frame. Hiding the metadata salt is not enough,
  since a vault needs every digest of a frame to open a byte sample. What would work is a nonce that the tap draws after the frame has come,
  mixes into each metadata hash, and keeps in the frame's record. That changes the record, the digest and every verifier. It would remove an estimated 800 thousand
  bits a second, and leave 320 thousand in a piece's place in its frame and 30 million in the timing of streams. So it should come with a fix for those.
- **Trickled openings delay a verdict.** Any least rate would [accuse an honest operator that is overloaded](reveal-fact.md#slow-is-not-silent).
  The delay buys no service and no clean record.
- **Probes follow redirects**, so a link can make a checker send requests to addresses of its choice, though it does not see the answers.
  Otherwise a bypass could hide behind a redirect. Give a checker no more network than it needs.
- **A thief of a tap's key can frame the operator** until an amendment retires it.
- **The console does not slow down guesses at its token**, which has at least 16 characters. Signing out does not void a copied cookie; changing the token does.
- **A receipt covers the request and the text**, not `id`, `created` or `usage`.
- **The lane shares assume at most 512 taps.** Beyond that, two lanes each come to more than 1,024.

## A second reading

What came later, up to `9ef9749`, was read in the same way: the pipes and their three users, the vault's sectioned index, its zeros ahead and
its pruning in steps, and the tap's reuse of commits. There were two faults. Pipes were not counted against a tap's ration
(`TestATapsSeventeenthStreamEndsItsFirst`). And whoever held a checker's key could crash that checker, by asking for a replayer's slot over a pipe
(`TestAskingForASlotOverAFramedStreamDoesNotCrashTheChecker`).

Eight fuzzers ran for 120 s each with two workers, on a busy machine, and none failed. At `b774482`: `FuzzReadMessage` (622,353 inputs),
`FuzzChunksReadTheSameAloneAndInAStream` (222,863), `FuzzOpeningsFindingsAndAmendments` (1,510,619) and `FuzzFindings` (469,234).
At `915911f`: `FuzzFiles` (490,791), `FuzzSegment` (416,966), `FuzzProbeResponse` (413,432) and `FuzzConnection` (33,555).

## Fuzzing

Each of the 34 targets ran for 150 s with two workers, on a 32-core Xeon VM at 2.3 GHz that was very busy (load average 250 to 500):

    go test ./PACKAGE -run '^$' -fuzz '^TARGET$' -fuzztime 150s -fuzzminimizetime 3s -parallel 2

That was 36.5 million inputs, and one failure, number 12 above. Thirty targets ran at `7bdce70`, before the fixes. The four in bold are new, and ran at
`fd1e3fc`, as did `FuzzAdmit`, `FuzzLink`, `FuzzMessage` and `FuzzProbeResponse` a second time. Two of the new ones sign or hash what they make up, since
a fuzzer that cannot sign never gets past the first check.

| Package | Targets, with their inputs |
|---|---|
| `audit` | `FuzzFindings` 385,788; `FuzzVerifyBundle` 53,614 |
| `internal/accord` | `FuzzLoad` 508 |
| `internal/checker` | `FuzzJob` 204,422; `FuzzJudge` 182,838; `FuzzProbeResponse` 1,503,049 |
| `internal/site` | `FuzzParseHosts` 1,116,529 |
| `internal/replica/lanes` | `FuzzMessages` 33,273 |
| `internal/replica/lanes/blob` | `FuzzPack` 5,438,653 |
| `internal/replica/lanes/logstore` | **`FuzzBatches`** 1,735,678; `FuzzEntries` 4,451,898 |
| `internal/ledger` | `FuzzParseProofs` 691,087 |
| `internal/replica/raftkv` | `FuzzState` 422,345; `FuzzMessage` 784,184; `FuzzView` 251,363 |
| `lab/load` | `FuzzReadResponse` 540,865 |
| `lab/model` | `FuzzReplay` 2,290,171 |
| `internal/office/console` | **`FuzzAddresses`** 403,717; `FuzzComplaint` 499,814 |
| `core/openai` | `FuzzAppendString` 264,012; **`FuzzConnection`** 59,955; `FuzzParseRequest` 332,623; `FuzzHead` 287,846; `FuzzReadAnswer` 333,548 |
| `internal/operator/retention` | `FuzzSegment` 413,557 |
| `internal/operator/shard` | `FuzzParse` 2,716,859 |
| `internal/operator/vault/store` | `FuzzFiles` 926,642 |
| `internal/replica/rules` | `FuzzAdmit` 1,449,052; **`FuzzSignedOffers`** 372,501 |
| `test/formats` | `FuzzLink` 4,054,515; `FuzzProofsAndRecords` 1,912,529; `FuzzReceipts` 1,858,652; `FuzzStatements` 338,523 |
| `test/promises/verify` | `FuzzOnlyTheSignedBundleIsAccepted` 177,827 |

`FuzzLoad` syncs a file for each valid input, so on a busy disk it barely ran. It, `FuzzMessages`, `FuzzVerifyBundle` and `FuzzConnection` deserve longer.
