# A replaced checker's key got the new opening key

**Found by** an independent test of a deployed site.

**How it showed.** Both were replaced with no warning, and the old key file opened the public opening.age.

**Cause.** Nothing recorded to whom an opening key was sent.

**Fix.** `keys accept` notes the recipients from the file's header. `enact` asks the checkers, and refuses a key that went to any key but the new terms' checkers', even with `--force`. `keys opening --key` now replaces opening.pub.

**Cost.** A checker's key file has one more line, which an earlier release refuses.

**Test.** `TestACheckerKnowsWhetherItsOpeningKeyWentToAReplacedKey`.
