package console

import (
	"cmp"
	"fmt"
	"html/template"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/tapseal/tapseal/audit"
)

// This file turns codes, numbers and times into the words that the pages show.

// helpers are the functions that the templates may call.
var helpers = template.FuncMap{
	"number":     number[uint64],
	"count":      count[uint64],
	"unsigned":   func(n int) uint64 { return uint64(n) },
	"size":       size,
	"sizeAtMost": sizeAtMost,
	"percent":    percent,
	"date":       date,
	"seconds":    func(s float64) string { return duration(time.Duration(s * float64(time.Second))) },
	"label":      func(code any) label { return labels[fmt.Sprint(code)] },
	"state":      stateLabel,
	"title":      func(page string) string { return cmp.Or(titles[page], page) },
	"reason":     func(code string) string { return reasons[code] },
	"list":       func(items ...string) []string { return items },
	"periods":    func() []Period { return periods },
	"filename":   filename,
	"curve":      plotCurve,
	"timeline":   plotTimeline,
	"timeAtMost": timeAtMost,
	"zeroHash":   func(h audit.Hash) bool { return h == audit.Hash{} },
	"hours":      audit.FormatHours,
}

// titles are what a browser's tab shows for each page, by the name of its template.
var titles = map[string]string{
	"overview":      "Overview",
	"findings":      "Findings",
	"finding":       "Finding",
	"report":        "Report of a finding",
	"epochs":        "Epochs",
	"epoch":         "Epoch",
	"challenge":     "Challenge",
	"links":         "Links",
	"link":          "Link",
	"models":        "Models",
	"model":         "Model",
	"accord":        "The accord",
	"search":        "Search",
	"guide":         "How to read this",
	"login":         "Sign in",
	"error":         "This cannot be shown",
	"unsaved":       "Your note was not confirmed",
	"period-report": "Report of a period",
}

// A label is how the pages show one of the API's codes: its text, and the CSS class that colours it.
type label struct{ Text, Tone string }

var labels = map[string]label{
	"compliant":       {"The operator is in compliance, as far as was checked", "good"},
	"not-compliant":   {"The operator is not in compliance", "bad"},
	"unconfirmed":     {"Compliance cannot be confirmed", "warn"},
	"holds":           {"Holds", "good"},
	"violated":        {"Violated", "bad"},
	"not-checked":     {"Not checked", "unknown"},
	"violation":       {"Violation", "bad"},
	"warning":         {"Warning", "warn"},
	"notice":          {"Notice", "info"},
	"pending":         {"Pending", "info"},
	"match":           {"Match", "good"},
	"mismatch":        {"Mismatch", "bad"},
	"reveal-missed":   {"Reveal missed", "bad"},
	"concealment":     {"Concealment", "bad"},
	"unexplained-gap": {"Unexplained gap", "warn"},
	"outage":          {"Outage", "info"},
	notRecording:      {"Not recording", "info"},
	inspectionDown:    {"Inspection down", "warn"},
	"dissent":         {"Dissent", "warn"},
	"lazy":            {"Lazy checker", "warn"},
	"lying-replica":   {"Lying replica", "warn"},
	"overdue":         {"Overdue", "warn"},
	"budget":          {"Over budget", "warn"},

	audit.UnexplainedCompute: {"Unexplained compute", "warn"},
}

// stateLabel returns the label of a claim's state. The code "unconfirmed" is used both for a claim and
// for the overall standing, and labels has the standing's wording, so that code is a special case.
func stateLabel(state audit.ClaimState) label {
	if state == audit.Unconfirmed {
		return label{"Unconfirmed", "warn"}
	}
	return labels[string(state)]
}

// reasons explains each audit.Reason to an inspector, by name.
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
}

type integer interface{ int | uint32 | uint64 }

// number writes n with a comma between thousands.
func number[N integer](n N) string {
	if n < 1000 {
		return fmt.Sprint(n)
	}
	return fmt.Sprintf("%s,%03d", number(n/1000), n%1000)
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

// listNames joins up to three names for a sentence. If there are more, it names two and counts the
// rest.
func listNames(names []string) string {
	if len(names) > 3 {
		names = []string{names[0], names[1], count(len(names)-2, "other")}
	}
	if last := len(names) - 1; last > 0 {
		return strings.Join(names[:last], ", ") + " and " + names[last]
	}
	return names[0]
}

// percent formats a share with two significant digits. It rounds up, because the shares that are shown
// are upper bounds.
func percent(share float64) string {
	if share <= 0 {
		return "0%"
	}
	decimals := max(0, 1-int(math.Floor(math.Log10(100*share)+1e-9)))
	scale := math.Pow10(decimals)
	return strconv.FormatFloat(math.Ceil(100*share*scale-1e-9)/scale, 'f', -1, 64) + "%"
}

func date(t time.Time) string { return t.UTC().Format("2 Jan 2006, 15:04:05") }

// duration formats a length of time in a single unit, such as "90 seconds" or "3 hours".
func duration(d time.Duration) string {
	switch {
	case d < 2*time.Minute:
		return count(int(d.Round(time.Second)/time.Second), "second")
	case d < 2*time.Hour:
		return count(int(d.Round(time.Minute)/time.Minute), "minute")
	case d < 2*day:
		return count(int(d.Round(time.Hour)/time.Hour), "hour")
	}
	return count(int(d/day), "day")
}

// exactDuration is like duration, but rounds nothing.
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

// sentence turns a phrase into a sentence. It capitalises the first word, unless that is a node's name
// such as "tap-0".
func sentence(phrase string) string {
	if first, _, _ := strings.Cut(phrase, " "); !strings.Contains(first, "-") {
		phrase = strings.ToUpper(phrase[:1]) + phrase[1:]
	}
	return phrase + "."
}
