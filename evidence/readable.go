package evidence

import (
	"bytes"

	"github.com/tapseal/tapseal/core/build"
	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
)

// This file tells evidence that a build cannot judge from evidence that is unsound. A later level may change any encoding
// or rule, so a reader must learn the level before it decodes the rest. Every file therefore has its amendments first.

// CheckReadable returns an error, which wraps [wire.ErrLevel], if an accord has a later level than this build speaks.
func CheckReadable(a *wire.Accord) error { return a.Own().CheckReadBy(build.This, wire.Office) }

// CheckFileReadable is [CheckAmendmentsReadable] for the file of a bundle, a finding or a case. Each begins with its kind
// and a version, and then has any amendments.
func CheckFileReadable(a *wire.Accord, file []byte) error {
	header := 1 + len(wire.KindOf(file)) + 1
	if len(file) < header || bytes.HasPrefix(file, []byte(FindingHeader)) {
		return nil
	}
	return CheckAmendmentsReadable(a, file[header:])
}

// CheckAmendmentsReadable is [CheckReadable] for an accord with the list of amendments that some bytes begin with. It
// passes over whatever does not decode or verify, so only both parties can keep a file from being called unsound.
func CheckAmendmentsReadable(a *wire.Accord, data []byte) error {
	var amendments []wire.Amendment
	_ = canon.Decode(data, func(c *canon.Coder) { canon.List(c, &amendments, wire.CodeSigned) }) // More follows them.
	for i := 0; i < len(amendments) && CheckReadable(a) == nil; i++ {
		if amendments[i].Number <= a.AmendmentCount() {
			continue
		}
		next, err := a.Amend(&amendments[i])
		if err != nil {
			break
		}
		a = next
	}
	return CheckReadable(a)
}
