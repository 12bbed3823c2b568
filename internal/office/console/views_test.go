package console

import (
	"encoding/json"
	"errors"
	"fmt"
	"html"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/office/epochlog"
	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/support/knownbug"
)

// A history is a world with some random events, and what they should lead to. Each epoch has at most one event.
type history struct {
	*world
	violated map[uint64][]string // for each epoch, the claims
	trained  uint64              // an epoch, or 0
	unread   uint64              // likewise
	conflict bool
}

const historyEpochs = 12

func newHistory(rng *rand.Rand) *history {
	h := &history{world: newWorld(historyEpochs).withAccelerators(), violated: map[uint64][]string{}}
	failed := evidence.Verdicts{Challenges: 3000, Match: 2999, Mismatch: 1}
	places := rng.Perm(historyEpochs - 3)
	for i, happen := range []func(*evidence.Summary){
		func(e *evidence.Summary) { e.ByByte, h.violated[e.Epoch] = failed, []string{"answers"} },
		func(e *evidence.Summary) { e.ByCredit, h.violated[e.Epoch] = failed, []string{"compute"} },
		func(e *evidence.Summary) {
			e.ByCredit, e.FailedAnswersByCredit = failed, evidence.Verdicts{Challenges: 1, Mismatch: 1}
			h.violated[e.Epoch] = []string{"answers", "compute"}
		},
		func(e *evidence.Summary) {
			h.find(evidence.Bypassed, "tap-1", 1, h.read.Sub(e.Time)+time.Hour/2)
			h.violated[e.Epoch] = []string{"coverage"}
		},
		func(e *evidence.Summary) {
			e.Totals.Credit, e.Service.IdleCredit, h.trained = e.Totals.Credit/2, e.Totals.Credit/2, e.Epoch
		},
		func(e *evidence.Summary) {
			*e, h.unread = evidence.Summary{Epoch: e.Epoch, Time: e.Time, Length: e.Length, Drawn: true, Unverified: true}, e.Epoch
		},
		func(*evidence.Summary) {
			late := &h.epochs[historyEpochs-2]
			late.Bundle, late.ByRequest.Match = wire.Hash{}, 0
		},
		func(*evidence.Summary) { h.carried = 30 },
		func(*evidence.Summary) { h.conflict = true },
	} {
		if rng.IntN(10) < []int{2, 2, 1, 2, 5, 4, 4, 2, 3}[i] {
			happen(&h.epochs[places[i]+1])
		}
	}
	return h
}

func violatedClaims(s *standing.Standing) (names []string) {
	for _, c := range s.Claims.All() {
		if c.State == standing.Violated {
			names = append(names, c.Name)
		}
	}
	slices.Sort(names)
	return names
}

// check compares a judgement with what is known to have happened.
func (h *history) check(t *testing.T, j *recount.Judgement) {
	var violated []string
	outside := h.carried > 0 && !j.From.IsZero()
	if h.carried > 0 && j.From.IsZero() {
		violated = append(violated, "answers")
	}
	for epoch, claims := range h.violated {
		if j.Range.Includes(epoch) {
			violated = append(violated, claims...)
		} else {
			outside = true
		}
	}
	violated = slices.Compact(slices.Sorted(slices.Values(violated)))
	if !slices.Equal(violatedClaims(&j.Standing), violated) {
		t.Errorf("%v are violated, and should be %v", violatedClaims(&j.Standing), violated)
	}
	has := func(epoch uint64) bool { return epoch > 0 && j.Range.Includes(epoch) }
	if len(violated) == 0 && has(h.trained) != (j.Grade == standing.GradeOverBudget) {
		t.Errorf("with training in epoch %d, the grade of %+v is %s: %s", h.trained, j.Range, j.Grade, j.Because)
	}
	if c := j.Claims.Answers; has(h.unread) && (j.Overall.InOrder() || c.Through >= h.unread || c.BadShare < 1) {
		t.Errorf("epoch %d is unread, and the standing is %s, with %+v", h.unread, j.Overall, c)
	}
	for kind, want := range map[recount.CautionKind]bool{recount.ViolationsOutside: outside, recount.OtherHistory: h.conflict} {
		if slices.ContainsFunc(j.Cautions, func(c recount.Caution) bool { return c.Kind == kind }) != want {
			t.Errorf("the cautions of %+v are %q", j.Range, j.Sentences())
		}
	}
}

func wantSame(t *testing.T, view string, got, want standing.Standing) {
	t.Helper()
	x, _ := json.Marshal(got)
	y, _ := json.Marshal(want)
	if string(x) != string(y) {
		t.Errorf("%s has\n%s\nand the judgement\n%s", view, x, y)
	}
}

func TestEveryViewOfOneSitePrintsTheOneJudgement(t *testing.T) {
	grades := map[standing.Grade]bool{}
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			rng := rand.New(rand.NewPCG(seed, 0))
			h := newHistory(rng)
			c := h.console(t, Options{Webhook: "http://receiver"})
			a, r := c.self.Accord(), c.snapshot.Load().Reading
			r.Complete = time.Now().Add(day)
			var context recount.Context
			if h.conflict {
				context.Witnessed = epochlog.Witnessed{Conflicts: []string{"A witness of office-1"}}
				c.othersWitnessed.Store(&context.Witnessed)
			}
			judge := func(from, to time.Time) *recount.Judgement {
				j := r.Judgement(a, r.StandingBetween(a, from, to, ""), from, to, context)
				h.check(t, j)
				grades[j.Grade] = true
				return j
			}

			first := 1 + rng.IntN(historyEpochs-1)
			last := first + rng.IntN(historyEpochs-first)
			from, to := h.epochs[first].Time.Add(-40*time.Minute).UTC(), h.epochs[last].Time.Add(-20*time.Minute).UTC()
			dates := url.Values{"from": {from.Format(time.RFC3339Nano)}, "to": {to.Format(time.RFC3339Nano)}}
			whole := judge(time.Time{}, time.Time{})
			for query, j := range map[string]*recount.Judgement{"period=all": whole, dates.Encode(): judge(from, to)} {
				wantSame(t, "/standing", get[standing.Standing](t, c, "/standing?"+query), j.Standing)
				command, headline := NewPeriodReport(j), Summarise(a, j.Standing).Headline
				for view, report := range map[string]PeriodReport{"/report": get[PeriodReport](t, c, "/report?"+query), "the command": *command} {
					wantSame(t, view, report.Standing, j.Standing)
					if !slices.Equal(report.Cautions, j.Sentences()) || report.Summary.Headline != headline {
						t.Errorf("%s says %q, with the cautions %q", view, report.Summary.Headline, report.Cautions)
					}
				}
				c.wantOnPage(t, "/report?"+query, append(j.Sentences(), headline)...)
				page, err := command.File()
				for _, text := range append(j.Sentences(), headline) {
					if err != nil || !strings.Contains(html.UnescapeString(string(page)), text) {
						t.Errorf("the command's file lacks %q: %v", text, err)
					}
				}
			}

			wantSame(t, "/overview", get[Overview](t, c, "/overview?period=all").Standing, whole.Standing)
			for _, caution := range whole.Cautions {
				if caution.Kind != recount.Scope {
					c.wantOnPage(t, "/?period=all", caution.Text)
				}
			}

			hook, err := newWebhook(c)
			var posted standing.Standing
			if err != nil || hook.noticeChange() != nil || json.Unmarshal(hook.changes.waiting[0].Post, &posted) != nil {
				t.Fatal("the webhook has no post", err)
			}
			wantSame(t, "the webhook", posted, whole.Standing)

			told := standing.ReadBulletin(a, bulletinOf(a, r, h.read))
			if got, want := violatedClaims(&told.Standing), violatedClaims(&whole.Standing); !slices.Equal(got, want) ||
				told.Overall.InOrder() || (told.Overall == standing.NotCompliant) != (want != nil) || told.Unread != min(h.unread, 1) {
				t.Errorf("the office finds %v violated, and the operator is told %s, of %v, with %d unread", want, told.Overall, got, told.Unread)
			}
		})
	}
	if len(grades) != 4 {
		t.Errorf("the histories have only the grades %v", grades)
	}
}

func TestAPeriodFromBeforeASuccessorDoesNotDenyTheInspection(t *testing.T) {
	w := newWorld(3)
	w.carried = 30
	to := w.read.Add(-day).UTC().Format(time.RFC3339)
	if r := get[PeriodReport](t, w.freshConsole(t), "/report?to="+to); !strings.Contains(r.Because, "violations were proven: 30") {
		t.Error(r.Because)
	}
}

func TestCarriedViolationsAreNotCalledFailedAnswers(t *testing.T) {
	for _, mismatches := range []uint32{0, 1} {
		w := newWorld(3)
		w.carried, w.epochs[1].ByByte = 30, evidence.Verdicts{Challenges: 1, Mismatch: mismatches, Match: 1 - mismatches}
		r := get[PeriodReport](t, w.freshConsole(t), "/report?period=all")
		all := standing.AssessSites([]standing.Site{{Name: "east", Standing: r.Standing}})
		for _, known := range []string{r.Summary.Known, answersCard(all.Claims.Answers).Answer} {
			if r.Grade != standing.GradeViolation || strings.Contains(known, "Some answers failed") != (mismatches > 0) {
				t.Errorf("with %d mismatches, the grade is %s: %s", mismatches, r.Grade, known)
			}
		}
	}
}

// The earlier accord's violations may all have been of idle work, or concealments.
func TestCarriedViolationsLeaveTheAnswersClaimAlone(t *testing.T) {
	w := newWorld(3)
	w.carried = 30
	var broken error
	if s := get[standing.Standing](t, w.freshConsole(t), "/standing"); s.Claims.Answers.State == standing.Violated {
		broken = errors.New("the answers claim is violated")
	}
	knownbug.Shows(t, broken, "is violated")
}

func TestTheFiguresReadAsTrue(t *testing.T) {
	over := standing.ComputeAccount{FirstEpoch: 7, LastEpoch: 7, Unexplained: 0.274, Budget: 0.1}
	quiet := standing.ComputeClaim{ComputeAccount: standing.ComputeAccount{Unexplained: 0.2, Budget: 0.364}, Over: over, OverBudgetAt: 0.274}
	for _, c := range []struct{ text, has, lacks string }{
		{overBudget(quiet), "budget is 10%", "36.4%"},
		{AnswersFigure(standing.AnswersClaim{Requests: 2, BadRequests: 2, Bytes: 211, BadBytes: 211, BadShare: 1}), "every byte of output", "0 B"},
		{AnswersFigure(standing.AnswersClaim{Requests: 9, Bytes: 7e5, BadBytes: 65e4, DeliveredBytes: 303e3, BadShare: 1}), "every byte of output", "650"},
		{AnswersFigure(standing.AnswersClaim{Requests: 9, Bytes: 7e5, BadBytes: 301e3, DeliveredBytes: 303e3, BadShare: 1}), "in the 303 kB", "310"},
		{AnswersFigure(standing.AnswersClaim{Requests: 9, Unread: 2, BadShare: 1}), "2 epochs cannot be read", "at most"},
		{extent(standing.Estimate{Checked: 8291, Failed: 288, About: 0.049}, wire.ByRequest), "not 3.5%, because", "at least"},
		{extent(standing.Estimate{Checked: 100, Failed: 5, About: 0.05}, wire.ByRequest), "about 5%", "because"},
	} {
		if !strings.Contains(c.text, c.has) || strings.Contains(c.text, c.lacks) {
			t.Errorf("%q should have %q, and not %q", c.text, c.has, c.lacks)
		}
	}
}
