package accord

import (
	"fmt"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
)

// If a majority of the replicas' disks is lost, an accord cannot go on. The office and the operator then
// both sign a [wire.Loss], which ends that accord and starts a successor with a new identity. This file
// reads and writes the successor's file while it passes between them to be signed.

// SaveLoss writes a successor accord with its loss, replacing any file at path. The loss may still lack
// a signature. Once it has both, the file is an accord that [config.LoadAccord] accepts. It also has the
// amendments of the accord that ended, since a host that lost its disk has nobody to ask for them.
func SaveLoss(path string, ended, successor *wire.Accord, l *wire.Loss) error {
	f := config.AccordFile{Terms: *successor.Latest(), Loss: l}
	for _, m := range ended.Amendments() {
		f.PredecessorAmendments = append(f.PredecessorAmendments, EncodeAmendment(&m))
	}
	return config.Replace(path, f, 0o644)
}

// LoadLoss reads what SaveLoss wrote. It returns the accord a as it ended, with the file's amendments verified and
// applied. It does not check the loss's signatures, nor that it is a's loss.
func LoadLoss(path string, a *wire.Accord) (ended, successor *wire.Accord, l *wire.Loss, err error) {
	var f config.AccordFile
	if err := config.Read(path, &f); err != nil {
		return nil, nil, nil, err
	}
	if f.Loss == nil {
		return nil, nil, nil, fmt.Errorf(`%s was not written by "tapseal loss declare"`, path)
	}
	if successor, err = wire.NewAccord(f.Terms); err == nil && f.Loss.Predecessor == a.ID() {
		a, err = withAmendments(a, f.PredecessorAmendments)
	}
	if err != nil {
		return nil, nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	return a, successor, f.Loss, nil
}

func withAmendments(a *wire.Accord, encoded []string) (*wire.Accord, error) {
	var amendments []wire.Amendment
	for _, text := range encoded {
		m, err := DecodeAmendment(text)
		if err != nil {
			return nil, err
		}
		amendments = append(amendments, *m)
	}
	return a.Merge(amendments)
}
