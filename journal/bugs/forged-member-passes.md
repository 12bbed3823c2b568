# `receipt verify` passed a line whose `response` was forged

**Found by** an independent test of the clients.

**How it showed.** The true body was kept under a second member, `Response`. The command said `sealed`, while every other reader of the line saw the forged answer.

**Cause.** Go's decoder ignores the case of names, and takes the last of two.

**Fix.** `receipt.Exchange` refuses a line that has a name twice, or one of its own names in another case. So do the JavaScript package and the console's page.

**Cost.** None.

**Test.** `TestALineThatReadersCouldUnderstandDifferentlyIsRefused`.
