package trackerwire

// A tracker has a token bucket for each peer's connection. When that is empty, it stops reading.
const (
	TokenRate  = 50_000
	TokenBurst = 400_000
	// MessageCost is charged for each message, and RequestCost for each requested file or late delta in it.
	MessageCost = 250
	RequestCost = 16
)
