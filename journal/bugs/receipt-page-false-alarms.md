# The receipt page raised false alarms

**Found by** an independent test of the console in a browser.

**How it showed.** A bare response as the upload, or an empty box, "may have gone around the audit". A true request with Windows line ends was not valid. A whole header line, or a wrapped receipt, was refused.

**Cause.** The page took whatever it could not read for an answer without a receipt. A box changes line ends.

**Fix.** Such input is "Not checked", with what to do. The header's name and white space are dropped, and a pasted request is tried with both kinds of line end.

**Cost.** A request that mixes both kinds must be checked from a saved exchange.

**Test.** `TestTheReceiptPageRaisesNoAlarmOverHowThingsWerePasted`.
