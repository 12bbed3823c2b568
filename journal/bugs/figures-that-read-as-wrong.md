# Some of the console's figures read as wrong

**Found by.** A test of the console in a browser.

**How it showed.** "650 kB in the 303 kB", "211 B in the 0 B", 288 of 8,291 called 4.9%, and an outage of a little over two minutes called three.

**Cause.** The bound is on padded bytes, and an epoch that was not drawn had no delivered bytes. Epochs are weighed by their size. Minutes were rounded up.

**Fix.** A bound beyond the whole is put in words, a reader takes delivered bytes from the seals, the sentence says when weighing changes the share, and lengths keep their seconds. See [one judgement](../one-judgement.md).

**Test.** `TestTheFiguresReadAsTrue`, in the console.
