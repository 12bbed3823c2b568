# The documented deployment did not start under the shipped systemd unit

**Found by** an independent test of the operator's tools.

**How it showed.** Under a real systemd, nodes could read neither `/etc/tapseal` nor `/var/lib/tapseal`, nothing was archived, and an `accord.toml` that root had fetched under a strict umask stopped each node's next start.

**Cause.** `keys new` and `genesis` made every missing parent private. A file's mode depended on the umask. The unit made the archive's folder read-only.

**Fix.** Only the last folder is private, and modes hold whatever the umask. The unit lets the office write to `/srv/archive`. A replaced accord or key file is now also synced with its folder, which it was not.

**Cost.** None.

**Test.** `TestWhatRootMakesForANodeIsReadableWhateverTheUmask`.
