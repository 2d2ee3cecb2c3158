package hosttuning

// sharedHostRedialsPerSecond spreads the 22,500 handshakes that heal two halves of 150 over about two seconds.
const sharedHostRedialsPerSecond = 40

// GetRedialsPerSecond returns the limit on a node's redials, or 0 for none. A node with its own machine redials every
// peer each second. On a host with more nodes than cores, which sets [CollectorProcsVariable], those attempts and their
// handshakes would take the cores from voting (journal/peer-links.md).
func GetRedialsPerSecond() int {
	if !IsSharedHost() {
		return 0
	}
	return sharedHostRedialsPerSecond
}
