package cases

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/standing"
)

// A Selection is how an inspector chooses what a new case lists. The case itself has only the exact items. An empty
// field selects everything.
type Selection struct {
	Finding, Cause, Link, Model string
	Epoch                       uint64
}

// Items returns what s selects of a reading's period, in the order of a question.
func (s Selection) Items(a *wire.Accord, r *recount.Reading, p standing.Period) (items []evidence.CaseItem) {
	selects := func(epoch uint64, cause, link, model string) bool {
		return p.Includes(epoch) && passes(s.Epoch, epoch) && passes(s.Cause, cause) && passes(s.Link, link) &&
			passes(s.Model, model)
	}
	for _, e := range r.Epochs {
		selected := func(f evidence.Failure) bool { return selects(e.Epoch, f.Cause(), f.Tap, f.Model) }
		items = append(items, e.FailedItems(selected)...)
	}
	for _, over := range standing.ComputeShortfalls(a, r.Epochs) {
		if selects(over.LastEpoch, standing.UnexplainedCompute, "", "") {
			items = append(items, standing.ComputeItem(over.LastEpoch))
		}
	}
	for _, f := range r.Findings {
		if selects(f.Epoch, f.Cause.String(), f.Subject, "") {
			items = append(items, evidence.CaseItem{Cause: f.Cause.String(), Subject: f.Subject, Number: f.Number()})
		}
	}
	if s.Finding != "" {
		items = slices.DeleteFunc(items, func(item evidence.CaseItem) bool { return item.Finding() != s.Finding })
	}
	return merged(items)
}

func passes[T comparable](wanted, value T) bool { return cmp.Or(wanted, value) == value }

// Unasked is like Items, but leaves out what a case has taken up. Unless s names a finding or a cause, it also leaves
// out all but failed challenges and epochs that are over budget.
func (s Selection) Unasked(a *wire.Accord, r *recount.Reading, p standing.Period) (items []evidence.CaseItem) {
	for _, item := range s.Items(a, r, p) {
		wanted := s.Finding != "" || s.Cause != "" || len(item.Challenges) > 0 || item.Subject == evidence.Operator
		if rest, left := r.Cases.Outside(item, TakesUp); left && wanted {
			items = append(items, rest)
		}
	}
	return items
}

// TakesUp reports whether a case is open, or was explained. What any other lists needs attention again.
func TakesUp(c *evidence.Case) bool { return len(c.Closures) == 0 || c.Explained() }

// merged returns the items in order, with one for each finding.
func merged(items []evidence.CaseItem) (all []evidence.CaseItem) {
	for _, item := range slices.SortedFunc(slices.Values(items), evidence.CaseItem.Compare) {
		if last := len(all) - 1; last >= 0 && all[last].Compare(item) == 0 {
			all[last].Challenges = append(all[last].Challenges, item.Challenges...)
			continue
		}
		item.Challenges = slices.Clone(item.Challenges)
		all = append(all, item)
	}
	for i := range all {
		slices.Sort(all[i].Challenges)
		all[i].Challenges = slices.Compact(all[i].Challenges)
	}
	return all
}

// Fit returns as much of the items as one case may list, and whether that is all.
func Fit(items []evidence.CaseItem) (fitting []evidence.CaseItem, whole bool) {
	room := evidence.MaxCaseChallenges
	for _, item := range items {
		if len(fitting) == evidence.MaxCaseItems || room == 0 && len(item.Challenges) > 0 {
			return fitting, false
		}
		if len(item.Challenges) > room {
			item.Challenges = item.Challenges[:room]
			return append(fitting, item), false
		}
		fitting, room = append(fitting, item), room-len(item.Challenges)
	}
	return fitting, true
}

func sameItem(x, y evidence.CaseItem) bool {
	return x.Compare(y) == 0 && slices.Equal(x.Challenges, y.Challenges)
}

// checkExist checks that each of the items is within all, which are in order.
func checkExist(items, all []evidence.CaseItem) error {
	for _, item := range items {
		at, found := slices.BinarySearchFunc(all, item, evidence.CaseItem.Compare)
		if !found {
			return InvalidError(fmt.Sprintf("There is no finding %q, or the office has yet to read it.", item.Finding()))
		}
		if len(item.Challenges) == 0 && len(all[at].Challenges) > 0 {
			return InvalidError(fmt.Sprintf("List the challenges, as in %s:%d.", item.Finding(), all[at].Challenges[0]))
		}
		for _, index := range item.Challenges {
			if _, failed := slices.BinarySearch(all[at].Challenges, index); !failed {
				return InvalidError(fmt.Sprintf("Challenge %d is no part of the finding %s.", index, item.Finding()))
			}
		}
	}
	return nil
}

// FormatItem writes an item as its finding's ID and any challenges, such as "mismatch/operator/12:3,9".
func FormatItem(item evidence.CaseItem) string {
	text, separator := []byte(item.Finding()), byte(':')
	for _, index := range item.Challenges {
		text, separator = strconv.AppendUint(append(text, separator), uint64(index), 10), ','
	}
	return string(text)
}

// ParseItems reverses [FormatItem] for each text.
func ParseItems(texts []string) (items []evidence.CaseItem, _ error) {
	for _, text := range texts {
		invalid := InvalidError(fmt.Sprintf("%.100q is not like mismatch/operator/12:3,9.", text))
		finding, indexes, _ := strings.Cut(strings.TrimSpace(text), ":")
		parts := strings.Split(finding, "/")
		number, err := strconv.ParseUint(parts[len(parts)-1], 10, 64)
		if err != nil || len(parts) != 3 {
			return nil, invalid
		}
		item := evidence.CaseItem{Cause: parts[0], Subject: parts[1], Number: number}
		for field := range strings.FieldsSeq(strings.ReplaceAll(indexes, ",", " ")) {
			index, err := strconv.ParseUint(field, 10, 32)
			if err != nil {
				return nil, invalid
			}
			item.Challenges = append(item.Challenges, uint32(index))
		}
		items = append(items, item)
	}
	return items, nil
}
