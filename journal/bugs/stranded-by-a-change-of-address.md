# A tap and a checker's replayers were stranded by changes of address

**Found by** the explorer (seeds 580 and 649), whose administrator was then made to help them, and by reading the code.

**How it showed.** Two taps swapped addresses, and swapped back. One had saved only the first swap, so it could not listen, and exited again and again. A moved checker's replayers went on calling its old address.

**Cause.** A node that cannot listen exited before it had heard from the ledger. A moved checker exited at once, while its replayers ask it for amendments once a second, and may ask nobody else.

**Fix.** A node whose address is in use asks for amendments before it exits, and saves them. A moved checker answers its replayers for two seconds more. The fake clock's administrator no longer helps a node whose move was undone.

**Cost.** A moved checker exits two seconds later. A replayer that was down meanwhile [still needs a person](nobody-calls-a-stranded-node.md).

**Test.** `TestATapThatSavedASwapOfAddressesHearsOfTheSwapBack` and `TestAMovedCheckersReplayersHearWhereItWent`.
