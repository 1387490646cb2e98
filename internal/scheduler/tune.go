package scheduler

import (
	"os"
	"strconv"
"fmt"
"slices"
"time"
)

func tune(name string, value float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv("T_"+name), 64); err == nil {
		return v
	}
	return value
}

var rarityWeight = tune("RARE", 2)
var elapsedTimeWeight = time.Duration(tune("EL", 2))
var inboundDiscountRate = tune("INB", 400000)
var tNew = tune("NEW", 0)
var tCrit = tune("CRIT", 2)

var tLog = tune("LOG", 0)
func (s *Scheduler) trace(d *download) {
	if tLog > 0 && !d.relay.active {
		fmt.Fprintf(os.Stderr, "END %d %d %d %.2f %.2f %d %d %d %d\n", s.ID, d.Key, d.Size, d.startedAt.Seconds()-10, s.now.Seconds()-10, d.request.holderCount, d.request.downloaderCount, len(d.sources), d.subscriberTotal)
	}
}

var tAlpha = tune("ALPHA", 0)
var smallBlobBonus = tune("SMALL", 3)
var starvationWeight = time.Duration(tune("STARV", 15))
func (s *Scheduler) traceSeed(b *blobState) {
	if tLog > 0 && s.seedTotals[b.Key].pieceCount == b.pieceCount {
		fmt.Fprintf(os.Stderr, "ENDSEED %d %.1f\n", b.Key, s.now.Seconds()-10)
	}
}

var copies = map[int]int{}
var nextDump time.Duration
var byStart [6][2]int
func (s *Scheduler) tracePiece(d *download, p int) {
	if tLog < 2 || p < 0 { return }
	k := 1
	if d.Size == 4000000 { copies[p]++; k = 0 }
	byStart[min(5,int(d.startedAt.Seconds()-10))][k] += d.getPieceLength(p)/1000
	if s.now > nextDump && s.now < 30*time.Second {
		nextDump = s.now.Truncate(time.Second)+time.Second
		var v []int
		for i := range 245 { v = append(v, copies[i]) }
		slices.Sort(v)
		fmt.Fprintln(os.Stderr, "COP", int(s.now.Seconds()-10), v[0], v[12], v[60], v[122], v[183], v[244], byStart)
	}
}

var maxForwardDepth = int(tune("DEPTH", 5))
var forwardFanOut = int(tune("FAN", 2))
var rootFanOut = int(tune("RFAN", 2))
var tDepthW = tune("DW", 10)
var tFast = tune("FAST", 0)

var tRev = tune("REV", 0)
var tBack = tune("BACK", 0)
