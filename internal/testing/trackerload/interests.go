package trackerload

import (
	"math"

	"pkgswarm/internal/format/discovery"
	"pkgswarm/internal/format/index"
	"pkgswarm/internal/testing/workload"
)

const (
	// changedFileCount is 2% of an archive of 60,000 packages.
	changedFileCount = 1200
	// A peer requests the file of rank r with probability min(1, (universalFileCount / r)^1.5), about 33 files in all.
	universalFileCount = 12
	// heldGenerationCount is the number of generations whose files a peer holds before the run.
	heldGenerationCount = 8
	// File sizes are log-normal.
	medianFileSize = 60e3
	fileSizeSigma  = 2.5
	maxFileSize    = 1 << 30
	// A request asks for more sources the larger its file is, as the scheduler does.
	minSourceCount = 3
	maxSourceCount = 32
	bytesPerSource = 256e3
)

// interests assigns files to peers, with a skewed popularity.
type interests struct {
	seed uint64
	// generations holds each generation's files in order of rank.
	generations   [][]discovery.FileRequest
	probabilities []float64
}

func newInterests(seed uint64, generationCount int) *interests {
	i := &interests{seed: seed}
	for rank := 1; rank <= changedFileCount; rank++ {
		i.probabilities = append(i.probabilities, math.Pow(universalFileCount/float64(rank), 1.5))
	}
	random := workload.NewRandom(seed, "files")
	nextKey := index.BlobKey(1)
	for range generationCount {
		files := make([]discovery.FileRequest, changedFileCount)
		for _, fileIndex := range random.Perm(changedFileCount) {
			size := 1 + int64(min(medianFileSize*math.Exp(fileSizeSigma*random.NormFloat64()), maxFileSize))
			files[fileIndex] = discovery.FileRequest{
				Key: nextKey, Size: size, SourceCount: int(min(minSourceCount+size/bytesPerSource, maxSourceCount)),
			}
			nextKey += index.BlobKey(index.Blob{Size: size}.PieceCount())
		}
		i.generations = append(i.generations, files)
	}
	return i
}

func (i *interests) listRequests(peerIndex, generation int) []discovery.FileRequest {
	random := workload.NewRandom(i.seed, "interests", peerIndex, generation)
	var requests []discovery.FileRequest
	for fileIndex, probability := range i.probabilities {
		if random.Float64() < probability {
			requests = append(requests, i.generations[generation][fileIndex])
		}
	}
	return requests
}

// countHeldGenerations makes a third of the peers lag by one generation.
func countHeldGenerations(peerIndex int) int {
	if peerIndex%3 == 0 {
		return heldGenerationCount - 1
	}
	return heldGenerationCount
}

func (i *interests) listHeldKeys(peerIndex int) []index.BlobKey {
	var keys []index.BlobKey
	for generation := range countHeldGenerations(peerIndex) {
		keys = appendKeys(keys, i.listRequests(peerIndex, generation))
	}
	return keys
}

// listUpgrade returns the requests of a peer's upgrade number roundIndex.
func (i *interests) listUpgrade(peerIndex, roundIndex int) []discovery.FileRequest {
	requests := i.listRequests(peerIndex, heldGenerationCount+roundIndex)
	if generation := countHeldGenerations(peerIndex); roundIndex == 0 && generation < heldGenerationCount {
		requests = append(requests, i.listRequests(peerIndex, generation)...)
	}
	return requests
}

func appendKeys(keys []index.BlobKey, requests []discovery.FileRequest) []index.BlobKey {
	for _, request := range requests {
		keys = append(keys, request.Key)
	}
	return keys
}
