package testnet

import (
	"fmt"

	"laketon.example/laketon/internal/gateway/entry"
	"laketon.example/laketon/internal/protocol"
)

// BuildEntryProof returns the proof of entry 2 of 5 in batch 1, with two links. Its key is "payment-2", and its data is "amount=2".
func (network *Network) BuildEntryProof() *entry.Proof {
	deliveries := make([]entry.Delivery, 5)
	for index := range deliveries {
		encoded := entry.New([entry.SaltSize]byte{byte(index)}, fmt.Sprint("payment-", index), fmt.Append(nil, "amount=", index))
		deliveries[index] = entry.Delivery{Member: 1, Sequence: uint64(index), Entry: encoded}
	}
	tree, parameters := entry.BuildTree(deliveries), network.Verifier.MemberSet.Parameters
	proof := &entry.Proof{
		Delivery: deliveries[2], Path: tree.BuildPath(2), PreviousHash: network.Verifier.NetworkID,
		Links: []entry.Link{
			{Batch: 1, TimeUnixMillis: StartTimeUnixMillis, EntryCount: 5, Root: tree.GetRoot()},
			{Batch: 2, TimeUnixMillis: StartTimeUnixMillis + 500, EntryCount: 1, Root: protocol.Hash{2}},
		},
		Descriptor: entry.Descriptor{Batch: 2 + entry.ComputeStateLag(parameters)},
	}
	proof.Descriptor.StreamHash = proof.Links[1].ExtendStream(proof.Links[0].ExtendStream(proof.PreviousHash))
	recordingBatch := proof.Descriptor.Batch + uint64(parameters.SealLag)
	chain := network.BuildChain(int(recordingBatch), func(header *protocol.Header) {
		if header.Batch == recordingBatch {
			header.SealDigest = new(proof.Descriptor.ComputeDigest())
		}
	})
	proof.Seal = protocol.SealProof{IsFinal: true, Certificate: *chain[len(chain)-1]}
	return proof
}
