package inference

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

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
	err := canon.Decode(x.Prompt, func(c *canon.Coder) {
		w.Shape.Code(c)
		if len(x.Prompt) > len(link.SeedRequest(w.Shape).Prompt) {
			var bands uint32
			c.U32(&bands)
			c.Require(bands > 0, "a shape with no bands must leave them out")
			w.Shape.Bands = int64(bands)
		}
	})
	w.Units /= w.Shape.Results()
	return w, cmp.Or(err, w.Shape.Validate())
}

// Seed returns the value from which one unit starts, which package idle calls the unit's seed. It is derived from the
// exchange's salt and the unit's number.
func (w IdleWork) Seed(unit int) wire.Hash {
	return sha256.Sum256(binary.BigEndian.AppendUint32(append([]byte("tapseal/v2/unit\n"), w.salt[:]...), uint32(unit)))
}

// Store puts what a worker returned for a unit in its place among a seed's results.
func (w IdleWork) Store(results *link.IdleResults, unit int, output []byte) {
	for i := range w.Shape.Results() {
		var result wire.Hash
		copy(result[:], output[i*link.ResultSize:])
		if [link.ResultSize]byte(result[:]) != [link.ResultSize]byte{} { // Zeros would mean that it was not done.
			SetResult(results, unit*w.Shape.Results()+i, result)
		}
	}
}

// DrawnBand returns the band in which a sample by credit falls, given the result in which [DrawnUnit] puts it. Bands
// are numbered on through all of a seed's units, as the bits of its results are. draw is the [wire.Draw.Seed] of the
// sample's epoch, which does not exist until the results are sealed.
func (w IdleWork) DrawnBand(draw []byte, sample wire.Sample, result int) int {
	input := slices.Concat([]byte("tapseal/v2/band\n"), w.salt[:], draw)
	hash := sha256.Sum256(binary.BigEndian.AppendUint64(input, sample.Position))
	return result*wire.BandsInAResult + int(hash[0])%wire.BandsInAResult
}

// DrawnUnit returns the unit in which a sample by credit falls. record is the seed's, and done is what
// [link.IdleResults.Done] returns for its results. The units have equal parts of the record's credit.
// If units have bands, it returns one of their results instead.
func DrawnUnit(sample wire.Sample, record *wire.Record, done []int) int {
	offset := sample.Position - (record.Totals.Credit - record.Credit)
	return done[offset*uint64(len(done))/record.Credit]
}

// IdleAnswer returns the one piece that answers a seed. It shares r's memory.
func IdleAnswer(r link.IdleResults, exchange uint64) *link.Piece {
	if len(r) == 0 {
		return &link.Piece{Exchange: exchange, Finish: wire.Cancelled}
	}
	return &link.Piece{Exchange: exchange, Metadata: r, Finish: wire.Worked}
}

// SetResult stores the result of a unit, given its hash.
func SetResult(r *link.IdleResults, unit int, hash wire.Hash) {
	if missing := (unit+1)*link.ResultSize - len(*r); missing > 0 {
		*r = append(*r, make([]byte, missing)...)
	}
	copy((*r)[unit*link.ResultSize:], hash[:link.ResultSize])
}
