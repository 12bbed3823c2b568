package rules

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// Every epoch leaves some facts for good: the certificates of its timesheet and its archive, and the probe reports.
// These are its closing facts. So that the store does not grow with them, a replica moves those of old epochs into
// files, a chapter at a time, and keeps only a note of each chapter.
//
// Each replica does that by itself, and it changes nothing that the replica knows. The rules find a closing fact in
// either place, and in a listing a chapter's note stands for its facts. A report that comes late goes into the store
// like any other, and is then moved too.

// A Chapter is the note of a run of epochs whose closing facts are in a file.
type Chapter struct {
	ChapterID
	failed   wire.ChallengeSet // the epochs that have a failed verdict, counted from First
	start    time.Time         // of the first timesheet
	earliest time.Time         // of all the timesheets
}

// A ChapterID is the same on two replicas if neither's chapter has anything that is news to the other.
type ChapterID struct {
	First, Last uint64
	Reports     wire.Hash // of the probe reports' keys and versions
}

func (id *ChapterID) Code(c *canon.Coder) {
	c.U64(&id.First)
	c.U64(&id.Last)
	id.Reports.Code(c)
}

func (ch *Chapter) code(c *canon.Coder) {
	ch.Code(c)
	c.Bytes((*[]byte)(&ch.failed))
	for _, t := range []*time.Time{&ch.start, &ch.earliest} {
		micros := t.UnixMicro()
		canon.I64(c, &micros)
		*t = time.UnixMicro(micros)
	}
}

// Agrees reports whether two notes say the same of the same epochs, whatever reports they have.
func (ch Chapter) Agrees(other Chapter) bool {
	other.Reports = ch.Reports
	return bytes.Equal(canon.Encode(ch.code), canon.Encode(other.code))
}

// A Closing has one epoch's closing facts, encoded.
type Closing struct {
	timesheet, archive []byte
	reports            [][]byte // in the order in which they were saved
}

func (c *Closing) Code(coder *canon.Coder) {
	coder.Bytes(&c.timesheet)
	coder.Bytes(&c.archive)
	canon.List(coder, &c.reports, func(report *[]byte, coder *canon.Coder) { coder.Bytes(report) })
}

// IsWhole reports whether c has both certificates.
func (c *Closing) IsWhole() bool { return len(c.timesheet) > 0 && len(c.archive) > 0 }

// Verified returns those of c's facts that are valid.
func (c *Closing) Verified(a *wire.Accord) (facts []wire.Fact) {
	for _, data := range append([][]byte{c.timesheet, c.archive}, c.reports...) {
		if f, err := evidence.ParseFact(data); err == nil && f.Verify(a) == nil {
			facts = append(facts, f)
		}
	}
	return facts
}

func certificateIn(data []byte) *evidence.Certificate { return archives.parse(kv.Entry{Value: data}) }
func reportIn(data []byte) *evidence.ProbeReport      { return probeReports.parse(kv.Entry{Value: data}) }

// Add adds a verified fact, if it is a closing fact of the epoch and is news to c. It reports whether it did.
func (c *Closing) Add(epoch uint64, f wire.Fact) bool {
	switch f := f.(type) {
	case *evidence.Certificate:
		place := &c.archive
		if f.IsTimesheet() {
			place = &c.timesheet
		}
		if !f.Cosigned || f.Slot.Epoch != epoch || len(*place) > 0 || !f.IsTimesheet() && !f.Decides(evidence.Archive) {
			return false
		}
		*place = wire.Marshal(f)
	case *evidence.ProbeReport:
		i := slices.IndexFunc(c.reports, func(data []byte) bool { return reportIn(data).Key() == f.Key() })
		if f.Epoch != epoch || i >= 0 && f.Version <= reportIn(c.reports[i]).Version {
			return false
		} else if i >= 0 {
			c.reports = slices.Delete(c.reports, i, i+1)
		}
		c.reports = append(c.reports, wire.Marshal(f))
	default:
		return false
	}
	return true
}

// EpochClosedBy returns the only epoch of which f could be a closing fact, or 0.
func EpochClosedBy(f wire.Fact) uint64 {
	switch f := f.(type) {
	case *evidence.Certificate:
		return f.Slot.Epoch
	case *evidence.ProbeReport:
		return f.Epoch
	}
	return 0
}

// LastFiled returns the last epoch that is in a chapter.
func (s State) LastFiled() uint64 { return chapters.lastNumber(s) }

// Chapter returns the chapter that has an epoch, if any does.
func (s State) Chapter(epoch uint64) (ch Chapter, ok bool) {
	for e := range s.View.Range(chapters.name, chapters.at(epoch).name) {
		ch = chapters.parse(e)
		return ch, ch.First <= epoch && epoch <= ch.Last
	}
	return ch, false
}

// filed returns what an epoch's chapter has of it, which is nothing if it is in none.
func (s State) filed(epoch uint64) (Closing, error) {
	if ch, ok := s.Chapter(epoch); ok {
		return s.ReadChapter(ch.ChapterID, epoch)
	}
	return Closing{}, nil
}

// closingEntries returns an epoch's closing facts that are in the store itself.
func (s State) closingEntries(epoch uint64) (entries []kv.Entry) {
	names := []string{timesheets.at(epoch).name, archives.below(epoch).name}
	for _, checker := range s.Accord.Directory().NamesSince(wire.Checker, 0) {
		names = append(names, probeReports.under(checker).under(padded(epoch)).name)
	}
	for _, name := range names {
		entries = slices.AppendSeq(entries, s.View.Range(name, ""))
	}
	slices.SortFunc(entries, func(x, y kv.Entry) int { return cmp.Compare(x.Revision, y.Revision) })
	return entries
}

// Closing returns all of an epoch's closing facts. If its chapter cannot be read, it returns the rest, and an error.
func (s State) Closing(epoch uint64) (Closing, error) {
	c, unread := s.filed(epoch)
	for _, e := range s.closingEntries(epoch) {
		f, err := evidence.ParseFact(e.Value)
		mustParse(e.Key, err)
		c.Add(epoch, f)
	}
	return c, unread
}

// lacksReport is [State.Lacks] for a report whose key is not in the store itself.
func (s State) lacksReport(r *evidence.ProbeReport) bool {
	c, _ := s.filed(r.Epoch) // A second copy does no harm.
	return c.Add(r.Epoch, r)
}

// WithoutFiled returns a page of [State.ClosingPage] less the reports that this replica's chapters have. It reads each
// epoch once, where [State.Lacks] would for every report.
func (s State) WithoutFiled(page [][]byte) [][]byte {
	var epoch uint64
	var held Closing
	return slices.DeleteFunc(slices.Clone(page), func(data []byte) bool {
		isHeld := func() bool {
			return slices.ContainsFunc(held.reports, func(own []byte) bool { return bytes.Equal(own, data) })
		}
		if r := new(evidence.ProbeReport); !isHeld() && wire.Unmarshal(data, r) == nil && r.Epoch > epoch {
			epoch = r.Epoch
			held, _ = s.filed(epoch) // A second copy does no harm.
		}
		return isHeld()
	})
}

// rivalReports counts the other reports by r's signer on its epoch.
func (s State) rivalReports(r *evidence.ProbeReport) (n int) {
	c, _ := s.Closing(r.Epoch)
	for _, data := range c.reports {
		if other := reportIn(data); other.Signer == r.Signer && other.Run == r.Run {
			return 0 // r only replaces it.
		} else if other.Signer == r.Signer {
			n++
		}
	}
	return n
}

// DueChapter returns the first epoch of a new chapter of the given length, or 0 if none is due. As many closed epochs
// again stay in the store, since most readers want those.
func (s State) DueChapter(epochs uint64) uint64 {
	if last := s.LastFiled(); last+2*epochs <= min(s.LastArchived(), s.LastTimed()) {
		return last + 1
	}
	return 0
}

// Unfiled returns an epoch that is in a chapter and yet has closing facts to be moved there, or 0.
func (s State) Unfiled() uint64 {
	tables := []string{timesheets.name}
	for _, checker := range s.Accord.Directory().NamesSince(wire.Checker, 0) {
		tables = append(tables, probeReports.under(checker).name)
	}
	for _, name := range tables {
		for e := range s.View.Range(name, "") {
			if epoch := byEpoch(name, raw).numberIn(e.Key); epoch <= s.LastFiled() && !s.isLatestReport(e.Key) {
				return epoch
			}
			break
		}
	}
	return 0
}

// isLatestReport reports whether a key is one that [State.LatestProbeReports] looks at. Those stay in the store.
func (s State) isLatestReport(key string) bool {
	rest, isReport := strings.CutPrefix(key, probeReports.name)
	checker, _, _ := strings.Cut(rest, "/")
	own := probeReports.under(checker)
	return isReport && own.numberIn(key) == own.lastNumber(s)
}

// NewChapter returns the note of a chapter, given the whole closings of its epochs from the first on.
func NewChapter(first uint64, closings []Closing) Chapter {
	var reports []string
	ch := Chapter{ChapterID: ChapterID{First: first, Last: first + uint64(len(closings)) - 1}}
	for i, c := range closings {
		for _, data := range c.reports {
			r := reportIn(data)
			reports = append(reports, fmt.Sprintln(r.Key(), r.Version))
		}
		if archiveIn(certificateIn(c.archive)).Summary.Failures() > 0 {
			ch.failed.Add(uint32(i))
		}
		sheet := certificateIn(c.timesheet).Timesheet()
		if i == 0 {
			ch.start = sheet.Start
		}
		if i == 0 || sheet.Earliest().Before(ch.earliest) {
			ch.earliest = sheet.Earliest()
		}
	}
	slices.Sort(reports)
	ch.Reports = sha256.Sum256([]byte(strings.Join(reports, "")))
	return ch
}

// File returns the change that notes a chapter, whose file must be durable, and deletes the facts that it replaces.
// from is the state of which it was made.
func (s State) File(ch Chapter, from State) (change kv.Txn) {
	if held, _ := s.Chapter(ch.First); held.ChapterID != ch.ChapterID {
		change = put(chapters.at(ch.Last).entry(ch))
	}
	for epoch := ch.First; epoch <= ch.Last; epoch++ {
		for _, e := range s.closingEntries(epoch) {
			if e.Revision <= from.View.Revision() && !s.isLatestReport(e.Key) {
				change.DeletePrefix = append(change.DeletePrefix, e.Key)
			}
		}
	}
	return change
}

// FileRemains returns the change that notes the next chapter, although the store has not reached its end and never can,
// since some of its closings are lost. Its file must have the rest. The slots of all its epochs then count as decided.
func (s State) FileRemains(ch Chapter, closings []Closing) kv.Txn {
	if ch.First != s.LastFiled()+1 {
		return kv.Txn{}
	}
	return put(append(s.NoteSalvaged(closings).Put, chapters.at(ch.Last).entry(ch), passedKey.entry(""))...)
}

// NoteSalvaged returns the notes that some closings add, if they go into a chapter without passing through the store.
func (s State) NoteSalvaged(closings []Closing) (change kv.Txn) {
	for _, c := range closings {
		if len(c.archive) > 0 {
			change.Put = append(change.Put, s.noteArchive(certificateIn(c.archive)).Put...)
		}
	}
	return change
}

// LastFilled returns the last epoch up to which this replica's chapters have had every bundle that could be found.
func (s State) LastFilled() uint64 { return filledKey.get(s) }

// NoteFilled returns the change that raises LastFilled.
func NoteFilled(epoch uint64) kv.Txn { return put(filledKey.entry(epoch)) }

// A ChapterList is what a replica tells another of its chapters.
type ChapterList struct {
	Filed, Filled uint64    // the last such epochs
	New           []Chapter // in order
}

func (l *ChapterList) Code(c *canon.Coder) {
	c.U64(&l.Filed)
	c.U64(&l.Filled)
	canon.List(c, &l.New, (*Chapter).code)
}

// ChaptersSince lists the chapters that were written after a revision. With [State.SavedPage], that is all the news.
func (s State) ChaptersSince(after uint64) *ChapterList {
	l := &ChapterList{Filed: s.LastFiled(), Filled: s.LastFilled()}
	for e := range s.View.Since(after) {
		if chapters.contains(e.Key) {
			l.New = append(l.New, chapters.parse(e))
		}
	}
	slices.SortFunc(l.New, func(x, y Chapter) int { return cmp.Compare(x.First, y.First) })
	return l
}

// A pager fills a page from a listing, of which the first facts have been sent.
type pager struct {
	page        [][]byte
	size, limit int
	sent, seen  uint64
}

// add reports whether the page has room for more.
func (p *pager) add(facts ...[]byte) bool {
	for _, data := range facts {
		if p.isFull() {
			break
		}
		p.seen++
		if p.seen > p.sent {
			p.page, p.size = append(p.page, data), p.size+len(data)
		}
	}
	return !p.isFull()
}

func (p *pager) isFull() bool { return len(p.page) == p.limit || p.size >= evidence.MaxPageBytes }

// ClosingPage returns up to limit of the closing facts of the epochs from first to last, after those that were sent,
// and how many have then been sent. It adds what another replica needs in order to save them: the amendments after
// those that it has, and the findings' dates, whose slots lie between those of the timesheets.
func (s State) ClosingPage(first, last, amended, sent uint64, limit int) (page [][]byte, cursor uint64, _ error) {
	p := pager{limit: limit, sent: amended}
	for e := range s.View.Range(amendments.name, "") {
		p.add(e.Value)
	}
	p.sent, p.seen = sent, 0
	for epoch := first; epoch <= min(last, s.LastArchived()) && !p.isFull(); epoch++ {
		c, err := s.Closing(epoch)
		if err != nil || !c.IsWhole() {
			return nil, 0, cmp.Or(err, fmt.Errorf("%w: epoch %d has no timesheet", ErrNotYet, epoch))
		}
		for e := range s.View.Range(datings.below(epoch).name, "") {
			p.add(e.Value)
		}
		p.add(append([][]byte{c.timesheet, c.archive}, c.reports...)...)
	}
	return p.page, max(p.seen, sent), nil
}

// MayHaveFailed yields the epochs after the given one that may have a failed verdict: the archived ones that do, and
// all the later ones.
func (s State) MayHaveFailed(after uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for ch := range chapters.values(s) {
			for epoch := ch.First; len(ch.failed) > 0 && epoch <= ch.Last; epoch++ {
				if epoch > after && ch.failed.Has(uint32(epoch-ch.First)) && !yield(epoch) {
					return
				}
			}
		}
		for epoch, sealed := max(after, s.LastFiled()), s.LastSealed(); epoch < sealed; epoch++ {
			if a := s.Archive(epoch + 1); (a == nil || a.Summary.Failures() > 0) && !yield(epoch+1) {
				return
			}
		}
	}
}

// TimesheetsBy returns the encoded certificates of the last timesheet that starts by a date, and of the last whose
// [evidence.Timesheet.Earliest] is by then. They differ only if every clock was set back.
func (s State) TimesheetsBy(date time.Time) (found [][]byte, _ error) {
	var started, shown Chapter
	for ch := range chapters.values(s) {
		if !ch.start.After(date) {
			started = ch
		}
		if !ch.earliest.After(date) {
			shown = ch
		}
	}
	for _, in := range []ChapterID{{First: s.LastFiled() + 1, Last: s.LastTimed()}, shown.ChapterID, started.ChapterID} {
		for epoch := in.Last; epoch >= max(in.First, 1); epoch-- {
			c, err := s.filed(epoch)
			if err != nil {
				return nil, err
			}
			if e, ok := s.View.Get(timesheets.at(epoch).name); ok {
				c.timesheet = e.Value
			}
			if sheet := certificateIn(c.timesheet).Timesheet(); !sheet.Start.After(date) {
				return append(found, c.timesheet), nil
			} else if found == nil && !sheet.Earliest().After(date) {
				found = append(found, c.timesheet)
			}
		}
	}
	return found, nil
}

// CheckOmission returns an error unless a testimony may make an omission.
func (s State) CheckOmission(o evidence.Omission) error {
	sheets, err := s.TimesheetsBy(time.UnixMicro(o.AfterMicro))
	if o.First > o.Last || o.Last >= s.LastTimed() || len(sheets) > 0 && certificateIn(sheets[0]).Slot.Epoch >= o.First {
		return fmt.Errorf("%w: the period may need some of the epochs from %d to %d", ErrRejected, o.First, o.Last)
	}
	return err
}
