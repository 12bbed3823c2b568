package wire

// A tap's room for open requests. The default crash_budget follows from it.
const (
	MaxOpenCalls, MaxOpenBytes = 32768, 4 << 30
	SmallBody                  = 32 << 10 // so much of each body is not counted
	// MostOpenPrompts bounds the padded bytes of all open prompts. An eighth more is for padding and evicted calls.
	MostOpenPrompts = MaxOpenBytes + MaxOpenCalls*SmallBody*9/8
)
