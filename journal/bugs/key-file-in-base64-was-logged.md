# A key file that was still in base64 was written to the log

**Found by** an independent test of the guards.

**How it showed.** The error held every key of the file.

**Cause.** All before the padding was taken for the name of a setting.

**Fix.** A name is quoted only if it has at most 40 letters, dots, dashes and underscores.

**Cost.** A misspelt name with a digit is given only by its line.

**Test.** `TestAKeyFileInBase64IsNotQuoted`.
