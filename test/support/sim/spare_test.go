package sim

import "testing"

func TestSpaceThatWasSetAsideIsFreeOnceItsProcessDies(t *testing.T) {
	p := &Process{Machine: NewNetwork().Add("replica-0", t.TempDir())}
	before, _, _ := p.Drive.Space()
	held, err := folder{p: p}.Reserve(1 << 20)
	if err != nil {
		t.Fatal(err)
	}
	p.Die(false)
	atDeath, _, _ := p.Drive.Space()
	held.Close() // as the dead process's goroutines will
	if later, _, _ := p.Drive.Space(); atDeath != before || later != before {
		t.Errorf("%d bytes were free, then %d at its death, and then %d", before, atDeath, later)
	}
}
