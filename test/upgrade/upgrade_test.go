package upgrade

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/test/harness"
)

func TestAClusterOfAnEarlierReleaseGoesOnAndLosesNothing(t *testing.T) {
	files, err := filepath.Glob("testdata/*.tar.gz")
	if len(files) == 0 {
		t.Fatal("there is no recorded cluster:", err)
	}
	running := make(chan struct{}, 2) // Each takes most of a core even while it is idle, and the gate gives them four.
	for _, file := range files {
		release := strings.TrimSuffix(filepath.Base(file), ".tar.gz")
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			running <- struct{}{}
			t.Cleanup(func() { <-running })
			harness.Binary(t)
			harness.Lock(t, "upgrade-"+release) // its addresses are fixed
			c := harness.New(t)
			tar(t, "-xzf", file, "-C", c.Dir)
			var was said
			check(t, json.Unmarshal([]byte(read(t, filepath.Join(c.Dir, saidFile))), &was))

			wantSavedEvidenceSound(t, c, was)
			c.Up()
			answers := c.Chat(8)
			c.Settle()
			c.WantSealed(answers...)
			wantSameEpochs(t, c, was)
			wantSameFindings(t, c, was)
			if got := c.Receipts(filepath.Join(c.Dir, receiptsFile)); got["sealed"] != was.Receipts {
				t.Errorf("the old receipts are %v, want %d sealed", got, was.Receipts)
			}

			// What this build has made of the folders is sound, and opens again.
			nodes := c.Nodes("replica", "vault")
			c.Down()
			for _, n := range nodes {
				harness.Must(t, "fsck", "--accord", filepath.Join(c.Dir, "accord.toml"), n.Data)
			}
			c.Up()
			wantSameEpochs(t, c, was)
			wantSameFindings(t, c, was)
		})
	}
}

// wantSavedEvidenceSound verifies the old bundles and proofs, with no cluster.
func wantSavedEvidenceSound(t *testing.T, c *harness.Cluster, was said) {
	for _, e := range was.Epochs[:was.Bundles] {
		wantVerified(t, c, bundleFile(c, e.Epoch), e)
	}
	accord, proofs := filepath.Join(c.Dir, "accord.toml"), filepath.Join(c.Dir, proofsFile)
	out := harness.Must(t, "receipt", "verify", "--json", "--accord", accord, proofs)
	if strings.Count(out, `"sealed"`) != was.Proofs {
		t.Errorf("want %d saved proofs to be sealed:\n%s", was.Proofs, out)
	}
}

func wantVerified(t *testing.T, c *harness.Cluster, bundle string, e harness.Epoch) {
	t.Helper()
	exit, word := 0, ""
	if e.Mismatch > 0 {
		exit, word = 1, "VIOLATION"
	} else if e.Challenges > 0 {
		word = "ALL MATCH"
	}
	got := harness.Run(t, "verify", "--accord", filepath.Join(c.Dir, "accord.toml"), bundle)
	if got.Exit != exit || !strings.HasPrefix(got.Stdout, word) {
		t.Errorf("the bundle of %+v gives %+v", e, got)
	}
}

// wantSameEpochs checks that no root or verdict has changed, and that each challenge that had no verdict is a match.
func wantSameEpochs(t *testing.T, c *harness.Cluster, was said) {
	var challenges []harness.Challenge
	for i, is := range c.WaitClosed(len(c.Epochs())) {
		want := is
		want.Mismatch, want.RevealMissed = 0, 0
		if i < len(was.Epochs) {
			want = was.Epochs[i]
			if want.State == "sealed" {
				want.Challenges = is.Challenges
			} else if want.Challenges > 0 {
				challenges = append(challenges, c.Challenges(is.Epoch)...)
			}
			bundle := filepath.Join(t.TempDir(), "bundle")
			c.Must("export", "--epoch", fmt.Sprint(is.Epoch), "--out", bundle)
			wantVerified(t, c, bundle, want)
		}
		want.State, want.Match = "closed", want.Challenges-want.Mismatch
		if is != want || is.Exchanges > 0 && is.Challenges == 0 {
			t.Errorf("got %+v, want %+v", is, want)
		}
	}
	same := func(was, is harness.Challenge) bool {
		for checker, vote := range was.Votes {
			if is.Votes[checker] != vote {
				return false
			}
		}
		return is.Epoch == was.Epoch && is.Index == was.Index && is.By == was.By &&
			is.Verdict == strings.Replace(was.Verdict, "pending", "match", 1)
	}
	if !slices.EqualFunc(was.Challenges, challenges, same) {
		t.Errorf("the challenges were\n%+v\nand are\n%+v", was.Challenges, challenges)
	}
}

// wantSameFindings checks the findings, the notes on them, and the standing that follows from them.
func wantSameFindings(t *testing.T, c *harness.Cluster, was said) {
	are := findings(t, c)
	for _, f := range was.Findings {
		if f.Kind != "overdue" && !slices.Contains(are, f) { // what was overdue has now been done
			t.Errorf("the finding %+v is not among %+v", f, are)
		}
	}
	var listed struct{ Findings []struct{ ID, Kind string } }
	check(t, json.Unmarshal([]byte(call(t, "GET", c.Console+"/api/v1/findings", "")), &listed))
	noted := map[string]bool{}
	for _, f := range listed.Findings {
		if strings.Contains(call(t, "GET", c.Console+"/findings/"+f.ID, ""), noteText) {
			noted[f.Kind] = true
		}
	}
	if !noted["mismatch"] || !noted["outage"] {
		t.Errorf("only these kinds of finding still have their notes: %v", noted)
	}
	is := c.Standing()
	if is.Standing != was.Standing.Standing || is.Claims.Answers.State != was.Standing.Claims.Answers.State ||
		is.Claims.Coverage.State == "violated" ||
		is.Claims.Coverage.UnrecordedSeconds < was.Standing.Claims.Coverage.UnrecordedSeconds {
		t.Errorf("the standing was\n%+v\nand is\n%+v", was.Standing, is)
	}
}
