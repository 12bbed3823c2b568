# A successor applies amendments that were not yet in force

**Found by** reading the code of `tapseal loss`.

**How it showed.** It gave no wrong answer. In 24 seeded runs the hosts switched in random orders, some to successors with a new policy, new keys or another vault. Every receipt was sealed, and every sample matched. New weights were not tried.

**Cause.** A successor has its predecessor's latest terms, and its epochs count from 1. Nobody knows which epoch the lost history had reached.

**Fix.** None is needed. Each node is then where it would be if the amendment's epoch had come early. To leave the amendment out could bring back a key that was stolen, or weights that were withdrawn. `loss declare` and `loss accept` print each such amendment before their party signs.

**Cost.** A node or a model that is not ready for the new terms serves nothing until it is.

**Test.** `TestHostsSwitchToASuccessorInAnyOrder`, in `test/explorer`. It fails if nodes do not compare their accords.
