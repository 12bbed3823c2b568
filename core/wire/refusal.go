package wire

// A Refusal is why a tap is not ready. The operator's nodes reach only taps, so this is how it learns whom to call.
type Refusal string

const (
	HistoryIsLost   Refusal = "history"    // the replicas have lost what they had sealed
	DrawIsUnfetched Refusal = "unfetched"  // no vault is fetching the audit's draw
	LinkHasNotBegun Refusal = "epoch"      // its first epoch is still to come
	LaneIsDenied    Refusal = "lane"       // the replicas answer, but give it no lane
	ReplicasAreAway Refusal = "majority"   // no majority of them answers it
	ReplicasRefuse  Refusal = "records"    // they answer, but take no records
	SealIsMissing   Refusal = "seal"       // no published seal covers what it has released
	RelayFails      Refusal = "relay"      // it has long been unable to relay the audit
	GatewaysAreAway Refusal = "gateways"   // none would take a request
	ModelsAreBarred Refusal = "unattested" // the checkers have yet to show that they can replay them
)

// These are questions for a tap's health check, which it answers from memory.
const (
	// RefusalQuestion, followed by a [Refusal], asks whether that is why the tap is not ready.
	RefusalQuestion = "refuses "
	// AwaitsQuestion, followed by a node's name, asks whether the next seal waits to hear from that node. With no name,
	// it asks about any node. Replicas answer it too.
	AwaitsQuestion = "awaits "
)
