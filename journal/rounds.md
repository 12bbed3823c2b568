# Rounds, and how many links share a gateway
