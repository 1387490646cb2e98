package aptmethod

import (
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"pkgswarm/internal/aptconfig"
	"pkgswarm/internal/aptmethod/child"
	"pkgswarm/internal/foreignfile"
)

const (
	// timerPathPrefix follows the host in the URI of a timer request. No server receives such a request.
	timerPathPrefix = "/.pkgswarm-retry-timer-"
	// maxMessageLatency is the assumed limit of the time until apt reads a failure and starts its delay.
	maxMessageLatency = time.Second
)

// transientReasons lists the values of FailReason that apt retries even without Transient-Failure.
var transientReasons = []string{
	"Timeout", "ConnectionRefused", "ConnectionTimedOut", "ResolveFailure", "TmpResolveFailure",
}

// isTransientFailure reports whether apt retries a request after result.
func isTransientFailure(result child.Message) bool {
	return result.LookupValue("Transient-Failure") == "true" ||
		slices.Contains(transientReasons, result.LookupValue("FailReason"))
}

// aptQueue sends messages to apt, and prevents a deadlock of apt's queue for this method. It is safe for
// concurrent use.
//
// apt 2.6 starts a new item only if it is the queue's only item, or after a result of the method. It resumes
// a delayed retry only if that is the first item. An item that is added while the queue has only delayed retries
// precedes them, so none ever starts. aptQueue therefore keeps a request open during every delay: before its last
// result it makes apt request an auxiliary file from the same host, and answers that timer request after the delay.
type aptQueue struct {
	writer      child.Writer
	retryPolicy aptconfig.RetryPolicy
	// needsSingleInstance is set under a Dl-Limit, with which apt sends only its first requests to one shared process.
	needsSingleInstance bool

	mutex            sync.Mutex
	openRequestCount int
	// outputPaths maps the URI of each request to its Filename, which a redirect keeps.
	outputPaths map[string]string
	// hasRequestedIndex is set in an update. hasAddedAlternate is set once apt may return with a package.
	hasRequestedIndex, hasAddedAlternate bool
	// retries is keyed by Filename.
	retries map[string]retryState
	// canAddItems is false while the host has only failed transiently. A timer is unnecessary then, and apt would
	// count it as a success, for which it runs APT::Update::Post-Invoke-Success.
	canAddItems bool
	timerCount  int
}

// retryState describes apt's retries of one file.
type retryState struct {
	failureCount int64
	failureTime  time.Time
	// delay is 0 unless a retry is pending.
	delay time.Duration
}

func newAptQueue(output io.Writer, configuration aptconfig.Configuration, scheme string) *aptQueue {
	return &aptQueue{
		writer: child.Writer{Output: output}, retryPolicy: configuration.ReadRetryPolicy(),
		needsSingleInstance: !configuration.HasStableQueues(scheme),
		outputPaths:         map[string]string{}, retries: map[string]retryState{},
	}
}

// acceptRequest records d, and reports whether the caller must answer it.
func (q *aptQueue) acceptRequest(d *download) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if d.isTimer() {
		// Any process can receive the timer request. Without the size, it reports that the auxiliary file is complete.
		if d.acquire.LookupValue("Maximum-Size") != "" {
			time.AfterFunc(q.computeTimerDelay(), func() { q.answerTimer(d.aptURI, d.outputPath()) })
		} else {
			os.Remove(d.outputPath())
		}
		return false
	}
	if d.isIndex() && !q.hasRequestedIndex && q.needsSingleInstance {
		// A retry then returns to the process that knows its delay.
		q.hasRequestedIndex = true
		q.sendCapabilities()
	}
	q.openRequestCount++
	q.outputPaths[d.aptURI] = d.outputPath()
	q.retries[d.outputPath()] = retryState{failureCount: q.retries[d.outputPath()].failureCount}
	q.hasRequestedIndex = q.hasRequestedIndex || d.isIndex()
	q.canAddItems = q.canAddItems || d.usesMirrorList()
	q.hasAddedAlternate = q.hasAddedAlternate || d.usesMirrorList()
	return true
}

// isTimer reports whether d is a timer request. apt derives its Filename from the URI, and keeps that in a redirect.
func (d *download) isTimer() bool {
	return !d.hasExpectedHash() && strings.Contains(d.aptURI, timerPathPrefix) &&
		strings.HasPrefix(filepath.Ext(d.outputPath()), path.Base(timerPathPrefix))
}

// sendCapabilities replaces those of the launcher, which can be older than the program.
func (q *aptQueue) sendCapabilities() {
	isSingleInstance := strconv.FormatBool(q.needsSingleInstance && q.hasRequestedIndex)
	q.writer.WriteMessage(child.Message(aptconfig.MethodCapabilities).WithHeader("AuxRequests", "true").
		WithHeader("Single-Instance", isSingleInstance))
}

func (q *aptQueue) WriteMessage(sent child.Message) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if sent.IsResult() {
		q.recordResult(sent)
		if (q.hasRequestedIndex || q.hasAddedAlternate) && q.canAddItems && q.computeTimerDelay() > 0 {
			q.requestTimer(sent.LookupValue("URI"))
		}
	}
	q.writer.WriteMessage(sent)
}

func (q *aptQueue) recordResult(result child.Message) {
	q.openRequestCount--
	isTransient := isTransientFailure(result)
	q.hasAddedAlternate = q.hasAddedAlternate || result.LookupValue("Alternate-URIs") != ""
	q.canAddItems = q.canAddItems || !isTransient
	if outputPath, isKnown := q.outputPaths[result.LookupValue("URI")]; isKnown && isTransient {
		retry := retryState{failureCount: q.retries[outputPath].failureCount + 1, failureTime: time.Now()}
		if delay, isAllowed := q.retryPolicy.ComputeDelay(retry.failureCount); isAllowed {
			retry.delay = delay
		}
		q.retries[outputPath] = retry
	}
}

// computeTimerDelay returns the time until all of apt's delays have ended, or 0 while a request is open.
func (q *aptQueue) computeTimerDelay() (delay time.Duration) {
	if q.openRequestCount > 0 {
		return 0
	}
	for _, retry := range q.retries {
		delay = max(delay, retry.delay-max(time.Since(retry.failureTime)-maxMessageLatency, 0))
	}
	return delay
}

// requestTimer adds a timer request to the queue of openURI, which must not have a result yet.
func (q *aptQueue) requestTimer(openURI string) {
	scheme, location, _ := strings.Cut(aptconfig.RemoveCredentials(openURI), "://")
	host, _, _ := strings.Cut(location, "/")
	q.timerCount++
	timerID := fmt.Sprint(os.Getpid(), "-", q.timerCount)
	q.sendCapabilities()
	q.writer.WriteMessage(child.NewMessage(child.StatusAuxiliary, openURI).
		WithHeader("Aux-URI", scheme+"://"+host+timerPathPrefix+timerID).WithHeader("MaximumSize", "1").
		WithHeader("Aux-ShortDesc", "retry delay").WithHeader("Aux-Description", host+" retry delay"))
}

func (q *aptQueue) answerTimer(uri, outputPath string) {
	done := child.NewMessage(child.StatusDone, uri).WithHeader("Filename", outputPath)
	if foreignfile.WriteFile(outputPath, nil, 0o644) != nil {
		// apt then needs no file, but prints a line.
		done = done.WithHeader("IMS-Hit", "true")
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.writer.WriteMessage(done)
}
