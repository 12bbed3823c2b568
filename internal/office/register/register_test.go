package register

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// BenchmarkAMonthAtSixteenSites judges made-up readings: epochs of five minutes, 32 links a site, and compute.
func BenchmarkAMonthAtSixteenSites(b *testing.B) {
	const epochs, links, length = 8640, 32, 5 * time.Minute
	a := nodetest.New(b, nodetest.Counts{wire.Tap: links}, func(t *wire.Terms) {
		t.Policy = accord.DefaultPolicy(length, 200, time.Minute)
		t.Policy.Compute = accord.RealCompute(100, 1e12, 0.05)
	}).Accord
	l, now := &listed{roster: evidence.Roster{{}}}, time.Now()
	for i := range 16 {
		fresh := now.Add(time.Hour)
		r := &recount.Reading{Read: now, Complete: fresh, Observed: recount.Observed{At: now}}
		for n := range uint64(epochs + 1) {
			start := now.Add(-time.Duration(epochs+1-n) * length)
			sheet := &evidence.Timesheet{Epoch: n + 1, Start: start, End: start.Add(length), Certified: n < epochs}
			sheet.Length, r.Observed.Timeline = length, append(r.Observed.Timeline, sheet)
			for _, checker := range a.Checkers() {
				report := &evidence.ProbeReport{Epoch: n + 1, Run: 1, Length: length, Signed: wire.Signed{Signer: checker}}
				for range links {
					report.Links = append(report.Links, evidence.LinkProbes{Sent: 60, Receipted: 60})
				}
				r.Observed.Reports = append(r.Observed.Reports, report)
			}
			matched, credit := evidence.Verdicts{Challenges: 8, Match: 8}, uint64(98*length/time.Microsecond)
			r.Epochs = append(r.Epochs, &evidence.Summary{
				Epoch: n + 1, Time: sheet.End, Length: length, Timesheet: sheet, Drawn: true,
				Totals:    wire.Totals{Exchanges: 700_000 + n*7919%60_000, Bytes: 1e9 + n*104729%1e8, Credit: credit},
				Service:   evidence.Service{Delivered: 9e8, IdleCredit: credit},
				ByRequest: matched, ByByte: matched, ByCredit: matched,
			})
		}
		r.Epochs = r.Epochs[:epochs]
		f := new(follower)
		f.view.Store(&View{Reading: r, Accord: a})
		l.followers = append(l.followers, f)
		l.roster[0].Sites = append(l.roster[0].Sites, evidence.Site{Name: fmt.Sprint("site-", i)})
	}
	var r Register
	r.listed.Store(l)
	for b.Loop() {
		if j := r.Judge(recount.Span{Last: epochs * length}); j.Grade != standing.Passed {
			b.Fatal(j.Because)
		}
	}
}

func FuzzReadSnapshot(f *testing.F) {
	operator, office := config.Secrets{Signing: wire.Key{1}}, config.Secrets{Signing: wire.Key{2}}
	a, err := config.LoadAccord("../recount/testdata/accord.toml")
	if err != nil {
		f.Fatal(err)
	}
	e := evidence.Edition{
		Number: 1, Name: "Example", Register: "https://office.example", Operator: operator.Public(), Office: office.Public(),
		Sites: []evidence.Site{evidence.SiteOf("east", a, time.Unix(2e9, 0))},
	}
	e.OperatorSignature, e.OfficeSignature = e.Sign(operator.SigningKey()), e.Sign(office.SigningKey())
	s := Snapshot{Roster: evidence.Roster{e}, Made: time.Unix(2e9, 0), Sites: []Checkpoint{{Accord: a}}}
	file := s.Sign(office.SigningKey())
	f.Add(file)
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := ReadSnapshot(s.Roster, bytes.NewReader(data)); (err == nil) != bytes.HasPrefix(data, file) {
			t.Errorf("only the file that was signed may pass: %v", err)
		}
	})
}
