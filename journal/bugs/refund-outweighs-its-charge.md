# A refund could outweigh its charge

**Found by** an independent reading of the tap.

**How it showed.** In a simulation of a share of 20 GiB, a client that held 4 GiB of prompts across an epoch went from 80% of the replicas' room to all of it.

**Cause.** A tap halves every charge for each epoch that the replicas free. An exchange that ended with no output was refunded its whole first charge, and the excess came off the total of all clients' charges.

**Fix.** A charge notes how many epochs had been freed, and its refund is halved as often as it was.

**Cost.** Eight bytes for each open exchange.

**Test.** `TestARefundTakesNothingOffOtherClientsCharges`, which failed without the fix.
