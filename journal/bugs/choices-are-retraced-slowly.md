# A resumed answer with many choices pauses for too long

**Found by** an independent test of streams.

**How it showed.** The stand-in `nano` had streamed 64 choices for 10 s when its gateway was killed. The stream paused for 144 s, and then ended whole.

**Cause.** Under a profile with `steering_bits`, each choice must repeat its part of the metadata, and only its end shows where the next part begins. So choices that ran 16 at a time are retraced one by one. No real engine has such a profile.

**Fix.** None has been tried. The tap could send where each choice ended, or the stand-in could retrace without its pace.

**Test.** `TestChoicesAreRetracedAsFastAsTheyWereGenerated` is expected to fail.
