package inference

// AskLacksTap, followed by a tap's name, is the question whether a gateway has no connection from that tap.
const AskLacksTap = "lacks tap "
