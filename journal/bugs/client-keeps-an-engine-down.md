# A client can crash an engine after every restart (open)

**Found by** the engines' soak: 7 of 57 odd requests ended llama-server. The guard refuses those, but cannot know all.

**How it showed.** Each such request costs the other clients a restart, in which they get 429. Probes are refused too, so in time coverage is unconfirmed. Nobody is accused.

**Cause.** The bug is the engine's, and a gateway cannot tell which of the running requests met it.

| Option | Why not |
|---|---|
| Refuse a prompt that was running at a crash | One changed byte gets round it, and every other client's retry is refused |
| Refuse the keys that were running at several crashes | The busiest customers are at every crash, and a link need have no keys |
| Run each request on a server of its own first | That doubles the cost, and the client then keeps that server down |

**Fix.** None. These were weighed on paper. The refusals [no longer count against the operator](clients-crashes-charged-to-the-operator.md), whose API gateway has the keys and the log with which to find the client.

**Cost.** None.

**Test.** `TestAClientCannotKeepAServerDownWithARequestThatKillsIt` is expected to fail.
