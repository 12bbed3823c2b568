# Facts in place of findings
