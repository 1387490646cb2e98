package sourcetable

import (
	"cmp"
	"math/rand/v2"
	"slices"
)

const (
	// TargetContactCount limits a reply unless more contacts are needed for one source per file.
	TargetContactCount = 64
	// MaxContactCount limits every reply.
	MaxContactCount = 256
	// holderGainFactor is the value of a holder relative to a downloader.
	holderGainFactor = 2
	// minSpareSourceCount is the least number of candidates that a file draws beyond its source count.
	minSpareSourceCount = 3
	bucketCount         = 1 << 13
)

// cover selects sources for one requester at a time. It only reads the table, so several run concurrently.
type cover struct {
	table     *Table
	generator rand.PCG
	random    *rand.Rand
	requester *peer
	// candidates and buckets are a hash table by peer tag. Index zero is an unusable sentinel.
	candidates []candidate
	buckets    [bucketCount]int32
	// sources holds the candidate indexes of all demands.
	sources  []int32
	demands  []demand
	selected []*peer
}

func newCover(table *Table) *cover {
	c := &cover{table: table, candidates: make([]candidate, 1)}
	c.random = rand.New(&c.generator)
	return c
}

// demand is one requested file.
type demand struct {
	size    int64
	file    *file
	isRelay bool
	// sources holds candidate indexes, the first holderCount of them for preferred holders.
	sources     []int32
	holderCount int
	sourceCount int
	// gain is what the demand adds to each downloader's gain, until it is satisfied.
	gain float32
}

// selectSources appends a greedy set cover of the requested files to batch.sources.
func (c *cover) selectSources(batch *outputBatch) {
	if len(batch.demands) == 0 {
		return
	}
	c.generator.Seed(batch.seed, 0)
	c.requester, c.demands, c.selected = batch.peer, batch.demands, batch.sources
	c.markNeighbors()
	// Popular files come last, because the candidates of scarce files are often enough for them.
	slices.SortFunc(c.demands, func(a, b demand) int {
		return len(a.file.holders) + len(a.file.downloaders) - len(b.file.holders) - len(b.file.downloaders)
	})
	for demandIndex := range c.demands {
		c.collectSources(&c.demands[demandIndex])
	}
	c.coverDemands()
	batch.sources = c.selected

	for _, used := range c.candidates {
		c.buckets[used.bucketIndex] = 0
	}
	clear(c.candidates)
	c.candidates, c.sources = c.candidates[:1], c.sources[:0]
}

// collectSources draws the sources among which d selects. Weighing every member
// of large samples would take most of a tracker's time.
func (c *cover) collectSources(d *demand) {
	f := d.file
	start, quota := len(c.sources), d.sourceCount+max(d.sourceCount, minSpareSourceCount)
	c.appendHolders(f, max(quota/2, quota-f.downloaders.countOthers(c.requester)))
	d.holderCount = len(c.sources) - start
	c.appendDownloaders(d, max(quota/2, quota-d.holderCount))
	// The few holders of a popular file get no preference, or they would be given to all of its downloaders.
	if len(f.downloaders) > replicatedSampleSize && len(f.holders) < refillThreshold {
		d.holderCount = 0
	}
	d.sources = c.sources[start:]
	d.sourceCount = min(d.sourceCount, len(d.sources))
	// A source of a scarce file will probably be selected anyway, so other files prefer it.
	c.addGain(d, float32(d.sourceCount)/float32(max(len(d.sources), 1)))
}

func (c *cover) addGain(d *demand, gain float32) {
	d.gain += gain
	for _, candidateIndex := range d.sources[:d.holderCount] {
		c.candidates[candidateIndex].gain += holderGainFactor * gain
	}
	for _, candidateIndex := range d.sources[d.holderCount:] {
		c.candidates[candidateIndex].gain += gain
	}
}

// coverDemands gives every file one source, and then a quarter, half and all of its
// source count, so that the contact limit is shared among the largest files.
func (c *cover) coverDemands() {
	slices.SortFunc(c.demands, func(a, b demand) int { return cmp.Compare(b.size, a.size) })
	for demandIndex := range c.demands {
		d := &c.demands[demandIndex]
		c.selectOneSource(d.sources[:d.holderCount])
		c.selectOneSource(d.sources)
		c.fillDemand(d, 0)
	}
	for _, divisor := range []int{4, 2, 1} {
		for demandIndex := range c.demands {
			if d := &c.demands[demandIndex]; d.gain > 0 && len(c.selected) < TargetContactCount {
				c.fillDemand(d, d.sourceCount/divisor)
			}
		}
	}
}

// selectOneSource makes sure that one of sources is selected, a connectable one if there is any.
func (c *cover) selectOneSource(sources []int32) {
	for _, mustBeConnectable := range []bool{true, false} {
		best, selectedCount := c.findBest(sources, mustBeConnectable)
		if selectedCount > 0 || len(c.selected) >= MaxContactCount {
			return
		}
		if best != nil {
			best.isSelected = true
			c.selected = append(c.selected, best.peer)
			return
		}
	}
}

// fillDemand selects sources until d has targetCount or the reply is full.
func (c *cover) fillDemand(d *demand, targetCount int) {
	for {
		best, selectedCount := c.findBest(d.sources, false)
		isExhausted := best == nil || best.isOverloaded
		if selectedCount >= d.sourceCount || isExhausted {
			c.addGain(d, -d.gain)
		}
		if selectedCount >= targetCount || isExhausted || len(c.selected) >= TargetContactCount {
			return
		}
		best.isSelected = true
		c.selected = append(c.selected, best.peer)
	}
}

// findBest returns the unselected source with the highest score, or nil, and the number of selected ones.
func (c *cover) findBest(sources []int32, mustBeConnectable bool) (best *candidate, selectedCount int) {
	var bestScore float32
	for _, candidateIndex := range sources {
		switch source := &c.candidates[candidateIndex]; {
		case mustBeConnectable && !source.isConnectable:
		case source.isSelected:
			selectedCount++
		case best == nil || (best.isOverloaded && !source.isOverloaded) ||
			(best.isOverloaded == source.isOverloaded && source.gain*source.weight > bestScore):
			best, bestScore = source, source.gain*source.weight
		}
	}
	return best, selectedCount
}
