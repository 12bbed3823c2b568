# `--out` changed a file's owner, and failed on a long name

**Found by** an independent test of the commands' output files.

**How it showed.** A report with the mode 0640 that root wrote again locked out its reader. A name of 245 bytes was "too long".

**Cause.** The draft that replaces the file took only its mode, and a dossier's draft not even that. Each added to the file's name.

**Fix.** Drafts have short names, and take the mode, owner and group. If the user cannot give those, the file is written in place, unless it is a dossier.

**Cost.** A full disk can spoil a file that is written in place. A new dossier now obeys the umask.

**Test.** `TestAnOutputKeepsItsOwnerAndMayHaveTheLongestName`.
