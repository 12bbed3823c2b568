# A closed case's file verified with its doubts cut out

**Found by** an independent reading of the cases.

**How it showed.** Whoever passed a file on could remove a checker's opinion against the reply. The case then looked accepted by all.

**Cause.** Each statement is signed alone, and none named the opinions.

**Fix.** A closure lists the doubting opinions that the office had, and a file that lacks one is unsound.

**Cost.** Such a closure has a new form. Earlier closures bind no opinion, and none can bind a later one.

**Test.** `TestAClosedCasesFileCannotLackADoubtThatTheOfficeSaw`, in `internal/office/cases`.
