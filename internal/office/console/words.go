package console

import (
	"cmp"
	"fmt"
	"html/template"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tapseal/tapseal/core/build"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/standing"
)

// This file turns codes, numbers and times into the words that the pages show.

// helpers are the functions that the templates may call.
var helpers = template.FuncMap{
	"number":      number[uint64],
	"count":       count[uint64],
	"unsigned":    func(n int) uint64 { return uint64(n) },
	"size":        size,
	"sizeAtMost":  sizeAtMost,
	"percent":     percent,
	"date":        date,
	"noSureBound": func() string { return standing.NoSureBound },
	"label":       func(code any) label { return labels[fmt.Sprint(code)] },
	"title":       func(page string) string { return cmp.Or(titles[page], page) },
	"reason":      func(code string) string { return reasons[code] },
	"list":        func(items ...string) []string { return items },
	"periods":     func() []Period { return periods },
	"filename":    filename,
	"timeline":    plotTimeline,
	"exact":       exactDuration,
	"thisBuild":   build.This.String,
	"timeAtMost":  timeAtMost,
	"zeroHash":    func(h wire.Hash) bool { return h == wire.Hash{} },
	"share":       standing.FormatShare,
	"who":         who,
	"endedBy":     endedBy,
	"parties":     partiesOf,
	"hours":       standing.FormatHours,
	"hasPrefix":   strings.HasPrefix,
	"item":        showItem,
	"rate":        FormatRate,
	"trend":       plotTrend,
	"placeTable":  newPlaceTable,
}

// titles are what a browser's tab shows for each page, by the name of its template.
var titles = map[string]string{
	"overview":      "Overview",
	"sites":         "All sites",
	"technical":     "Technical details",
	"findings":      "Findings",
	"finding":       "Finding",
	"epochs":        "Epochs",
	"epoch":         "Epoch",
	"challenge":     "Challenge",
	"accord":        "The accord",
	"guide":         "How to read this",
	"login":         "Sign in",
	"error":         "This cannot be shown",
	"deletion":      "Delete a note",
	"unsaved":       "Not confirmed",
	"where":         "Where the failures are",
	"link":          "Link",
	"cases":         "Cases",
	"case":          "Case",
	"new-case":      "Open a case",
	"period-report": "Report of a period",
}

// A label is how the pages show one of the API's codes: its text, and the CSS class that colours it.
type label struct{ Text, Tone string }

var labels = map[string]label{
	"unconfirmed":    {"Unconfirmed", "warn"},
	"silent-site":    {"Silent", "warn"},
	"passed":         {"Passed", "good"},
	"answers-only":   {"Answers only", "unknown"},
	"holds":          {"Holds", "good"},
	"violated":       {"Violated", "bad"},
	"not-checked":    {"Not checked", "unknown"},
	paced:            {"Paced only", "unknown"},
	"violation":      {"Violation", "bad"},
	"warning":        {"Warning", "warn"},
	"notice":         {"Notice", "info"},
	"pending":        {"Pending", "info"},
	"match":          {"Match", "good"},
	"mismatch":       {"Mismatch", "bad"},
	"reveal-missed":  {"Reveal missed", "bad"},
	"not-replayable": {"Not replayed", "warn"},
	"concealment":    {"Concealment", "bad"},
	notRecording:     {"Not recording", "info"},
	inspectionDown:   {"Inspection down", "warn"},

	standing.UnexplainedCompute: {"Over budget", "over"},

	inCase:                         {"In a case", "info"},
	explained:                      {"Explained", "closed"},
	string(evidence.AwaitingReply): {"Awaiting the reply", "info"},
	string(evidence.ReplyOverdue):  {"Reply overdue", "warn"},
	string(evidence.Replied):       {"Awaiting the office", "warn"},
	string(evidence.Explained):     {"Closed: explained", "closed"},
	string(evidence.Unexplained):   {"Closed: unexplained", "bad"},
}

// reasons explains each evidence.Reason to an inspector, by name.
var reasons = map[string]string{
	"":                    "Two checkers have not agreed yet.",
	"replayed":            "Computing it again gave exactly the same result.",
	"text-differs":        "The declared model gave a different answer.",
	"state-differs":       "The text was the same, but the model's inner state, or the reason why the answer ended, was not.",
	"undeclared-model":    "The answer came from a model that was not declared.",
	"impossible-metadata": "The operator's account of how it made the answer is impossible, or the declared model takes no such request.",
	"deadline-passed":     "Before the deadline, the operator showed nothing that matched what it had served.",
	"bad-opening":         "A tap passed on something that is not what was served, so it may have been tampered with.",
	"work-differs":        "The operator claimed idle work that it had not done: the drawn unit has another result.",
	"not-replayable":      "The checkers could not compute the answer again, or it was recorded under a tap's key that the operator had withdrawn.",
}

type integer interface{ int | uint32 | uint64 }

// number writes n with a comma between thousands.
func number[N integer](n N) string {
	if n < 0 {
		return fmt.Sprint(n)
	}
	return standing.FormatNumber(uint64(n))
}

// size formats a number of bytes in decimal units, such as "1.5 MB" or "320 kB".
func size(bytes uint64) string {
	value, units := float64(bytes), []string{"B", "kB", "MB", "GB", "TB", "PB", "EB"}
	for value >= 999.5 {
		value, units = value/1000, units[1:]
	}
	if bytes >= 1000 && value < 9.95 {
		return fmt.Sprintf("%.1f %s", value, units[0])
	}
	return fmt.Sprintf("%.0f %s", value, units[0])
}

// sizeAtMost is size for an upper bound. It rounds up, to two figures.
func sizeAtMost(bytes uint64) string {
	if bytes < 1000 {
		return size(bytes)
	}
	step := uint64(1)
	for bytes/step >= 100 {
		step *= 10
	}
	return size(max(bytes, (bytes+step-1)/step*step)) // the sum overflows only beyond 17 EB
}

// count formats a number with its noun, such as "1 epoch" or "1,200 epochs".
func count[N integer](n N, noun string) string {
	return number(n) + " " + noun + choose(n == 1, "", "s")
}

func choose(first bool, a, b string) string {
	if first {
		return a
	}
	return b
}

// listNames joins up to four names for a sentence. If there are more, it names three and counts the
// rest.
func listNames(names []string) string {
	if len(names) > 4 {
		names = append(names[:3:3], count(len(names)-3, "other"))
	}
	if last := len(names) - 1; last > 0 {
		return strings.Join(names[:last], ", ") + " and " + names[last]
	}
	return names[0]
}

// percent formats a share with two significant digits. It rounds up, because the shares that are shown
// are upper bounds.
func percent(share float64) string {
	return roundedPercent(share, func(x float64) float64 { return math.Ceil(x - 1e-9) })
}

func roundedPercent(share float64, round func(float64) float64) string {
	if share <= 0 {
		return "0%"
	}
	decimals := max(0, 1-int(math.Floor(math.Log10(100*share)+1e-9)))
	scale := math.Pow10(decimals)
	return strconv.FormatFloat(round(100*share*scale)/scale, 'f', -1, 64) + "%"
}

func date(t time.Time) string { return t.UTC().Format("2 Jan 2006, 15:04:05") }

// timeAtMost formats seconds in a single unit, such as "90 seconds" or "3 hours". It rounds up.
func timeAtMost(seconds float64) string {
	switch {
	case seconds <= 120:
		return count(int(math.Ceil(seconds)), "second")
	case seconds <= 120*60:
		return count(int(math.Ceil(seconds/60)), "minute")
	}
	return count(int(math.Ceil(seconds/3600)), "hour")
}

// exactDuration is like timeAtMost, but rounds nothing.
func exactDuration(d time.Duration) string {
	for _, unit := range []struct {
		length time.Duration
		name   string
	}{{day, "day"}, {time.Hour, "hour"}, {time.Minute, "minute"}, {time.Second, "second"}, {time.Millisecond, "millisecond"}} {
		if d%unit.length == 0 {
			return count(uint64(d/unit.length), unit.name)
		}
	}
	return d.String()
}

// capital capitalises a phrase's first word, unless that is a node's name such as "tap-0".
func capital(phrase string) string {
	if first, _, _ := strings.Cut(phrase, " "); strings.Contains(first, "-") {
		return phrase
	}
	return strings.ToUpper(phrase[:1]) + phrase[1:]
}

func sentence(phrase string) string { return capital(phrase) + "." }

// endedBy says who ended some exchanges, leaving out those who ended none.
func endedBy(e standing.EndedBy) string {
	var parts []string
	for i, n := range []uint64{e.Operator, e.Client, e.Tap, e.Input} {
		if n > 0 {
			parts = append(parts, number(n)+[]string{" by the operator", " by clients", " by the audit", " put down to the request or to load"}[i])
		}
	}
	return strings.Join(parts, ", ")
}

// partiesOf lists the parties that the accord says run the nodes of a role, or returns "" if it names none.
func partiesOf(a *wire.Accord, role wire.Role) string {
	var parties []string
	for _, n := range a.Directory().StayingNodes() {
		if n.Role == role && n.Party != "" && !slices.Contains(parties, n.Party) {
			parties = append(parties, n.Party)
		}
	}
	return strings.Join(parties, ", ")
}

// who names a finding's subject for a sentence: the operator by its name, and a node with the party that runs it. A tap
// goes without, since the operator answers for its link whoever sealed it.
func who(a *wire.Accord, subject string) string {
	switch n, isNode := a.Directory().StayingNode(subject); {
	case subject == "operator":
		return cmp.Or(partiesOf(a, wire.Gateway), "the operator")
	case isNode && n.Party != "" && n.Role != wire.Tap:
		return subject + " (" + n.Party + ")"
	case isNode || strings.Contains(subject, "-"): // a node may have been retired
		return subject
	}
	return "the " + subject
}
