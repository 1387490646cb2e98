// Package notify wakes goroutines that wait for a change or a delay.
package notify

// SendSignal never blocks: a signal that is still pending in signals stands for this one too.
func SendSignal(signals chan<- struct{}) {
	select {
	case signals <- struct{}{}:
	default:
	}
}
