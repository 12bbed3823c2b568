# Vaults and replicas confirmed writes while a folder was unmounted under them

**Found by** an independent attack on [the fix for bare mount points](writes-on-a-bare-mount-point.md). We then tried the other roles.

**How it showed.** With a vault's `shards` as the mount, and away for 15 s, 42 of 70 reveals were missed. Replicas noticed a bare mount point, but went on acknowledging records when their folders were swapped for others of their own.

**Cause.** Stores reached their files by path, wherever that led. [A vault's mark](vaults-folder-swapped.md) covered only its data folder.

**Fix.** A replica or a vault holds each of its folders open, as a `disk.Pinned`. While the path leads elsewhere, every read, write and sync fails, in a way that proves no loss.
Only a folder that has really been deleted is made again, so a vault whose shards are deleted still repairs itself. A vault that finds other files in the place of its shards exits, to be started on them.

Taps, gateways, checkers and the office are not pinned. No other node counts on their disks, and each may start on an old or empty one. The office's archive is compared with the ledger at every pass.

**Cost.** Two `stat` calls for each sync or read, and four for each other use of a file's name. A folder cannot be unmounted in the plain way while its node runs. No format changes.

**Test.** `TestAVaultWhoseFolderOfShardsAloneIsUnmountedStoresNothing`, `TestReplicasWhoseFoldersAreSwappedConfirmNothing` and `TestAPinnedFolderThatIsAwayConfirmsNothingAndProvesNoLoss`.
