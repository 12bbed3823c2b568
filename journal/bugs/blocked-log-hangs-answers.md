# A log that blocked hung a lost gateway's answers for ever

**Found by** an independent test that recorded clients under faults.

**How it showed.** A tap's log was on a frozen disk, or in a pipe that nobody read. The tap served on, and passed `/health`. When a gateway was then lost, its streams got only keep-alives, and the tap never dialled it again.

**Cause.** Every role wrote its log from whichever goroutine had something to say, and the tap logs the loss before it moves the answers.

**Fix.** One writer for every role, in `core/daemon/log.go`. A line still waits until it is written, so that a crash loses none, but for 50 ms at most. After that nobody waits until the log has caught up. It keeps 1 MiB of lines, and then counts what it drops. Moving that one line would have left every other.

**Test.** `TestABlockedLogHoldsNobodyUpAndSaysWhatItLost`.
