//go:build linux

package promises

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/promises/verify"
)

// The planted bugs show that the main checks can fail on a real cluster. This shows it for the rest.
func TestEachCheckOfTheHistoryCanFail(t *testing.T) {
	lane, before := verify.Lane{Tap: cheatingLink, Number: 1}, time.Now()
	root, agreed := "01"+strings.Repeat("00", 31), map[string]verify.Reason{"checker-0": 1, "checker-1": 1}
	bundle := func(n uint64, e verify.Entry, c verify.Challenge) *verify.Bundle {
		e.Lane, c.Blob = lane, verify.Hash{1}
		return &verify.Bundle{Seal: verify.Seal{Epoch: n, Previous: verify.Hash{byte(n - 1)}, Root: verify.Hash{byte(n)}, Entries: []verify.Entry{e}}, Challenges: []verify.Challenge{c}}
	}
	padded := verify.Totals{Bytes: 32}
	second := func(h *history, c verify.Challenge) {
		h.sawBundle(time.Now(), bundle(2, verify.Entry{FromSize: 5, Size: 6, From: padded, To: padded}, c))
	}
	receipt := func(index uint64, size uint32) (verify.Receipt, pieceSize) {
		release := verify.Release{Lane: lane, Index: index, Pieces: 2}
		return verify.Receipt{Release: release, Salt: verify.Hash{byte(size)}}, pieceSize{size, true, int(size)}
	}
	// Each of these opens the first leaf. An exchange is known by the size of its piece.
	opens := func(h *history, exchange byte, text int, sizes ...uint32) {
		o := verify.Opening{Salt: verify.Hash{exchange}, Length: text, Sizes: sizes}
		h.sawLeaves("the opening", verify.Challenge{Lane: lane, Index: 4, Record: verify.Record{Size: 32}}, o)
	}
	leaves := func(h *history, sizes ...uint32) { opens(h, 10, 10, sizes...) }
	votes := func(h *history, asked time.Time, verdict string, votes map[string]string) {
		h.sawChallenges(asked, 1, []challengeRow{{"request", verdict, votes}})
	}
	for name, test := range map[string]struct {
		breaks string
		report func(*history)
	}{
		"an answer that was asked for earlier knows less": {"", func(h *history) {
			h.sawEpochs("replica-1", before, 1, nil)
			votes(h, before, "pending", nil)
			h.sawFindings(before, nil)
		}},
		"a frame that ends no answer is enlarged": {"P6", func(h *history) {
			h.released(verify.Receipt{Release: verify.Release{Lane: lane, Index: 4, Pieces: 2}}, pieceSize{5, true, 5})
			enlarged := verify.Record{Size: 96, Frame: 1 << 63}
			o := verify.Opening{Salt: verify.Hash{10}, Length: 10, Sizes: []uint32{10, 86}}
			h.sawLeaves("the opening", verify.Challenge{Lane: lane, Index: 4, Record: enlarged}, o)
		}},
		"two receipts differ": {"P1", func(h *history) {
			h.released(verify.Receipt{Release: verify.Release{Lane: lane, Index: 4, Pieces: 3}}, pieceSize{})
		}},
		"another record is there": {"P1", func(h *history) { second(h, verify.Challenge{Lane: lane, Index: 4, Votes: agreed, Verdict: 1}) }},
		"a root changes":          {"P2", func(h *history) { h.root("replica-1", 1, "other") }},
		"a checkpoint differs":    {"P2", func(h *history) { h.sawCheckpoint("the office", 1, verify.Hash{9}) }},
		"a checkpoint with no bundle differs": {"P2", func(h *history) {
			h.root("replica-1", 2, "02")
			h.sawCheckpoint("the office", 2, verify.Hash{9})
		}},
		"an epoch is forgotten":  {"P2", func(h *history) { h.sawEpochs("replica-1", time.Now(), 1, nil) }},
		"a challenge is dropped": {"P3", func(h *history) { h.sawChallenges(time.Now(), 1, nil) }},
		"closed too soon":        {"P3", func(h *history) { h.sawSummary("the office", epochRow{Epoch: 2, State: "closed", Challenges: 1}) }},
		"a verdict is withdrawn": {"P4", func(h *history) {
			votes(h, time.Now(), "pending", map[string]string{"checker-0": "match", "checker-1": "match"})
		}},
		"a vote vanishes": {"P4", func(h *history) {
			votes(h, time.Now(), "match", map[string]string{"checker-0": "match", "checker-2": "match"})
		}},
		"an epoch reopens": {"P4", func(h *history) {
			h.sawEpochs("replica-1", time.Now(), 1, []epochRow{{Epoch: 1, Root: root, State: "drawn"}})
		}},
		"bytes dodge the draw":       {"P6", func(h *history) { h.released(receipt(3, 1)) }},
		"a piece has the padding":    {"", func(h *history) { leaves(h, 32, 0) }},
		"a piece is exact":           {"", func(h *history) { leaves(h, 10, 22) }},
		"two pieces are exact":       {"", func(h *history) { h.released(receipt(4, 21)); leaves(h, 10, 22) }},
		"a piece is recorded short":  {"P6", func(h *history) { leaves(h, 9, 23) }},
		"a piece is recorded long":   {"P6", func(h *history) { leaves(h, 11, 21) }},
		"two pieces swap sizes":      {"P6", func(h *history) { h.released(receipt(4, 22)); leaves(h, 22, 10) }},
		"an unopened piece is short": {"P6", func(h *history) { h.released(receipt(4, 21)); leaves(h, 10, 20, 2) }},
		"a leaf has other text":      {"P6", func(h *history) { opens(h, 10, 9, 10, 22) }},
		"its leaf is another's":      {"P6", func(h *history) { opens(h, 7, 10, 10, 20, 2) }},
		"a receipt has no leaf":      {"P6", func(h *history) { leaves(h, 32) }},
		"leaves do not fill a frame": {"P6", func(h *history) { leaves(h, 10, 21) }},
		"a record is skipped": {"P6", func(h *history) {
			h.sawBundle(time.Now(), bundle(2, verify.Entry{FromSize: 6, Size: 6, From: padded, To: padded}, verify.Challenge{Votes: agreed, Verdict: 1}))
		}},
		"a false mismatch": {"P7", func(h *history) {
			second(h, verify.Challenge{Votes: map[string]verify.Reason{"checker-0": 2, "checker-1": 2}, Verdict: 2})
		}},
		"a false concealment":    {"P7", func(h *history) { h.sawFindings(before, []findingRow{{Kind: "concealment", Cause: "bypassed"}}) }},
		"a false bypass":         {"P7", func(h *history) { h.sawFindings(before, []findingRow{{Cause: "bypass-unproven"}}) }},
		"a receipt in doubt":     {"P9", func(h *history) { h.sawFindings(before, []findingRow{{Cause: "receipt-unproven"}}) }},
		"a checker called lazy":  {"agreement", func(h *history) { h.sawFindings(before, []findingRow{{Kind: "lazy", Subject: "checker-0"}}) }},
		"an honest dissent":      {"agreement", func(h *history) { h.sawFindings(before, []findingRow{{Kind: "dissent", Subject: "checker-0"}}) }},
		"a finding is postdated": {"findings", func(h *history) { h.sawFindings(time.Now(), []findingRow{{Kind: "outage", Epoch: 1}}) }},
		"a finding is shortened": {"findings", func(h *history) { h.sawFindings(time.Now(), []findingRow{{Kind: "outage", Seconds: -1}}) }},
		"a finding is reworded":  {"findings", func(h *history) { h.sawFindings(time.Now(), []findingRow{{Kind: "outage", Detail: "other"}}) }},
		"a finding is deleted":   {"findings", func(h *history) { h.sawFindings(time.Now(), nil) }},
		"a cheat passes": {"cheats", func(h *history) {
			second(h, verify.Challenge{Lane: lane, Record: verify.Record{Ending: 1}, Votes: agreed, Verdict: 1})
		}},
	} {
		r, err := newRecorder(t.TempDir(), io.Discard, func(string) {})
		if err != nil {
			t.Fatal(err)
		}
		defer r.close()
		h := newHistory(r, verify.Hash{})
		h.cheat, h.checkerLies = true, true
		h.released(receipt(4, 10))
		h.sawBundle(time.Now(), bundle(1, verify.Entry{Size: 5, To: padded}, verify.Challenge{Votes: agreed, Verdict: 1}))
		h.sawFindings(time.Now(), []findingRow{{Kind: "outage"}})
		time.Sleep(time.Millisecond) // so that what follows is asked later, by any clock
		test.report(h)
		if got, want := r.total("violations"), min(1, len(test.breaks)); got != want || r.total("violations of "+test.breaks) != want {
			t.Errorf("%s: want only a violation of %q, and got %s", name, test.breaks, r.totals())
		}
	}
}

func TestAnswersToARepeatedRequestMustHaveTheSameBytes(t *testing.T) {
	cut := func(text string) answer { return answer{text: []byte(text)} }
	whole := func(text string) answer {
		return answer{text: []byte(text), ending: verify.Ending{Finish: verify.Length}}
	}
	otherCount := whole("abc")
	otherCount.ending.Usage.Completion++
	for want, all := range map[bool][]answer{
		true:  {whole("abc"), cut("abc"), cut("a"), cut("")},
		false: {whole("ab"), whole("abbc"), cut("ac"), cut("abcd"), otherCount},
	} {
		for _, got := range all {
			for _, pair := range [][2]answer{{whole("abc"), got}, {got, whole("abc")}} {
				if r := new(repeats); !r.agree(nil, pair[0]) || r.agree(nil, pair[1]) != want {
					t.Errorf("%+v: want %t", pair, want)
				}
			}
		}
	}
}

func TestAClientNeverGetsMoreThanIsOpened(t *testing.T) {
	got := answer{request: sha256.Sum256([]byte("request")), text: []byte("ab")}
	for _, test := range []struct {
		request, text string
		byByte, want  bool
	}{{"request", "abc", false, true}, {"request", "a", true, true}, {"request", "a", false, false}, {"request", "ax", true, false}, {"another", "ab", false, false}} {
		hasText := func(text []byte) bool { return string(text) == test.text }
		if got.isIn(verify.Opening{Request: []byte(test.request), Length: len(test.text), HasText: hasText}, test.byByte) != test.want {
			t.Errorf("%+v", test)
		}
	}
}

func TestOnlyACertainAbsenceCounts(t *testing.T) {
	a := &absences{replicas: 3}
	now := func() time.Time {
		time.Sleep(time.Millisecond)
		defer time.Sleep(time.Millisecond)
		return time.Now()
	}
	want := func(from time.Time, tap string, want bool) {
		t.Helper()
		if useless, got := a.useless(from, now(), tap); got != want {
			t.Errorf("no majority is %v, with %v", got, useless)
		}
	}
	early := now()
	resume, heal := a.begin("replica-0", "", false), a.begin("replica-1", "tap-0", false)
	sent := now()
	want(early, "tap-0", false)
	want(sent, "tap-0", true)
	want(sent, "tap-1", false)
	heal()
	want(sent, "tap-0", false)

	a.begin("replica-1", "", true)() // it starts, with only one peer to catch up from
	want(sent, "tap-1", false)
	sent = now()
	want(sent, "tap-1", true)
	resume()
	want(sent, "tap-1", false)
}

func TestHalfOfTheReplicasAreEnoughOnlyForADiskThatIsNotEmpty(t *testing.T) {
	for _, test := range []struct {
		replicas, away int
		wiped, useless bool
	}{{3, 1, false, true}, {4, 0, true, false}, {4, 1, false, false}, {4, 1, true, true}, {4, 2, false, true},
		{5, 1, true, false}, {5, 2, false, true}, {6, 2, false, false}, {6, 2, true, true}, {6, 3, false, true}} {
		a := &absences{replicas: test.replicas}
		for i := range test.away {
			a.begin(fmt.Sprint("replica-", i+1), "", false)
		}
		time.Sleep(time.Millisecond)
		start := a.begin("replica-0", "", true)
		if test.wiped {
			a.wiped("replica-0")
		}
		start()
		time.Sleep(time.Millisecond)
		if useless, _ := a.useless(time.Now(), time.Now(), ""); useless["replica-0"] != test.useless {
			t.Errorf("%+v", test)
		}
	}
}

func TestACleanStopExcusesCatchingUpOnlyWithWitnesses(t *testing.T) {
	for name, test := range map[string]struct {
		before, after func(*absences)
		want          bool
	}{
		"one peer is dead":    {func(a *absences) { a.begin("replica-1", "", true) }, func(*absences) {}, true},
		"both peers are away": {func(a *absences) { a.begin("replica-1", "", true); a.begin("replica-2", "", false) }, func(*absences) {}, false},
		"the witness dies":    {func(a *absences) { a.begin("replica-1", "", true) }, func(a *absences) { a.begin("replica-2", "", true)() }, false},
		"the witness pauses":  {func(a *absences) { a.begin("replica-1", "", true) }, func(a *absences) { a.begin("replica-2", "", false)() }, true},
	} {
		a := &absences{replicas: 3}
		test.before(a)
		time.Sleep(time.Millisecond)
		stopped := time.Now()
		time.Sleep(time.Millisecond)
		test.after(a)
		if got := a.mayResume("replica-0", stopped, stopped); got != test.want {
			t.Errorf("%s: it may resume is %v", name, got)
		}
	}
}

func TestAnOutageIsTheTimeWithoutAMajority(t *testing.T) {
	start := time.Now()
	at := func(seconds time.Duration) time.Time { return start.Add(seconds * time.Second) }
	a := &absences{replicas: 3, spans: []*span{
		{replica: "replica-0", from: at(1), to: at(6)},
		{replica: "replica-1", from: at(3), to: at(9)},
		{replica: "replica-2", from: at(5), to: at(8)},
		{replica: "replica-0", tap: "tap-0", from: at(7), to: at(20)},
	}}
	if got := a.outages(start); len(got) != 1 || got[0] != 5*time.Second {
		t.Errorf("the outages are %v", got)
	}
}

func TestEachCheckOfTheStandingCanFail(t *testing.T) {
	const green = `{"standing": "answers-only", "claims": {"answers": {"state": "holds"}, "coverage": {"state": "holds", "unrecorded_seconds": 6},
		"compute": {"state": "not-checked"}, "channels": {"state": "not-checked"}}}`
	for name, test := range map[string]struct {
		truth    truth
		old, new string
	}{
		"nothing":                     {truth: truth{honest: true, outages: []time.Duration{3 * time.Second, 3 * time.Second}}},
		"a false accusation":          {truth{honest: true}, `"answers-only"`, `"not-compliant"`},
		"a cheat passes":              {truth: truth{caught: true}},
		"a long outage passes":        {truth: truth{outages: []time.Duration{6 * time.Second}}},
		"outages look shorter":        {truth: truth{outages: []time.Duration{3 * time.Second, 4 * time.Second}}},
		"better than a claim":         {truth{}, `"holds"`, `"unconfirmed"`},
		"an unchecked claim passes":   {truth{}, `"not-checked"`, `"holds"`},
		"a claim is left out":         {truth{channels: true}, `"answers-only"`, `"unconfirmed"`},
		"training was not looked for": {truth{}, `"answers-only"`, `"compliant"`},
		"better than compute":         {truth{compute: true}, `"not-checked"`, `"unconfirmed"`},
	} {
		var s standing
		if err := json.Unmarshal([]byte(strings.Replace(green, test.old, test.new, 1)), &s); err != nil {
			t.Fatal(err)
		}
		if err := test.truth.contradiction(s); (err == nil) != (name == "nothing") {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAStripeIsWholeOnlyWithDistinctShardsOnDistinctVaults(t *testing.T) {
	for h, want := range map[holders]bool{
		{1, 2, 4, 8, 16, 32, 64, 128, 256}: true,
		{1, 2, 4, 8, 16, 32, 64, 128, 0}:   false,
		{1, 2, 4, 8, 16, 32, 64, 128, 128}: false,
		{3, 0, 4, 8, 16, 32, 64, 128, 256}: false,
	} {
		if h.whole() != want {
			t.Errorf("%x is whole: %v", h, !want)
		}
	}
}

func TestAnOpeningEndsAsTheReceiptSays(t *testing.T) {
	stop, other := verify.Ending{Finish: verify.Stop}, verify.Ending{Finish: verify.Stop, Usage: verify.Usage{Prompt: 1}}
	got := answer{request: sha256.Sum256(nil), ending: stop}
	for _, test := range []struct {
		ending       verify.Ending
		byByte, want bool
	}{{stop, false, true}, {verify.Ending{}, true, true}, {verify.Ending{}, false, false}, {other, false, false}, {other, true, false}} {
		if got.isIn(verify.Opening{Ending: test.ending, HasText: func(text []byte) bool { return len(text) == 0 }}, test.byByte) != test.want {
			t.Errorf("%+v", test)
		}
	}
}

func TestAFindingsDetailMayOnlyGrow(t *testing.T) {
	for _, c := range [][2]string{
		{"9 challenges of epoch 3 waited 900ms", "10 challenges of epoch 3 waited 1m0.5s"},
		{"lane 1 ended; no probe tested the link", "lane 1 ended; 2 probes found it dark"},
	} {
		less, more := findingRow{Cause: "tap-returned", Detail: c[0]}, findingRow{Cause: "tap-returned", Detail: c[1]}
		if !more.keeps(less) || less.keeps(more) {
			t.Errorf("%q must be able to become %q, and not to come back", c[0], c[1])
		}
	}
}

func TestOnlyAMaskedFrameMayBeEnlargedAndOnlyByPaddedSizes(t *testing.T) {
	const masked = 1 << 63
	for record, want := range map[verify.Record]bool{
		{Size: 160, Frame: masked}: true, {Size: 256}: true, {Size: 160}: false, {Size: 161, Frame: masked}: false,
	} {
		if hasFramesSize(record) != want {
			t.Errorf("%+v is allowed: %t", record, !want)
		}
	}
}

func TestEachCheckOfTheRegisterCanFail(t *testing.T) {
	for name, test := range map[string]struct {
		all, stormy, calm        string
		silent, honest, violated bool
	}{
		"nothing":               {all: "not-compliant", stormy: "not-compliant", calm: "compliant", silent: true},
		"better than a site":    {all: "compliant", stormy: "unconfirmed", calm: "compliant"},
		"a site is left out":    {all: "compliant", calm: "compliant"},
		"a false accusation":    {all: "not-compliant", stormy: "not-compliant", calm: "compliant", honest: true},
		"the wrong site":        {all: "not-compliant", stormy: "compliant", calm: "not-compliant"},
		"a violation is undone": {all: "unconfirmed", stormy: "unconfirmed", calm: "compliant", violated: true},
		"a silent site passes":  {all: "compliant", stormy: "compliant", calm: "compliant", silent: true},
	} {
		s := convert[rosterStanding](object{
			"standing": test.all, "sites": object{stormySite: test.stormy, calmSite: test.calm},
			"by_site": []object{{"name": stormySite, "silent": test.silent}},
		})
		if err := s.contradiction(test.honest, test.violated); (err == nil) != (name == "nothing") {
			t.Errorf("%s: %v", name, err)
		}
	}
}
