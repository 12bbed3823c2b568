# Signalling through honest answers
