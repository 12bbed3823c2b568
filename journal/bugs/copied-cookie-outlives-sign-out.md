# Signing out left a copied cookie valid

**Found by** a reading of the journal and the code.

**How it showed.** A copy of the session's cookie opened the console for the rest of its 12 hours.

**Cause.** Signing out only asked the browser to forget it.

**Fix.** Each session has a random name, and the office keeps a file of those that have ended early. If the office loses its disk, change the token.

**Cost.** One more file in the office's folder.

**Test.** `TestSigningOutEndsEveryCopyOfThatSessionAndNoOther`.
