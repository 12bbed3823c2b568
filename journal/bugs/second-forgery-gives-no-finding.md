# After one forged receipt, a later one left its period compliant

**Found by** an independent test of what users and inspectors are told.

**How it showed.** A receipt was forged for a lane that was never opened, and gave a finding. The tap's key was replaced. A later forgery, with the new key, read `missing`, but gave no finding, and its period was compliant. A first finding of `receipt-unproven` hid a later concealment in the same way.

**Cause.** To bound the evidence, a lane gets one such finding, and a tap got one for all its made-up lanes. Nothing recorded a complaint that was left out.

**Fix.** That bound is now for each key, and an exhibit that proves less does not stand for one that would prove more. A complaint that still gets no finding of its own raises the earlier finding's count to the open epoch. Coverage is unconfirmed in every period from that finding up to that epoch.

**Cost.** Such a complaint posts nothing to the webhook but the change of standing. Whoever holds two missing receipts can keep coverage unconfirmed until the tap's key is replaced. No format changes, but earlier readers ignore the count.

**Test.** `TestOneFindingBuysNoSilenceAboutLaterForgeries`, in `test/coverage`.
