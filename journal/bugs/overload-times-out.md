# Under overload or a flood, other clients time out or are kept out (open)

**Found by** the benchmarks and the flood tests.

**How it showed.** At 50,000 requests a second, tens of thousands outlasted their clients' two seconds, and hardly any were refused. A flood whose clients stay can take every connection, call or place for a large body. Probes fail with the rest, which leaves coverage unconfirmed. Nothing is lost, and nobody is accused.

**Cause.** A tap refuses only at `--max-rate`, at its quota, or when its gateway or its own server is full. It does not know how long a client will wait, and knows no client from another.

**Fix.** None that needs no setting. Refusing by how long requests wait [was built, and failed](../overload.md#a-link-that-surges): it refused 3 to 12% of an ordinary load on a busy host, began too late, and let an operator have requests refused by being slow. A tap could learn its clients' patience from their hanging up, but then any client could have the others refused. Nor does it help to be told in a header, since the tap cannot know how long an answer will take. When every place is taken by a request under way, a newcomer can get one only by ending another. A flood of ordinary requests cannot be told from customers, and probes must not be told from them either. [Abandoned connections](abandoned-connections-hold-up-probes.md) could be, and are. Set `--max-rate`, and limit each address in front of the tap.

**Cost.** None.

**Test.** `TestWithNoRateSetAnOverloadIsRefusedBeforeClientsTimeOut`, in `test/link`, and `TestAFloodOfClientsThatStayLeavesRoomForAnother`, in `core/api`, which are expected to fail.
