package document

// ProblemBatchPruned reports a batch that is older than the node's retention.
const ProblemBatchPruned ProblemType = "urn:laketon:problem:batch-pruned"

// ExportRequest selects the content of an audit bundle. The zero value selects every retained batch.
type ExportRequest struct {
	// FromBatch and ToBatch are inclusive. 0 means the oldest and the latest batch.
	FromBatch, ToBatch uint64
	// InstantUnixMillis, if not nil, replaces them with the last batch at or before that time.
	InstantUnixMillis *int64
	// CheckpointBatch is the batch whose header hash the auditor will pin. 0 means the latest.
	CheckpointBatch uint64
}
