# A missed or a rival edition of the roster gave a pass

**Found by** an independent test of many sites.

**How it showed.** `report` said compliant from a folder that lacked the edition with the cheat. `standing` took a register's answer for a rival edition of the same number.

**Cause.** Editions were compared by number, and the commands never asked the register for its own.

**Fix.** `standing`, `report` and `export` first merge the register's editions. They refuse a rival, and compare digests. They say if the register could not be asked.

**Cost.** One more call, of up to 5 s if the register hangs.

**Test.** `TestCommandsTakeTheRegistersLaterEditionsAndRefuseARival`.
