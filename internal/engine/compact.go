package engine

import "strconv"

// decodeCompact fills d.chunk as the stock event would, if data is a compact one: see docs/spec/streams.md.
func (d *eventDecoder) decodeCompact(data []byte) bool {
	d.scanner = scanner{data: data}
	if !d.word(" [") {
		return false
	}
	// The token's name and both texts share one allocation.
	start := d.at
	d.count()
	all := append(append(make([]byte, 0, 64), "token_id:"...), data[start:d.at]...)
	var starts [2]int
	for i := range starts {
		d.require(d.take(','))
		starts[i] = len(all)
		all = append(all, d.unquoted()...)
	}
	texts, c, t := string(all), &d.choice[0], &d.tokens[0]
	d.chunk, *c, *t = chunk{Choices: d.choice[:]}, choice{Logprobs: logprobs{Content: d.tokens[:1]}}, token{}
	t.Text, c.Delta.Content, c.Delta.Reasoning = texts[:starts[0]], texts[starts[0]:starts[1]], texts[starts[1]:]
	d.require(d.take(','))
	t.Logprob = d.float()
	if d.take(',') {
		t.Likeliest = append(d.tokens[1:1], token{}, token{Logprob: d.float()})
	}
	return d.take(']') && !d.quit && d.at == len(data)
}

func (s *scanner) float() float64 {
	f, err := strconv.ParseFloat(string(s.number()), 64)
	s.require(err == nil)
	return f
}
