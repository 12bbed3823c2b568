# Answers that could have been resumed were cut

**Found by** independent tests of streams, of fleets and of the limits.

**How it showed.** A gateway's loss cut streams under a schedule, after a model's update, beside a gateway that was starting or full, and when an orderly stop followed a crash.

**Cause.** Each was a case of its own: the tap kept no request, dropped it at the first move, offered only current profiles, or took one refusal as final.

**Fix.** An exchange keeps its request and its profile until it ends, and counts its crashes. It waits for a gateway that has the profile, and a begun answer is offered ten more times to one that has no room. Under a schedule only the new text is buffered. A withdrawn model is still not resumed.

**Cost.** A move frees the link's open streams from the pace, which a gateway could already claim. Steered streams [came later](steered-streams-are-cut.md).

**Test.** `test/link/moves_test.go`.
