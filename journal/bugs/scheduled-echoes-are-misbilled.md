# Under a schedule, an echo of several prompts had wrong running counts

**Found by** an independent test of the APIs.

**How it showed.** The count fell from 978 to 0 in one stream, so a client that hung up would have paid too little.

**Cause.** The tap took each choice to echo an equal share of all the prompts' JSON.

**Fix.** It counts each choice beyond its own prompt's text, up to that choice's limit.

**Cost.** Four bytes for each input, while an echo is open. A prompt of token ids is still a guess, of four bytes each.

**Test.** `TestAScheduleBillsEachChoiceBeyondItsOwnEcho`.
