package audit

import (
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"laketon.example/laketon/internal/protocol"
)

// signatureChecker verifies runs of certificates on all cores, and keeps the failure of the lowest batch.
type signatureChecker struct {
	workers errgroup.Group

	mutex       sync.Mutex
	failure     error
	failedBatch uint64
}

func newSignatureChecker() *signatureChecker {
	checker := new(signatureChecker)
	checker.workers.SetLimit(runtime.GOMAXPROCS(0))
	return checker
}

// startCheck verifies certificates, which are in ascending order and of the
// member set of verifier. It blocks while all cores are busy.
func (checker *signatureChecker) startCheck(verifier *protocol.Verifier, certificates []protocol.LeaderCertificate) {
	checker.workers.Go(func() error {
		index, err := verifier.VerifyCertificates(certificates)
		checker.mutex.Lock()
		defer checker.mutex.Unlock()
		if batch := certificates[index].Header.Batch; err != nil && (checker.failure == nil || batch < checker.failedBatch) {
			checker.failure, checker.failedBatch = markInvalid(err), batch
		}
		return nil
	})
}

func (checker *signatureChecker) getFailure() error {
	checker.mutex.Lock()
	defer checker.mutex.Unlock()
	return checker.failure
}

func (checker *signatureChecker) waitForChecks() error {
	_ = checker.workers.Wait() // Workers report through checker.failure.
	return checker.getFailure()
}
