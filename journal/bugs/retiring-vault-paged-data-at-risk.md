# Retiring a vault fired `TapsealDataAtRisk`

**Found by** an independent test of a deployed site.

**How it showed.** The alert gave a margin of -1, and `status` 3.

**Cause.** A vault that shares no stripe reported -1.

**Fix.** Its gauge is NaN.

**Cost.** None.

**Test.** `TestARetiringVaultReportsNoMargin`.
