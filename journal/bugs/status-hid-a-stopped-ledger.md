# The operator's status called the ledger well while it had stopped every link

**Found by** running a site from its documents.

**How it showed.** After a restart of every node, one checker was late. Nothing was sealed, and the links stopped. With the operator's keys, `status` said `ledger ok`, and that the taps were not ready, with no reason. It advised reading their `/readyz`, which the firewall keeps from the site.

**Cause.** Only the replicas could say that the ledger was behind, and the operator's keys reach none.

**Fix.** A tap answers two more yes-or-no questions from memory: whether a given cause is why it refuses, and whether the next seal waits for a given node. `status` has the words for each cause, and names the party to call. This replaces its guess that the checkers had stopped a tap.

**Test.** `TestTheOperatorsStatusSaysWhyATapRefusesAndWhomToCall` and `TestTheOperatorsStatusDoesNotCallALedgerWellThatHasStoppedTheLinks`.
