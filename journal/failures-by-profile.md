# Failures by profile

## The problem

A name may have several profiles, such as one for each kind of card. If only one of them fails, that points to a fault and not to a cheat. `where` could not show it: a vote had the first position of the model's name in the terms, whichever profile had answered.

| Option | Outcome |
|---|---|
| Add the profile's digest to each vote | Not built. It adds 32 bytes to each of three votes on every challenge, and lets a vote carry bytes that the operator chose |
| A flag and a second number | Not built. It needs a new form of vote |
| **Let the number be the position that has both the name and the profile** | Chosen. No encoding changes, and an old verifier finds the same name there |

An old vote would then seem to name the first profile. So the number stands for a profile only in an epoch under the rules of data format 6, which old checkers never see. Earlier epochs count under "none named", as does an answer whose profile was not declared.
Old and new checkers may both vote in the epoch of an upgrade. So two votes now agree on a model if they give its name, and need not give one number.

The report and the first page do not show profiles, so old dossiers' reports are as they were.

`TestFailuresAreCountedUnderTheProfileThatAnswered` has one name with two profiles, of which the second fails.
