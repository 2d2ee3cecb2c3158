package store

import (
	"errors"
	"fmt"

	"laketon.example/laketon/internal/protocol"
	"laketon.example/laketon/internal/protocol/codec"
	"laketon.example/laketon/internal/storage/segmentlog"
)

const certificateSegmentSize = 16 << 20

// ErrNoCertificate reports a certificate that was never stored, or is pruned or damaged.
var ErrNoCertificate = errors.New("certificate is not stored")

// Certificates holds the verified certificates of the retained batches, which can outlast those of the nodes. One goroutine writes it, and any may read it.
type Certificates struct{ log *segmentlog.Log }

// OpenCertificates loads or creates the certificates in options.Directory.
func OpenCertificates(options Options) (*Certificates, error) {
	log, err := options.openLog("certificates", certificateSegmentSize)
	return &Certificates{log}, err
}

// GetLastBatch returns the batch of the last stored certificate, or 0.
func (certificates *Certificates) GetLastBatch() uint64 { return certificates.log.GetMaxNumber() }

// AppendCertificates syncs at least one certificate. Their batches ascend from after GetLastBatch.
func (certificates *Certificates) AppendCertificates(appended []*protocol.LeaderCertificate) error {
	records := make([]segmentlog.Record, len(appended))
	for index, certificate := range appended {
		records[index] = segmentlog.Record{Number: certificate.Header.Batch, Payload: codec.Encode(certificate)}
	}
	return certificates.log.AppendRecords(records...)
}

// ReadCertificate returns the certificate of batch, or an error that wraps ErrNoCertificate, or one of the disk.
func (certificates *Certificates) ReadCertificate(batch uint64) (*protocol.LeaderCertificate, error) {
	encoded, err := certificates.log.ReadRecord(batch)
	if isLost(err) {
		return nil, fmt.Errorf("%w: batch=%d: %w", ErrNoCertificate, batch, err)
	} else if err != nil {
		return nil, err
	}
	certificate := new(protocol.LeaderCertificate)
	return certificate, codec.Decode(encoded, certificate)
}

// PruneCertificates deletes whole files before firstBatch. Its error also reports a damaged or deleted file.
func (certificates *Certificates) PruneCertificates(firstBatch uint64) error {
	return errors.Join(certificates.log.DeleteBefore(firstBatch), certificates.log.CheckFiles())
}

// Close closes the files.
func (certificates *Certificates) Close() error { return certificates.log.Close() }
