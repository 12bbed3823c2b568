# An old answer passed for a new one

**Found by** an independent test of the guards.

**How it showed.** Behind a cache, the JavaScript package accepted five answers, of which the tap saw one.

**Cause.** A receipt bound nothing fresh from the client.

**Fix.** Each package puts 64 random spaces and tabs after the brace that opens a request. Receipts already bind every byte, and the tap's canonical request ignores white space. A header would have needed a new receipt format, and every proxy to pass it on. A client without a package must add such bytes itself. If it does not, `receipt verify` still rejects an answer that a file has for two times of sending.

Errors have no receipt. One would prove nothing, since a front that can make up an error can as well drop the connection, and no package returns an error as an answer.

**Cost.** 64 bytes a request, which count towards the largest body. A program that signs its bodies must add the nonce first.

**Test.** `TestAnOldAnswerDoesNotPassForANewOne`, `TestOneReceiptDoesNotPassForTwoRequests`.
