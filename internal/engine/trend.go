package engine

// A Trend tells a queue that keeps growing from one that a burst has filled. Its owner divides time into spans, in whatever way
// suits its server's speed, and notes how each has ended. The zero value is a queue that is not growing.
type Trend struct {
	spans  int // how many in a row it has grown in
	growth int // in those, less burst
	burst  int // the most that it grew in one of them
}

// Note takes in a span in which the queue grew by so many requests. If it was not growing for want of capacity, the trend ends.
func (t *Trend) Note(grew int, growing bool) {
	if !growing {
		*t = Trend{}
		return
	}
	grew = max(grew, 0)
	t.spans, t.growth, t.burst = t.spans+1, t.growth+min(grew, t.burst), max(grew, t.burst)
}

// Exceeds reports whether the queue has grown in so many spans in a row, and by so many requests. The span in which it grew most is
// left out, since one burst is no trend.
func (t *Trend) Exceeds(spans, requests int) bool { return t.spans >= spans && t.growth >= requests }
