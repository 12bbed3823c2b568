package console

import (
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/ledger"
)

// This file has the search. It keeps no index: all that it looks through is in the snapshot, except for the challenges of
// one epoch, which the query must name.
//
// The office must not see a whole receipt, whose salt would let it test guesses at a user's text. So static/search.js
// replaces a receipt with its release as soon as it is pasted, and without that script the form refuses to send one.

// SearchResults is a page of what a search found.
type SearchResults struct {
	Query   string   `json:"query"`
	Results []Result `json:"results"`
	Total   int      `json:"total"`
	Next    string   `json:"next,omitempty"`
}

// A Result is one thing that a search found.
type Result struct {
	Kind   string    `json:"kind"`
	Title  string    `json:"title"`
	Detail string    `json:"detail"`
	Time   time.Time `json:"time,omitzero"`
	Page   string    `json:"page"`
}

const (
	releasePrefix = "release." // and then a marshalled audit.Release, in base64url
	longestQuery  = 1000
)

var (
	wholeReceipt = regexp.MustCompile(`ts\d\.[\w-]{20}`)
	hashPrefix   = regexp.MustCompile(`^[0-9a-f]{8,}$`)
	// inEpoch matches "12", "epoch 12", "epoch 12 challenge 3", "12/3" and "epoch 12 HASH".
	inEpoch = regexp.MustCompile(`^(?:epoch )?(\d{1,9})(?:(?:/|,? challenge )(\d{1,7})| ([0-9a-f]{8,}))?$`)
)

func (q *query) search() (any, error) {
	text := strings.Join(strings.Fields(q.FormValue("q")), " ")
	var found []Result
	var err error
	switch lower := strings.ToLower(text); {
	case wholeReceipt.MatchString(text):
		return nil, badRequest("The office takes no whole receipt, since that would let it test guesses at the user's text. Paste it into the search box with JavaScript on, which sends only the part that the tap signed.")
	case len(text) > longestQuery:
		return nil, badRequest("That is too long to search for.")
	case strings.HasPrefix(text, releasePrefix):
		found, err = q.findRelease(text[len(releasePrefix):])
	case inEpoch.MatchString(lower):
		found, err = q.findInEpoch(inEpoch.FindStringSubmatch(lower))
		found = append(found, q.findHash(lower)...) // A hash may begin with eight decimal digits.
	case text != "":
		found = slices.Concat(q.findHash(lower), q.findDay(lower), q.findNames(lower), q.findFindings(lower))
	}
	results := SearchResults{Query: text, Total: len(found)}
	results.Results, results.Next = paginate(q, append([]Result{}, found...))
	return results, err
}

func epochResult(e *audit.Summary, detail string) Result {
	return Result{"epoch", fmt.Sprint("Epoch ", e.Epoch), detail, e.Time.UTC(), fmt.Sprint("/epochs/", e.Epoch)}
}

func findingResult(f *Finding, detail string) Result {
	return Result{"finding", f.Title, detail, f.Time, "/findings/" + f.ID}
}

// appendOnce is for results that several versions of the accord may give.
func appendOnce(found []Result, r Result) []Result {
	if slices.Contains(found, r) {
		return found
	}
	return append(found, r)
}

// findRelease asks the replicas what became of the record for which a receipt was given. It makes no complaint.
func (q *query) findRelease(encoded string) ([]Result, error) {
	var release audit.Release
	data, err := base64.RawURLEncoding.DecodeString(encoded)
	if err != nil || audit.Unmarshal(data, &release) != nil || release.Verify(q.accord) != nil {
		return nil, badRequest("No tap of this accord signed that receipt. See whether all of it was copied.")
	}
	statuses, err := q.console.ledger.Releases(q.Context(), []audit.Release{release})
	if err != nil {
		return nil, err
	}
	tap := release.Lane.Tap
	r := Result{Kind: "receipt", Page: "/links/" + tap + "?period=all"}
	switch status := statuses[0]; status.State {
	case ledger.Sealed:
		r.Title, r.Detail = fmt.Sprintf("This receipt is on record, in epoch %d", status.Epoch), "Two replicas say so. Only its holder can check that it is for their text."
		if e, err := q.snapshot.epoch(status.Epoch); err == nil {
			r.Time, r.Page = e.Time.UTC(), fmt.Sprint("/epochs/", e.Epoch)
		}
	case ledger.Committed:
		r.Title, r.Detail = "This receipt is on record, and not sealed yet", "Two replicas say so. Search again once the epoch has ended."
	case ledger.Expired:
		r.Title, r.Detail = "This receipt is too old to be looked up", "The accord's receipt window has passed, so nothing is known about it."
	default:
		r.Title, r.Detail = "This receipt is not in the record", "That is a sign of concealment. Have its holder complain, which leads to a finding."
	}
	r.Detail = fmt.Sprintf("It was signed by %s. %s", tap, r.Detail)
	return []Result{r}, nil
}

// findInEpoch finds an epoch with its findings, or else some of its challenges, given a match of inEpoch.
func (q *query) findInEpoch(match []string) (found []Result, err error) {
	n, _ := strconv.ParseUint(match[1], 10, 64)
	index, hash := match[2], match[3]
	summary, err := q.snapshot.epoch(n)
	switch {
	case err != nil:
		return nil, nil
	case index == "" && hash == "":
		found = []Result{epochResult(summary, "It is "+summary.State()+".")}
		for _, f := range q.snapshot.findings {
			if f.Epoch == n {
				found = append(found, findingResult(f, f.Detail))
			}
		}
		return found, nil
	case !summary.Drawn:
		return nil, nil
	}
	e, err := q.evidence(n)
	if err != nil {
		return nil, err
	}
	for i := range e.Challenges {
		c := e.challenge(i)
		if index == strconv.Itoa(i) || hash != "" && slices.ContainsFunc(c.hashes(), func(h string) bool { return strings.HasPrefix(h, hash) }) {
			title, page := fmt.Sprintf("Challenge %d of epoch %d", i, n), fmt.Sprintf("/epochs/%d/challenges/%d", n, i)
			found = append(found, Result{"challenge", title, reasons[c.Reason], c.Before, page})
		}
	}
	return found, nil
}

// hashes returns the hashes and signatures by which a challenge can be found.
func (c *Challenge) hashes() []string {
	all := []string{c.Proof.Digest.String(), c.Proof.LaneRoot.String(), c.Proof.Head.Signature}
	if c.Reveal != nil {
		all = append(all, c.Reveal.Blob.String(), c.Reveal.Signature.Signature)
	}
	for _, v := range c.Votes {
		all = append(all, v.Signature.Signature)
	}
	return all
}

// findHash finds what has a hash, a key or a signature that begins with the given digits.
func (q *query) findHash(prefix string) (found []Result) {
	if !hashPrefix.MatchString(prefix) {
		return nil
	}
	try := func(r Result, what string, value [32]byte) {
		if digits := hex.EncodeToString(value[:]); strings.HasPrefix(digits, prefix) {
			r.Detail = what + " is " + digits + "."
			found = appendOnce(found, r)
		}
	}
	for _, e := range slices.Backward(q.snapshot.Epochs) {
		try(epochResult(e, ""), "Its root", e.Root)
		if e.Archived() {
			try(epochResult(e, ""), "The replicas' hash of its archived evidence", e.Bundle)
		}
	}
	for _, terms := range q.versions() {
		accord := Result{Kind: "accord", Title: "The accord", Page: "/accord"}
		try(accord, choose(terms.Version() == terms.ID(), "Its identity", "One of its versions"), terms.Version())
		try(accord, "A key of the operator", terms.Operator)
		for _, n := range terms.Nodes {
			try(accord, "A key of "+n.Name, n.Key)
		}
		for _, m := range terms.Models {
			model := Result{Kind: "model", Title: m.Name, Page: "/models/" + m.Name}
			try(model, "The digest of a profile of it", m.Digest())
			try(model, "A hash of its weights", m.Weights)
			try(model, "A hash of its tokenizer", m.Tokenizer)
			try(model, "A hash of its chat template", m.Template)
		}
	}
	for _, f := range q.snapshot.findings {
		has := func(s Statement) bool {
			return strings.HasPrefix(s.Signature.Signature, prefix) || strings.Contains(s.Says, " "+prefix)
		}
		if f.recorded != nil && slices.ContainsFunc(statements(f.recorded), has) {
			found = append(found, findingResult(f, "That is in its signed evidence."))
		}
	}
	return found
}

// findDay finds the epochs that ended on a day, in UTC.
func (q *query) findDay(text string) (found []Result) {
	for _, layout := range []string{time.DateOnly, "2 Jan 2006", "2 January 2006"} {
		start, err := time.Parse(layout, text)
		if err != nil {
			continue
		}
		for _, e := range q.snapshot.Epochs {
			if !e.Time.Before(start) && e.Time.Before(start.Add(day)) {
				found = append(found, epochResult(e, "It ended on that day."))
			}
		}
		break
	}
	return found
}

// findNames finds a link by its name, and models by a part of theirs.
func (q *query) findNames(text string) (found []Result) {
	for _, terms := range q.versions() {
		if n, _ := terms.Node(text); n.Role == audit.Tap {
			found = appendOnce(found, Result{Kind: "link", Title: n.Name, Detail: "Its coverage, traffic and verdicts.", Page: "/links/" + n.Name + "?period=all"})
		}
		for _, m := range terms.Models {
			if strings.Contains(strings.ToLower(m.Name), text) {
				found = appendOnce(found, Result{Kind: "model", Title: m.Name, Detail: "Its profile and verdicts.", Page: "/models/" + m.Name})
			}
		}
	}
	return found
}

// findFindings finds a finding by its reference, or else those that have all the words of a text. A word that ends in a
// digit must be whole, so that "tap-1" does not find tap-12.
func (q *query) findFindings(text string) (found []Result) {
	if i := slices.IndexFunc(q.snapshot.findings, func(f *Finding) bool { return f.ID == text }); i >= 0 {
		return []Result{findingResult(q.snapshot.findings[i], q.snapshot.findings[i].Detail)}
	}
	wanted := words(text)
	for _, f := range q.snapshot.findings {
		about := " " + strings.Join(words(fmt.Sprintln(f.cause, f.Kind, f.Severity, f.Subject, f.Title, f.Detail)), " ") + " "
		lacks := func(word string) bool {
			if unicode.IsDigit(rune(word[len(word)-1])) {
				word = " " + word + " "
			}
			return !strings.Contains(about, word)
		}
		if len(wanted) > 0 && !slices.ContainsFunc(wanted, lacks) {
			found = append(found, findingResult(f, f.Detail))
		}
	}
	return found
}

// words splits a text into words in lower case. A name such as "tap-1" is one word.
func words(text string) []string {
	return strings.FieldsFunc(strings.ToLower(text), func(r rune) bool { return r != '-' && !unicode.IsLetter(r) && !unicode.IsDigit(r) })
}
