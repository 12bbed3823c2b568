# Making a closure final

## The problem

A case's statements form a set that only grows, so that any number of offices can add to it. But "only one closure" and "at most eight replies" cannot be checked on such a set before writing: two writers both pass. With a stall of half a second, 8 of 8 closed cases changed their outcome.

## Options

- **A lock at the console.** It leaves out the command and a second office. We keep it only so that the loser at one console is refused before anything is saved.
- **The earliest closure wins.** A slow write can arrive later with an earlier time.
- **Replicas refuse a second closure.** Then only one is confirmed, but the other is on a minority, and is copied to all. Readers cannot tell which is which.
- **A ballot for each case,** as for seals. That is exact, and needs a new kind of slot in the replicas' rules, for something that happens a few times a year.
- **Write, then read.** Of two writers that each save at a majority and then read from one, at least one sees the other. We chose this.

A closure that has seen no rival gets a second statement, its filing, and only then is it confirmed. A reply is filed first, since the point of its limit is that the bytes are never stored.

## What it costs

Two closures can see each other. Both inspectors are then told, and the case is explained only if both say so. A reply whose office fails just after its filing keeps its place.

At first two replies could both lose the last place. Now the one with the higher hash withdraws its filing, and the other waits for that.
