package server

const (
	keyCounterCount = 1 << 14
	// The counts are halved when there are maxSampleCount samples.
	minSampleCount, maxSampleCount = 1 << 10, 1 << 13
	// A key is hot if it is in over 1/hotKeyShareDivisor of the samples.
	hotKeyShareDivisor = 32
)

// keySketch finds the hot keys in a sample of the recent requests. It has one
// counter per hash bucket, so a key may share a hot key's counter.
type keySketch struct {
	keyCounts                   [keyCounterCount]uint16
	sampleCount, hotSampleCount int
}

func (k *keySketch) addSample(hashes keyHashes) {
	if k.sampleCount == maxSampleCount {
		k.sampleCount, k.hotSampleCount = k.sampleCount/2, k.hotSampleCount/2
		for index := range k.keyCounts {
			k.keyCounts[index] /= 2
		}
	}
	k.sampleCount++
	for _, hash := range hashes {
		if hash != 0 {
			k.keyCounts[hash%keyCounterCount]++
		}
	}
	if k.hasHotKey(hashes) {
		k.hotSampleCount++
	}
}

func (k *keySketch) hasHotKey(hashes keyHashes) bool {
	for _, hash := range hashes {
		if hash != 0 && int(k.keyCounts[hash%keyCounterCount]) > max(k.sampleCount, minSampleCount)/hotKeyShareDivisor {
			return true
		}
	}
	return false
}

// getHotShare returns the share of the samples that have a hot key.
func (k *keySketch) getHotShare() float64 {
	return float64(k.hotSampleCount) / float64(max(1, k.sampleCount))
}
