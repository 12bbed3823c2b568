package drawn

import (
	"errors"
	"fmt"
	"slices"
)

// An Erasure is the outcome of [Store.Erase].
type Erasure struct {
	Erased    []Name              // the challenges whose text is gone
	Waiting   []Name              // those whose text stays, because their case still awaits a verdict
	Exchanges map[ExchangeID]bool // those of which no failed case may keep any text
	// Data format 4 erased a case without noting its exchange, for which Exchanges then has the zero ID. In that event
	// Remaining has the epochs of the failed cases that are left.
	Remaining []uint64
}

// Erase erases the text of the failed cases that have a chosen challenge or one of some exchanges, and of all other
// failed cases of the same exchanges.
//
// The verdicts stay in each file, marked as erased, so that no other vault's copy takes its place, and a later case of
// the exchange is erased at its verdict. That is durable once Erase has returned.
func (s *Store) Erase(chosen func(Name) bool, exchanges []ExchangeID) (result Erasure, err error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	result.Exchanges = map[ExchangeID]bool{}
	for _, id := range exchanges {
		result.Exchanges[id] = true
	}
	for file, e := range s.files {
		if !e.waits() && (e.erased || e.exchange != ExchangeID{}) && slices.ContainsFunc(e.names(file), chosen) {
			result.Exchanges[e.exchange] = true
		}
	}
	for file, e := range s.files {
		named := result.Exchanges[e.exchange] && e.exchange != ExchangeID{}
		if !named && !slices.ContainsFunc(e.names(file), chosen) {
			if result.Exchanges[ExchangeID{}] && !e.erased && !e.waits() {
				result.Remaining = append(result.Remaining, nameOf(file).Epoch)
			}
			continue
		}
		list := &result.Erased
		switch {
		case e.challenges == nil:
			err = errors.Join(err, s.remove(file))
		case e.waits():
			list = &result.Waiting
		case !e.erased:
			err = errors.Join(err, s.write(erasedCase(e.epoch, e.challenges, e.exchange)))
		}
		*list = append(*list, e.names(file)...)
	}
	return result, err
}

// names returns a name for each of a file's challenges, as far as they are known.
func (e entry) names(file string) (names []Name) {
	if e.challenges == nil {
		return []Name{nameOf(file)}
	}
	for _, ch := range e.challenges {
		names = append(names, Name{e.epoch, ch.Index})
	}
	return names
}

func erasedCase(epoch uint64, challenges []Challenge, id ExchangeID) *Case {
	return &Case{Epoch: epoch, Challenges: challenges, Erased: true, erasedID: id}
}

// wasErased reports whether some case of an exchange was. The caller holds s.writing.
func (s *Store) wasErased(id ExchangeID) bool {
	for _, e := range s.files {
		if e.erased && e.exchange == id {
			return id != ExchangeID{}
		}
	}
	return false
}

// Expire deletes the cases whose epochs' terms are over, unless they await a verdict.
func (s *Store) Expire(isOver func(epoch uint64) bool) (err error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	for file, e := range s.files {
		if epoch := nameOf(file).Epoch; epoch > 0 && !e.waits() && isOver(epoch) {
			err = errors.Join(err, s.remove(file))
		}
	}
	return err
}

// nameOf returns the name of the case in a file, even an unreadable one. It is zero for a file that holds no case.
func nameOf(file string) (name Name) {
	if _, err := fmt.Sscanf(file, nameFormat, &name.Epoch, &name.Index); err != nil {
		return Name{}
	}
	return name
}
