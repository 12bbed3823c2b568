# An old retention key could not be dropped after seven epochs

**Open,** and it has no test. In two runs of real processes, `keys retention drop` still refused about 16 epochs after the last gateway's restart. Nothing was lost.

Each had epochs of 5 s, 12 vaults in 3 racks, one rack wiped, and agents' calls at a pace of 100 tokens a second. That load ended about when the last gateway restarted. In two runs with no pace, the key was dropped within eight epochs.

Vaults still held files that were two minutes old, and a large request's file had been written a minute after the load ended. So a long answer was probably still open. Renewals should have let pruning go on all the same, and why it did not is unknown.
Neither run went on until the key could be dropped.

Ten runs on the fake clock did not show it: each dropped the key within seven epochs. They had epochs of 2 or 5 s, and
variously a long answer, load that went on, a torn file, a wiped vault, or four wiped of twelve in racks.
