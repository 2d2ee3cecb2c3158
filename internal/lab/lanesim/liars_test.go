package lanesim

import (
	"cmp"
	"slices"
	"time"

	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/gateway/lane"
	"laketon.example/laketon/internal/protocol"
)

// rogueSum is what the key of a liar's rogue Open and the keys of the first members add up to.
const rogueSum = 0x5eed

// coalition is the state that all liars share.
type coalition struct {
	liars []protocol.MemberID
	// collections lists the tips for which liars have asked, and recentHeaders the latest chunks that they know of.
	collections   []*liarCollection
	recentHeaders []*lane.Header
	// seenTips and seenOpens list what honest members have broadcast.
	seenTips  []lane.Certified
	seenOpens []lane.Open
	// stolenKey is the chunk key in Opens under a retired identity key.
	stolenKey modelKey
	// floodsUnseen makes the liars withhold every certificate, so that their chunks accumulate.
	floodsUnseen bool
	// deniesHeartbeats makes liars that are otherwise silent answer each poll without a heartbeat.
	deniesHeartbeats bool
}

type liarCollection struct {
	tip    lane.Tip
	shares map[protocol.MemberID]protocol.VoteShare
	// isPublished sends the certificate to all once it exists.
	isPublished bool
}

func (w *world) startCoalition() {
	for index := range w.liarCount {
		w.liars = append(w.liars, protocol.MemberID(w.memberCount-1-index))
	}
	w.stolenKey, w.floodsUnseen = generateKey(w.random), w.drawChance(4)
}

func (w *world) isLiar(member protocol.MemberID) bool { return slices.Contains(w.liars, member) }

func (w *world) isLying() bool {
	return w.liarCount > 0 && w.getLatestBatch() < w.lastLieBatch && w.getLatestBatch() >= w.switchBatch
}

func getLiarCrypto(member protocol.MemberID) modelCrypto {
	return modelCrypto{storageKey: 1000 + uint64(member)}
}

func buildLaneTip(state *lane.Lane) lane.Tip {
	return lane.Tip{Member: state.Member, Generation: state.Generation, Height: state.Height, EndOffset: state.EndOffset, ID: state.ID}
}

// findTipLanes returns the lanes whose storage keys count for a tip of batch.
func (w *world) findTipLanes(batch uint64) lane.Lanes {
	stateBatch := batch - min(batch, entry.ComputeStateLag(w.getParameters(batch)))
	return w.records[min(stateBatch, w.getFinalState().Batch)].state.Lanes
}

func (w *world) runCoalition(certified *batch) {
	if !w.isLying() {
		return
	}
	for _, liar := range w.liars {
		if state := w.getFinalState().Lanes.GetLane(liar); !state.IsOpen || !w.liarsHoard && w.drawChance(60) {
			w.sendLyingOpen(liar, state.Generation+1)
		} else if w.liarsHoard {
			w.hoardChunk(state)
		} else {
			w.sendLyingChunk(state)
		}
	}
	if w.isLiar(certified.leader) {
		for range 1 + w.random.IntN(3) {
			w.schedule(w.drawDelay(period/2), func() { w.disperseCut(nil, certified.number, w.buildLyingCut(certified.number)) })
		}
	}
}

// buildLyingOpen may have a rogue storage key, which cancels those of the first members.
func (w *world) buildLyingOpen(liar protocol.MemberID, generation uint64, isRogue bool) *lane.Open {
	crypto := getLiarCrypto(liar)
	open := &lane.Open{
		Member: liar, Generation: generation, Batch: w.getLatestBatch(),
		ChunkKey: generateKey(w.random).GetPublicKey(), StorageKey: crypto.GetStorageKey(),
	}
	if isRogue {
		rogueKey := uint64(rogueSum)
		for _, member := range w.findVerifier(open.Batch).MemberSet.Members[1:w.getThreshold()] {
			rogueKey -= decodeKey(w.getFinalState().Lanes.GetLane(member.ID).StorageKey)
		}
		open.StorageKey = encodeScalar(rogueKey)
	}
	open.Possession = crypto.ProvePossession(open.BuildPossessionMessage(w.sets[0].NetworkID))
	open.Signature = w.signOpen(open)
	return open
}

func (w *world) sendLyingOpen(liar protocol.MemberID, generation uint64) {
	open := w.buildLyingOpen(liar, generation, w.drawChance(12))
	w.seenOpens = append(w.seenOpens, *open)
	for _, receiver := range w.listOthers(liar) {
		w.sendMessage(nil, liar, receiver, open)
	}
}

// sendLyingChunk may fork, misstate its offset or link into an honest lane. It reaches just enough signers.
func (w *world) sendLyingChunk(state *lane.Lane) {
	parents, mayLinkToOtherLane := []lane.Tip{buildLaneTip(state)}, w.drawChance(8)
	for _, header := range w.recentHeaders {
		isOwn := header.Member == state.Member && header.Generation == state.Generation && header.Height >= state.Height
		if isOwn || mayLinkToOtherLane && !w.isLiar(header.Member) {
			parents = append(parents, header.BuildTip(0))
		}
	}
	parent := parents[len(parents)-1]
	if w.drawChance(4) || mayLinkToOtherLane {
		parent = drawElement(w, parents)
	}
	parent.Member, parent.Generation = state.Member, state.Generation
	hasFalseOffset := w.drawChance(12)
	for range 1 + w.random.IntN(4)/3*3 {
		weight := 1 + w.random.IntN(lane.MaxChunkWeight>>w.random.IntN(8))
		if hasFalseOffset {
			weight = lane.MaxChunkWeight
		}
		entries := []entry.Entry{buildEntry(w.random.IntN(1000), 0)}
		chunk := w.registerChunk(lane.BuildChunk(parent, entries, modelKey(state.ChunkKey)), weight, func(header *lane.Header) {
			if hasFalseOffset {
				header.EndOffset = max(uint64(header.Weight), parent.EndOffset+1)
			}
		})
		w.rememberHeader(chunk.Header)
		w.collectAcks(chunk, w.selectSigners(state.Member), !w.floodsUnseen && w.drawChance(3))
		parent = chunk.Header.BuildTip(0)
	}
}

// hoardChunk gives one more successor of the lane to just enough signers, which begin with the leaving members.
func (w *world) hoardChunk(state *lane.Lane) {
	chunk := lane.BuildChunk(buildLaneTip(state), []entry.Entry{buildEntry(int(w.getLatestBatch()), 0)}, modelKey(state.ChunkKey))
	honest := slices.DeleteFunc(w.listOthers(state.Member), w.isLiar)
	w.collectAcks(w.registerChunk(chunk, 0, nil), slices.Concat(honest[2:], honest[:2])[:w.getThreshold()-w.liarCount], false)
}

// buildHoardedCut returns one tip that expires with batch, or is of the previous member set.
func (w *world) buildHoardedCut(batch uint64) *lane.Cut {
	for _, collection := range w.collections {
		tip := collection.tip
		isDue := tip.Batch+lane.ExpiryBatchCount == batch || tip.Batch <= w.handoverBatch && batch > w.handoverBatch+8
		isAhead := tip.Height > w.getFinalState().Lanes.GetLane(tip.Member).Height
		if isDue && isAhead && batch <= tip.Batch+lane.ExpiryBatchCount && w.drawChance(2) {
			return &lane.Cut{Tips: []lane.Certified{w.buildCertificate(collection)}}
		}
	}
	return new(lane.Cut)
}

// selectSigners returns the same few honest members for many batches, and sometimes all.
func (w *world) selectSigners(liar protocol.MemberID) []protocol.MemberID {
	honest := slices.DeleteFunc(w.listOthers(liar), w.isLiar)
	if w.seed%3 == 0 {
		return honest
	}
	first := int(w.seed+uint64(liar)) % len(honest)
	return slices.Concat(honest[first:], honest[:first])[:w.getThreshold()-w.liarCount]
}

func (w *world) rememberHeader(header *lane.Header) {
	w.recentHeaders = append(w.recentHeaders[max(0, len(w.recentHeaders)-48):], header)
}

// collectAcks sends chunk and a request to signers, outside any machine.
func (w *world) collectAcks(chunk *lane.Chunk, signers []protocol.MemberID, isPublished bool) {
	tip := chunk.Header.BuildTip(w.getLatestBatch() - min(w.getLatestBatch()-1, w.random.Uint64N(4)))
	collection := &liarCollection{tip: tip, shares: map[protocol.MemberID]protocol.VoteShare{}, isPublished: isPublished}
	w.collections = append(w.collections, collection)
	for _, signer := range signers {
		w.sendChunk(nil, tip.Member, signer, chunk)
		w.sendMessage(nil, tip.Member, signer, &lane.AckRequest{Tip: tip})
	}
}

// recordAck takes an acknowledgement that signer has sent to anyone.
func (w *world) recordAck(signer protocol.MemberID, ack *lane.Ack) {
	for _, collection := range w.collections[max(0, len(w.collections)-64):] {
		if collection.tip != ack.Tip {
			continue
		}
		collection.shares[signer] = ack.Share
		if certified := w.buildCertificate(collection); collection.isPublished && certified.Signers.CountMembers() >= w.getThreshold() {
			collection.isPublished = false
			if w.isLiar(ack.Member) && w.drawChance(30) {
				certified.Signature[0]++
			}
			for _, receiver := range w.listOthers(ack.Member) {
				w.sendMessage(nil, ack.Member, receiver, &certified)
			}
		}
	}
}

// buildCertificate adds the shares of collection and those of the liars. They may be too few.
func (w *world) buildCertificate(collection *liarCollection) lane.Certified {
	tip, members := collection.tip, w.findVerifier(collection.tip.Batch).MemberSet.Members
	certified, lanes := lane.Certified{Tip: tip, Signers: protocol.NewBitmap(len(members))}, w.findTipLanes(tip.Batch)
	var shares []protocol.VoteShare
	for index, member := range members {
		share, hasSigned := collection.shares[member.ID]
		if crypto := getLiarCrypto(member.ID); lanes.GetLane(member.ID).StorageKey == crypto.GetStorageKey() {
			share, hasSigned = crypto.SignStorage(tip.BuildMessage(w.sets[0].NetworkID)), true
		}
		if hasSigned {
			certified.Signers.Add(index)
			shares = append(shares, share)
		}
	}
	certified.Signature, _ = modelKeySet{}.AggregateShares(shares)
	return certified
}

// forgeCertificate returns a tip that nobody has, under a signature that is valid if liar has a rogue key.
func (w *world) forgeCertificate(liar protocol.MemberID, batch uint64) lane.Certified {
	state := w.getFinalState().Lanes.GetLane(liar)
	chunk := w.registerChunk(lane.BuildChunk(buildLaneTip(state), []entry.Entry{buildEntry(0, 2)}, modelKey(state.ChunkKey)), 0, nil)
	index, _ := w.findVerifier(batch).MemberSet.FindIndex(liar)
	certified := lane.Certified{Tip: chunk.Header.BuildTip(batch), Signers: protocol.NewBitmap(w.memberCount, index)}
	for index := 1; index < w.getThreshold(); index++ {
		certified.Signers.Add(index)
	}
	certified.Signature = encodeSignature(rogueSum * hashMessage("vote", certified.BuildMessage(w.sets[0].NetworkID)))
	return certified
}

// buildLyingCut selects old or withheld tips, and may alter their fields and bitmaps.
func (w *world) buildLyingCut(batch uint64) *lane.Cut {
	if w.liarsHoard {
		return w.buildHoardedCut(batch)
	}
	candidates := slices.Clone(w.seenTips[max(0, len(w.seenTips)-8):])
	minAge := drawElement(w, []uint64{0, 0, 0, lane.ExpiryBatchCount - 1})
	maxAge := minAge + drawElement(w, []uint64{2, 4, 12})
	for _, collection := range w.collections {
		if age := batch - min(batch, collection.tip.Batch); age >= minAge && age <= maxAge {
			candidates = append(candidates, w.buildCertificate(collection))
		}
	}
	cut := new(lane.Cut)
	for attempt := 0; attempt < 1+w.random.IntN(3) && len(candidates) > 0; attempt++ {
		certified := w.alterCertificate(drawElement(w, candidates), batch)
		if !slices.ContainsFunc(cut.Tips, func(other lane.Certified) bool { return other.Member == certified.Member }) {
			cut.Tips = append(cut.Tips, certified)
		}
	}
	slices.SortFunc(cut.Tips, func(a, b lane.Certified) int { return cmp.Compare(a.Member, b.Member) })
	liar := drawElement(w, w.liars)
	switch isAfterHandover := w.handoverBatch > 0 && batch > w.handoverBatch && batch <= w.handoverBatch+lane.ExpiryBatchCount; {
	case isAfterHandover && w.drawChance(4):
		open := w.buildLyingOpen(liar, w.getFinalState().Lanes.GetLane(clientMember).Generation+1, false)
		open.Member, open.Batch, open.ChunkKey = clientMember, w.handoverBatch, w.stolenKey.GetPublicKey()
		open.Possession = getLiarCrypto(liar).ProvePossession(open.BuildPossessionMessage(w.sets[0].NetworkID))
		open.Signature = w.signOpen(open)
		cut.Opens = []lane.Open{*open}
	case w.drawChance(12):
		cut.Opens = []lane.Open{*w.buildLyingOpen(liar, w.getFinalState().Lanes.GetLane(liar).Generation+1, true)}
	case w.drawChance(12):
		open := w.buildLyingOpen(liar, w.getFinalState().Lanes.GetLane(clientMember).Generation+1, false)
		open.Member, open.ChunkKey = clientMember, w.stolenKey.GetPublicKey()
		open.Possession = getLiarCrypto(liar).ProvePossession(open.BuildPossessionMessage(w.sets[0].NetworkID))
		cut.Opens = []lane.Open{*open}
	case len(w.seenOpens) > 0 && w.drawChance(3):
		cut.Opens = []lane.Open{drawElement(w, w.seenOpens[max(0, len(w.seenOpens)-6):])}
	}
	return cut
}

func (w *world) alterCertificate(certified lane.Certified, batch uint64) lane.Certified {
	switch w.random.IntN(16) {
	case 0:
		certified.Height++
	case 1:
		certified.Batch, certified.EndOffset = batch, 0
	case 2, 3, 4, 5:
		// The bitmap lists no honest member that has the chunk.
		certified.Signers = protocol.NewBitmap(w.memberCount)
		for index, member := range w.findVerifier(batch).MemberSet.Members {
			if !slices.ContainsFunc(w.listProcesses(member.ID), func(p *process) bool { return p.contents[certified.ID] != nil }) {
				certified.Signers.Add(index)
			}
		}
	case 6, 7:
		if liar := drawElement(w, w.liars); w.getFinalState().Lanes.GetLane(liar).IsOpen {
			return w.forgeCertificate(liar, batch)
		}
	}
	return certified
}

// handleAsLiar acknowledges without storing or with invalid shares, supplies no repair, and denies or forges heartbeats.
func (w *world) handleAsLiar(sender *process, liar protocol.MemberID, message lane.Message) {
	if request, isPoll := message.(*lane.GetHeartbeat); isPoll && w.deniesHeartbeats {
		w.sendToProcess(nil, liar, sender, &lane.HeartbeatReport{Request: *request})
	}
	if !w.isLying() {
		return
	}
	var reply lane.Message
	switch message := message.(type) {
	case *lane.AckRequest:
		ack := &lane.Ack{Tip: message.Tip, Share: getLiarCrypto(liar).SignStorage(message.BuildMessage(w.sets[0].NetworkID))}
		if w.drawChance(100) {
			ack.Share[0]++
		}
		w.rememberHeader(w.chunks[message.ID].Header)
		reply = ack
	case *lane.Certified:
		w.seenTips = append(w.seenTips, *message)
	case *lane.Open:
		w.seenOpens = append(w.seenOpens, *message)
	case *lane.GetPiece:
		reply = (*lane.NotFound)(message)
	case *lane.GetHeaders:
		reply = &lane.NotFound{ID: message.ID, Index: lane.HeadersIndex}
	case *lane.GetHeartbeat:
		report := &lane.HeartbeatReport{Request: *message}
		if w.drawChance(2) {
			report.Heartbeat = &lane.Heartbeat{ChunkKey: message.ChunkKey, Batch: message.Batch}
		}
		reply = report
	}
	if reply != nil && !w.drawChance(3) {
		w.schedule(w.drawDelay(20*time.Millisecond), func() { w.sendToProcess(nil, liar, sender, reply) })
	}
}
