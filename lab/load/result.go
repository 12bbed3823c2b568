package load

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
	"time"

	hdr "github.com/HdrHistogram/hdrhistogram-go"
)

// resultVersion is the version of a Result's JSON form.
const resultVersion = 1

// A Result is what one generator measured, or several merged. It leaves out
// requests scheduled during the warm-up, unless their answers were wrong.
type Result struct {
	Version int                    `json:"version"`
	Start   time.Time              `json:"start"` // the end of the warm-up
	Seconds float64                `json:"seconds"`
	Groups  map[Group]*GroupResult `json:"groups"`
	// Collections is how often the generators collected garbage, warm-up included. Each can lengthen the latencies.
	Collections int64 `json:"collections"`
	// Links has an entry for each link, by its URL.
	Links map[string]*LinkResult `json:"links,omitempty"`
}

// A LinkResult shows whether one link was slower than the rest.
type LinkResult struct {
	Total Latency `json:"total"` // of its chats
	// Dials is how many connections were opened after the warm-up. Each costs both ends more than a request does.
	Dials int64 `json:"dials"`
	// Handshake is how long those took to open, or to fail.
	Handshake Latency `json:"handshake"`
}

func (r *Result) link(url string) *LinkResult {
	if r.Links[url] == nil {
		r.Links[url] = new(LinkResult)
	}
	return r.Links[url]
}

// Counts says how requests ended. Sent is the sum of the other four counts.
type Counts struct {
	Sent     int64 `json:"sent"`
	Answered int64 `json:"answered"` // whole, and checked
	Refused  int64 `json:"refused"`  // with an error status, before any output
	Failed   int64 `json:"failed"`   // no connection, silence, or a truncated stream
	Wrong    int64 `json:"wrong"`    // a bad form, length or receipt: never acceptable
}

// Bytes counts the text of the requests that were answered, or were still open when the run was stopped. A request's
// bytes are repeated if its tenant has sent them before in this run. So an answer is new again the first time that an
// agent sends it back.
type Bytes struct {
	New      int64 `json:"new"`
	Repeated int64 `json:"repeated"`
	Answers  int64 `json:"answers"`
}

func (b *Bytes) add(o Bytes) {
	b.New += o.New
	b.Repeated += o.Repeated
	b.Answers += o.Answers
}

// A GroupResult holds the measurements of one group of requests. Latencies are measured from the time at
// which a request was due, so a generator that falls behind cannot make the servers look faster.
type GroupResult struct {
	Counts
	// Completed counts the answers that ended within the measured period, whenever they were due. Under
	// overload it gives the true throughput, because Answered includes answers that came after the period.
	Completed int64 `json:"completed"`
	// Cut is how many of the streams that failed had given some text.
	Cut int64 `json:"cut"`
	// Resent is how often a request was sent again, because a GOAWAY said that it was not processed.
	Resent     int64            `json:"resent"`
	Tokens     int64            `json:"tokens"`
	Bytes      Bytes            `json:"bytes"`
	FirstToken Latency          `json:"first_token"`
	Gap        Latency          `json:"gap"` // the longest pause in each stream
	Total      Latency          `json:"total"`
	Refusal    Latency          `json:"refusal"`
	Reasons    map[string]int64 `json:"reasons,omitempty"` // why requests were not answered
	// Unsent is how long requests waited in the generator, for a connection or a thread. The other latencies include it.
	Unsent Latency `json:"unsent"`
	// Timeline has an entry for each second. A request counts in the second in which it was due.
	Timeline []*Second `json:"timeline"`
}

// A Second is one second of a GroupResult.
type Second struct {
	Counts
	Completed  int64   `json:"completed"` // answers that ended in it, whenever they were due
	FirstToken Latency `json:"first_token"`
	Total      Latency `json:"total"`
	Refusal    Latency `json:"refusal"`
}

func (s *Second) merge(from *Second) {
	s.add(from.Counts)
	s.Completed += from.Completed
	s.FirstToken.merge(from.FirstToken)
	s.Total.merge(from.Total)
	s.Refusal.merge(from.Refusal)
}

// Between adds up the timeline from the start of one second to that of another.
func (t *GroupResult) Between(from, to int) *Second {
	sum := new(Second)
	for _, s := range t.Timeline[min(from, len(t.Timeline)):min(to, len(t.Timeline))] {
		sum.merge(s)
	}
	return sum
}

type outcome uint8

const (
	answered outcome = iota
	refused
	failed
	wrong
)

// A sample is the measurement of one request. It has nothing to do with the samples that the audit draws.
type sample struct {
	outcome           outcome
	reason            string // why it was not answered: from a small set, and never a prompt's or an answer's text
	tokens            int
	bytes             Bytes
	first, gap, total time.Duration
	unsent            time.Duration // until a client took it up
	latest            time.Duration // when text last arrived; like first and total, since the request was due
	resent            int64
	stream, begun     bool
}

func (c *Counts) count(o outcome) {
	c.Sent++
	switch o {
	case answered:
		c.Answered++
	case refused:
		c.Refused++
	case failed:
		c.Failed++
	case wrong:
		c.Wrong++
	}
}

func (c *Counts) add(o Counts) {
	c.Sent += o.Sent
	c.Answered += o.Answered
	c.Refused += o.Refused
	c.Failed += o.Failed
	c.Wrong += o.Wrong
}

// Group returns the results of a group, which is empty if it sent nothing.
func (r *Result) Group(g Group) *GroupResult {
	if r.Groups[g] == nil {
		r.Groups[g] = &GroupResult{Reasons: map[string]int64{}}
	}
	return r.Groups[g]
}

// Counts adds up the groups.
func (r *Result) Counts() (sum Counts) {
	for _, t := range r.Groups {
		sum.add(t.Counts)
	}
	return sum
}

// Bytes adds up the groups.
func (r *Result) Bytes() (sum Bytes) {
	for _, t := range r.Groups {
		sum.add(t.Bytes)
	}
	return sum
}

func (t *GroupResult) second(i int) *Second {
	for len(t.Timeline) <= i {
		t.Timeline = append(t.Timeline, new(Second))
	}
	return t.Timeline[i]
}

func (t *GroupResult) complete(second int) {
	t.Completed++
	t.second(second).Completed++
}

func (t *GroupResult) record(second int, s *sample) {
	at := t.second(second)
	t.count(s.outcome)
	at.count(s.outcome)
	t.Unsent.record(s.unsent)
	t.Resent += s.resent
	if s.outcome != answered {
		t.Reasons[s.reason]++
		if s.outcome == refused {
			t.Refusal.record(s.total)
			at.Refusal.record(s.total)
		} else if s.outcome == failed && s.begun {
			t.Cut++
		}
		return
	}
	t.Tokens += int64(s.tokens)
	t.Bytes.add(s.bytes)
	t.Total.record(s.total)
	at.Total.record(s.total)
	if s.stream {
		t.FirstToken.record(s.first)
		at.FirstToken.record(s.first)
		t.Gap.record(s.gap)
	}
}

// interrupted records what is known about a stream that was still open when the run was stopped. Waited is
// the time from when the request was due until then.
func (t *GroupResult) interrupted(s *sample, waited time.Duration) {
	t.Bytes.add(s.bytes)
	t.Resent += s.resent
	if s.latest == 0 {
		t.FirstToken.record(waited)
		return
	}
	t.FirstToken.record(s.first)
	t.Gap.record(max(s.gap, waited-s.latest))
}

// WorstSecond returns the highest p99 of total latency in any one second.
func (t *GroupResult) WorstSecond() (worst time.Duration) {
	for _, s := range t.Timeline {
		worst = max(worst, s.Total.At(99))
	}
	return worst
}

// Merge adds what another generator measured over the same period.
func (r *Result) Merge(other *Result) error {
	if other.Version != resultVersion {
		return fmt.Errorf("a result has version %d, not %d", other.Version, resultVersion)
	}
	if skew := r.Start.Sub(other.Start).Abs(); skew > time.Second {
		return fmt.Errorf("the runs began %v apart; give every generator the same start time", skew)
	}
	if slices.Contains(slices.Collect(maps.Values(other.Groups)), nil) || slices.Contains(slices.Collect(maps.Values(other.Links)), nil) {
		return errors.New("a result has a null group or link")
	}
	r.add(other)
	return nil
}

func (r *Result) add(other *Result) {
	r.Seconds = max(r.Seconds, other.Seconds)
	r.Collections += other.Collections
	for url, from := range other.Links {
		r.link(url).Total.merge(from.Total)
		r.link(url).Dials += from.Dials
		r.link(url).Handshake.merge(from.Handshake)
	}
	for g, from := range other.Groups {
		t := r.Group(g)
		t.add(from.Counts)
		t.Completed += from.Completed
		t.Cut += from.Cut
		t.Resent += from.Resent
		t.Tokens += from.Tokens
		t.Bytes.add(from.Bytes)
		t.FirstToken.merge(from.FirstToken)
		t.Gap.merge(from.Gap)
		t.Total.merge(from.Total)
		t.Refusal.merge(from.Refusal)
		t.Unsent.merge(from.Unsent)
		for reason, n := range from.Reasons {
			t.Reasons[reason] += n
		}
		for i, s := range from.Timeline {
			if s != nil {
				t.second(i).merge(s)
			}
		}
	}
}

// Merged reads results in JSON, one after another, and adds them up.
func Merged(in io.Reader) (*Result, error) {
	var sum *Result
	for d := json.NewDecoder(in); d.More(); {
		var r Result
		if err := d.Decode(&r); err != nil {
			return nil, err
		}
		if sum == nil {
			sum = newResult(r.Start)
		}
		if err := sum.Merge(&r); err != nil {
			return nil, err
		}
	}
	if sum == nil {
		return nil, errors.New("there are no results to merge")
	}
	return sum, nil
}

func newResult(start time.Time) *Result {
	return &Result{Version: resultVersion, Start: start, Groups: map[Group]*GroupResult{}, Links: map[string]*LinkResult{}}
}

// Print writes the result for people.
func (r *Result) Print(w io.Writer) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	for _, g := range []Group{Ordinary, Agents, Huge, Apart, Long, Unruly} {
		t := r.Groups[g]
		if t == nil {
			continue
		}
		fmt.Fprintf(table, "%s: %d sent, %d answered (%.0f requests/s, %.0f tokens/s), %d refused, %d failed, %d wrong\n",
			g, t.Sent, t.Answered, float64(t.Answered)/r.Seconds, float64(t.Tokens)/r.Seconds, t.Refused, t.Failed, t.Wrong)
		for reason, n := range t.Reasons {
			fmt.Fprintf(table, "  %d × %s\n", n, reason)
		}
		if t.Resent > 0 {
			fmt.Fprintf(table, "  %d × sent again, after a GOAWAY\n", t.Resent)
		}
		if sent := float64(t.Bytes.New + t.Bytes.Repeated); sent > 0 {
			fmt.Fprintf(table, "  requests: %.1f MB/s, with %.1f MB new and %.1f MB (%.1f%%) repeated; answers: %.1f MB\n",
				sent/1e6/r.Seconds, float64(t.Bytes.New)/1e6, float64(t.Bytes.Repeated)/1e6,
				100*float64(t.Bytes.Repeated)/sent, float64(t.Bytes.Answers)/1e6)
		}
		fmt.Fprintln(table, "  ms\tp50\tp90\tp99\tp99.9\tmax")
		row := func(name string, l Latency) {
			if l.h != nil {
				fmt.Fprintf(table, "  %s\t%.1f\t%.1f\t%.1f\t%.1f\t%.1f\n", name,
					ms(l.At(50)), ms(l.At(90)), ms(l.At(99)), ms(l.At(99.9)), ms(l.At(100)))
			}
		}
		row("first token", t.FirstToken)
		row("longest gap", t.Gap)
		row("total", t.Total)
		row("refusal", t.Refusal)
		row("unsent", t.Unsent)
		fmt.Fprintf(table, "  the worst second's p99 was %.1f ms\n", ms(t.WorstSecond()))
	}
	if r.Collections > 0 {
		fmt.Fprintf(table, "garbage collections in the generator, which can lengthen these times: %d\n", r.Collections)
	}
	return table.Flush()
}

func ms(d time.Duration) float64 { return float64(d) / float64(time.Millisecond) }

// A Latency is a distribution of times up to an hour, to three digits.
// The zero value is empty.
type Latency struct{ h *hdr.PackedHistogram }

func (l *Latency) histogram() *hdr.PackedHistogram {
	if l.h == nil {
		l.h = hdr.NewPacked(1, time.Hour.Microseconds(), 3)
	}
	return l.h
}

func (l *Latency) record(d time.Duration) {
	_ = l.histogram().RecordValue(min(max(d, 0), time.Hour).Microseconds()) // in range
}

func (l *Latency) merge(from Latency) {
	if from.h != nil {
		l.histogram().Merge(from.h)
	}
}

// At returns a percentile, or 0 if there are no samples.
func (l Latency) At(percentile float64) time.Duration {
	if l.h == nil {
		return 0
	}
	return time.Duration(l.h.ValueAtPercentile(percentile)) * time.Microsecond
}

// latencyJSON has percentiles for readers, and the histogram for merging.
type latencyJSON struct {
	P50  float64 `json:"p50_ms"`
	P99  float64 `json:"p99_ms"`
	P999 float64 `json:"p999_ms"`
	Max  float64 `json:"max_ms"`
	HDR  string  `json:"hdr,omitempty"`
}

// MarshalJSON implements json.Marshaler.
func (l Latency) MarshalJSON() ([]byte, error) {
	j := latencyJSON{P50: ms(l.At(50)), P99: ms(l.At(99)), P999: ms(l.At(99.9)), Max: ms(l.At(100))}
	if l.h != nil {
		encoded, err := l.h.Encode()
		if err != nil {
			return nil, err
		}
		j.HDR = string(encoded)
	}
	return json.Marshal(j)
}

// UnmarshalJSON implements json.Unmarshaler.
func (l *Latency) UnmarshalJSON(data []byte) error {
	var j latencyJSON
	err := json.Unmarshal(data, &j)
	if err == nil && j.HDR != "" {
		l.h, err = hdr.DecodePacked([]byte(j.HDR))
	}
	return err
}
