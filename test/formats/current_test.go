package formats

import "testing"

// currentExample is the worked example as far as its openings, with exchanges that are not legacy.
func currentExample() *epoch {
	e := &epoch{accord: fixedAccord(), vectors: object{}}
	e.records = e.serve()
	e.seal(e.records)
	e.judge(e.records)
	e.open()
	return e
}

// currentVectors returns those vectors of that example which show how exchanges are hashed and opened.
func currentVectors(t *testing.T) object {
	e := currentExample()
	vectors := object{"invalid_openings": e.invalidOpenings(t)}
	for _, name := range []string{"exchanges", "frames", "records", "bundle", "samples", "openings"} {
		vectors[name] = e.vectors[name]
	}
	return vectors
}
