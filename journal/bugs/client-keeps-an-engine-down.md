# A client can crash an engine after every restart (open)

**Found by** the engines' soak: 7 of 57 odd requests ended llama-server. The guard refuses those, but cannot know all.

**How it showed.** Each such request costs the other clients a restart, in which they get 429. Probes are refused too, so in time coverage is unconfirmed. Nobody is accused.

**Cause.** The bug is the engine's, and a gateway cannot tell which of the running requests met it.

| Option | Why not |
|---|---|
| Refuse a prompt that was running at a crash | One changed byte gets round it, and every other client's retry is refused |
| Refuse the keys that were running at several crashes | The busiest customers are at every crash, and a link need have no keys |
| Run each request on a server of its own first | That doubles the cost, and the client then keeps that server down |

**Fix.** None is possible in a gateway. Take two engines, of which one dies of some request and the other answers it. They behave alike until the request is sent, so a gateway does the same with both. If it sends the request, the first dies. If it does not, it refuses a sound request to the second. Earlier crashes do not help, since on a link with no keys the client can come each time with a new request, and nothing ties that to its last.
With keys, a gateway could try suspects one at a time. But other gateways use the same server, so none knows what else was running, and a client could get any other's key refused by timing its own request.

The refusals [no longer count against the operator](clients-crashes-charged-to-the-operator.md), whose API gateway has the keys and the log with which to find the client.

**Cost.** None.

**Test.** `TestAClientCannotKeepAServerDownWithARequestThatKillsIt` is expected to fail.
