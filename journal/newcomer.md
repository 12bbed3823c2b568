# Running a cluster from the documents alone

A model that had not seen the project judged ten screenshots of the console, and then ran a cluster from the documents alone. That was one pass, on three busy cores, with llama-server and the test model.

## What worked

- **The console.** Five states, each on a desk and on a phone: all ten were read correctly.
- **New weights and an alias, under load.** None of 591 requests to the model failed, and the standing stayed compliant. A first run counted one failure in 109, with a client that took the word "error" in an answer for one
  and kept no body. So that run proves nothing either way.
- **A mismatch.** With a vault's key, `explain` named the server with the quantised weights, and byte 15 of the answer.
- The sampling settings, the refusal of embeddings, other roles' flags, the Python package, and the runbook's entries for a vault, a tap, the office and a checker.

## What did not

| Stumble | Remedy |
|---|---|
| With two checkers' replayers stopped, the operator's `status` said "well" for three minutes without a verdict | It compares the epochs that are revealed and frozen, and names the checkers |
| The operator could not check its own key against the accord, and was told to fetch an amendment | `accord check` knows that key, and other commands say what it is for |
| The deployment guide's accord let answers explain 0% of the accelerators' time, so a busy honest operator would be over budget | The guide sets `served_cap` |
| The guide to updates left the standing unconfirmed, since probes were most of the traffic | It starts a load |
| A key given as an accord: "there is no such key" | It says that the file is a key |
| Nothing said how to cause a mismatch with a real engine, what `--weights` takes, or which commands the operator's keys cannot run | The pages say so |
| On the first screen: "tap", "challenge", "credit for work" and "secret signals" | Explained or reworded |

The first was missed because its test gave the replayers no engines, which makes checkers withdraw their attestations. A checker with no replayer at all withdraws nothing, and taps go on serving.
Making it withdraw would stop service whenever replayers are away, to mend a message. `status` already had the two numbers that show the stall.

## Left as it is

- The first screen says "66 random samples did not match" above "Found 3 times", which counts epochs. "Filler" and "accord" need the help page.
- `up` counts replayers among its nodes, and `status` does not.
- A gateway logs its spare server as an error, though the guide to updates asks for one.
