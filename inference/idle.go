package inference

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
)

// IdleProfile is the Profile of a [Job] that is for idle work. Any other job has the digest of a model's profile there.
var IdleProfile wire.Hash = sha256.Sum256([]byte(link.IdleModel))

// IdleWork is what a seed asks for.
type IdleWork struct {
	Shape wire.IdleShape // of each unit
	Units int
	salt  wire.Salt
}

// IdleWorkOf returns the work that a seed asks for.
func IdleWorkOf(x *link.Exchange) (IdleWork, error) {
	w := IdleWork{Units: link.SeedUnits, salt: x.TextSalt}
	if !x.Idle() {
		return w, errors.New("the exchange is not a seed")
	}
	err := canon.Decode(x.Prompt, w.Shape.Code)
	return w, cmp.Or(err, w.Shape.Validate())
}

// Seed returns the value from which one unit starts, which package idle calls the unit's seed. It is derived from the
// exchange's salt and the unit's number.
func (w IdleWork) Seed(unit int) wire.Hash {
	return sha256.Sum256(binary.BigEndian.AppendUint32(append([]byte("tapseal/v2/unit\n"), w.salt[:]...), uint32(unit)))
}

// DrawnUnit returns the unit in which a sample by credit falls. record is the seed's, and done is what
// [link.IdleResults.Done] returns for its results. The units have equal parts of the record's credit.
func DrawnUnit(sample wire.Sample, record *wire.Record, done []int) int {
	offset := sample.Position - (record.Totals.Credit - record.Credit)
	return done[offset*uint64(len(done))/record.Credit]
}
