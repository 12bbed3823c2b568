// Package frames holds the ways of sending frames that journal/rounds.md and journal/overlap.md reject. Each is a few
// changes to the product, which are listed in frames_test.go. To build a tapseal with each, and time one of them:
//
//	go test ./frames -out /tmp/frames
//	tapseal bench --rate 20000 --binary "$(command -v tapseal)" --binary /tmp/frames/eager
//
// They are for measuring only. The one named overlap can get an honest operator accused.
//
// linger.patch is the design that lost in journal/intake.md. Apply it to commit 16eaf28f with "git apply".
// several-loops.patch lost in journal/many-links.md, and applies to commit b7bfb4ba.
// grown-stacks.patch and late-replica.patch lost in journal/commit-account.md, and apply to commit 2c392004.
package frames
