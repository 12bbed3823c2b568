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
// a signature. Once it has both, the file is an accord that [config.LoadAccord] accepts.
func SaveLoss(path string, successor *wire.Accord, l *wire.Loss) error {
	return config.Replace(path, config.AccordFile{Terms: successor.Terms, Loss: l}, 0o644)
}

// LoadLoss reads what SaveLoss wrote. It does not check the signatures.
func LoadLoss(path string) (successor *wire.Accord, l *wire.Loss, err error) {
	var f config.AccordFile
	if err := config.Read(path, &f); err != nil {
		return nil, nil, err
	}
	if f.Loss == nil {
		return nil, nil, fmt.Errorf(`%s was not written by "tapseal loss declare"`, path)
	}
	if successor, err = wire.NewAccord(f.Terms); err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	return successor, f.Loss, nil
}
