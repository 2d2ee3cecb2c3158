package lanesim

import (
	"slices"
	"strconv"
	"time"

	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/gateway/lane"
	"laketon.example/laketon/internal/gateway/lane/rules"
	"laketon.example/laketon/internal/protocol"
)

// queue models a gateway's pending entries. A key is a number, and a client posts its keys in ascending order from 0.
type queue struct {
	// unsentKeys lists the pending keys that are in no chunk.
	unsentKeys []int
	isPending  map[int]bool
}

func buildEntry(key, dataSize int) entry.Entry {
	return entry.New([entry.SaltSize]byte{}, strconv.Itoa(key), make([]byte, dataSize))
}

func parseKey(delivered entry.Entry) int {
	key, _ := strconv.Atoi(string(delivered.GetKey()))
	return key
}

// registerChunk gives chunk weight in place of its own, so that few entries reach the bounds, and lets editHeader falsify it.
func (w *world) registerChunk(chunk *lane.Chunk, weight int, editHeader func(*lane.Header)) *lane.Chunk {
	header := chunk.Header
	weight = max(weight, int(header.Weight))
	header.EndOffset, header.Weight = header.EndOffset-uint64(header.Weight)+uint64(weight), uint32(weight)
	if editHeader != nil {
		editHeader(header)
	}
	header.ID = header.ComputeID()
	w.chunks[header.ID] = chunk
	return chunk
}

func (p *process) changeRole(role rules.Role) {
	p.w.checkRole(p, role)
	p.role, p.queue = role, queue{isPending: map[int]bool{}}
	if role.Phase == rules.Active {
		p.enqueueKeys(p.pendingKeys)
		p.schedule(0, p.reportQueue)
	}
}

func (p *process) enqueueKeys(keys []int) {
	for _, key := range keys {
		if !p.finalKeys[key] && !p.isPending[key] {
			p.unsentKeys, p.isPending[key] = append(p.unsentKeys, key), true
		}
	}
}

func (p *process) getEntryWeight() int {
	if c := p.w.findClient(p.member); c != nil {
		return c.entryWeight
	}
	return entry.MaxSize
}

func (p *process) reportQueue() {
	p.machine.SetQueuedWeight(p.w.now, len(p.unsentKeys)*p.getEntryWeight())
}

func (p *process) closeChunk(request *rules.CloseRequest) {
	count := min(len(p.unsentKeys), request.MaxWeight/p.getEntryWeight())
	if count == 0 {
		p.w.reportViolation("closing", "member=%d has %d entries for maxWeight=%d", p.member, len(p.unsentKeys), request.MaxWeight)
		return
	}
	var entries []entry.Entry
	for _, key := range p.unsentKeys[:count] {
		dataSize := 0
		if p.w.hasFaults() && p.w.drawChance(20) || p.w.downlinkBytesPerSecond > 0 {
			dataSize = entry.MaxDataSize // The chunk then has its real number of pieces.
		}
		entries = append(entries, buildEntry(key, dataSize))
	}
	p.unsentKeys = p.unsentKeys[count:]
	chunk := p.w.registerChunk(request.BuildChunk(entries), count*p.getEntryWeight(), nil)
	p.schedule(p.drawWorkTime(), func() {
		if p.machine.HandleClosedChunk(p.w.now, chunk.Header, len(p.unsentKeys)*p.getEntryWeight()) {
			p.storeChunk(chunk)
		}
	})
}

func (p *process) applyDeliveries(deliveries []entry.Delivery) {
	for _, delivery := range deliveries {
		if delivery.Member != p.member {
			continue
		}
		key := parseKey(delivery.Entry)
		if p.isPending[key] {
			p.w.answerKey(p, key)
		}
		p.finalKeys[key] = true
		delete(p.isPending, key)
	}
}

// request is a POST of consecutive keys. It waits for the key before them, if hasAfter is set.
type request struct {
	keys     []int
	hasAfter bool
}

func (p *process) handleRequest(c *client, posted request) {
	isKnown := func(key int) bool { return p.finalKeys[key] || p.isPending[key] }
	if p.role.Phase != rules.Active || posted.hasAfter && !isKnown(posted.keys[0]-1) {
		return
	}
	for _, key := range posted.keys {
		if !isKnown(key) && c.firstAttemptBatches[key] < p.firstBatch {
			c.handleExpiredKey()
			return
		}
	}
	for _, key := range posted.keys {
		if p.finalKeys[key] {
			p.w.answerKey(p, key)
		}
	}
	p.enqueueKeys(posted.keys)
	p.reportQueue()
}

// client is a member's application. It pipelines, regroups and repeats its requests, at any of the member's gateways.
type client struct {
	w           *world
	member      protocol.MemberID
	entryWeight int
	// firstAttemptBatches has, for each posted key, the last batch that was final at its first attempt.
	firstAttemptBatches []uint64
	answeredCount       int
	isFinishing         bool
}

func (w *world) addClient(member protocol.MemberID, entryWeight int) *client {
	c := &client{w: w, member: member, entryWeight: entryWeight}
	if member == clientMember {
		c.answeredCount, c.firstAttemptBatches = len(w.releasedKeys), make([]uint64, len(w.releasedKeys))
	}
	w.clients = append(w.clients, c)
	return c
}

func (w *world) findClient(member protocol.MemberID) *client {
	if index := slices.IndexFunc(w.clients, func(c *client) bool { return c.member == member }); index >= 0 {
		return w.clients[index]
	}
	return nil
}

func (c *client) postRandomly() {
	w := c.w
	w.schedule(w.drawDelay(period/2), c.postRandomly)
	firstKey := min(c.answeredCount+w.random.IntN(8), len(c.firstAttemptBatches))
	posted := request{hasAfter: firstKey > c.answeredCount}
	for key, endKey := firstKey, firstKey+1+w.random.IntN(4); key < endKey; key++ {
		if key == len(c.firstAttemptBatches) && c.isFinishing {
			break
		} else if key == len(c.firstAttemptBatches) {
			c.firstAttemptBatches = append(c.firstAttemptBatches, w.getFinalState().Batch)
		}
		posted.keys = append(posted.keys, key)
	}
	if gateways := w.listProcesses(c.member); len(gateways) > 0 && len(posted.keys) > 0 {
		gateway := drawElement(w, gateways)
		if gateway.role.Phase != rules.Active {
			gateway = drawElement(w, w.listReceivers(c.member)) // It has answered 503.
		}
		w.transmit(gateway, gateway, 0, func() { gateway.handleRequest(c, posted) })
	}
}

// postSteadily posts bytesPerSecond, in order, to the active gateway. What exceeds 8 s of backlog is refused.
func (c *client) postSteadily(bytesPerSecond int) {
	const interval = 50 * time.Millisecond
	w, credit := c.w, 0
	var postKeys func()
	postKeys = func() {
		if c.isFinishing {
			return
		}
		w.schedule(interval, postKeys)
		for _, gateway := range w.listProcesses(c.member) {
			if gateway.role.Phase != rules.Active || len(gateway.unsentKeys)*c.entryWeight > 8*bytesPerSecond {
				continue
			}
			for credit += bytesPerSecond / int(time.Second/interval); credit >= c.entryWeight; credit -= c.entryWeight {
				gateway.enqueueKeys([]int{len(c.firstAttemptBatches)})
				c.firstAttemptBatches = append(c.firstAttemptBatches, w.getFinalState().Batch)
				w.postTimes[c.member] = append(w.postTimes[c.member], w.now)
			}
			gateway.schedule(0, gateway.reportQueue)
		}
	}
	postKeys()
}

// handleExpiredKey reads the stream, and repeats the keys that it has not shown as new ones.
func (c *client) handleExpiredKey() {
	c.answeredCount = max(c.answeredCount, c.w.finalCounts[c.member])
	for key := c.answeredCount; key < len(c.firstAttemptBatches); key++ {
		c.firstAttemptBatches[key] = c.w.getFinalState().Batch
	}
}
