# An office could enact a roster that gave its place to a stranger

**Found by** a reading of the code.

**How it showed.** The operator proposed `--office` with a key of its own, and `roster enact --sign` signed.

**Cause.** [The check](roster-takes-a-key-that-nobody-holds.md) applied only once the office had made some new key with `--replacing`.

**Fix.** A new key must be the one that `--replacing` made, or that of the file in `--new-key`, as for an amendment.

**Cost.** A key that is made without `--replacing` needs that flag. Two independent tests of the sites made theirs so. Their copies differ only by the flag.

**Test.** `TestAnOfficeThatHasMadeNoNewKeyEnactsNone`, in `test/sites`.
