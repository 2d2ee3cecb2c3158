package protocol

// DomainUpload is signed by the identity key of a member that has left.
const DomainUpload Domain = "laketon/upload"

// BuildUploadMessage returns what a member signs to have the evidence with transferHash stored in its quota.
func BuildUploadMessage(networkID, transferHash Hash) []byte {
	return DomainUpload.BuildMessage(&networkID, &transferHash)
}
