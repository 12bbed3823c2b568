# Repair: recorded placement, and readiness that is earned
