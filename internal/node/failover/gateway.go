package failover

import (
	"laketon.example/laketon/internal/signer"
	"laketon.example/laketon/internal/signer/remote"
)

// SignForGateway implements signing.Backend. Only the holder of the lease signs.
func (service *Service) SignForGateway(request signer.UnloggedRequest, handleResult func(signer.UnloggedResult, error)) {
	if service.signing == nil {
		handleResult(signer.UnloggedResult{}, remote.ErrDisconnected)
		return
	}
	service.signing.SignForGateway(request, handleResult)
}
