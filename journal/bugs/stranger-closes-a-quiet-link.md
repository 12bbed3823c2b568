# A stranger could close a draining link that was nearly unused

**Found by** a review of [the rule that guesses a balancer](drain-needed-a-flag.md).

**How it showed.** One long stream under another `Host` closed the port, and the link's own clients were refused until it ended.

**Cause.** A balancer with no health checks sends the very same request.

| Option | Result |
|---|---|
| Close only with `--balanced`, and delete the guess | The fewest lines. But every restart behind nginx would cut answers by default, which is the worse fault |
| Only let the operator say `--balanced=false` | The default would stay open to anybody |
| **Guess only from a private address, or a named balancer's** | Chosen, with that flag too. No stranger on the Internet has such an address |

**Cost.** A balancer with no health checks at a public address now needs `--balanced`. Behind something that hides every client's address, but is no balancer, a quiet link needs `--balanced=false`.

**Test.** `TestWhoMayCloseADrainingServersPortByARequestUnderAnotherName`, and `TestAStrangersLongStreamDoesNotCloseAQuietDrainingLink`, which was expected to fail.
