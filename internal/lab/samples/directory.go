package samples

import (
	"errors"
	"path/filepath"

	"laketon.example/laketon/internal/evidence"
	"laketon.example/laketon/internal/node"
	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/storage/archive"
	"laketon.example/laketon/internal/storage/evidencelog"
	"laketon.example/laketon/internal/storage/handoverlog"
	"laketon.example/laketon/internal/wire"
)

// WriteDataDirectory stores the archive, handovers and evidence of h in the existing directory, as a node does.
func (h *History) WriteDataDirectory(directory string) error {
	store, err := archive.Open(filepath.Join(directory, node.ArchiveDirectoryName), archive.Options{NetworkID: h.Genesis.NetworkID})
	if err != nil {
		return err
	}
	for _, certificate := range h.Chain {
		err = errors.Join(err, store.PutCertificate(certificate))
	}
	if err := errors.Join(err, store.SaveCheckpoint(codec.Encode(h.buildCheckpoint())), store.Close()); err != nil {
		return err
	}
	log, err := handoverlog.Open(directory, h.Trust)
	if err != nil {
		return err
	}
	proofs := []evidence.Proof{{Evidence: h.Evidence, Accused: []protocol.MemberID{ConvictedMember}}}
	return errors.Join(log.Sync(), evidencelog.SaveFindings(nil, directory, evidencelog.Findings{Proofs: proofs}))
}

// buildCheckpoint returns the state after the last batch, with every optional field present.
func (h *History) buildCheckpoint() *wire.Chain {
	var frontier protocol.Frontier
	recent := h.Chain[len(h.Chain)-2:]
	for _, certificate := range h.Chain[:len(h.Chain)-len(recent)] {
		frontier = frontier.AppendHeader(certificate.Header.ComputeHash())
	}
	return &wire.Chain{
		Frontier:     &frontier,
		Commits:      []protocol.LeaderCertificate{*recent[0], *recent[1]},
		Certificates: []wire.Certificate{{SignedStatement: *recent[1].BuildCommit(), Header: &recent[1].Header}},
		Prepared:     &recent[1].Header,
	}
}

// ReadEarlierRecords returns the records in the files of statements that an earlier release left in dataDirectory.
func ReadEarlierRecords(dataDirectory string) (records []*evidence.Record, err error) {
	paths, err := evidencelog.ListEarlierFiles(dataDirectory)
	for _, path := range paths {
		err = errors.Join(err, evidencelog.ReadEarlierFile(path, func(statements []evidencelog.EarlierStatement) error {
			for _, statement := range statements {
				records = append(records, statement.Record)
			}
			return nil
		}))
	}
	return records, err
}
