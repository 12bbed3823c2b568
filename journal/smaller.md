# What could go, and what had to stay
