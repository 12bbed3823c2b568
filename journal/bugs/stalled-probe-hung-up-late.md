# A probe hung up on a padded answer after 20 s, and not 15

**Found by** a chance failure of `TestABypassCannotHideInTheFormOfItsAnswers`, which is unchanged.

**Cause.** A probe looked at its answer every five seconds, and dated any growth by that look.

**Fix.** Its first look comes after half a second. Later growth is still dated up to five seconds late.
