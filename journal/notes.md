# Named inspectors, and their notes

**Its store was replaced by [facts](facts.md), and its acknowledgements by [cases](cases.md).**

**The problem.** Inspectors could look at findings, but not record that anybody had dealt with one, and they all shared one token. A note must name its author, and must outlive the office's disk,
which the rest of the design treats as a cache. These choices were reasoned, not measured: there is one note every few minutes at most, so speed decides nothing.

## Where notes live

| Option | Why not, or why |
|---|---|
| The office's disk, with backups | A confirmed note is lost between backups, and the office gains state that matters. |
| Facts in the ledger | One lying replica can erase the ledger. Notes would also be unreadable whenever it has no quorum, which is when inspectors most want them. |
| The ledger and the saved evidence, like votes | That is safe, but every rule that reads the evidence would have to step over things that are not evidence. |
| **A set at each replica, outside the ledger** | Chosen. Notes are never changed, so they need no order and no consensus: the union of the copies is the truth. No rule can see them, so they cannot change a standing. |

The office confirms a note when a majority has synced it. It reads every replica, not only a majority, and names those that it has not read. With three replicas, a majority can be one that has lost its disk and one that
was down for the write, so a majority's answer would look whole when it was not.

At first the office was to repair the replicas' sets. But then two disks that fail one after the other, while the office is down, lose a note. So replicas copy from each other, with the same loop that the office reads with.

## Who can read them

Replicas belong to other parties, and a note may say "we suspect this checker". So the whole note is encrypted, with the finding's name inside it.

The key derives from the office's draw key. A key of its own would have changed the ceremony and every existing key file. The signing key is dropped when it is replaced, whereas old draw keys stay in the file, so notes survive a rotation.

The operator reads findings through the console, since its keys cannot reach the replicas. That is why there are guests as well as inspectors, and why reports leave notes out.

## Signing in

`coreos/go-oidc` and `golang.org/x/oauth2` do the protocol. The standard library's `CrossOriginProtection` stops forged requests, so forms carry no token. `SameSite` cookies alone would not do:
another port on the same host is the same site, and the browser test posts from one.

The token's sessions are signed cookies, which cannot be revoked. People's sessions are in the office's memory instead, so that signing out, or restarting with other rules, really ends them.
A sign-in that has only begun is kept in the browser's cookie, so strangers cannot fill that memory.

`oidc-provider` puts the email address only in its user info, as the standard allows, and some providers put groups only in the ID token. So the office reads both, and never takes an address from one and its verification from the other.

## What is not done

Notes could not be deleted [at first](bugs/note-cannot-be-deleted.md). People do not sign their own notes, so the office's engineer could write in anybody's name. The provider cannot end a session early.
