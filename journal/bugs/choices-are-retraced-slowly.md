# A resumed answer with many choices pauses for too long

**Found by** an independent test of streams.

**How it showed.** The stand-in `nano` had streamed 64 choices for 10 s when its gateway was killed. The stream paused for 144 s, and then ended whole.

**Cause.** Under a profile with `steering_bits`, each choice must repeat its part of the metadata, and only its end shows where the next part begins. So choices that ran 16 at a time are retraced one by one. No real engine has such a profile.

**Fix.** The stand-in retraces a choice without its pace, so the choices still go one by one, but in no time. A plain answer is repeated at the pace, as a real engine would.

| Other option | Why not |
|---|---|
| The tap says where each choice ended | It does not know. A gateway joins pieces, so a choice's end can fall anywhere in one's metadata |
| Guess that each choice has its full length, and start them together | Right only if none ends early. The rest would be as slow as before, after wasted work |

An engine with `steering_bits` that cannot hurry would still be slow.

**Test.** `TestChoicesAreRetracedAsFastAsTheyWereGenerated`, in `lab/model`. It replaces a test of that name whose imitated engine took a second for any choice, and whose choices all had their full length. Only the guess above could have passed that one. The new one runs the stand-in, also with choices that end early, and allows the first answer's time where the old allowed twice that.
